#include "server/query/query_runner.h"

#include <fmt/compile.h>

#include <algorithm>

#include "db/commit/routing_state.h"
#include "db/engine/settings.h"
#include "fleet/statement_fingerprint.h"
#include "server/api/baton_scanner.h"
#include "server/monitoring/structured_log.h"
#include "server/query/pipeline_encoder.h"
#include "server/query/request_fingerprint.h"
#include "server/streams/moved_stream.h"
#include "sql/tokenizer.h"
#include "sqlite_guard/statement_watch.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

constexpr Duration kYieldInterval = std::chrono::milliseconds(2);
constexpr Duration kLeaseConfirmationPollInterval = std::chrono::milliseconds(10);
// An offloaded read waits for the store or a CPU for at most this long at a time.
constexpr Duration kMaxOffloadedReadStall = std::chrono::seconds(1);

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

bool MayNeedWriterLock(const Query& query) {
  return query.allows_writes && ClassifyPipeline(query.pipeline) != PipelineEffect::kReads;
}

// Returns whether `pipeline` can commit changes of the transaction that `session` has open.
bool MayCommitChanges(const Pipeline& pipeline, const SqlSession& session) {
  if (!session.IsInWriteTransaction() && ClassifyPipeline(pipeline) != PipelineEffect::kCanCommit) {
    return false;
  }
  for (size_t index = 0; index < pipeline.statements.size(); ++index) {
    const SqlAnalysis& analysis = pipeline.settings[index].analysis;
    if (!analysis.ends_transaction && !analysis.may_leave_transaction_open) continue;
    for (std::string_view sql = pipeline.statements[index].sql;;) {
      const auto [text, kind] = ConsumeStatement(sql);
      if (kind == StatementKind::kNone) break;
      if (TokenizeFirstStatement(text).ReadToken().MatchesAny({"COMMIT", "END", "RELEASE"}))
        return true;
    }
  }
  return false;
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
Status CheckStreamCanStay(const Query& query, const SqlSession& session,
                          const PipelineOutcome& outcome) {
  if (!query.is_owned_remotely || !query.allows_writes || outcome.may_have_committed) return {};
  if (!query.pipeline.baton) {
    const bool is_held = !outcome.is_stream_closed && !session.IsStreamPortable();
    if (!is_held || !query.is_owned_remotely()) return {};
    return {StatusCode::kFenced, "another node owns the database"};
  }
  const bool has_refused_write =
      HasError(outcome, StatusCode::kFenced) ||
      (session.HasSessionState() && HasError(outcome, StatusCode::kBusy));
  if (!has_refused_write || !query.is_owned_remotely()) return {};
  return MakeDatabaseMovedError();
}

Status MakePreemptionError() {
  return {StatusCode::kCancelled,
          "an operator's change of the database has ended this transaction"};
}

}  // namespace

void Query::ResolveStatelessBaton() {
  if (!pipeline.baton) return;
  if (const auto state = DecodeStatelessBaton(*pipeline.baton, database_name)) {
    stream_state = *state;
    pipeline.baton.reset();
  }
}

Status MakeQueryTimeoutError(Duration timeout) {
  return MakeError(StatusCode::kLimitExceeded, "the request ran for more than {} ms",
                   ToMilliseconds(timeout));
}

QueryRunner::QueryRunner(Engine& engine, const std::string& node_id, const QueryOptions& options,
                         MemoryBudget& budget, Metrics& metrics, RequestQuarantine& quarantine)
    : engine_(engine),
      node_id_(node_id),
      options_(options),
      budget_(budget),
      metrics_(metrics),
      quarantine_(quarantine),
      admission_(GetSystemRuntime(), engine.GetScheduler().GetLoadMonitor(), options.admission),
      sessions_(engine, options.session, budget, options.max_idle_session_bytes),
      // One database cannot reach this size, and the rest is always left for running requests.
      streams_(node_id, options.transaction_idle_timeout, budget.GetLimit() / 4 * 3) {}

Result<HttpResponse> QueryRunner::RunQuery(Query& query) {
  if (!query.identity) return RunPipeline(query, nullptr);
  RequestCopy copy(engine_, replies_, streams_, quarantine_.GetDatabaseQuarantine(), query,
                   options_.session.connection.writer_lock_timeout);
  return copy.RunOnce([&] { return RunPipeline(query, &copy); });
}

