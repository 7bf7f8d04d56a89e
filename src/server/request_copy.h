#pragma once

// Runs one copy of an identified request, and decides its reply. See models/request.pml.
//
// Invariants:
//  1. A node runs one request with a given id or idempotency key at a time.
//  2. A resent copy that commits nothing replies only once no other copy can commit. Any failure
//     before that is kCommitUnknown, or kFenced for the sender to route it again.
//  3. A reply names the last commit of an idempotency key only once its record is final.

#include "db/engine.h"
#include "server/reply_cache.h"

namespace coldpage {

struct Query;

// Not thread-safe.
class RequestCopy {
 public:
  // Requires `query.identity`.
  RequestCopy(Engine& engine, const Query& query, Duration lock_timeout);

  // Calls `run_query` unless another copy determines the reply.
  Result<HttpResponse> RunOnce(ReplyCache& replies,
                               const std::function<Result<HttpResponse>()>& run_query);

  // These two are for `run_query`.
  TrackedRequest& GetTrackedRequest() { return request_; }
  // Call it after the statements. After an error, discard their outcome and close the stream.
  Status ConfirmOutcome(bool holds_writer_lock);

 private:
  Result<HttpResponse> RunUnlessRecorded(const std::function<Result<HttpResponse>()>& run_query);
  // Fences the other copies if the reply depends on them.
  Status SettleRecord(bool holds_writer_lock, bool is_stream_lost);
  Result<HttpResponse> MakeLookupResponse() const;
  bool IsAbsent() const { return request_.lookup.kind == RequestLookup::Kind::kAbsent; }

  Engine& engine_;
  const Query& query_;
  const Duration lock_timeout_;
  TrackedRequest request_;
  std::optional<Status> settlement_;  // The result of SettleRecord.
};

}  // namespace coldpage
