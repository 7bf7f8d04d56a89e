#pragma once

#include <atomic>

#include "server/query/pipeline_request.h"
#include "server/query/query_options.h"
#include "server/query/request_attempt.h"
#include "server/sessions/session_pool.h"
#include "server/streams/stream_registry.h"

namespace coldpage {

// Returns whether `pipeline` can commit changes of the transaction that `session` has open.
bool MayCommitChanges(const Pipeline& pipeline, const SqlSession& session);

// Gives each query its stream and its turn among the database's transactions, and keeps or closes
// the stream afterwards. Thread-safe.
class StreamManager {
 public:
  StreamManager(Engine& engine, const std::string& node_id, const QueryOptions& options,
                MemoryBudget& budget);

  // Turns `query` into a new stream, which any node can run, if its baton names a stream on this
  // node that has only portable state and stored SQL.
  void DetachStream(PipelineRequest& query, size_t body_bytes);
  // An unknown baton is kNotFound.
  Result<Stream> OpenStream(PipelineRequest& query);
  // Waits for the delay that the rate limit has set for `query`. The wait counts neither toward the
  // query's timeout nor toward the stream's time in the transaction queue.
  void WaitForRateLimit(PipelineRequest& query, const Stream& stream);
  // Call it before the statements. Returns kFenced if another node should queue `query`.
  Status WaitInTransactionQueue(PipelineRequest& query, Stream& stream);
  // Call it after the statements.
  void UpdateQueuePosition(const PipelineRequest& query, Stream& stream);
  // Returns the next baton. It is empty only after the client's `close`, since clients continue an
  // empty one as a new stream. Any other has the stream's state, or gets STREAM_EXPIRED. `copy` can
  // be null.
  Result<std::string> ReleaseStream(PipelineRequest& query, Stream stream,
                                    const PipelineOutcome& outcome, RequestAttempt* copy);

  void CloseExpiredStreams();
  // For a drain. While true, a query without a baton that waits in the TransactionQueue returns
  // kFenced, so that it does not delay the release of its database.
  void SetReroutesWaiters(bool reroutes_waiters) { reroutes_waiters_ = reroutes_waiters; }
  // While the result exists, a release waits for the transactions that are now queued or running.
  std::vector<RunningRequest> DelayReleases();
  SessionPool& GetSessions() { return sessions_; }
  StreamRegistry& GetStreams() { return streams_; }
  const StreamRegistry& GetStreams() const { return streams_; }
  Duration GetMaxQueueTime() const { return transactions_.GetMaxWaitTime(); }

 private:
  Duration GetQueueTimeout(const PipelineRequest& query) const;
  // Waits until a draining owner, whose transactions this node cannot queue, has finished them.
  Status WaitForDrainingOwner(const PipelineRequest& query);
  // Waits for a write transaction that has outlasted its lease in the TransactionQueue.
  Status WaitForCurrentWriter(const std::string& database_name, Duration timeout);
  // Once this node's lease was revoked, other nodes report its transactions as rolled back.
  void CloseTransactionsAfterLeaseLoss();
  // Waits until the node knows whether that has happened. Returns false if the store does not tell.
  bool WaitForLeaseConfirmation(const PipelineRequest& query, const Stream& stream);
  // Returns false if other nodes can have reported the stream's transaction as rolled back. Without
  // `needs_confirmation`, only a known loss of the lease counts.
  bool CanContinueStream(const PipelineRequest& query, const Stream& stream,
                         bool needs_confirmation);
  // Call it before and after each request.
  void UpdateLease(Stream& stream);

  Engine& engine_;
  const std::string node_id_;
  MemoryBudget& budget_;
  SessionPool sessions_;
  TransactionQueue transactions_;
  StreamRegistry streams_;
  std::atomic<uint64_t> handled_lease_loss_count_ = 0;
  std::atomic<bool> reroutes_waiters_ = false;
};

}  // namespace coldpage
