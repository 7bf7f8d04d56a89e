#include <nlohmann/json.hpp>

#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/script.h"
#include "cli/terminal.h"
#include "cli/waterfall.h"
#include "server/json_writer.h"
#include "util/log.h"

namespace coldpage {
namespace {

struct ExplainArguments {
  std::string database_name;
  std::string sql;
  bool disables_prefetch = false;
  bool prints_json = false;
  size_t max_line_count = 30;
};

struct Explanation {
  std::shared_ptr<QueryTrace> trace;
  TimePoint end_time;
  uint64_t row_count = 0;
};

Result<Explanation> RunColdQuery(Engine& engine, const ExplainArguments& arguments) {
  ConnectionOptions options;
  if (arguments.disables_prefetch) options.prefetch.mode = PrefetchMode::kOff;
  Explanation explanation{.trace = std::make_shared<QueryTrace>(engine.GetRuntime().GetTime())};
  ASSIGN_OR_RETURN(const auto connection,
                   Connection::Open(engine, arguments.database_name, options));
  const auto run = [&] {
    Status status =
        RunStatements(*connection, arguments.sql, [&](sqlite3_stmt*) { ++explanation.row_count; });
    if (sqlite3_errcode(connection->GetHandle()) != SQLITE_READONLY) return status;
    return Status(StatusCode::kInvalidArgument, "explain runs only statements that do not write");
  };
  RETURN_IF_ERROR(RunRequest(*connection, arguments.sql,
                             {.trace = explanation.trace, .allows_writes = false}, run));
  explanation.end_time = engine.GetRuntime().GetTime();
  return explanation;
}

void PrintAsJson(const Explanation& explanation) {
  const auto get_milliseconds = [&](TimePoint time) {
    return ToMilliseconds(std::min(time, explanation.end_time) - explanation.trace->GetStartTime());
  };
  auto events = nlohmann::ordered_json::array();
  for (const FetchEvent& event : explanation.trace->GetEvents()) {
    events.push_back({{"round", event.round},
                      {"reason", event.reason},
                      {"key", event.key},
                      {"request_count", event.request_count},
                      {"byte_count", event.byte_count},
                      {"start_ms", get_milliseconds(event.start_time)},
                      {"end_ms", get_milliseconds(event.end_time)}});
  }
  const TraceTotals totals = explanation.trace->GetTotals();
  const nlohmann::ordered_json object = {
      {"row_count", explanation.row_count}, {"elapsed_ms", get_milliseconds(explanation.end_time)},
      {"round_count", totals.round_count},  {"request_count", totals.request_count},
      {"byte_count", totals.byte_count},    {"events", events}};
  PrintLine("{}", FormatJson(object, /*indent=*/2));
}

void PrintAsText(const Explanation& explanation, size_t max_line_count) {
  const QueryTrace& trace = *explanation.trace;
  PrintText(FormatWaterfall(trace.GetEvents(), trace.GetStartTime(), explanation.end_time,
                            max_line_count));
  const TraceTotals totals = trace.GetTotals();
  PrintLine("\n{} rows in {:.1f} ms: {} rounds, {} requests, {}", explanation.row_count,
            ToMilliseconds(explanation.end_time - trace.GetStartTime()), totals.round_count,
            totals.request_count, FormatByteCount(totals.byte_count));
}

Status RunExplain(const CommandLine& command_line, const ExplainArguments& arguments) {
  // As on a running node, the fleet-wide state is loaded before the query arrives.
  EngineOptions options{.loads_fleet_state = true};
  if (arguments.disables_prefetch) options.fetch.max_copy_count = 1;
  return RunWithEngine(command_line, options, [&](Engine& engine) -> Status {
    ASSIGN_OR_RETURN(const Explanation explanation, RunColdQuery(engine, arguments));
    if (arguments.prints_json) {
      PrintAsJson(explanation);
    } else {
      PrintAsText(explanation, arguments.max_line_count);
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
