#pragma once

#include <atomic>
#include <set>

#include "cluster/request_quarantine.h"
#include "server/admission/admission_controller.h"
#include "server/monitoring/metrics.h"
#include "server/query/pipeline_executor.h"
#include "server/query/request_copy.h"
#include "server/query/running_queries.h"
#include "server/sessions/session_pool.h"
#include "server/streams/stream_registry.h"
#include "server/usage/usage_meter.h"

namespace coldpage {

struct QueryOptions {
  SessionOptions session;
  AdmissionOptions admission;
  uint64_t max_idle_session_bytes = 512 * kMiB;
  Duration query_timeout = std::chrono::minutes(10);
  Duration transaction_idle_timeout = std::chrono::seconds(10);
  Duration transaction_lease_time = std::chrono::seconds(1);  // See TransactionQueue.
  Duration slow_query_threshold = std::chrono::milliseconds(500);
};

// A client's request, as far as it has been checked.
struct Query {
  // Replaces a stateless baton by `stream_state`, after which the query is a new stream.
  void ResolveStatelessBaton();

  std::string database_name;
  bool allows_writes = true;
  // False for a new stream that its sender may resend. The VFS then refuses every commit with
  // changes, and RunQuery returns kCommitNotAllowed.
  bool allows_commit = true;
  std::optional<uint64_t> token_issue_time;     // See RequestOptions.
  std::shared_ptr<const SqlLimits> sql_limits;  // Null for none.
  std::string token_subject;
  Pipeline pipeline;
  uint64_t fingerprint = 0;          // See ComputeRequestFingerprint.
  StoredSql stored_sql;              // Of a new stream, whose pipeline is already resolved.
  PortableStreamState stream_state;  // With which a new stream starts.
  bool is_detached_stream = false;   // See QueryRunner::DetachStream.
  bool has_store_error = false;      // Set by RunQuery if a statement could not reach the store.
  bool may_have_committed = false;   // Set by RunQuery, also if it throws.
  bool has_local_stream = false;     // Set by RunQuery if this node holds the stream afterwards.
  bool is_forwarded = false;
  // A read that its sender can run too. RunQuery returns an error if this node fails or stalls.
  bool is_offloaded = false;
  bool can_leave_queue = false;      // See QueryRunner::SetReroutesWaiters.
  bool may_be_resent = false;        // Its sender is a node, which disconnects before it resends.
  Duration upgrade_lock_timeout{0};  // Set by RunQuery. See RequestOptions.
  TimePoint start_time;
  Duration start_cpu_time{0};
  MemoryAccount* account = nullptr;
  std::function<bool()> is_client_disconnected;
  std::function<bool()> is_owned_remotely;  // Optional. See Router::IsOwnedRemotely.
  std::function<bool()> is_owner_draining;  // Optional. See Router::IsOwnerDraining.
  // Optional. See Router::FetchCachedReply.
  std::function<std::optional<HttpResponse>()> fetch_remote_reply;
  // If set, at most one copy of the query commits. See server/query/request_copy.h.
  std::optional<RequestIdentity> identity;
  // For a read that the node makes itself. If set, it receives the rows instead of the response,
  // and the error of a statement becomes that of the query.
  RowConsumer consume_row;
};

Status MakeQueryTimeoutError(Duration timeout);

// Runs Hrana pipelines on this node. Thread-safe.
class QueryRunner {
 public:
  QueryRunner(Engine& engine, const std::string& node_id, const QueryOptions& options,
              MemoryBudget& budget, Metrics& metrics, RequestQuarantine& quarantine);

  // An error means that the query's stream, if any, is closed, and, except for kCommitUnknown, that
  // the query changed nothing. An unknown baton is kNotFound. After kFenced or kCommitNotAllowed, a
  // query without a baton can run again.
  Result<HttpResponse> RunQuery(Query& query);
  // See RequestCopy::WaitForCachedReply. Requires `query.identity`.
  Result<HttpResponse> WaitForCachedReply(const Query& query);

  // Turns `query` into a new stream, which any node can run, if its baton names a stream on this
  // node that has only portable state and stored SQL.
  void DetachStream(Query& query, size_t body_bytes);

