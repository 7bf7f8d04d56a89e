#include "cli/job_execution.h"

#include <nlohmann/json.hpp>

#include "cli/command_engine.h"
#include "cli/terminal.h"
#include "server/api/api_error.h"
#include "server/jobs/job_item.h"
#include "sql/analysis.h"
#include "vfs/application/http_peer_client.h"

namespace coldpage {
namespace {

constexpr Duration kJobPollInterval = std::chrono::milliseconds(250);
constexpr Duration kJobProgressInterval = std::chrono::seconds(5);
constexpr Duration kQueryInactivityTimeout = std::chrono::seconds(5);
constexpr size_t kMaxQueryThreadCount = 1024;

Result<std::vector<Member>> RequireRunningNodes(Engine& engine) {
  ASSIGN_OR_RETURN(std::vector<Member> members, ListRunningNodes(engine));
  if (!members.empty()) return members;
  return Status(StatusCode::kNotFound, "no node is running; start one, or omit --on-nodes");
}

}  // namespace

CLI::Option* AddJobOptions(CLI::App& command, CLI::Option* all_option, JobArguments& arguments) {
  command
      .add_option("--match", arguments.spec.name_patterns,
                  "Select only the databases whose names match. Can be repeated")
      ->type_name("GLOB")
      ->check(RefuseEmptyValue)
      ->allow_extra_args(false)
      ->needs(all_option);
  AddBulkOptions(command, arguments.bulk);
  AddShardOption(command, arguments.spec.shard)->needs(all_option);
  return AddNodeJobOptions(command, all_option, arguments);
}

CLI::Option* AddNodeJobOptions(CLI::App& command, CLI::Option* all_option,
                               JobArguments& arguments) {
  JobSpec& spec = arguments.spec;
  const auto select_nodes = [&command, &arguments, &spec] {
    arguments.runs_on_nodes = true;
    if (command.count("--jobs") != 0) spec.concurrency = command["--jobs"]->as<uint64_t>();
    if (command.count("--rate") != 0) spec.max_items_per_second = command["--rate"]->as<double>();
  };
  CLI::Option* const on_nodes =
      command
          .add_flag_callback("--on-nodes", select_nodes,
                             "Let the nodes do the work. --jobs and --rate then apply to each "
                             "node, and default to 8 and 10")
          ->needs(all_option);
  command.add_flag("--detach", arguments.is_detached, "Print the job's id, and do not wait for it")
      ->needs(on_nodes);
  command
      .add_option("--max-failures", spec.max_failure_count,
                  "Stop the job once more databases have failed")
      ->check(CLI::Range(uint64_t{0}, kMaxJobFailureCount))
      ->capture_default_str()
      ->needs(on_nodes);
  return on_nodes;
}

Status RunJobLocally(const MigrationContext& context, const JobArguments& arguments,
                     uint64_t run_id, const BulkLabels& labels) {
  ASSIGN_OR_RETURN(const auto operation, JobOperation::Create(arguments.spec, run_id));
  ASSIGN_OR_RETURN(const auto names, SelectDatabases(context.engine, arguments.spec));
  return RunOnDatabases(context, *operation, names, arguments.bulk, labels);
}

Status RunOnDatabases(const MigrationContext& context, const JobOperation& operation,
                      std::span<const std::string> names, const BulkOptions& options,
                      const BulkLabels& labels) {
  return RunBulkJob(names, options, labels, [&](const std::string& name) {
    return SkipDeletedDatabase(context.engine, name, operation.RunOnDatabase(context, name));
  });
}

Status RunJobOnNodes(Engine& engine, const JobArguments& arguments) {
  RETURN_IF_ERROR(RequireRunningNodes(engine));
  ASSIGN_OR_RETURN(const JobRecord record, JobStore(engine).CreateJob(arguments.spec));
  PrintLine("{}", FormatRunId(record.id));
  RETURN_IF_ERROR(FlushOutput().AddContext("job " + FormatRunId(record.id) + " is running"));
  return arguments.is_detached ? Status() : FollowJob(engine, record.id);
}

Status RunQueryOnNodes(Engine& engine, const JobArguments& arguments, RowSink& rows) {
  const JobSpec& spec = arguments.spec;
  if (!spec.migration.migrations.empty() ||
      AnalyzeSql(spec.migration.sql).writes_before_transaction_end) {
    return {StatusCode::kInvalidArgument,
            "nodes return no rows of SQL that writes; omit either --into or --on-nodes"};
  }
  RETURN_IF_ERROR(CheckNodesRunJobs(engine));
  const nlohmann::json json = ConvertSpecToJson(spec);
  RETURN_IF_ERROR(ParseJobSpec(spec.kind, json));
  std::string body;
  nlohmann::json::to_msgpack(json, body);
  ASSIGN_OR_RETURN(const std::vector<Member> members, RequireRunningNodes(engine));
  const PeerCredentials credentials = GetPeerCredentialsFromEnvironment();
  ASSIGN_OR_RETURN(TlsContext tls_context, CreateClientTlsContext(credentials.ca_file));
  PeerTransport transport(credentials.token, std::move(tls_context));
  Runtime& runtime = engine.GetRuntime();
  const auto send_query = [&](const std::string& name) -> Result<ItemOutcome> {
    const std::string target = fmt::format("{}{}/{}", kJobItemPathPrefix, kQueryJobName, name);
    const PeerReply reply = transport.Send(
        members[runtime.GenerateRandom() % members.size()],
        {.target = target, .body = body, .inactivity_timeout = kQueryInactivityTimeout});
    if (reply.outcome == PeerOutcome::kReplied) return DecodeItemReply(reply.response, rows);
    const bool is_refused = reply.error.code() == StatusCode::kPermissionDenied;
    return is_refused ? reply.error : Status(StatusCode::kUnavailable, reply.error.message());
  };
  const auto run_query = [&](const std::string& name) -> Result<ItemOutcome> {
    RETURN_IF_ERROR(rows.FlushRows());
    for (ItemRetryPolicy retry_policy;;) {
      Result<ItemOutcome> outcome = send_query(name);
      if (outcome.ok()) {
        RETURN_IF_ERROR(rows.FlushRows());
        return outcome;
      }
      const std::optional<Duration> delay = retry_policy.ChooseDelay(outcome.status(), runtime);
      if (!delay) return outcome;
      runtime.SleepFor(*delay);
    }
  };
  ASSIGN_OR_RETURN(const auto names, SelectDatabases(engine, spec));
  const BulkOptions options{
      .job_count = std::min(spec.concurrency * members.size(), kMaxQueryThreadCount),
      .max_items_per_second = spec.max_items_per_second * static_cast<double>(members.size())};
  return CallIgnoringSigpipe([&] {
    return RunBulkJob(names, options, {"sql", "deleted, or created later"}, run_query);
  });
}

Result<JobRecord> WaitForJobToStop(Engine& engine, uint64_t job_id, TimePoint deadline) {
  Runtime& runtime = engine.GetRuntime();
  for (TimePoint line_time = runtime.GetTime();; runtime.SleepFor(kJobPollInterval)) {
    Result<JobRecord> record = JobStore(engine).ReadJob(job_id);
    const TimePoint now = runtime.GetTime();
    if (now >= deadline) return record;
    if (IsRetryableByClient(record.status().code())) continue;
    RETURN_IF_ERROR(record);
    if (record->state != JobState::kRunning && record->coordinator_id == 0) return record;
    if (now < line_time + kJobProgressInterval) continue;
    line_time = now;
    PrintDiagnostic("{}: {}, {}\n", record->kind_name, DescribeJobState(*record),
                    FormatJobCounts(record->progress));
  }
}

Status FollowJob(Engine& engine, uint64_t job_id) {
  ASSIGN_OR_RETURN(const JobRecord record, WaitForJobToStop(engine, job_id, kNoDeadline));
  for (const JobFailure& failure : record.progress.failures) {
    PrintDiagnostic("coldpage: {}: {}\n", failure.database_name, failure.error);
  }
  PrintDiagnostic("{}: {}\n", record.kind_name, FormatJobCounts(record.progress));
  if (record.state == JobState::kDone) return {};
  const std::string id = FormatRunId(job_id);
  const std::string cause = record.error.empty() ? "" : ": " + record.error;
  if (record.state == JobState::kCancelled) {
    return MakeError(StatusCode::kCancelled, "job {} was cancelled{}", id, cause);
  }
  return MakeError(StatusCode::kCancelled, "job {} {}{}; `coldpage jobs resume {}` continues it",
                   id, record.state == JobState::kPaused ? "was paused" : "has failed", cause, id);
}

std::string FormatJobCounts(const JobProgress& progress) {
  if (!progress.is_listed) return "the databases are not listed yet";
  return fmt::format("{} done, {} skipped, {} failed, of {}", progress.done_count,
                     progress.skipped_count, progress.failures.size(), progress.total_count);
}

}  // namespace coldpage