Result<HttpResponse> QueryRunner::WaitForCachedReply(const Query& query) {
  return RequestCopy(engine_, replies_, streams_, quarantine_.GetDatabaseQuarantine(), query,
                     /*lock_timeout=*/{})
      .WaitForCachedReply();
}

Result<HttpResponse> QueryRunner::RunPipeline(Query& query, RequestCopy* copy) {
  const bool is_new_stream = !query.pipeline.baton && !query.is_detached_stream;
  if (is_new_stream && has_memory_pressure_ && budget_.IsMajorConsumer(query.database_name)) {
    return Status(
        StatusCode::kOverloaded,
        "the node is near its memory limit, and the database holds much of its request memory");
  }
  RETURN_IF_ERROR(quarantine_.GetDatabaseQuarantine().CheckDatabase(query.database_name));
  // A statement checks the token against the version that it reads.
  const bool holds_stream_without_statement =
      query.pipeline.statements.empty() && !ClosesStream(query.pipeline) &&
      (query.pipeline.baton || query.is_detached_stream ||
       query.stream_state.has_empty_transaction || !query.stored_sql.texts.empty());
  RETURN_IF_ERROR(CheckTokenIsNotRevoked(engine_, query.database_name, query.token_issue_time,
                                         holds_stream_without_statement));
  const auto trace = std::make_shared<QueryTrace>(query.start_time);
  const bool is_cold = is_new_stream && !sessions_.HasIdleSession(query.database_name);
  AdmissionController::Ticket ticket(
      admission_,
      {.tenant_name = query.database_name,
       .can_be_refused = is_new_stream,  // A stream that is under way may hold a writer lock.
       .wake = is_cold ? std::optional(DescribeWake(query.pipeline, engine_.GetFleetState()))
                       : std::nullopt,
       .measure_cost = [&query, &trace] {
         return GetThreadCpuTime() - query.start_cpu_time +
                EstimateFetchCpuTime(trace->GetFetchedSize());
       }});
  RETURN_IF_ERROR(ticket.Admit());
  ASSIGN_OR_RETURN(Stream stream, OpenStream(query));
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
  ASSIGN_OR_RETURN(const CrashRecord crash_record, quarantine_.CheckRequest(query.fingerprint));
  const RequestQuarantine::Execution execution(quarantine_, crash_record, query.database_name);
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(query.database_name));
  const Ownership& ownership = database->GetOwnership();

  std::optional<StreamRegistry::LockWaiter> lock_waiter;
  if (MayNeedWriterLock(query)) lock_waiter.emplace(streams_, query.database_name);
  UpdateLease(stream);
  if (query.allows_writes) RETURN_IF_ERROR(WaitInTransactionQueue(query, stream));
  // After an exception, even the destruction of a statement can commit.
  const bool has_earlier_commit = query.may_have_committed;
  query.may_have_committed |= query.allows_writes && query.allows_commit;
  Result<PipelineOutcome> result = Execute(query, *stream.session, ownership, ticket, trace, copy);
  // An error closes the stream, and a query with a baton cannot be routed again.
  if (query.pipeline.baton && result.status().code() == StatusCode::kFenced) {
    return MakeDatabaseMovedError();
  }
  ASSIGN_OR_RETURN(PipelineOutcome outcome, std::move(result));
  query.may_have_committed = has_earlier_commit || outcome.may_have_committed;
  RecordSchemaChanges(query.database_name, outcome.schema_changes,
                      /*is_admin=*/!query.token_issue_time, query.token_subject);
  UpdateLease(stream);
  if (stream.lease && !query.pipeline.statements.empty() &&
      stream.session->IsInDeferredTransaction()) {
    transactions_.ReplaceWriterLease(stream.lease,
                                     stream.session->HasSnapshot()
                                         ? std::string_view(query.pipeline.statements.back().sql)
                                         : "");
  }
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
    if (query.consume_row) return statement.error->ToStatus();
  }

  outcome.has_failed_transaction |=
      !outcome.is_stream_closed && ownership.IsPreempted() && stream.session->HoldsWriterLock();
  ASSIGN_OR_RETURN(const std::string baton, ReleaseStream(query, std::move(stream), outcome, copy));
  RecordUsage(query, outcome, copy);
  HttpResponse response = EncodePipelineResponse(query.pipeline, outcome, baton);
  const Duration cpu_time = GetThreadCpuTime() - query.start_cpu_time;
  RecordTiming(query, *trace, cpu_time, response);
  quarantine_.ReportCompletedRequest(query.fingerprint);
  return response;
}

