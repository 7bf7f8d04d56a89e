#include "server/query/query_runner.h"

#include <fmt/compile.h>

#include <algorithm>

#include "cluster/peer_protocol.h"
#include "fleet/statement_fingerprint.h"
#include "server/monitoring/structured_log.h"
#include "server/query/pipeline_encoder.h"
#include "server/query/request_fingerprint.h"
#include "util/exceptions.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

// The order of a wake depends only on its first statements.
constexpr size_t kMaxDescribedStatementCount = 64;
// More than a lookup of one row, and less than a page of a join.
constexpr double kUnknownStepCount = 100;

size_t CountDescribedStatements(const Pipeline& pipeline) {
  return std::min(pipeline.statements.size(), kMaxDescribedStatementCount);
}

WakeDescription DescribeWake(const Pipeline& pipeline, const FleetState& fleet_state) {
  WakeDescription wake;
  for (size_t index = 0; index < CountDescribedStatements(pipeline); ++index) {
    const uint64_t fingerprint = ComputeStatementFingerprint(pipeline.statements[index].sql);
    wake.statement_hash = wake.statement_hash * 31 + fingerprint;
    wake.step_count += fleet_state.PredictStepCount(fingerprint).value_or(kUnknownStepCount);
  }
  return wake;
}

void RecordStepCounts(const Pipeline& pipeline, const PipelineOutcome& outcome,
                      FleetState& fleet_state) {
  for (size_t index = 0; index < CountDescribedStatements(pipeline); ++index) {
    const uint32_t step_count = outcome.statements[index].summary.step_count;
    if (step_count == 0) continue;
    fleet_state.RecordStepCount(ComputeStatementFingerprint(pipeline.statements[index].sql),
                                step_count);
  }
}

bool MayNeedWriterLock(const PipelineRequest& query) {
  return query.context.permissions.allows_writes &&
         ClassifyPipeline(query.pipeline) != PipelineEffect::kReads;
}

// A statement checks the token against the version that it reads. That is not enough for a past
// version, an open transaction, or a request that holds its stream without a statement.
ManifestAge ChooseManifestAge(const PipelineRequest& query) {
  if (query.HoldsStreamWithoutStatement() || !query.version_selector.empty()) {
    return ManifestAge::kCurrent;
  }
  const bool reads_in_transaction = query.pipeline.baton && !query.pipeline.statements.empty() &&
                                    IsTransactionBaton(*query.pipeline.baton);
  return reads_in_transaction ? ManifestAge::kRecent : ManifestAge::kAny;
}

// `copy` can be null.
Status CheckQueryCancellation(const PipelineRequest& query, RequestAttempt* copy) {
  if (copy != nullptr) return copy->IsCancelled() ? copy->MakeCancellationError() : Status();
  if (!query.context.is_client_disconnected()) return {};
  return {StatusCode::kCancelled, "the client disconnected"};
}

bool HasError(const PipelineOutcome& outcome, StatusCode code) {
  return std::ranges::any_of(outcome.statements, [code](const StatementOutcome& statement) {
    return statement.error && statement.error->status_code == code;
  });
}

// Returns the first error that is due to this node or its store, and not to the request.
Status FindNodeError(const PipelineOutcome& outcome) {
  for (const StatementOutcome& statement : outcome.statements) {
    if (!statement.error) continue;
    const StatusCode code = statement.error->status_code;
    if (code != StatusCode::kInvalidArgument && code != StatusCode::kLimitExceeded &&
        code != StatusCode::kCancelled) {
      return statement.error->ToStatus();
    }
  }
  return {};
}

Status MakeDatabaseMovedError() {
  return {StatusCode::kNotFound, "its database has moved to another node"};
}