  // While true, optional work is dropped, and databases that hold much memory get no new stream.
  void SetMemoryPressure(bool has_pressure);
  // For a shutdown. Stops the queries that started before `time`.
  void StopQueriesBefore(TimePoint time) { min_start_time_ = time; }
  // For a drain. While true, a query without a baton that waits in the TransactionQueue returns
  // kFenced, so that it does not delay the release of its database.
  void SetReroutesWaiters(bool reroutes_waiters) { reroutes_waiters_ = reroutes_waiters; }
  // Call it when a query of this node's own client ends, wherever it ran.
  void RecordQueryEnd(const Query& query, const Result<HttpResponse>& response);
  // If a stream has moved during the drain, returns when the last reply for such a stream counts as
  // delivered: at the end of its query, or after the idle timeout while a transaction can be open.
  std::optional<TimePoint> GetReroutedReplyTime() const;
  void CloseExpiredStreams();
  // Returns whether the database has a running request, or a stream that cannot move.
  bool IsDatabaseInUse(const std::string& database_name) const;
  // While the result exists, a release waits for the transactions that are now queued or running.
  std::vector<RunningRequest> DelayReleases();
  Duration GetQueryTimeout() const { return options_.query_timeout; }
  bool EnforcesForeignKeys() const { return options_.session.enforces_foreign_keys; }
  SessionPool& GetSessions() { return sessions_; }
  StreamRegistry& GetStreams() { return streams_; }
  ReplyCache& GetReplies() { return replies_; }
  RunningQueries& GetRunningQueries() { return running_queries_; }
  UsageMeter& GetUsageMeter() { return usage_meter_; }
  AdmissionController& GetAdmission() { return admission_; }
  AdmissionStats GetAdmissionStats() const { return admission_.GetStats(); }

 private:
  // `copy` is null for a query without an identity.
  Result<HttpResponse> RunPipeline(Query& query, RequestCopy* copy);
  Result<Stream> OpenStream(Query& query);
  // Calls TransactionQueue::BeginRequest. Returns kFenced if another node should queue `query`.
  Status WaitInTransactionQueue(Query& query, Stream& stream);
  // Waits until a draining owner, whose transactions this node cannot queue, has finished them.
  Status WaitForDrainingOwner(const Query& query);
  // Waits for a write transaction that has outlasted its lease in the TransactionQueue.
  Status WaitForCurrentWriter(const std::string& database_name);
  // Once this node's lease was revoked, other nodes report its transactions as rolled back.
  void CloseTransactionsAfterLeaseLoss();
  // Waits until the node knows whether that has happened. Returns false if the store does not tell.
  bool WaitForLeaseConfirmation(const Query& query, const Stream& stream);
  // Returns false if other nodes can have reported the stream's transaction as rolled back. Without
  // `needs_confirmation`, only a known loss of the lease counts.
  bool CanContinueStream(const Query& query, const Stream& stream, bool needs_confirmation);
  // Call it before and after each request.
  void UpdateLease(Stream& stream);
  // Returns the next baton, which is empty if the stream is closed.
  Result<std::string> ReleaseStream(Query& query, Stream stream, const PipelineOutcome& outcome,
                                    RequestCopy* copy);
  Result<PipelineOutcome> Execute(const Query& query, SqlSession& session,
                                  const Ownership& ownership, AdmissionController::Ticket& ticket,
                                  const std::shared_ptr<QueryTrace>& trace, RequestCopy* copy);
  // Counts the rows of `outcome`, unless the client will get the reply of another execution.
  void RecordUsage(const Query& query, const PipelineOutcome& outcome, const RequestCopy* copy);
  // Adds the Server-Timing field, and updates the metrics and the slow-query log.
  void RecordTiming(const Query& query, const QueryTrace& trace, Duration cpu_time,
                    HttpResponse& response);

  Engine& engine_;
  const std::string node_id_;
  const QueryOptions options_;
  MemoryBudget& budget_;
  Metrics& metrics_;
  RequestQuarantine& quarantine_;
  AdmissionController admission_;
  SessionPool sessions_;
  TransactionQueue transactions_{engine_.GetRuntime(), options_.transaction_lease_time};
  StreamRegistry streams_;
  ReplyCache replies_{GetSystemRuntime()};
  RunningQueries running_queries_;
  UsageMeter usage_meter_{engine_.GetScheduler(), node_id_};
  std::atomic<uint64_t> handled_lease_loss_count_ = 0;
  std::atomic<bool> has_memory_pressure_ = false;
  std::atomic<bool> reroutes_waiters_ = false;
  mutable Mutex moved_stream_mutex_;
  std::optional<TimePoint> rerouted_reply_time_ GUARDED_BY(moved_stream_mutex_);
  // The last baton of each transaction that was forwarded since the first move, and can be open.
  std::set<std::string> moved_transaction_batons_ GUARDED_BY(moved_stream_mutex_);
  std::atomic<TimePoint> min_start_time_ = TimePoint::min();
};

}  // namespace coldpage