void QueryRunner::RecordUsage(const Query& query, const PipelineOutcome& outcome,
                              const RequestCopy* copy) {
  // A node disconnects before it resends a request.
  const bool is_final = copy != nullptr ? copy->IsReplyFinal() : outcome.may_have_committed;
  if (!is_final &&
      (query.has_store_error || (query.is_forwarded && query.is_client_disconnected()))) {
    return;
  }
  RowCounts counts;
  for (const StatementOutcome& statement : outcome.statements) counts += statement.usage;
  usage_meter_.RecordRows(query.database_name, counts);
}

Status QueryRunner::WaitInTransactionQueue(Query& query, Stream& stream) {
  bool is_rerouted = false;
  const auto is_cancelled = [&] {
    is_rerouted = reroutes_waiters_ && query.can_leave_queue && !query.pipeline.baton;
    return is_rerouted || query.is_client_disconnected();
  };
  const bool is_expected_write = transactions_.BeginRequest(
      query.database_name, query.pipeline, !stream.session->IsAutocommit(), is_cancelled,
      stream.lease, [&] { std::ignore = WaitForDrainingOwner(query); });
  if (is_rerouted) {
    query.can_leave_queue = false;  // It returns to this node if no peer accepts it.
    return {StatusCode::kFenced, "the node is draining"};
  }
  if (!is_expected_write || stream.session->HoldsWriterLock()) return {};
  transactions_.RenewWriterLease(*stream.lease, transactions_.GetMaxWaitTime());
  const TimePoint deadline = GetSystemRuntime().GetTime() + transactions_.GetMaxWaitTime();
  // Without it, the transaction only risks SQLITE_BUSY.
  std::ignore = WaitForCurrentWriter(query.database_name);
  // The next waiter has the lock now, and need not commit.
  query.upgrade_lock_timeout = std::max<Duration>(deadline - GetSystemRuntime().GetTime(), {});
  transactions_.RenewWriterLease(*stream.lease);
  return {};
}

Status QueryRunner::WaitForCurrentWriter(const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(database_name));
  const std::shared_ptr<CommitQueue> queue = database->GetOwnership().GetQueue();
  const bool is_idle =
      queue && !queue->HasUnresolvedWrite() && !database->GetOwnership().HasWriteTransaction();
  if (is_idle || !database->CanReadUnderLease()) return {};
  const StreamRegistry::LockWaiter lock_waiter(streams_, database_name);
  WriterSession session;
  ASSIGN_OR_RETURN(const auto transaction,
                   database->BeginWrite({}, session, transactions_.GetMaxWaitTime()));
  return transaction->WaitUntilBaseIsPublished();
}

void QueryRunner::UpdateLease(Stream& stream) {
  if (stream.session->IsAutocommit()) stream.lease.reset();
  if (stream.lease && stream.session->IsInWriteTransaction()) {
    transactions_.RenewWriterLease(*stream.lease);
  }
}

void QueryRunner::CloseTransactionsAfterLeaseLoss() {
  const uint64_t loss_count = engine_.GetContext().lease->GetLossCount();
  if (loss_count == handled_lease_loss_count_) return;
  streams_.CloseStreamsIf(
      [](const Stream& stream) { return !stream.session->IsAutocommit() && !stream.is_dump; });
  handled_lease_loss_count_ = loss_count;
}

bool QueryRunner::WaitForLeaseConfirmation(const Query& query, const Stream& stream) {
  const NodeLease& lease = *engine_.GetContext().lease;
  Runtime& runtime = engine_.GetRuntime();
  const TimePoint start_time = runtime.GetTime();
  const uint64_t incarnation = lease.GetIncarnation();
  while (incarnation != 0 && incarnation == lease.GetIncarnation() && !lease.IsValid(incarnation) &&
         !lease.IsConfirmedSince(start_time)) {
    if (IsIsolated(engine_) || query.is_client_disconnected() ||
        runtime.GetTime() >= start_time + engine_.GetContext().options.limits.commit_timeout) {
      return false;
    }
    // Otherwise the next queued transaction would read before this one commits.
    if (stream.lease) transactions_.RenewWriterLease(*stream.lease);
    runtime.SleepFor(kLeaseConfirmationPollInterval);
  }
  return true;
}

