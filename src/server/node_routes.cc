// The top level of a node's HTTP API: authentication, and the endpoints about the node itself.

#include <nlohmann/json.hpp>

#include "cluster/peer_protocol.h"
#include "db/engine/index_preloader.h"
#include "db/engine/settings.h"
#include "db/lifecycle/deletion.h"
#include "format/keys.h"
#include "server/admin/endpoint_permissions.h"
#include "server/admin/fleet_feed_routes.h"
#include "server/admin/job_routes.h"
#include "server/admin/report_json.h"
#include "server/audit/audit_log.h"
#include "server/hrana/database_endpoints.h"
#include "server/hrana/single_request.h"
#include "server/hrana/websocket_session.h"
#include "server/http/origin_policy.h"
#include "server/http/request_options.h"
#include "server/jobs/job_item.h"
#include "server/node.h"
#include "util/log.h"
#include "util/text.h"
#include "version/build_version.h"

namespace coldpage {
namespace {

HttpResponse MakeStatusResponse(const Status& status) {
  return status.ok() ? HttpResponse{.body = "{}"} : MakeErrorResponse(status);
}

nlohmann::json ConvertBuildToJson(const std::optional<BuildInfo>& build) {
  if (!build) return {{"version", nullptr}, {"max_format", nullptr}};
  return {{"version", build->version}, {"max_format", build->max_format}};
}

HttpResponse MakeHealthResponse(const Membership& membership, const Engine& engine,
                                bool is_healthy) {
  nlohmann::json body = ConvertBuildToJson(membership.GetLocalBuild());
  body["store_format"] = engine.GetWritableFormat();
  HttpResponse response;
  if (!is_healthy) {
    response =
        MakeErrorResponse(503, {"NOT_SERVING", "the node is draining, or has lost its lease"});
    body.update(nlohmann::json::parse(response.body));
  }
  response.body = body.dump();
  return response;
}

HttpResponse MakeMembersResponse(const Membership& membership) {
  auto members = nlohmann::json::array();
  for (const Member& member : membership.GetActiveMembers()) {
    members.push_back({{"node_id", member.node_id}, {"url", member.url}});
    members.back().update(ConvertBuildToJson(membership.FindBuild(member.node_id)));
    members.back()["load"] = ConvertToJson(membership.FindLoad(member.node_id));
  }
  return {.body = nlohmann::json({{"members", members}}).dump()};
}

HttpResponse MakePreloadResponse(const IndexPreloader* preloader) {
  const PreloadStats stats = preloader != nullptr ? preloader->GetStats() : PreloadStats();
  const char* state = stats.is_complete ? "complete" : "loading";
  if (stats.is_stopped) state = "stopped";
  const nlohmann::json body = {{"state", preloader != nullptr ? state : "disabled"},
                               {"placed_databases", stats.progress.placed_count},
                               {"loaded_databases", stats.progress.loaded_count},
                               {"pending_databases", stats.progress.pending_count},
                               {"disk_bytes", stats.disk_bytes}};
  return {.body = body.dump()};
}

// Create tokens, transfers, other admin requests and peer requests have separate shares, so none
// starves another.
const char* GetAdminTenant(std::string_view path, const Access& access) {
  if (!access.is_admin && access.grant.kind != GrantKind::kAdmin) return "(creation)";
  if (path.starts_with(kJobItemPathPrefix)) return JobWorker::kTenant;
  if (access.is_admin && !path.starts_with(AdminEndpoint::kPathPrefix)) return "(cluster)";
  return path.ends_with("/file") ? TransferDirectory::kTenant : "(administration)";
}

// Returns the database whose rows the response to `head` has, or an empty string.
std::string FindReadDatabaseName(const HttpHead& head) {
  std::string_view path = std::string_view(head.target).substr(0, head.target.find('?'));
  if (path.starts_with("/db/")) return std::string(HranaEndpoint::GetDatabaseName(path));
  if (!path.ends_with("/file")) return "";
  path = path.substr(0, path.rfind('/'));
  return std::string(path.substr(path.rfind('/') + 1));
}

// `status_code` is 401 or 403.
HttpResponse RefuseToken(HttpExchange& exchange, const Access& access, int status_code,
                         const Status& reason) {
  HttpResponse response = MakeErrorResponse(
      status_code, {status_code == 401 ? "UNAUTHORIZED" : "FORBIDDEN", reason.message()});
  if (status_code == 401 && !exchange.GetHead().FindField(kTargetNodeField).empty()) {
    response.fields.Add(kPeerRefusedField, "true");
  }
  RecordRefusedToken(exchange, access, response);
  return response;
}

}  // namespace

std::optional<HttpResponse> Node::ApplyOriginPolicy(HttpExchange& exchange) {
  const HttpHead& head = exchange.GetHead();
  const bool is_preflight = head.method == "OPTIONS";
  if (HasAllowedOrigin(head, options_.allowed_origins) && exchange.GetPath().starts_with("/db/")) {
    exchange.SetCommonFields(MakeCorsFields(head));
    return is_preflight ? std::optional(MakePreflightResponse(head)) : std::nullopt;
  }
  // Any web page can make a browser on this machine send requests to a loopback address.
  if (!authenticator_.IsEnabled() &&
      (!head.FindField("Origin").empty() || !IsLocalHostField(head.FindField("Host"), own_urls_))) {
    return MakeErrorResponse(403,
                             {"FORBIDDEN",
                              "a request from a browser, or with the Host of another server, needs "
                              "a node with COLDPAGE_TOKEN or --allow-origin"});
  }
  if ((is_preflight || IsWebSocketUpgrade(head)) && IsCrossOrigin(head)) {
    return MakeErrorResponse(
        403, {"FORBIDDEN", "a web page needs a path below /db/, and its origin in --allow-origin"});
  }
  return std::nullopt;
}

// These responses are the same whether or not the database exists.
std::optional<HttpResponse> Node::HandleTokenlessRequest(HttpExchange& exchange) {
  const HttpHead& head = exchange.GetHead();
  if (head.method != "GET" || !exchange.GetPath().starts_with("/db/")) return std::nullopt;
  const std::string_view endpoint = HranaEndpoint::GetEndpoint(exchange.GetPath());
  if (endpoint == "/v2" || endpoint == "/v3") return HttpResponse{.body = "{}"};
  if (endpoint.size() > 1 || !IsWebSocketUpgrade(head)) return std::nullopt;
  return AcceptHranaWebSocket(websockets_, service_, exchange);
}

std::optional<HttpResponse> Node::RefuseMisdirectedRequest(const HttpHead& head) {
  // Another node can have taken over the address that the sender knows.
  if (head.FindField(kTargetNodeField) != options_.node_id) {
    return MakeErrorResponse(kNotServingStatusCode, {"NOT_SERVING", "the node has another id"});
  }
  const std::string_view identity = head.FindField(kStoreIdentityField);
  if (identity.empty() || ParseUnsigned(identity) == store_identity_) return std::nullopt;
  if (!has_reported_other_store_.exchange(true)) {
    GetLogger().error("refusing the requests of a node that has another store; check --store");
  }
  return MakeErrorResponse(kNotServingStatusCode, {"NOT_SERVING", "the node has another store"});
}

HttpRouteOrResponse Node::RouteRequest(HttpExchange& exchange) {
  if (exchange.GetPath() == "/health") {
    UpdateServingState();  // After a pause, this request can precede the periodic update.
    // Without a lease, a node still runs what the store allows, and names the cause of its errors.
    return MakeHealthResponse(*membership_, *engine_, is_serving_ || router_.IsStoreFaultShared());
  }
  if (auto response = ApplyOriginPolicy(exchange)) return *std::move(response);
  if (const Status status = CheckRequestOptions(exchange); !status.ok()) {
    return MakeErrorResponse(status);
  }
  if (auto response = HandleTokenlessRequest(exchange)) return *std::move(response);
  return RouteByToken(exchange, /*may_refresh_keys=*/true);
}

HttpResponse Node::RunAfterKeyRefresh(HttpExchange& exchange) {
  authenticator_.WaitForKeyRefresh();
  HttpRouteOrResponse result = RouteByToken(exchange, /*may_refresh_keys=*/false);
  const auto* const route = std::get_if<HttpRoute>(&result);
  if (route == nullptr) return std::get<HttpResponse>(std::move(result));
  const Status status =
      route->buffers_body ? exchange.BufferBody(memory_budget_, route->tenant) : Status();
  return status.ok() ? route->handle(exchange) : MakeErrorResponse(status);
}

HttpRouteOrResponse Node::RouteByToken(HttpExchange& exchange, bool may_refresh_keys) {
  const HttpHead& head = exchange.GetHead();
  const std::string_view path = exchange.GetPath();
  Result<Access> access = authenticator_.Authenticate(head.FindField("Authorization"));
  if (!access.ok()) {
    if (may_refresh_keys && authenticator_.RequestKeyRefresh(head.FindField("Authorization"))) {
      return HttpRoute{
          .tenant = "(unknown keys)",
          .buffers_body = false,
          .handle = std::bind_front(&Node::RunAfterKeyRefresh, this),
          .provisional_refusal = MakeErrorResponse(
              401, {"UNAUTHORIZED", access.status().message() + "; it is reading its keys again"})};
    }
    if (access.status().code() == StatusCode::kUnavailable) {
      return MakeErrorResponse(access.status());
    }
    return RefuseToken(exchange, {}, 401, access.status());
  }
  const std::string_view target_node_id = head.FindField(kTargetNodeField);
  if (access->is_admin && !target_node_id.empty()) {
    if (auto response = RefuseMisdirectedRequest(head)) return *std::move(response);
  }
  // A busy node must not fail a probe, so the reply needs no worker and no share of a budget.
  if (access->is_admin && path == kProbePath) return router_.MakeProbeResponse(head);
  if (access->is_admin && path == kMultiplexPath) {
    return server_->AcceptMultiplexedConnection(exchange);
  }
  if (access->is_admin && path == kProcessNamePath) {
    return HttpResponse{.content_type = "text/plain", .body = router_.GetProcessName()};
  }
  const WallTime now = GetSystemRuntime().GetWallTime();
  if (const Status status = CheckTokenExpiry(*access, now); !status.ok()) {
    return RefuseToken(exchange, *access, 401, status);
  }
  if (!access->is_admin) exchange.SetTokenExpiryTime(access->grant.expiry_seconds);
  // One clock that is behind must not refuse new tokens.
  const Result<Duration> delay = GetDelayUntilValid(
      access->grant, std::max(now, engine_->GetScheduler().GetClock().GetTime()));
  if (!delay.ok()) return RefuseToken(exchange, *access, 401, delay.status());
  if (access->grant.kind == GrantKind::kDatabase && path.starts_with("/db/")) {
    return RouteDatabaseRequest(exchange, *std::move(access), *delay);
  }
  if (!access->is_admin) {
    const Status status = CheckEndpointPermission(access->grant, exchange);
    if (!status.ok()) return RefuseToken(exchange, *access, 403, status);
  }
  return HttpRoute{
      .tenant = GetAdminTenant(path, *access),
      .buffers_body = false,
      .handle = [this, access = *std::move(access), delay = *delay](HttpExchange& exchange) {
        if (delay > Duration::zero()) GetSystemRuntime().SleepFor(delay);
        return RunAdminAction(access, exchange);
      }};
}

HttpRouteOrResponse Node::RouteDatabaseRequest(HttpExchange& exchange, Access access,
                                               Duration delay) {
  const std::string_view path = exchange.GetPath();
  // The holder of a database token cannot spend another database's share by naming it in the path.
  std::string tenant(access.is_admin ? HranaEndpoint::GetDatabaseName(path)
                                     : access.grant.database_name);
  const std::string_view endpoint = HranaEndpoint::GetEndpoint(path);
  const std::optional<EndpointKind> kind = FindEndpointKind(endpoint);
  if (!kind) return MakeUnknownEndpointResponse(endpoint);
  const bool is_dump = kind == EndpointKind::kDump;
  const bool reads_history = kind == EndpointKind::kHistory;
  if (tenant != HranaEndpoint::GetDatabaseName(path)) {
    return RefuseToken(exchange, access, 403,
                       {StatusCode::kPermissionDenied, "the token is for another database"});
  }
  if (const auto& limits = access.grant.sql_limits) {
    Status status = RequireFencedStore(*engine_, R"(a token with the "access" data or tables)");
    if (is_dump && limits->tables) {
      status = {StatusCode::kPermissionDenied, "a token that is limited to tables allows no dump"};
    }
    if (!status.ok()) return RefuseToken(exchange, access, 403, status);
  }
  if (exchange.GetHead().method == "POST" && kind == EndpointKind::kSingleRequest) {
    return HttpRoute{.tenant = std::move(tenant),
                     .has_revocable_token = !access.is_admin,
                     .handle = std::bind_front(HandleVersion1Request, std::cref(service_))};
  }
  return HttpRoute{
      .tenant = std::move(tenant),
      .buffers_body = !is_dump && !reads_history,  // A stream needs a blocking socket.
      .has_revocable_token = !access.is_admin,
      .handle = [this, access = std::move(access), delay, is_dump,
                 reads_history](HttpExchange& exchange) {
        if (delay > Duration::zero() && !exchange.GetWait()) GetSystemRuntime().SleepFor(delay);
        std::optional<RequestAudit> dump_audit;
        if (is_dump) dump_audit.emplace("dump", exchange, access);
        const std::string_view path = exchange.GetPath();
        HttpResponse response =
            reads_history ? history_endpoint_.HandleRequest(
                                exchange, access, std::string(HranaEndpoint::GetDatabaseName(path)),
                                HranaEndpoint::GetEndpoint(path))
                          : hrana_endpoint_.HandleRequest(exchange, access);
        if (!access.is_admin && (response.status_code == 401 || response.status_code == 403)) {
          RecordRefusedToken(exchange, access, response);
          if (dump_audit) dump_audit->DiscardRecord();
        }
        if (dump_audit) dump_audit->RecordResponse(response);
        return response;
      }};
}

Status Node::CheckRevocation(const HttpHead& head) {
  ASSIGN_OR_RETURN(const Access access,
                   authenticator_.Authenticate(head.FindField("Authorization")));
  if (access.is_admin) return {};
  Status status = CheckTokenValidity(
      *engine_,
      {access.grant.database_name, access.grant.issue_milliseconds, ManifestAge::kCurrent});
  if (status.code() == StatusCode::kTokenRevoked) {
    HttpExchange exchange(head, {}, nullptr);
    RecordRefusedToken(exchange, access, MakeErrorResponse(status));
  }
  return status;
}

Status Node::CheckReplyToken(const HttpHead& head) {
  const std::string database_name = FindReadDatabaseName(head);
  return CheckTokenValidity(*engine_, {.database_name = database_name,
                                       .manifest_age = ManifestAge::kRecent,
                                       .needs_live_database = true,
                                       .authenticator = &authenticator_,
                                       .authorization = head.FindField("Authorization")});
}

HttpResponse Node::RunAdminAction(const Access& access, HttpExchange& exchange) {
  const HttpHead& head = exchange.GetHead();
  const std::string_view path = exchange.GetPath();
  if (!path.starts_with("/admin/") || (head.method == "GET" && !path.ends_with("/file"))) {
    return HandleAdminRequest(exchange);
  }
  RequestAudit audit("admin action", exchange, access);
  HttpResponse response = HandleAdminRequest(exchange);
  audit.RecordResponse(response);
  return response;
}

HttpResponse Node::HandleAdminRequest(HttpExchange& exchange) {
  const std::string_view path = exchange.GetPath();
  const bool is_get = exchange.GetHead().method == "GET";
  const bool is_post = exchange.GetHead().method == "POST";
  if (auto response = activity_endpoint_.HandleRequest(exchange)) return *std::move(response);
  if (auto response = HandleFleetFeedRequest(*engine_, exchange)) return *std::move(response);
  if (auto response = HandleJobRequest(*engine_, exchange)) return *std::move(response);
  if (is_post && path.starts_with(kJobItemPathPrefix)) return job_worker_.HandleRequest(exchange);
  if (path.starts_with(AdminEndpoint::kPathPrefix)) {
    ++admin_request_count_;
    const std::shared_ptr<void> registration(this,
                                             [](Node* self) { --self->admin_request_count_; });
    return admin_endpoint_.HandleRequest(exchange);
  }
  if (is_get && path == "/metrics") return MakeMetricsResponse();
  if (is_get && path == "/admin/members") return MakeMembersResponse(*membership_);
  if (is_post && path == "/admin/caches/drop") return MakeStatusResponse(DropCaches(exchange));
  IndexPreloader* const preloader = engine_->GetPreloader();
  if (is_get && path == "/admin/preload") return MakePreloadResponse(preloader);
  if (is_post && path == "/admin/preload/start") {
    if (preloader != nullptr) preloader->StartPreload();
    return MakePreloadResponse(preloader);
  }
  if (is_post && path == "/admin/preload/stop") {
    if (preloader != nullptr) preloader->StopPreload(Duration::max());
    return MakePreloadResponse(preloader);
  }
  if (is_post && path == kIndirectProbePath) {
    return {.status_code =
                locator_->ProbeForPeer(*engine_, exchange.GetHead().FindField(kNodeIdField))};
  }
  if (is_post && path.starts_with(kCloseStreamPathPrefix))
    return stream_closer_.HandleRequest(path);
  if (is_post && path.starts_with(kHandoverPathPrefix)) {
    return rebalancer_.HandleRequest(path, exchange.GetHead());
  }
  if (is_post && path.starts_with("/internal/")) {
    const Status status = HandlePeerRequest(exchange);
    return path == kJoinPath && status.ok() ? router_.MakeProbeResponse(exchange.GetHead())
                                            : MakeStatusResponse(status);
  }
  return MakeErrorResponse(404, {"NOT_FOUND", "no such endpoint; a database's URL is /db/NAME/"});
}

Status Node::HandlePeerRequest(HttpExchange& exchange) {
  const std::string_view path = exchange.GetPath();
  if (path == kCrashesPath || path == kDatabaseCrashesPath || path == kSilentNodesPath) {
    std::string body;
    RETURN_IF_ERROR(exchange.ReadBody(kMiB, [&body](std::string_view bytes) {
      body.append(bytes);
      return Status();
    }));
    if (path == kSilentNodesPath) {
      gossip_.HandleReport(body);
      return {};
    }
    return path == kCrashesPath ? quarantine_.HandleReport(body)
                                : quarantine_.GetDatabaseQuarantine().HandleReport(body);
  }
  if (path.starts_with(kRenewStreamPathPrefix)) {
    runner_.GetStreams().RenewStream(std::string(path.substr(kRenewStreamPathPrefix.size())));
    return {};
  }
  if (path.starts_with(kCancelRequestPathPrefix)) {
    runner_.GetReplies().CancelRequest(
        ParseUnsigned(path.substr(kCancelRequestPathPrefix.size())).value_or(0));
    return {};
  }
  if (path.starts_with(kErasePathPrefix))
    return ErasePurgedDatabase(path.substr(kErasePathPrefix.size()));
  for (const auto condition :
       {ReleaseCondition::kAlways, ReleaseCondition::kIfClosed, ReleaseCondition::kPreempt}) {
    const std::string_view prefix = GetReleasePathPrefix(condition);
    if (!path.starts_with(prefix)) continue;
    const std::string database_name(path.substr(prefix.size()));
    RETURN_IF_ERROR(ValidateDatabaseName(database_name));
    ASSIGN_OR_RETURN(const bool is_for_reader, exchange.GetQueryFlag(kForReaderParameter));
    if (is_for_reader) return engine_->ReleaseDatabase(database_name, ReleaseCondition::kForReader);
    return condition == ReleaseCondition::kPreempt
               ? PreemptAndRelease(*engine_, database_name)
               : engine_->ReleaseDatabase(database_name, condition);
  }
  if (path != kJoinPath && path != kLeavePath) return {StatusCode::kNotFound, "no such endpoint"};
  const Member sender{std::string(exchange.GetHead().FindField(kNodeIdField)),
                      std::string(exchange.GetHead().FindField(kNodeUrlField))};
  RETURN_IF_ERROR(ValidateDatabaseName(sender.node_id).AddContext(kNodeIdField));
  RETURN_IF_ERROR(ParseNodeUrl(sender.url));
  if (path == kJoinPath) {
    discovery_.HandleJoin(sender, ParseBuildFields(exchange.GetHead()));
  } else if (membership_->FindMember(sender.node_id) == sender) {
    membership_->SetSuspected(sender.node_id, true);
  }
  return {};
}

Status Node::ErasePurgedDatabase(std::string_view target) {
  if (!target.starts_with(options_.node_id + "/")) {
    return {StatusCode::kNotFound, "the node has another id"};
  }
  const std::string name(target.substr(options_.node_id.size() + 1));
  Status status = EraseCachedDatabase(*engine_, name, [&] {
    runner_.GetStreams().CloseDatabaseStreams(name);
    runner_.GetSessions().CloseIdleSessions(name);
  });
  runner_.GetReplies().RemoveReplies(name);
  websockets_.ReportPurge(name);
  return status;
}

Status Node::DropCaches(const HttpExchange& exchange) {
  const std::string kept_cache = exchange.GetQueryParameter("keep");
  if (!kept_cache.empty() && kept_cache != "disk") {
    return MakeError(StatusCode::kInvalidArgument, "keep is {:?}, not disk", kept_cache);
  }
  runner_.GetSessions().CloseAllSessions();
  return engine_->DropCaches(kept_cache == "disk");
}

HttpResponse Node::MakeMetricsResponse() {
  const AdmissionStats admission = runner_.GetAdmissionStats();
  const NodeGauges gauges{
      .member_count = membership_->GetActiveMembers().size(),
      .suspected_member_count = membership_->GetSuspectedMembers().size(),
      .reported_suspicion_count = gossip_.GetConfirmedCount(),
      .connection_count = server_->GetConnectionCount() + websockets_.GetConnectionCount(),
      .http_worker_count = server_->GetWorkerCount(),
      .running_request_count = admission.request_count,
      .waiting_request_count = admission.waiting_count,
      .open_stream_count = runner_.GetStreams().GetStreamCount(),
      .idle_session_count = runner_.GetSessions().GetIdleCount(),
      .resident_bytes = resident_bytes_,
      .request_memory_bytes = static_cast<uint64_t>(memory_budget_.GetUsage()),
      .temporary_file_bytes =
          static_cast<uint64_t>(temporary_directory_.GetBudgets().disk_bytes->GetUsage()),
      .exported_span_count = span_exporter_ ? span_exporter_->GetExportedCount() : 0,
      .dropped_span_count = span_exporter_ ? span_exporter_->GetDroppedCount() : 0,
      .load = membership_->GetLocalLoad(),
      .rebalancer = rebalancer_.GetStats()};
  return {.content_type = "text/plain; version=0.0.4",
          .body = metrics_.Serialize(*engine_, gauges)};
}

}  // namespace coldpage
