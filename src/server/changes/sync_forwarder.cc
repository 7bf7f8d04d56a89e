#include "server/changes/sync_forwarder.h"

#include "cluster/peer_protocol.h"
#include "db/commit/routing_state.h"
#include "util/text.h"

namespace coldpage {
namespace {

// The client gets the end of a generation with this status, which errors also have. So between
// nodes it has status 200, and only its content type differs from that of frames.
constexpr int kGenerationEndStatusCode = 400;
constexpr std::string_view kGenerationEndPrefix = R"({"generation":)";
constexpr std::string_view kGenerationEndContentType = "application/json";

}  // namespace

std::optional<HttpResponse> SyncForwarder::TryForward(HttpExchange& exchange, const Access& access,
                                                      const std::string& database_name) {
  const std::optional<Member> owner =
      membership_.FindActiveMember(FindKnownOwner(node_.scopes.engine, database_name).node_id);
  if (!owner || owner == membership_.GetLocalMember()) return std::nullopt;
  MemoryAccount& account = exchange.OpenAccount(node_.scopes.budget, database_name);
  PeerRequest request{.target = exchange.GetHead().target,
                      .connect_timeout = kProbeTimeout,
                      .inactivity_timeout = kProbeTimeout,
                      .stops_at_stall = [] { return true; },
                      .check_progress = [&](uint64_t body_bytes) -> Status {
                        if (!exchange.IsClientDisconnected()) return account.Add(body_bytes);
                        return {StatusCode::kCancelled, "the client disconnected"};
                      }};
  if (!access.is_admin) {
    request.fields.Add(kTokenIssueTimeField, std::to_string(access.grant.issue_milliseconds));
  }
  PeerReply reply = transport_.Send(*owner, std::move(request));
  HttpResponse& response = reply.response;
  if (reply.outcome != PeerOutcome::kReplied || response.status_code != 200) return std::nullopt;
  if (response.content_type == kGenerationEndContentType) {
    response.status_code = kGenerationEndStatusCode;
  }
  return std::move(response);
}

bool SyncForwarder::IsForwarded(const HttpExchange& exchange, const Access& access,
                                std::string_view endpoint) {
  const HttpHead& head = exchange.GetHead();
  return access.is_admin && head.method == "POST" && endpoint.starts_with("/sync/") &&
         !head.FindField(kTargetNodeField).empty();
}

Result<HttpResponse> SyncForwarder::AnswerAsOwner(HttpExchange& exchange,
                                                  const std::string& database_name,
                                                  std::string_view endpoint,
                                                  FramePositionCache& positions) {
  ASSIGN_OR_RETURN(auto database, node_.scopes.engine.OpenHandle(database_name));
  // The sender then reads the manifest, which names the current owner.
  if (!database->CanReadUnderLease()) return HttpResponse{.status_code = kNotOwnerStatusCode};
  const HeartbeatSender::Registration heartbeat(heartbeats_, exchange.GetConnection(),
                                                /*acknowledges_at_once=*/false);
  const std::optional<uint64_t> issue_time =
      ParseUnsigned(exchange.GetHead().FindField(kTokenIssueTimeField));
  Access client_access;
  client_access.is_admin = !issue_time;
  client_access.grant.issue_milliseconds = issue_time.value_or(0);
  HistoryRequest request(node_, exchange, client_access, std::move(database));
  ASSIGN_OR_RETURN(HttpResponse response,
                   HandleLibsqlReplication(request, endpoint, positions, [] {}));
  if (response.status_code == kGenerationEndStatusCode &&
      response.body.starts_with(kGenerationEndPrefix)) {
    response.status_code = 200;
  }
  return response;
}

}  // namespace coldpage