bool QueryRunner::CanContinueStream(const Query& query, const Stream& stream,
                                    bool needs_confirmation) {
  if (stream.session->IsAutocommit() || stream.is_dump) return true;
  if (needs_confirmation && stream.may_have_missed_close && query.allows_writes &&
      !WaitForLeaseConfirmation(query, stream)) {
    return false;
  }
  return stream.lease_loss_count == engine_.GetContext().lease->GetLossCount();
}

void QueryRunner::CloseExpiredStreams() {
  CloseTransactionsAfterLeaseLoss();
  streams_.CloseExpiredStreams(std::bind_front(IsReleasing, std::ref(engine_)));
  streams_.CloseStreamsIf([this](const Stream& stream) {
    if (!stream.session->HoldsWriterLock()) return false;
    const auto database = engine_.GetRegistry().Find(stream.session->GetDatabaseName());
    return database && database->GetOwnership().IsPreempted();
  });
}

std::vector<RunningRequest> QueryRunner::DelayReleases() {
  std::vector<RunningRequest> requests;
  for (const std::string& database_name : transactions_.ListDatabaseNames()) {
    const std::shared_ptr<Database> database = engine_.GetRegistry().Find(database_name);
    if (!database) continue;
    // The second member is destroyed first.
    requests.push_back(std::make_shared<std::pair<std::shared_ptr<Database>, RunningRequest>>(
        database, database->RegisterRunningRequest()));
  }
  return requests;
}

Status QueryRunner::WaitForDrainingOwner(const Query& query) {
  if (!query.is_owner_draining || !query.is_owner_draining()) return {};
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(query.database_name));
  const AccessRequest request{.is_background = true,
                              .live_owner_action = LiveOwnerAction::kRouteToNode,
                              .check_manifest = CheckIsLive};
  const Future<Status> result(engine_.GetRuntime());
  database->SpawnTask([&ownership = database->GetOwnership(), request, result] {
    result.SetValue(ownership.Acquire(request).status());
  });
  // This is a wait in the queue, so it has the same limit.
  if (!result.WaitUntil(engine_.GetRuntime().GetTime() + transactions_.GetMaxWaitTime())) {
    return {StatusCode::kBusy, "the draining owner has not released the database"};
  }
  // The queued writers have spent their lease time on the same wait.
  transactions_.RenewSharedLeases(query.database_name);
  return result.WaitForValue();
}

bool QueryRunner::IsDatabaseInUse(const std::string& database_name) const {
  return admission_.HasRequests(database_name) || streams_.HasNonPortableStream(database_name);
}

void QueryRunner::DetachStream(Query& query, size_t body_bytes) {
  CloseTransactionsAfterLeaseLoss();
  if (!query.pipeline.baton) return;
  std::optional<Stream> stream =
      streams_.TakeStream(*query.pipeline.baton, [&](const Stream& held) {
        return held.session->GetDatabaseName() == query.database_name &&
               held.session->IsStreamPortable() && CanMoveStoredSql(held.stored_sql, body_bytes);
      });
  // The node that continues it knows nothing of this one's lease.
  if (!stream || !CanContinueStream(query, *stream, /*needs_confirmation=*/true)) return;
  query.is_detached_stream = true;
  query.pipeline.baton.reset();
  query.stored_sql = std::move(stream->stored_sql);
  query.stream_state = stream->session->GetPortableState();
  sessions_.ReleaseSession(std::move(stream->session));
}

void QueryRunner::RecordQueryEnd(const Query& query, const Result<HttpResponse>& response) {
  if (!engine_.GetContext().is_draining) return;
  const std::optional<std::string>& baton = query.pipeline.baton;
  const bool has_moved =
      (query.is_detached_stream || !query.can_leave_queue) && !query.has_local_stream;
  const MutexLock lock(moved_stream_mutex_);
  if (!has_moved && !rerouted_reply_time_) return;
  // A stateless baton identifies no stream, so any later transaction can be that of a moved one.
  std::string next_baton =
      response.ok() && !query.has_local_stream ? FindHeldBaton(response->body) : "";
  const bool is_open = IsTransactionBaton(next_baton);
  if (has_moved || baton || is_open) rerouted_reply_time_ = GetSystemRuntime().GetTime();
  if (baton) moved_transaction_batons_.erase(*baton);
  if (is_open) moved_transaction_batons_.insert(std::move(next_baton));
}