// A stream never takes its database from another node. So one that cannot move starts on the owner,
// and expires if it later writes on another node.
Status CheckStreamCanStay(const PipelineRequest& query, const SqlSession& session,
                          const PipelineOutcome& outcome) {
  if (!query.is_owned_remotely || !query.context.permissions.allows_writes ||
      query.context.commits.MayHaveCommitted())
    return {};
  if (!query.pipeline.baton) {
    const bool is_held = !outcome.is_stream_closed && !session.IsStreamPortable();
    // Without an owner, the placement node gets the database's next write.
    if (is_held && query.IsWakeAccepted()) {
      return {StatusCode::kFenced, "the stream must start on the database's placement node"};
    }
    if (!is_held || !query.is_owned_remotely()) return {};
    return {StatusCode::kFenced, "another node owns the database"};
  }
  const bool has_refused_write =
      HasError(outcome, StatusCode::kFenced) ||
      (session.HasSessionState() && HasError(outcome, StatusCode::kBusy));
  if (!has_refused_write || !query.is_owned_remotely()) return {};
  return MakeDatabaseMovedError();
}

void AddServerTimingField(const PipelineRequest& query, HttpResponse& response) {
  const TraceTotals totals = query.trace->GetTotals();
  const int64_t total_microseconds =
      (GetSystemRuntime().GetTime() - query.start_time).count() / 1000;
  const int64_t cpu_microseconds = (GetThreadCpuTime() - query.start_cpu_time).count() / 1000;
  response.fields.Add(
      "Server-Timing",
      fmt::format(FMT_COMPILE("total;dur={}.{:03}, cpu;dur={}.{:03}, rounds;desc={}, "
                              "requests;desc={}, bytes;desc={}"),
                  total_microseconds / 1000, total_microseconds % 1000, cpu_microseconds / 1000,
                  cpu_microseconds % 1000, totals.round_count, totals.request_count,
                  totals.byte_count));
}

}  // namespace

QueryRunner::QueryRunner(Engine& engine, const std::string& node_id, const QueryOptions& options,
                         MemoryBudget& budget, Metrics& metrics, RequestQuarantine& quarantine)
    : engine_(engine),
      options_(options),
      metrics_(metrics),
      quarantine_(quarantine),
      admission_(GetSystemRuntime(), engine.GetScheduler().GetLoadMonitor(), options.admission),
      scopes_{engine, admission_, quarantine, budget, options.query_timeout},
      stream_manager_(engine, node_id, options, budget),
      usage_meter_(engine.GetScheduler(), node_id) {}

Result<HttpResponse> QueryRunner::RunQuery(PipelineRequest& query) {
  query.context.BeginAttempt();
  query.trace.reset();
  query.first_error_code.clear();
  query.wait_deadline = ComputeWaitDeadline(
      query.start_time - query.elapsed_time,
      stream_manager_.GetMaxQueueTime() + options_.session.connection.writer_lock_timeout);
  RequestMeter meter(load_profile_, query);
  Result<HttpResponse> response = [&] {
    if (!query.identity) return RunPipeline(query, meter, nullptr);
    RequestAttempt copy(engine_, replies_, GetStreams(), quarantine_.GetDatabaseQuarantine(), query,
                        options_.session.connection.writer_lock_timeout);
    return copy.RunOnce([&] { return RunPipeline(query, meter, &copy); });
  }();
  // After these errors, the request counts on the node that runs it next.
  const StatusCode code = response.status().code();
  const bool is_routed_again = code == StatusCode::kFenced ||
                               code == StatusCode::kCommitNotAllowed || query.IsWakeDeclined() ||
                               (query.is_offloaded && !response.ok());
  if (is_routed_again) return response;
  meter.FinishRequest();
  if (query.trace) RecordTiming(query);  // A cached reply has counted when its query ran.
  return response;
}

Result<HttpResponse> QueryRunner::WaitForCachedReply(const PipelineRequest& query) {
  return RequestAttempt(engine_, replies_, GetStreams(), quarantine_.GetDatabaseQuarantine(), query,
                        /*lock_timeout=*/{})
      .WaitForCachedReply();
}

