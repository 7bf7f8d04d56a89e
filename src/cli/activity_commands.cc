#include <set>

#include "cli/bulk_job.h"
#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/jobs_command.h"
#include "cli/row_printer.h"
#include "cli/terminal.h"
#include "cli/top_table.h"
#include "db/lifecycle/catalog.h"
#include "format/keys.h"
#include "server/admin/cluster_activity.h"
#include "server/api/json_writer.h"
#include "vfs/application/http_peer_client.h"

namespace coldpage {
namespace {

struct ActivityArguments {
  std::string database_name;
  bool selects_all = false;
  std::string from_text;
  std::string to_text;
  BulkOptions bulk;
  std::string cancelled_query_id;
  std::string metric_name = "cpu";
  size_t row_count = kDefaultTopRowCount;
  bool prints_json = false;
};

Status PrintUsage(Engine& engine, ClusterActivity& activity, const ActivityArguments& arguments) {
  if (arguments.selects_all != arguments.database_name.empty()) {
    return {StatusCode::kInvalidArgument, "expected 'usage NAME' or 'usage --all'"};
  }
  if (!arguments.selects_all) RETURN_IF_ERROR(ValidateDatabaseName(arguments.database_name));
  ASSIGN_OR_RETURN(const UsageRange range, ParseUsageRange(arguments.from_text, arguments.to_text,
                                                           engine.GetRuntime().GetWallTime()));
  ASSIGN_OR_RETURN(auto totals, CallIgnoringSigpipe([&] {
                     return activity.CollectUsage(engine.GetScheduler(), arguments.database_name,
                                                  range);
                   }));
  std::set<std::string> unlisted_names;  // They have usage, and no object.
  const auto format_usage = [&](const std::string& name) -> Result<std::string> {
    auto result = DescribeUsage(engine, name, range, totals.at(name));
    if (arguments.selects_all && !unlisted_names.contains(name) &&
        (result.ok() ? result->at("stored_bytes") == 0
                     : result.status().code() == StatusCode::kNoSuchDatabase)) {
      RETURN_IF_ERROR(CheckManifestIsNotLost(engine.GetScheduler(), name));
    }
    ASSIGN_OR_RETURN(const auto report, std::move(result));
    if (arguments.prints_json) return FormatJson(report);
    return fmt::format("{}: {} rows read, {} rows written, size {}, stored {}\n", name,
                       totals.at(name).read_count, totals.at(name).written_count,
                       FormatByteCount(report.at("database_bytes")),
                       FormatByteCount(report.at("stored_bytes")));
  };
  if (!arguments.selects_all) {
    totals.try_emplace(arguments.database_name);
    ASSIGN_OR_RETURN(const std::string text, format_usage(arguments.database_name));
    PrintText(arguments.prints_json ? text + '\n' : text);
    return {};
  }

  ASSIGN_OR_RETURN(const NameShard shard, ResolveShard(engine, arguments.bulk.shard));
  for (const auto& [name, counts] : totals) unlisted_names.insert(name);
  RETURN_IF_ERROR(ListDatabasePrefixes(engine.GetScheduler(), shard, [&](const NameBatch& batch) {
    for (const std::string& name : batch.names) {
      totals.try_emplace(name);
      unlisted_names.erase(name);
    }
    return Status();
  }));
  std::vector<std::string> names;
  for (const auto& [name, counts] : totals) {
    if (shard.ContainsDatabase(name)) names.push_back(name);
  }
  RowPrinter printer(arguments.prints_json);
  const auto print_row = [&](const std::string& name) -> Result<ItemOutcome> {
    const Result<std::string> text = format_usage(name);
    if (text.status().code() == StatusCode::kNoSuchDatabase) return ItemOutcome::kSkipped;
    RETURN_IF_ERROR(text);
    printer.PrintRow(*text);
    return ItemOutcome::kDone;
  };
  Status status = RunBulkJob(names, arguments.bulk, {"usage", "deleted and unused"}, print_row);
  printer.Finish(status.ok());
  return status;
}

Status ListOrCancelQueries(Engine&, ClusterActivity& activity, const ActivityArguments& arguments) {
  if (!arguments.cancelled_query_id.empty()) {
    return CallIgnoringSigpipe([&] { return activity.CancelQuery(arguments.cancelled_query_id); });
  }
  ASSIGN_OR_RETURN(const nlohmann::ordered_json queries,
                   CallIgnoringSigpipe([&] { return activity.ListQueries(); }));
  if (arguments.prints_json) {
    PrintLine("{}", FormatJson(queries));
    return {};
  }
  for (const nlohmann::ordered_json& query : queries) {
    // A tenant's identifiers can hold control characters.
    PrintLine("{}  {}  {:.1f} s  {:?}", query.value("id", ""), query.value("database", ""),
              query.value("age_ms", 0.0) / 1000, query.value("sql", ""));
  }
  return {};
}

Status PrintTop(Engine&, ClusterActivity& activity, const ActivityArguments& arguments) {
  ASSIGN_OR_RETURN(const TopMetric metric, ParseTopMetric(arguments.metric_name));
  ASSIGN_OR_RETURN(const nlohmann::ordered_json report, CallIgnoringSigpipe([&] {
                     return activity.CollectTopReport(metric, arguments.row_count);
                   }));
  if (report.at("node_count") == 0) {
    return {StatusCode::kUnavailable,
            "no node has reported its load; start a node, or check --store and COLDPAGE_TOKEN"};
  }
  if (arguments.prints_json) {
    PrintLine("{}", FormatJson(report));
  } else {
    PrintTopTables(report);
  }
  return {};
}

Status RunWithActivity(decltype(&PrintUsage) run,
                       const std::shared_ptr<ActivityArguments>& arguments, Engine& engine) {
  const PeerCredentials credentials = GetPeerCredentialsFromEnvironment();
  ASSIGN_OR_RETURN(TlsContext tls_context, CreateClientTlsContext(credentials.ca_file));
  PeerTransport transport(credentials.token, std::move(tls_context));
  ASSIGN_OR_RETURN(std::vector<Member> members, ListRunningNodes(engine));
  ClusterActivity activity(transport, std::move(members));
  Status status = run(engine, activity, *arguments);
  for (const auto& [node_id, message] : activity.GetNodeErrors()) {
    PrintWarning("node " + node_id, "the result omits its latest activity: " + message);
  }
  return status;
}

}  // namespace

void AddActivityCommands(CommandLine& command_line) {
  const auto arguments = std::make_shared<ActivityArguments>();
  CLI::App& usage =
      AddEngineCommand(command_line, "usage", "Show rows read, rows written and stored bytes",
                       std::bind_front(RunWithActivity, PrintUsage, arguments));
  usage.add_option("NAME", arguments->database_name, "The database. Omit it with --all");
  CLI::Option* const all = usage.add_flag("--all", arguments->selects_all, "Show each database");
  usage.add_option("--from", arguments->from_text, "Default: the start of the month, in UTC")
      ->type_name("DATE|TIME")
      ->check(RefuseEmptyValue);
  usage.add_option("--to", arguments->to_text, "Exclusive. Default: now")
      ->type_name("DATE|TIME")
      ->check(RefuseEmptyValue);
  usage.add_flag("--json", arguments->prints_json, "Print an object, or with --all an array");
  AddBulkOptions(usage, arguments->bulk);
  AddShardOption(usage, arguments->bulk.shard)->needs(all);

  CLI::App& queries =
      AddEngineCommand(command_line, "queries", "List the queries that nodes run, or cancel one",
                       std::bind_front(RunWithActivity, ListOrCancelQueries, arguments));
  queries.add_flag("--json", arguments->prints_json, "Print an array");
  queries.add_option("--cancel", arguments->cancelled_query_id, "Cancel this query")
      ->type_name("ID")
      ->check(RefuseEmptyValue)
      ->excludes("--json");

  CLI::App& top = AddEngineCommand(command_line, "top",
                                   "Show the busiest databases and statements of all nodes",
                                   std::bind_front(RunWithActivity, PrintTop, arguments));
  top.add_option("--by", arguments->metric_name, "The order of the rows. Default: cpu")
      ->check(
          CLI::IsMember(std::vector<std::string>(kTopMetricNames.begin(), kTopMetricNames.end())));
  top.add_option("--limit", arguments->row_count, "The rows of each table. Default: 10")
      ->check(CLI::Range(size_t{1}, kMaxTopRowCount));
  top.add_flag("--json", arguments->prints_json, "Print an object");

  AddJobsCommand(command_line);
}

}  // namespace coldpage
