#pragma once

// Runs one copy of an identified request, and decides its reply. See models/request.pml.
//
// Invariants:
//  1. A node runs one request with a given id or idempotency key at a time.
//  2. A resent copy that commits nothing replies only once no other copy can commit. Any failure
//     before that is kCommitUnknown, or kFenced for the sender to route it again.
//  3. A reply names the last commit of an idempotency key only once its record is final.
//  4. A forwarded copy is not cancelled while another copy waits for its reply. If it is cancelled
//     before a commit, it leaves neither a reply nor a record, so a later copy runs the request.
//  5. A write with a key replies with a success or a final error only once no other request with
//     that key and body can commit. On a held stream, the use of the baton ensures that.

#include <atomic>

#include "cluster/database_quarantine.h"
#include "db/engine/engine.h"
#include "server/query/reply_cache.h"
#include "server/streams/stream_registry.h"

namespace coldpage {

struct PipelineOutcome;
struct PipelineRequest;

// Not thread-safe.
class RequestAttempt {
 public:
  // Requires `query.identity`.
  RequestAttempt(Engine& engine, ReplyCache& replies, StreamRegistry& streams,
                 const DatabaseQuarantine& quarantine, const PipelineRequest& query,
                 Duration lock_timeout);

  // Calls `run_query` unless another copy determines the reply.
  Result<HttpResponse> RunOnce(const std::function<Result<HttpResponse>()>& run_query);
  // Waits for a copy that runs on this node, and returns its reply or kNotFound.
  Result<HttpResponse> WaitForCachedReply();

  // The remaining functions are for `run_query`. IsCancelled is thread-safe.
  bool IsCancelled();
  Status MakeCancellationError() const;
  // Returns whether a later copy gets the reply, because no copy on another node can commit.
  bool IsReplyFinal() const;
  TrackedRequest& GetTrackedRequest() { return request_; }
  // If true, only a read may run. Its stream's stored SQL and transaction decide whether it is one.
  bool IsKeyReused() const { return request_.lookup.kind == RequestLookup::Kind::kKeyReused; }
  // Call it after the statements of a read, so that the key still applies to an unexpected commit.
  void IgnoreKey();
  // Call it after the statements. After an error, discard their outcome and close the stream.
  Status ConfirmOutcome(const PipelineOutcome& outcome, const SqlSession& session);

 private:
  // For an effect that no statement precedes. A resent copy passes, since it must report the
  // outcome of the earlier ones.
  Status CheckToken() const;
  std::optional<HttpResponse> FindCachedReply() const;
  Result<HttpResponse> RunUnlessRecorded(const std::function<Result<HttpResponse>()>& run_query);
  // Returns whether invariant 5 needs a record, given that the request has committed nothing.
  bool NeedsEmptyKeyRecord(const SqlSession* session) const;
  // Fences the other copies if the reply depends on them. `session` is null after an HTTP error.
  Status FinalizeRecord(StatusCode first_error_code, const SqlSession* session);
  Result<HttpResponse> MakeLookupResponse() const;
  bool IsAbsent() const { return request_.lookup.kind == RequestLookup::Kind::kAbsent; }

  Engine& engine_;
  ReplyCache& replies_;
  StreamRegistry& streams_;
  const DatabaseQuarantine& quarantine_;
  const PipelineRequest& query_;
  const CommitState& commits_;
  const Duration lock_timeout_;
  TrackedRequest request_;
  const ReplyCache::Key id_key_;
  const ReplyCache::Key shared_key_;        // Of the idempotency key, or else `id_key_`.
  const ReplyCache::Key shared_reply_key_;  // Also of the body, since a key can have several.
  std::atomic<TimePoint> disconnect_time_ = kNoDeadline;
  std::atomic<bool> is_abandoned_ = false;         // Cancelled, although another copy can follow.
  StatusCode first_error_code_ = StatusCode::kOk;  // The argument of FinalizeRecord.
  std::optional<Status> settlement_;               // The result of FinalizeRecord.
};

}  // namespace coldpage