Result<HttpResponse> QueryRunner::RunPipeline(PipelineRequest& query, RequestMeter& meter,
                                              RequestAttempt* copy) {
  const bool is_new_stream = !query.pipeline.baton && !query.is_detached_stream;
  const auto& trace = query.trace = std::make_shared<QueryTrace>(query.start_time);
  const bool is_cold = is_new_stream && !GetSessions().HasIdleSession(query.database_name);
  RequestScope scope(scopes_, {.database_name = query.database_name,
                               .account = *query.account,
                               .start_time = query.start_time,
                               .token_issue_time = query.context.permissions.token_issue_time,
                               .manifest_age = ChooseManifestAge(query),
                               .check_cancellation =
                                   [&query, copy] { return CheckQueryCancellation(query, copy); },
                               .cancels_all_waits = false});
  RETURN_IF_ERROR(scope.Admit(
      {.tenant_name = query.database_name,
       .can_be_refused = is_new_stream,  // A stream that is under way may hold a writer lock.
       .wake = is_cold ? std::optional(DescribeWake(query.pipeline, engine_.GetFleetState()))
                       : std::nullopt,
       .wake_limit = query.wake_limit ? &*query.wake_limit : nullptr,
       .measure_cost = [&query, &trace] {
         return GetThreadCpuTime() - query.start_cpu_time +
                EstimateFetchCpuTime(trace->GetFetchedSize());
       }}));
  ASSIGN_OR_RETURN(Stream stream, stream_manager_.OpenStream(query));
  // The stream is taken, so it cannot reach its idle timeout meanwhile.
  stream_manager_.WaitForRateLimit(query, stream);
  scope.ExtendDeadline(query.throttled_duration - query.elapsed_time);
  const bool is_read_with_key = copy != nullptr && query.identity->key &&
                                ClassifyPipeline(query.pipeline) == PipelineEffect::kReads &&
                                !MayCommitChanges(query.pipeline, *stream.session);
  if (copy != nullptr && copy->IsKeyReused() && !is_read_with_key) {
    return Status(StatusCode::kUnavailable, "another request with this key was being saved");
  }
  if (stream.session->IsAutocommit() || !query.pipeline.baton) {
    stream.is_dump = static_cast<bool>(query.consume_row);
    stream.may_have_missed_close = false;
    stream.lease_loss_count = engine_.GetContext().lease->GetLossCount();
  }
  query.fingerprint = ComputeRequestFingerprint(query.database_name, query.pipeline);
  RETURN_IF_ERROR(scope.StartExecution(
      query.fingerprint, [&session = *stream.session] { return session.HoldsWriterLock(); }));
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(query.database_name));
  const Ownership& ownership = database->GetOwnership();

  std::optional<StreamRegistry::LockWaiter> lock_waiter;
  if (MayNeedWriterLock(query)) lock_waiter.emplace(GetStreams(), query.database_name);
  RETURN_IF_ERROR(stream_manager_.WaitInTransactionQueue(query, stream));
  const ManifestTracker& tracker = database->GetReader().GetTracker();
  throttle_.UpdateLimit(query, tracker);
  Result<PipelineOutcome> result =
      RunStatements(query, *stream.session, *database, scope, meter, copy);
  if (!trace->IsEmpty()) throttle_.UpdateLimit(query, tracker);  // It can have read the manifest.
  // An error closes the stream, and a query with a baton cannot be routed again.
  if (query.pipeline.baton && result.status().code() == StatusCode::kFenced) {
    return MakeDatabaseMovedError();
  }
  ASSIGN_OR_RETURN(PipelineOutcome outcome, std::move(result));
  stream_manager_.UpdateQueuePosition(query, stream);
  if (is_cold) RecordStepCounts(query.pipeline, outcome, engine_.GetFleetState());
  RETURN_IF_ERROR(CheckStreamCanStay(query, *stream.session, outcome));
  if (query.is_offloaded) RETURN_IF_ERROR(FindNodeError(outcome));
  query.has_store_error =
      HasError(outcome, StatusCode::kUnavailable) || HasError(outcome, StatusCode::kCommitUnknown);
  // The commit queue returns kOverloaded for a commit whose key has a record.
  if (is_read_with_key && !HasError(outcome, StatusCode::kOverloaded)) copy->IgnoreKey();
  if (copy != nullptr) RETURN_IF_ERROR(copy->ConfirmOutcome(outcome, *stream.session));
  for (const StatementOutcome& statement : outcome.statements) {
    if (!statement.error) continue;
    metrics_.RecordStatementError(statement.error->code);
    if (query.first_error_code.empty()) query.first_error_code = statement.error->code;
    if (query.consume_row) return statement.error->ToStatus();
  }

  outcome.has_failed_transaction |=
      !outcome.is_stream_closed && ownership.IsPreempted() && stream.session->HoldsWriterLock();
  ASSIGN_OR_RETURN(const std::string baton,
                   stream_manager_.ReleaseStream(query, std::move(stream), outcome, copy));
  RecordUsage(query, outcome, copy);
  HttpResponse response = EncodePipelineResponse(query.pipeline, outcome, baton);
  AddServerTimingField(query, response);
  scope.FinishExecution();
  return response;
}