std::optional<TimePoint> QueryRunner::GetReroutedReplyTime() const {
  const MutexLock lock(moved_stream_mutex_);
  if (!rerouted_reply_time_ || moved_transaction_batons_.empty()) return rerouted_reply_time_;
  return *rerouted_reply_time_ + options_.transaction_idle_timeout;
}

void QueryRunner::SetMemoryPressure(bool has_pressure) {
  has_memory_pressure_ = has_pressure;
  if (has_pressure) engine_.GetScheduler().GetLoadMonitor().ReportLoad(LoadState::kBusy);
}

Result<Stream> QueryRunner::OpenStream(Query& query) {
  // This precedes the statements, since a request that has committed can no longer be refused.
  const auto charge_stored_sql = [&](StoredSql& stored_sql) {
    return ClosesStream(query.pipeline) ? Status()
                                        : ChargeStoredSql(stored_sql, budget_, query.database_name);
  };
  if (query.pipeline.baton) {
    std::optional<Stream> stream = streams_.TakeStream(*query.pipeline.baton);
    if (!stream) return Status(StatusCode::kNotFound, "the baton has expired or was already used");
    RETURN_IF_ERROR(ResolveStoredSql(query.pipeline, stream->stored_sql, *query.account));
    if (!CanContinueStream(query, *stream, MayCommitChanges(query.pipeline, *stream->session))) {
      return Status(StatusCode::kNotFound, "its node has lost its lease, or cannot read it");
    }
    RETURN_IF_ERROR(charge_stored_sql(stream->stored_sql));
    return *std::move(stream);
  }
  RETURN_IF_ERROR(charge_stored_sql(query.stored_sql));
  std::unique_ptr<SqlSession> session = sessions_.TakeIdleSession(query.database_name);
  if (!session) {
    ASSIGN_OR_RETURN(session, sessions_.OpenSession(query.database_name));
  }
  RETURN_IF_ERROR(session->SetPortableState(query.stream_state));
  return Stream{std::move(session)};
}

Result<std::string> QueryRunner::ReleaseStream(Query& query, Stream stream,
                                               const PipelineOutcome& outcome, RequestCopy* copy) {
  using Admission = StreamRegistry::Admission;
  const SqlSession& session = *stream.session;
  if (!query.pipeline.baton) {
    // After a store error, an isolated node discards this reply and routes the query again.
    StoredSql& stored_sql = query.stored_sql;
    stream.stored_sql = std::exchange(
        stored_sql,
        query.has_store_error ? StoredSql{stored_sql.texts, stored_sql.byte_count} : StoredSql());
  }
  // If nobody receives the baton, a write transaction would only keep the writer lock.
  const bool is_abandoned =
      !outcome.is_stream_closed && session.IsInWriteTransaction() &&
      (copy != nullptr && copy->IsReplyFinal() ? copy->IsCancelled()
                                               : query.is_client_disconnected());
  if (outcome.has_failed_transaction || is_abandoned) {
    // After a null baton, @libsql/client would send the rest of the transaction on a new stream.
    // No stream has this baton, so its next request gets STREAM_EXPIRED.
    sessions_.ReleaseSession(std::move(stream.session));
    return GenerateRolledBackBaton(node_id_, query.database_name);
  }
  const bool is_closed = outcome.is_stream_closed;
  if (is_closed ||
      (session.IsAutocommit() && session.IsStreamPortable() && stream.stored_sql.texts.empty())) {
    std::string baton =
        is_closed ? ""
                  : EncodeStatelessBaton(node_id_, query.database_name, session.GetPortableState());
    sessions_.ReleaseSession(std::move(stream.session));
    return baton;
  }
  query.has_local_stream = true;
  stream.transaction_fingerprint =
      session.IsAutocommit() ? 0 : stream.transaction_fingerprint + query.fingerprint;
  if (query.pipeline.baton || query.is_detached_stream) {
    return streams_.AddStream(std::move(stream), Admission::kContinued);
  }
  return streams_.AddStream(
      std::move(stream), outcome.may_have_committed ? Admission::kRequired : Admission::kOptional);
}

