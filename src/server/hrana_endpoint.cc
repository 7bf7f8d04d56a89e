#include "server/hrana_endpoint.h"

#include <charconv>

#include "cluster/peer_protocol.h"
#include "format/keys.h"
#include "server/limits.h"
#include "server/moved_stream.h"
#include "server/pipeline_encoder.h"
#include "server/pipeline_parser.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

constexpr std::string_view kPathPrefix = "/db/";
// A write that races with a change of ownership is fenced, and certainly not saved.
constexpr int kMaxFencedAttemptCount = 3;
// Without a reply from the store for this long, a write is left to another node. Its outcome here
// would probably be unknown.
constexpr Duration kWriteSilenceTimeout = std::chrono::seconds(1);

// An earlier request with the same baton may have committed, so the message claims no rollback.
HttpResponse MakeStreamExpiredResponse(std::string_view reason) {
  return MakeErrorResponse(
      400,
      {"STREAM_EXPIRED",
       fmt::format("the stream cannot be continued, and this request did not run: {}", reason)});
}

std::optional<uint64_t> GetTokenIssueTime(const HttpHead& head, const Access& access) {
  if (!access.is_admin) return access.grant.issue_milliseconds;
  const std::string_view text = head.FindField(kTokenIssueTimeField);
  if (text.empty()) return std::nullopt;
  uint64_t issue_time = 0;
  std::from_chars(text.begin(), text.end(), issue_time);
  return issue_time;
}

bool IsCommitAllowedBySender(const HttpHead& head) {
  return !head.FindField(kCanCommitField).empty() || !head.FindField("Expect").empty();
}

HttpResponse MakeUnknownPathResponse(std::string_view endpoint) {
  // A client resolves "v2/pipeline" against its base URL, which drops a last segment.
  if (endpoint == "/pipeline" || endpoint == "/cursor" || endpoint.empty()) {
    return MakeErrorResponse(404, {"NOT_FOUND",
                                   "the path names no database; a database URL needs "
                                   "its trailing slash, as in /db/NAME/"});
  }
  return MakeErrorResponse(404, {"NOT_FOUND",
                                 "the endpoints of a database are /db/NAME/v2/pipeline,"
                                 " /db/NAME/v3/pipeline and /db/NAME/v3/cursor"});
}

}  // namespace

HttpResponse MakeNotServingResponse() {
  return MakeErrorResponse(kNotServingStatusCode, {"NOT_SERVING", "the node is not serving"});
}

HranaEndpoint::HranaEndpoint(Dependencies dependencies)
    : node_(std::move(dependencies)), heartbeats_([this] {
        return !node_.is_serving() || node_.scheduler.GetSilenceDuration() >= kReadSilenceTimeout;
      }) {}

std::string_view HranaEndpoint::GetDatabaseName(std::string_view path) {
  path.remove_prefix(kPathPrefix.size());
  return path.substr(0, path.find('/'));
}

HttpResponse HranaEndpoint::HandleRequest(HttpExchange& exchange, const Access& access) {
  const HttpHead& head = exchange.GetHead();
  const std::string_view path = exchange.GetPath();
  const std::string_view database_name = GetDatabaseName(path);
  const std::string_view endpoint = path.substr(kPathPrefix.size() + database_name.size());
  const bool is_cursor = endpoint == "/v3/cursor";
  const bool is_query = head.method == "POST" &&
                        (endpoint == "/v2/pipeline" || endpoint == "/v3/pipeline" || is_cursor);
  const bool is_version_probe = head.method == "GET" && (endpoint == "/v2" || endpoint == "/v3");
  if (!is_query && !is_version_probe) return MakeUnknownPathResponse(endpoint);
  if (!access.is_admin && access.grant.database_name != database_name) {
    return MakeErrorResponse(403, {"FORBIDDEN", "the token is for another database"});
  }
  if (is_version_probe) return {.body = "{}"};

  if (const Status status = exchange.BufferBody(node_.budget, database_name); !status.ok()) {
    return MakeErrorResponse(status);
  }
  const bool is_forwarded = access.is_admin && !head.FindField(kTargetNodeField).empty();
  const auto route_query = [&](bool accepts_return) {
    Query query{.database_name = std::string(database_name),
                .allows_writes = access.is_admin ? head.FindField(kReadOnlyField).empty()
                                                 : access.grant.allows_writes,
                .token_issue_time = GetTokenIssueTime(head, access),
                .can_be_returned = is_forwarded && !head.FindField(kCanReturnField).empty(),
                .start_time = GetSystemRuntime().GetTime(),
                .start_cpu_time = GetThreadCpuTime(),
                .account = &exchange.GetAccount(),
                .is_client_disconnected = [&exchange] { return exchange.IsClientDisconnected(); }};
    return HandleQuery(exchange, query, is_cursor, is_forwarded, accepts_return);
  };
  try {
    Result<HttpResponse> response = route_query(/*accepts_return=*/!is_forwarded);
    if (!is_forwarded && response.ok() && response->status_code == kReturnedStatusCode) {
      if (!response->body.empty()) exchange.GetBody() = std::move(response->body);
      // If this node's placement is the outdated one, the same peer now relays the request.
      response = route_query(/*accepts_return=*/false);
    }
    if (!response.ok()) return MakeQueryErrorResponse(response.status());
    AdaptResponseToClient(head, *response);
    return *std::move(response);
  } catch (const std::exception& exception) {
    // An allocation can fail after a commit, and every other code promises that nothing was saved.
    return MakeErrorResponse(
        Status(StatusCode::kCommitUnknown, ReportException(exception).message()));
  }
}