Result<PipelineOutcome> QueryRunner::RunStatements(PipelineRequest& query, SqlSession& session,
                                                   DatabaseHandle& database, RequestScope& scope,
                                                   RequestMeter& meter, RequestAttempt* copy) {
  RunningQueries::Entry entry(running_queries_, query.database_name, query.pipeline,
                              query.start_time);
  QueryWatch watch({query, scope, database.GetReader().GetTracker(), entry, meter});
  // The client may have given up while the request waited.
  RETURN_IF_ERROR(watch.CheckProgress(ProgressMonitor::Phase::kWaiting));
  SchemaChangeAudit schema_change_audit(query.database_name,
                                        /*is_admin=*/!query.context.permissions.token_issue_time,
                                        query.context.permissions.token_subject);
  return ExecutePipeline(query.pipeline, session, query.context,
                         {.upgrade_lock_timeout = query.upgrade_lock_timeout,
                          .max_lock_timeout = query.GetRemainingWaitTime(),
                          .trace = query.trace,
                          .result_account = query.account,
                          .tracked_request = copy ? &copy->GetTrackedRequest() : nullptr,
                          .consume_row = query.consume_row,
                          .running_statement_index = &entry.GetStatementIndex(),
                          .meter = &meter,
                          .schema_change_audit = &schema_change_audit});
}

void QueryRunner::RecordUsage(const PipelineRequest& query, const PipelineOutcome& outcome,
                              const RequestAttempt* copy) {
  // A node disconnects before it resends a request.
  const bool is_final =
      copy != nullptr ? copy->IsReplyFinal() : query.context.commits.MayHaveCommitted();
  if (!is_final &&
      (query.has_store_error || (query.is_forwarded && query.context.is_client_disconnected()))) {
    return;
  }
  RowCounts counts;
  for (const StatementOutcome& statement : outcome.statements) counts += statement.usage;
  usage_meter_.RecordRows(query.database_name, counts);
}

bool QueryRunner::IsDatabaseInUse(const std::string& database_name) const {
  return admission_.HasRequests(database_name) ||
         stream_manager_.GetStreams().HasNonPortableStream(database_name);
}

void QueryRunner::SetMemoryPressure(bool has_pressure) {
  scopes_.has_memory_pressure = has_pressure;
  if (has_pressure) engine_.GetScheduler().GetLoadMonitor().ReportLoad(LoadState::kBusy);
}

void QueryRunner::RecordTiming(PipelineRequest& query) {
  if (std::exchange(query.is_timing_recorded, true)) return;
  LogExceptions([&] {
    const Duration duration = GetSystemRuntime().GetTime() - query.start_time;
    const int round_count = query.trace ? query.trace->GetTotals().round_count : 0;
    if (!query.ContinuesDump()) {
      metrics_.RecordQuery(round_count == 0 ? QueryPath::kWarm : QueryPath::kStore, duration,
                           round_count);
    }
    if (duration < options_.slow_query_threshold) return;
    const auto trace = query.trace ? query.trace : std::make_shared<QueryTrace>(query.start_time);
    LogSlowQuery(query.database_name, query.pipeline, *trace, duration,
                 GetThreadCpuTime() - query.start_cpu_time);
  });
}

}  // namespace coldpage
