#pragma once

// Applies the setting max_request_rate. See journal/tenant-limits.md.
//
// Invariants:
//  1. Only a request that starts a stream, outside a transaction, is refused, and before any of its
//     statements has run. Other requests are delayed.
//  2. A resent request is not refused, since an earlier copy can have committed.
//  3. A refusal follows the current manifest, so a raised limit applies at once.
//  4. A token that the node knows as revoked uses none of the rate.

#include "db/engine/engine.h"
#include "server/admission/request_rate_limiter.h"
#include "server/monitoring/load_profile.h"
#include "server/query/pipeline_request.h"

namespace coldpage {

// Thread-safe.
class RequestThrottle {
 public:
  RequestThrottle(Engine& engine, LoadProfile& profile) : engine_(engine), profile_(profile) {}

  // Returns the refusal of `query`, or else sets its `rate_decision`. May block.
  std::optional<HttpResponse> CheckRequest(PipelineRequest& query);
  // Takes the limit from the latest manifest that this node knows. Counts `query` if CheckRequest
  // knew no limit yet.
  void UpdateLimit(PipelineRequest& query, const ManifestTracker& tracker);
  void RemoveIdleBuckets(TimePoint idle_since) { limiter_.RemoveIdleBuckets(idle_since); }

 private:
  Result<uint32_t> ReadCurrentLimit(const std::string& database_name);

  Engine& engine_;
  LoadProfile& profile_;
  RequestRateLimiter limiter_;
};

}  // namespace coldpage
