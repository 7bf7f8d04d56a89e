#include "server/query/stream_manager.h"

#include "db/commit/routing_state.h"
#include "server/api/baton_scanner.h"
#include "server/http/serverless_client.h"
#include "server/streams/moved_stream.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr Duration kLeaseConfirmationPollInterval = std::chrono::milliseconds(10);

}  // namespace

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

StreamManager::StreamManager(Engine& engine, const std::string& node_id,
                             const QueryOptions& options, MemoryBudget& budget)
    : engine_(engine),
      node_id_(node_id),
      budget_(budget),
      sessions_(engine, options.session, budget, options.max_idle_session_bytes),
      transactions_(engine.GetRuntime(), options.transaction_lease_time),
      // One database cannot reach this size, and the rest is always left for running requests.
      streams_(node_id, options.transaction_idle_timeout, budget.GetLimit() / 4 * 3) {}

void StreamManager::DetachStream(PipelineRequest& query, size_t body_bytes) {
  CloseTransactionsAfterLeaseLoss();
  if (!query.pipeline.baton) return;
  std::optional<Stream> stream =
      streams_.TakeStream(*query.pipeline.baton, [&](const Stream& held) {
        return held.session->GetDatabaseName() == query.database_name &&
               held.session->GetVersionSelector() == query.version_selector &&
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

Result<Stream> StreamManager::OpenStream(PipelineRequest& query) {
  // This precedes the statements, since a request that has committed can no longer be refused.
  const auto charge_stored_sql = [&](StoredSql& stored_sql) {
    return ClosesStream(query.pipeline) ? Status()
                                        : ChargeStoredSql(stored_sql, budget_, query.database_name);
  };
  if (query.pipeline.baton) {
    std::optional<Stream> stream = streams_.TakeStream(*query.pipeline.baton);
    if (!stream) return Status(StatusCode::kNotFound, "the baton has expired or was already used");
    if (stream->session->GetVersionSelector() != query.version_selector) {
      return Status(StatusCode::kInvalidArgument,
                    "every request of a stream needs the same parameter version");
    }
    RETURN_IF_ERROR(ResolveStoredSql(query.pipeline, stream->stored_sql, *query.account));
    if (!CanContinueStream(query, *stream, MayCommitChanges(query.pipeline, *stream->session))) {
      return Status(StatusCode::kNotFound, "its node has lost its lease, or cannot read it");
    }
    RETURN_IF_ERROR(charge_stored_sql(stream->stored_sql));
    return *std::move(stream);
  }
  RETURN_IF_ERROR(charge_stored_sql(query.stored_sql));
  std::unique_ptr<SqlSession> session =
      query.version_selector.empty() ? sessions_.TakeIdleSession(query.database_name) : nullptr;
  if (!session) {
    ASSIGN_OR_RETURN(session, sessions_.OpenSession(query.database_name, query.version_selector));
  }
  RETURN_IF_ERROR(session->SetPortableState(query.stream_state));
  return Stream{std::move(session)};
}

void StreamManager::WaitForRateLimit(PipelineRequest& query, const Stream& stream) {
  const Duration delay = std::exchange(query.rate_decision.delay, {});
  if (delay == Duration::zero()) return;
  query.throttled_duration += delay;
  if (stream.lease) transactions_.ExtendPermit(*stream.lease, delay);
  engine_.GetRuntime().SleepFor(delay);
}

Status StreamManager::WaitInTransactionQueue(PipelineRequest& query, Stream& stream) {
  UpdateLease(stream);
  if (!query.context.permissions.allows_writes) return {};
  bool is_rerouted = false;
  const auto is_cancelled = [&] {
    is_rerouted = reroutes_waiters_ && query.can_leave_queue && !query.pipeline.baton;
    return is_rerouted || query.context.is_client_disconnected() ||
           query.GetRemainingWaitTime() == Duration::zero();
  };
  const bool is_expected_write = transactions_.BeginRequest(
      query.database_name, query.pipeline, !stream.session->IsAutocommit(), is_cancelled,
      stream.lease, [&] { std::ignore = WaitForDrainingOwner(query); });
  if (is_rerouted) {
    query.can_leave_queue = false;  // It returns to this node if no peer accepts it.
    return {StatusCode::kFenced, "the node is draining"};
  }
  if (!is_expected_write || stream.session->HoldsWriterLock()) return {};
  transactions_.RenewWriterPermit(*stream.lease, transactions_.GetMaxWaitTime());
  const Duration timeout = GetQueueTimeout(query);
  const TimePoint deadline = GetSystemRuntime().GetTime() + timeout;
  // Without it, the transaction only risks SQLITE_BUSY.
  std::ignore = WaitForCurrentWriter(query.database_name, timeout);
  // The next waiter has the lock now, and need not commit.
  query.upgrade_lock_timeout = std::max<Duration>(deadline - GetSystemRuntime().GetTime(), {});
  transactions_.RenewWriterPermit(*stream.lease);
  return {};
}

void StreamManager::UpdateQueuePosition(const PipelineRequest& query, Stream& stream) {
  UpdateLease(stream);
  if (stream.lease && !query.pipeline.statements.empty() &&
      stream.session->IsInDeferredTransaction()) {
    transactions_.ReplaceWriterPermit(stream.lease,
                                      stream.session->HasSnapshot()
                                          ? std::string_view(query.pipeline.statements.back().sql)
                                          : "");
  }
}

Result<std::string> StreamManager::ReleaseStream(PipelineRequest& query, Stream stream,
                                                 const PipelineOutcome& outcome,
                                                 RequestAttempt* copy) {
  using Admission = StreamRegistry::Admission;
  const SqlSession& session = *stream.session;
  if (!query.pipeline.baton) {
    // After a store error, an isolated node discards this reply and routes the query again.
    StoredSql& stored_sql = query.stored_sql;
    stream.stored_sql = std::exchange(
        stored_sql,
        query.has_store_error ? StoredSql{stored_sql.texts, stored_sql.byte_count} : StoredSql());
  }
  // If nobody receives the baton, a transaction would only keep its permit and the writer lock.
  const bool is_baton_lost =
      !outcome.is_stream_closed && (session.IsInWriteTransaction() || stream.lease) &&
      ((copy != nullptr && copy->IsReplyFinal() ? copy->IsCancelled()
                                                : query.context.is_client_disconnected()) ||
       (query.has_entry_node_failed && query.has_entry_node_failed()));
  if (is_baton_lost) stream.lease.reset();
  const bool is_abandoned = is_baton_lost && session.IsInWriteTransaction();
  const auto release_session = [&](std::string baton) {
    sessions_.ReleaseSession(std::move(stream.session));
    return baton;
  };
  // No stream has such a baton, so its next request gets STREAM_EXPIRED.
  const auto expire_stream = [&](std::string baton) {
    return release_session(stream.HasSettings() ? AddSettingsMarker(std::move(baton))
                                                : std::move(baton));
  };
  if (outcome.has_failed_transaction || is_abandoned) {
    return expire_stream(GenerateRolledBackBaton(node_id_, query.database_name));
  }
  if (outcome.executed_request_count != 0 &&
      query.pipeline.requests[outcome.executed_request_count - 1].type == RequestType::kClose) {
    return release_session("");
  }
  bool is_stateless = session.IsAutocommit() && session.IsStreamPortable();
  if (outcome.is_stream_closed) {
    // The node has ended the connection. If it has refused a BEGIN, the client can already have
    // sent the rest of that transaction.
    is_stateless = !session.HasSessionState() && session.GetVersionSelector().empty() &&
                   !MayLeaveTransactionOpen(query.pipeline);
  }
  if (is_stateless && stream.stored_sql.texts.empty()) {
    PortableStreamState state = session.GetPortableState();
    state.has_empty_transaction = false;
    const bool needs_marker = query.pipeline.client.IsServerless() && !state.IsDefault();
    return release_session(EncodeStatelessBaton(needs_marker ? kServerlessBatonIssuer : node_id_,
                                                query.database_name, state));
  }
  if (outcome.is_stream_closed) {
    return expire_stream(GenerateRandomBaton(node_id_, query.database_name));
  }
  query.has_local_stream = true;
  stream.transaction_fingerprint =
      session.IsAutocommit() ? 0 : stream.transaction_fingerprint + query.fingerprint;
  if (query.pipeline.baton || query.is_detached_stream) {
    return streams_.AddStream(std::move(stream), Admission::kContinued);
  }
  return streams_.AddStream(std::move(stream), query.context.commits.MayHaveCommitted()
                                                   ? Admission::kRequired
                                                   : Admission::kOptional);
}

void StreamManager::CloseExpiredStreams() {
  CloseTransactionsAfterLeaseLoss();
  streams_.CloseExpiredStreams(std::bind_front(IsReleasing, std::ref(engine_)));
  streams_.CloseStreamsIf([this](const Stream& stream) {
    if (!stream.session->HoldsWriterLock()) return false;
    const auto database = engine_.GetRegistry().Find(stream.session->GetDatabaseName());
    return database && database->GetOwnership().IsPreempted();
  });
}

std::vector<RunningRequest> StreamManager::DelayReleases() {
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

Duration StreamManager::GetQueueTimeout(const PipelineRequest& query) const {
  return std::min(GetMaxQueueTime(), query.GetRemainingWaitTime());
}

Status StreamManager::WaitForDrainingOwner(const PipelineRequest& query) {
  if (!query.is_owner_draining || !query.is_owner_draining()) return {};
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(query.database_name));
  const AccessRequest request{.is_background = true,
                              .live_owner_action = LiveOwnerAction::kRouteToNode,
                              .check_manifest = CheckIsLive};
  const Future<Status> result(engine_.GetRuntime());
  database->SpawnTask([&ownership = database->GetOwnership(), request, result] {
    result.SetValue(ownership.AcquireWriteAccess(request).status());
  });
  // This is a wait in the queue, so it has the same limit.
  if (!result.WaitUntil(engine_.GetRuntime().GetTime() + GetQueueTimeout(query))) {
    return {StatusCode::kBusy, "the draining owner has not released the database"};
  }
  // The queued writers have spent their lease time on the same wait.
  transactions_.RenewSharedPermits(query.database_name);
  return result.WaitForValue();
}

Status StreamManager::WaitForCurrentWriter(const std::string& database_name, Duration timeout) {
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(database_name));
  const std::shared_ptr<CommitQueue> queue = database->GetOwnership().GetQueue();
  const bool is_idle =
      queue && !queue->HasUnresolvedWrite() && !database->GetOwnership().HasWriteTransaction();
  if (is_idle || !database->CanReadUnderLease()) return {};
  const StreamRegistry::LockWaiter lock_waiter(streams_, database_name);
  WriterContext session;
  ASSIGN_OR_RETURN(const auto transaction, database->BeginWrite({}, session, timeout));
  return transaction->WaitUntilBaseIsPublished();
}

void StreamManager::CloseTransactionsAfterLeaseLoss() {
  const uint64_t loss_count = engine_.GetContext().lease->GetLossCount();
  if (loss_count == handled_lease_loss_count_) return;
  streams_.CloseStreamsIf(
      [](const Stream& stream) { return !stream.session->IsAutocommit() && !stream.is_dump; });
  handled_lease_loss_count_ = loss_count;
}

bool StreamManager::WaitForLeaseConfirmation(const PipelineRequest& query, const Stream& stream) {
  const NodeLease& lease = *engine_.GetContext().lease;
  Runtime& runtime = engine_.GetRuntime();
  const TimePoint start_time = runtime.GetTime();
  const uint64_t incarnation = lease.GetIncarnation();
  while (incarnation != 0 && incarnation == lease.GetIncarnation() && !lease.IsValid(incarnation) &&
         !lease.IsConfirmedSince(start_time)) {
    if (IsIsolated(engine_) || query.context.is_client_disconnected() ||
        runtime.GetTime() >= start_time + engine_.GetContext().options.limits.commit_timeout) {
      return false;
    }
    // Otherwise the next queued transaction would read before this one commits.
    if (stream.lease) transactions_.RenewWriterPermit(*stream.lease);
    runtime.SleepFor(kLeaseConfirmationPollInterval);
  }
  return true;
}

bool StreamManager::CanContinueStream(const PipelineRequest& query, const Stream& stream,
                                      bool needs_confirmation) {
  if (stream.session->IsAutocommit() || stream.is_dump) return true;
  if (needs_confirmation && stream.may_have_missed_close &&
      query.context.permissions.allows_writes && !WaitForLeaseConfirmation(query, stream)) {
    return false;
  }
  return stream.lease_loss_count == engine_.GetContext().lease->GetLossCount();
}

void StreamManager::UpdateLease(Stream& stream) {
  if (stream.session->IsAutocommit()) stream.lease.reset();
  if (stream.lease && stream.session->IsInWriteTransaction()) {
    transactions_.RenewWriterPermit(*stream.lease);
  }
}

}  // namespace coldpage