Result<PipelineOutcome> QueryRunner::Execute(const Query& query, SqlSession& session,
                                             const Ownership& ownership,
                                             AdmissionController::Ticket& ticket,
                                             const std::shared_ptr<QueryTrace>& trace,
                                             RequestCopy* copy) {
  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = query.start_time + options_.query_timeout;
  std::atomic<TimePoint> next_check_time = query.start_time + kYieldInterval;
  RunningQueries::Entry entry(running_queries_, query.database_name, query.pipeline,
                              query.start_time);
  // An index repair continues without its client, or else every retry would start it again.
  std::atomic<bool> is_checking_indexes = false;
  const auto is_cancelled = [&] {
    return !is_checking_indexes &&
           (copy != nullptr ? copy->IsCancelled() : query.is_client_disconnected());
  };
  // The watch can stop the statement, so its reason must outlast the preemption.
  std::atomic<bool> was_preempted = false;
  const auto is_preempted = [&] {
    if (ownership.IsPreempted() && session.HoldsWriterLock()) was_preempted = true;
    return was_preempted.load();
  };
  std::atomic<bool> was_stalled = false;
  const auto is_stalled = [&] {
    if (query.is_offloaded && runtime.GetTime() > next_check_time.load() + kMaxOffloadedReadStall) {
      was_stalled = true;
    }
    return was_stalled.load();
  };
  const auto has_outlasted_drain = [&] { return query.start_time < min_start_time_.load(); };
  const auto check_progress = [&](bool is_stepping) -> Status {
    if (entry.IsCancelled()) return {StatusCode::kCancelled, "an operator cancelled the query"};
    if (is_stalled()) return {StatusCode::kUnavailable, "the offloaded read has stalled"};
    if (runtime.GetTime() < next_check_time.load()) return {};
    if (is_preempted()) return MakePreemptionError();
    if (has_outlasted_drain()) {
      return {StatusCode::kUnavailable,
              "the node is shutting down, and its --drain-timeout has ended"};
    }
    if (is_cancelled()) {
      return copy != nullptr ? copy->MakeCancellationError()
                             : Status(StatusCode::kCancelled, "the client disconnected");
    }
    if (runtime.GetTime() > deadline) return MakeQueryTimeoutError(options_.query_timeout);
    if (!is_stepping) return {};
    ticket.AcquireSlot();
    next_check_time = runtime.GetTime() + kYieldInterval;
    return {};
  };
  RETURN_IF_ERROR(check_progress(false));  // The client may have given up while the request waited.
  const auto check_index_progress = [&] {
    is_checking_indexes.store(true, std::memory_order_relaxed);
    return check_progress(true);
  };
  const auto check_statement_progress = [&](bool is_stepping) {
    is_checking_indexes.store(false, std::memory_order_relaxed);
    return check_progress(is_stepping);
  };
  const StatementWatch watch([&] {
    return GetSystemRuntime().GetTime() > deadline || entry.IsCancelled() || is_cancelled() ||
           is_preempted() || has_outlasted_drain() || is_stalled();
  });
  return ExecutePipeline(query.pipeline, session,
                         {.allows_writes = query.allows_writes,
                          .allows_commit = query.allows_commit,
                          .token_issue_time = query.token_issue_time,
                          .sql_limits = query.sql_limits.get(),
                          .upgrade_lock_timeout = query.upgrade_lock_timeout,
                          .trace = trace,
                          .check_progress = std::cref(check_statement_progress),
                          .check_index_progress = std::cref(check_index_progress),
                          .result_account = query.account,
                          .tracked_request = copy ? &copy->GetTrackedRequest() : nullptr,
                          .consume_row = query.consume_row,
                          .running_statement_index = &entry.GetStatementIndex()});
}

void QueryRunner::RecordTiming(const Query& query, const QueryTrace& trace, Duration cpu_time,
                               HttpResponse& response) {
  const Duration duration = GetSystemRuntime().GetTime() - query.start_time;
  const TraceTotals totals = trace.GetTotals();
  const int64_t total_microseconds = duration.count() / 1000;
  const int64_t cpu_microseconds = cpu_time.count() / 1000;
  response.fields.Add(
      "Server-Timing",
      fmt::format(FMT_COMPILE("total;dur={}.{:03}, cpu;dur={}.{:03}, rounds;desc={}, "
                              "requests;desc={}, bytes;desc={}"),
                  total_microseconds / 1000, total_microseconds % 1000, cpu_microseconds / 1000,
                  cpu_microseconds % 1000, totals.round_count, totals.request_count,
                  totals.byte_count));
  metrics_.RecordQuery(totals.round_count == 0 ? QueryPath::kWarm : QueryPath::kStore, duration,
                       totals.round_count);
  if (duration >= options_.slow_query_threshold) {
    LogSlowQuery(query.database_name, query.pipeline, trace, duration, cpu_time);
  }
}

}  // namespace coldpage
