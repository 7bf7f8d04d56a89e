#include "server/admin/fleet_feed_routes.h"

#include <nlohmann/json.hpp>

#include "db/commit/feed_collector.h"
#include "db/manifest/version_selector.h"
#include "server/api/api_error.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr std::string_view kFeedRelayPath = "/internal/changes";
// The relay is the placement node of this name, which no database can have.
constexpr const char* kFeedRelayName = "(change feed)";
constexpr Duration kFeedRelayTimeout = std::chrono::seconds(2);
constexpr uint64_t kMaxRelayedBytes = 4 * kMiB;

Result<HttpResponse> ServeFleetChanges(Engine& engine, const HttpExchange& exchange) {
  ASSIGN_OR_RETURN(const FleetChanges page,
                   ReadFleetChanges(engine, exchange.GetQueryParameter("cursor")));
  return HttpResponse{.body = FormatFleetChanges(page)};
}

Result<HttpResponse> AcceptRelayedChanges(Engine& engine, HttpExchange& exchange) {
  std::string body;
  RETURN_IF_ERROR(exchange.ReadBody(kMaxRelayedBytes, [&body](std::string_view bytes) {
    body.append(bytes);
    return Status();
  }));
  RETURN_IF_ERROR(engine.GetContext().change_recorder.StoreRelayedChanges(body, kFeedRelayTimeout));
  return HttpResponse{.body = "{}"};
}

}  // namespace

std::string FormatFleetChanges(const FleetChanges& page) {
  auto changes = nlohmann::ordered_json::array();
  for (const DatabaseChange& change : page.changes) {
    changes.push_back({{"database", change.database_name},
                       {"version", change.version},
                       {"kind", GetChangeKindName(change.kind)},
                       {"time", FormatWallTime(ToWallTime(change.time))}});
  }
  return nlohmann::ordered_json({{"changes", std::move(changes)},
                                 {"cursor", page.cursor},
                                 {"has_more", page.has_more}})
      .dump();
}

std::optional<HttpResponse> HandleFleetFeedRequest(Engine& engine, HttpExchange& exchange) {
  const std::string& method = exchange.GetHead().method;
  const bool is_read = method == "GET" && exchange.GetPath() == kFleetFeedPath;
  if (!is_read && !(method == "POST" && exchange.GetPath() == kFeedRelayPath)) return std::nullopt;
  Result<HttpResponse> response =
      is_read ? ServeFleetChanges(engine, exchange) : AcceptRelayedChanges(engine, exchange);
  return response.ok() ? *std::move(response) : MakeErrorResponse(response.status());
}

void RelayFleetChanges(Engine& engine, const Membership& membership, PeerTransport& transport) {
  const std::optional<Member> relay = membership.FindRemotePlacement(kFeedRelayName);
  if (!relay) return;
  engine.GetContext().change_recorder.RelayChanges([&](const std::string& bytes) {
    const PeerReply reply = transport.Send(
        *relay, {.target = kFeedRelayPath, .body = bytes, .inactivity_timeout = kFeedRelayTimeout});
    if (reply.outcome != PeerOutcome::kReplied) return reply.error;
    if (reply.response.status_code == 200) return Status();
    return MakeError(StatusCode::kUnavailable, "HTTP status {}", reply.response.status_code);
  });
}

void MaintainFleetFeed(Engine& engine, const Membership& membership) {
  if (!membership.IsPlacedLocally(kFeedRelayName)) return;
  // The node's exit cancels the requests of the engine's tasks, instead of waiting for them.
  EngineContext& context = engine.GetContext();
  context.feed_maintenance.StartOrJoin([&context] {
    Status status = MaintainChangeFeed(context, /*is_deferrable=*/true);
    if (!status.ok() && status.code() != StatusCode::kCancelled) {
      GetLogger().warn("cannot maintain the change feed: {}", status.ToString());
    }
    return status;
  });
}

}  // namespace coldpage
