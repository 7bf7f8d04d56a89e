#pragma once

// A node's part in the fleet's change feed. See docs/guides/change-feeds.md.

#include "cluster/membership.h"
#include "cluster/peer_transport.h"
#include "db/lifecycle/fleet_feed.h"
#include "server/http/http_exchange.h"

namespace coldpage {

inline constexpr std::string_view kFleetFeedPath = "/admin/changes";
inline constexpr Duration kFeedRelayInterval = std::chrono::seconds(1);
inline constexpr Duration kFeedMaintenanceInterval = std::chrono::seconds(20);

// Returns one line of JSON, without its end.
std::string FormatFleetChanges(const FleetChanges& page);

// Returns nullopt for the request of another endpoint. The caller has authenticated it. Blocks.
std::optional<HttpResponse> HandleFleetFeedRequest(Engine& engine, HttpExchange& exchange);

// One member, the relay, stores the changes of all nodes, and maintains the log. Both block.
void RelayFleetChanges(Engine& engine, const Membership& membership, PeerTransport& transport);
void MaintainFleetFeed(Engine& engine, const Membership& membership);

}  // namespace coldpage
