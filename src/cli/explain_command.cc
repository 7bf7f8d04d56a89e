#include <nlohmann/json.hpp>

#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/terminal.h"
#include "cli/waterfall.h"
#include "explain/index_advisor.h"
#include "explain/statement_bound.h"
#include "server/api/json_writer.h"
#include "server/migration/script.h"
#include "server/migration/script_validation.h"
#include "util/log.h"

namespace coldpage {
namespace {

// A longer query is not repeated, because its first run spent little on cold CPU caches.
constexpr Duration kMaxRepeatedQueryTime = std::chrono::seconds(2);

struct ExplainArguments {
  std::string database_name;
  std::string sql;
  bool disables_prefetch = false;
  bool prints_json = false;
  size_t max_line_count = 30;
};

struct QueryRun {
  std::shared_ptr<QueryTrace> trace;
  TimePoint end_time;
  uint64_t row_count = 0;
  std::shared_ptr<Snapshot> snapshot;  // Null if SQLite read no page.
  std::set<PageNumber> read_pages;
  Duration sqlite_time{};  // Without the time inside page reads.

  Duration GetElapsedTime() const { return end_time - trace->GetStartTime(); }
};

struct QueryAnalysis {
  size_t page_count = 0;
  uint64_t stored_bytes = 0;
  StatementBound bound;
  double bound_ratio = 0;  // The elapsed time, divided by the bound.
  std::vector<std::string> advised_indexes;
};

class QueryObserver {
 public:
  QueryObserver(Engine& engine, const ExplainArguments& arguments)
      : engine_(engine), arguments_(arguments) {}

  // The first call opens the connection and records the pages read. Later calls do neither.
  Result<QueryRun> RunQuery() {
    Runtime& runtime = engine_.GetRuntime();
    run_ = {.trace = std::make_shared<QueryTrace>(runtime.GetTime())};
    is_first_run_ = !connection_;
    if (is_first_run_) RETURN_IF_ERROR(OpenConnection());
    const auto run_statements = [&] {
      const TimePoint start_time = runtime.GetTime();
      read_time_ = {};
      Status status =
          RunStatements(*connection_, arguments_.sql, [&](sqlite3_stmt*) { ++run_.row_count; });
      run_.sqlite_time = runtime.GetTime() - start_time - read_time_;
      if (sqlite3_errcode(connection_->GetHandle()) != SQLITE_READONLY) return status;
      return Status(StatusCode::kInvalidArgument, "explain runs only statements that do not write");
    };
    RETURN_IF_ERROR(RunRequest(*connection_, arguments_.sql,
                               {.trace = run_.trace, .allows_writes = false}, run_statements));
    run_.end_time = runtime.GetTime();
    return std::move(run_);
  }

 private:
  Status OpenConnection() {
    ConnectionOptions options;
    if (arguments_.disables_prefetch) options.prefetch.mode = PrefetchMode::kOff;
    options.observe_read = [this](const std::shared_ptr<Snapshot>& snapshot, PageNumber page_number,
                                  Duration elapsed_time) {
      read_time_ += elapsed_time;
      if (!is_first_run_) return;  // Recording a page would count as SQLite's time.
      run_.snapshot = snapshot;
      run_.read_pages.insert(page_number);
    };
    ASSIGN_OR_RETURN(connection_, Connection::Open(engine_, arguments_.database_name, options));
    return {};
  }