Result<HttpResponse> HranaEndpoint::HandleQuery(HttpExchange& exchange, Query& query,
                                                bool is_cursor, bool is_forwarded,
                                                bool accepts_return) {
  RETURN_IF_ERROR(ValidateDatabaseName(query.database_name));
  std::string& body = exchange.GetBody();
  std::optional<HeartbeatSender::Registration> heartbeat;
  if (is_forwarded) heartbeat.emplace(heartbeats_, exchange.GetConnection());
  ASSIGN_OR_RETURN(query.pipeline, ParsePipeline(body, is_cursor, *query.account));
  query.pipeline.client_detects_rollback = !exchange.GetPath().ends_with("/v2/pipeline");

  bool has_moved_stream = false;
  const auto get_body = [&]() -> std::string_view {
    if (query.is_detached_stream && !std::exchange(has_moved_stream, true)) {
      AppendMovedStream(body, query.pipeline, query.stored_sql,
                        EncodeStatelessBaton(node_.membership.GetLocalMember().node_id,
                                             query.database_name, query.stream_state));
    }
    return body;
  };
  ForwardedRequest request{.database_name = query.database_name,
                           .token_issue_time = query.token_issue_time,
                           .target = exchange.GetPath(),
                           .get_body = std::cref(get_body),
                           .is_read_only = !query.allows_writes,
                           .can_be_returned = accepts_return};
  const auto check_progress = [&](uint64_t body_bytes) -> Status {
    if (body_bytes == 0 && exchange.IsClientDisconnected()) {
      return {StatusCode::kCancelled, "the client disconnected"};
    }
    // The reply to a write is accepted regardless, or else its outcome would become unknown.
    const Status charged = query.account->Add(body_bytes);
    return request.can_commit ? Status() : charged;
  };
  request.check_progress = std::cref(check_progress);

  query.ResolveStatelessBaton();
  node_.runner.DetachStream(query, body.size());
  if (query.pipeline.baton)
    return ContinueStream(query, *query.pipeline.baton, request, is_forwarded);

  RETURN_IF_ERROR(ResolveStoredSql(query.pipeline, query.stored_sql, *query.account));
  const PipelineEffect effect =
      query.allows_writes ? ClassifyPipeline(query.pipeline) : PipelineEffect::kReads;
  query.allows_commit = !is_forwarded || IsCommitAllowedBySender(exchange.GetHead());
  request.can_commit = query.allows_commit && effect == PipelineEffect::kCanCommit;
  // An open transaction cannot move to another node, and its next request may write.
  request.may_take_lock = effect == PipelineEffect::kLocks ||
                          (query.allows_writes && (query.stream_state.has_empty_transaction ||
                                                   MayLeaveTransactionOpen(query.pipeline)));
  ASSIGN_OR_RETURN(HttpResponse response, StartStream(query, request, is_forwarded));
  if (response.status_code != kCommitNotAllowedStatusCode || !query.allows_commit) return response;
  // The classification is only a hint, and SQLite on the executing node has contradicted it.
  request.can_commit = true;
  return StartStream(query, request, is_forwarded);
}

Result<HttpResponse> HranaEndpoint::ContinueStream(Query& query, const std::string& baton,
                                                   const ForwardedRequest& request,
                                                   bool is_forwarded) {
  const std::optional<std::string_view> node_id = FindBatonNode(baton, query.database_name);
  if (!node_id) return MakeStreamExpiredResponse("the baton is not for this database");
  const bool is_local = is_forwarded || *node_id == node_.membership.GetLocalMember().node_id;
  Result<HttpResponse> response =
      is_local ? node_.runner.RunQuery(query) : node_.forwarder.ForwardToNode(*node_id, request);
  if (!is_local) RecordForwarding(query);
  if (response.status().code() != StatusCode::kNotFound) return response;
  return MakeStreamExpiredResponse(response.status().message());
}

Result<HttpResponse> HranaEndpoint::StartStream(Query& query, const ForwardedRequest& request,
                                                bool is_forwarded) {
  // A baton, and not placement, has led a detached stream here, so this node is its entry node.
  const bool is_placed = is_forwarded && !query.is_detached_stream;
  for (int attempt = 1;; ++attempt) {
    if (is_placed &&
        (!node_.is_serving() ||
         (request.can_commit && node_.scheduler.GetSilenceDuration() >= kWriteSilenceTimeout))) {
      return MakeNotServingResponse();
    }
    // Each hop leads to a node with a higher placement score, so there is no cycle.
    if (!is_placed || attempt > 1) {
      if (query.can_be_returned && node_.membership.IsPlacedRemotely(query.database_name)) {
        return HttpResponse{
            .status_code = kReturnedStatusCode,
            .body = std::string(query.is_detached_stream ? request.get_body() : "")};
      }
      ASSIGN_OR_RETURN(std::optional<HttpResponse> forwarded_response,
                       node_.forwarder.ForwardToPlacement(request));
      if (forwarded_response) {
        RecordForwarding(query);
        return *std::move(forwarded_response);
      }
    }
    Result<HttpResponse> response = node_.runner.RunQuery(query);
    if (response.status().code() != StatusCode::kFenced || attempt == kMaxFencedAttemptCount) {
      return response;
    }
  }
}

void HranaEndpoint::RecordForwarding(const Query& query) {
  node_.metrics.RecordQuery(QueryPath::kForwarded, GetSystemRuntime().GetTime() - query.start_time,
                            0);
}

}  // namespace coldpage
