#pragma once

#include "server/changes/sync_forwarder.h"

namespace coldpage {

// Handles the paths below /db/NAME that stream a database's history: the row feed, and the
// protocols of embedded replicas. Thread-safe.
class HistoryEndpoint {
 public:
  // Each follower has a thread, so followers get only a part of `max_request_count`.
  HistoryEndpoint(ScopeContext& scopes, size_t max_request_count, const Membership& membership,
                  PeerTransport& transport, HeartbeatSender& heartbeats)
      : followers_(static_cast<int64_t>(max_request_count / 4 + 1), /*tenant_fraction=*/0.5),
        follower_buffers_(scopes.budget.GetLimit() / 2, /*tenant_fraction=*/0.5),
        node_{scopes, followers_, follower_buffers_},
        sync_forwarder_(node_, membership, transport, heartbeats) {}

  // The caller has checked that `access` is for `database_name`. Writes the audit record of a
  // request that gets rows.
  HttpResponse HandleRequest(HttpExchange& exchange, const Access& access,
                             const std::string& database_name, std::string_view endpoint);

 private:
  ResourceBudget followers_;
  ResourceBudget follower_buffers_;
  const HistoryRequest::Dependencies node_;
  SyncForwarder sync_forwarder_;
  FramePositionCache frame_positions_;
};

}  // namespace coldpage