  Engine& engine_;
  const ExplainArguments& arguments_;
  QueryRun run_;
  bool is_first_run_ = true;
  Duration read_time_{};
  std::unique_ptr<Connection> connection_;
};

Duration MeasureWarmTime(QueryObserver& observer, const QueryRun& cold_run) {
  if (cold_run.GetElapsedTime() > kMaxRepeatedQueryTime) return cold_run.sqlite_time;
  // SQL that creates a temporary table cannot be repeated.
  const Result<QueryRun> warm_run = observer.RunQuery();
  return warm_run.ok() ? std::min(warm_run->sqlite_time, cold_run.sqlite_time)
                       : cold_run.sqlite_time;
}

QueryAnalysis AnalyzeQuery(const std::string& sql, const QueryRun& run, const CostModel& model,
                           Duration warm_time) {
  QueryAnalysis analysis{.page_count = run.read_pages.size()};
  if (run.snapshot) {
    const std::vector<PageNumber> pages(run.read_pages.begin(), run.read_pages.end());
    analysis.stored_bytes = run.snapshot->GetView().EstimateStoredBytes(pages, pages.size());
    const auto source = CreatePageSource(run.snapshot, {.reason = "index advice"});
    auto advice = AdviseIndexes(*source, {sql, run.read_pages, run.row_count});
    if (advice.ok()) {
      analysis.advised_indexes = *std::move(advice);
    } else {
      PrintWarning("no index advice", advice.status().message());
    }
  }
  analysis.bound = ComputeStatementBound(model, analysis.stored_bytes, warm_time);
  analysis.bound_ratio =
      ToMilliseconds(run.GetElapsedTime()) / ToMilliseconds(analysis.bound.GetTotalTime());
  return analysis;
}

void PrintAsJson(const QueryRun& run, const QueryAnalysis& analysis) {
  const auto get_milliseconds = [&](TimePoint time) {
    return ToMilliseconds(std::min(time, run.end_time) - run.trace->GetStartTime());
  };
  auto events = nlohmann::ordered_json::array();
  for (const FetchEvent& event : run.trace->GetEvents()) {
    events.push_back({{"round", event.round},
                      {"reason", event.reason},
                      {"key", event.key},
                      {"request_count", event.request_count},
                      {"byte_count", event.byte_count},
                      {"start_ms", get_milliseconds(event.start_time)},
                      {"end_ms", get_milliseconds(event.end_time)}});
  }
  const TraceTotals totals = run.trace->GetTotals();
  const nlohmann::ordered_json bound = {
      {"total_ms", ToMilliseconds(analysis.bound.GetTotalTime())},
      {"round_ms", ToMilliseconds(analysis.bound.round_time)},
      {"transfer_ms", ToMilliseconds(analysis.bound.transfer_time)},
      {"warm_ms", ToMilliseconds(analysis.bound.warm_time)},
      {"ratio", analysis.bound_ratio}};
  const nlohmann::ordered_json object = {{"row_count", run.row_count},
                                         {"elapsed_ms", get_milliseconds(run.end_time)},
                                         {"round_count", totals.round_count},
                                         {"request_count", totals.request_count},
                                         {"byte_count", totals.byte_count},
                                         {"page_count", analysis.page_count},
                                         {"stored_bytes", analysis.stored_bytes},
                                         {"bound", bound},
                                         {"is_limited_by_plan", analysis.bound.IsLimitedByPlan()},
                                         {"advised_indexes", analysis.advised_indexes},
                                         {"events", events}};
  PrintLine("{}", FormatJson(object, /*indent=*/2));
}

void PrintAnalysis(const QueryAnalysis& analysis) {
  const StatementBound& bound = analysis.bound;
  PrintLine("\nSQLite read {} pages, stored in {}", analysis.page_count,
            FormatByteCount(analysis.stored_bytes));
  PrintLine(
      "bound {:.1f} ms = {:.1f} for two rounds + {:.1f} transfer + {:.1f} in SQLite; "
      "this run took {:.2f} times that",
      ToMilliseconds(bound.GetTotalTime()), ToMilliseconds(bound.round_time),
      ToMilliseconds(bound.transfer_time), ToMilliseconds(bound.warm_time), analysis.bound_ratio);
  if (bound.IsLimitedByPlan()) {
    PrintLine(
        "the application's own plan is the limit: it adds {:.1f} ms that no prefetch can save",
        ToMilliseconds(bound.GetPlanTime()));
    if (analysis.advised_indexes.empty()) PrintLine("found no index that would halve its pages");
  }
  if (analysis.advised_indexes.empty()) return;
  PrintLine("it would read fewer pages with:\n  {}", fmt::join(analysis.advised_indexes, "\n  "));
}

void PrintAsText(const QueryRun& run, const QueryAnalysis& analysis, size_t max_line_count) {
  const QueryTrace& trace = *run.trace;
  PrintText(FormatWaterfall(trace.GetEvents(), trace.GetStartTime(), run.end_time, max_line_count));
  PrintAnalysis(analysis);
  const TraceTotals totals = trace.GetTotals();
  PrintLine("\n{} rows in {:.1f} ms: {} rounds, {} requests, {}", run.row_count,
            ToMilliseconds(run.GetElapsedTime()), totals.round_count, totals.request_count,
            FormatByteCount(totals.byte_count));
}

Status RunExplain(const CommandLine& command_line, const ExplainArguments& arguments) {
  RETURN_IF_ERROR(ValidateScript(arguments.sql));
  // As on a running node, the fleet-wide state is loaded before the query arrives.
  EngineOptions options{.loads_fleet_state = true};
  if (arguments.disables_prefetch) options.fetch.max_copy_count = 1;
  return RunWithEngine(command_line, options, [&](Engine& engine) -> Status {
    QueryObserver observer(engine, arguments);
    ASSIGN_OR_RETURN(const QueryRun run, observer.RunQuery());
    const CostModel model = engine.GetScheduler().GetCostModel();
    const QueryAnalysis analysis =
        AnalyzeQuery(arguments.sql, run, model, MeasureWarmTime(observer, run));
    if (arguments.prints_json) {
      PrintAsJson(run, analysis);
    } else {
      PrintAsText(run, analysis, arguments.max_line_count);
    }
    // As on a node, the next cold run of this statement fetches its join index sections in round 1.
    if (const Status status = engine.GetFleetState().StoreChanges(); !status.ok()) {
      GetLogger().info("store fleet state: {}", status.ToString());
    }
    return {};
  });
}

}  // namespace

void AddExplainCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<ExplainArguments>();
  CLI::App& command = command_line.AddCommand(
      "explain", "Run a query with empty caches, and draw its fetch rounds",
      [&command_line, arguments] { return RunExplain(command_line, *arguments); });
  AddDatabaseArgument(command, arguments->database_name);
  command.add_option("SQL", arguments->sql, "The query")->required();
  command.add_flag("--no-prefetch", arguments->disables_prefetch,
                   "For comparison: fetch each page when SQLite reads it, with no hedging");
  command.add_flag("--json", arguments->prints_json, "Print every request as JSON");
  command.add_option("--max-lines", arguments->max_line_count, "Lines of the waterfall")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
}

}  // namespace coldpage
