#include "server/changes/history_endpoint.h"

#include "server/api/api_error.h"
#include "server/audit/audit_log.h"
#include "server/changes/row_feed.h"
#include "server/changes/turso_replication.h"

namespace coldpage {
namespace {

// Proxies close a connection that is idle for longer.
constexpr Duration kKeepAliveInterval = std::chrono::seconds(10);

const std::map<std::string, bool>* FindAllowedTables(const Access& access) {
  const SqlLimits* const limits = access.is_admin ? nullptr : access.grant.sql_limits.get();
  return limits != nullptr && limits->tables ? &*limits->tables : nullptr;
}

Result<std::optional<TableNames>> SelectTables(const HttpExchange& exchange, const Access& access) {
  const auto* const allowed_tables = FindAllowedTables(access);
  const std::vector<std::string> lists = exchange.GetQueryValues("tables");
  if (lists.empty() && allowed_tables == nullptr) return std::optional<TableNames>();
  TableNames table_names;
  if (lists.empty()) {
    for (const auto& [name, allows_writes] : *allowed_tables) table_names.insert(name);
  }
  for (const std::string& list : lists) {
    for (const std::string& name : ParseTableList(list)) {
      if (allowed_tables != nullptr && !allowed_tables->contains(name)) {
        return MakeError(StatusCode::kPermissionDenied, "the token does not allow table {:?}",
                         name);
      }
      table_names.insert(name);
    }
  }
  return std::optional(table_names);
}

// The response ends normally between two versions, and the client then connects again.
Status FollowRowFeed(HistoryRequest& request,
                     const std::function<Status(const BodyConsumer&)>& write_changes,
                     const BodyConsumer& write) {
  Runtime& runtime = GetSystemRuntime();
  // A commit to other tables has no line, so only a write postpones the next space.
  TimePoint keep_alive_time = runtime.GetTime() + kKeepAliveInterval;
  const BodyConsumer write_bytes = [&](std::string_view bytes) {
    if (!bytes.empty()) keep_alive_time = runtime.GetTime() + kKeepAliveInterval;
    return write(bytes);
  };
  for (;;) {
    RETURN_IF_ERROR(write({}));
    const uint64_t version = request.GetManifest().state_version();
    if (!request.WaitForChange(keep_alive_time)) return {};
    if (request.GetManifest().state_version() != version)
      RETURN_IF_ERROR(write_changes(write_bytes));
    // JSON allows white space before the next line's value.
    if (runtime.GetTime() >= keep_alive_time) RETURN_IF_ERROR(write_bytes(" "));
  }
}

Status StreamRowFeed(HistoryRequest& request, std::optional<TableNames> table_names,
                     const Task& record_export) {
  HttpExchange& exchange = request.GetExchange();
  ASSIGN_OR_RETURN(const auto since_version,
                   ParseSinceVersion(exchange.GetQueryParameter("since"), "the parameter since"));
  ASSIGN_OR_RETURN(const bool follows, exchange.GetQueryFlag("follow"));
  if (follows) RETURN_IF_ERROR(request.StartFollowing());
  RETURN_IF_ERROR(request.RefreshManifest());
  if (since_version > request.GetManifest().version()) {
    RETURN_IF_ERROR(ReloadManifest(*request.GetDatabase()));
    RETURN_IF_ERROR(request.RefreshManifest());
  }
  const uint64_t version = request.GetManifest().state_version();
  RowFeed feed(request.GetDatabase(),
               {since_version.value_or(version), std::move(table_names),
                std::bind_front(&HistoryRequest::CheckProgress, &request),
                std::bind_front(&HistoryRequest::ReserveMemory, &request),
                std::bind_front(&HistoryRequest::SetHeldPageBytes, &request)});
  if (follows || since_version < version) record_export();
  HttpFields fields;
  fields.Add("Coldpage-Version", std::to_string(version));
  fields.Add("Cache-Control", "no-store");
  const auto write_changes = [&](const BodyConsumer& write) -> Status {
    RETURN_IF_ERROR(
        request.RunAdmitted([&] { return feed.WriteChanges(request.GetManifest(), write); },
                            feed.GetReadAheadBytes(request.GetManifest())));
    exchange.ReleaseMemory(/*kept_bytes=*/feed.ShrinkCaches());
    return {};
  };
  const auto write_body = [&](const BodyConsumer& write) -> Status {
    RETURN_IF_ERROR(write_changes(write));
    return follows ? FollowRowFeed(request, write_changes, write) : Status();
  };
  return request.StreamResponse("application/x-ndjson", write_body, fields);
}

}  // namespace

HttpResponse HistoryEndpoint::HandleRequest(HttpExchange& exchange, const Access& access,
                                            const std::string& database_name,
                                            std::string_view endpoint) {
  const bool is_row_feed = endpoint == "/changes";
  Result<std::optional<TableNames>> table_names = SelectTables(exchange, access);
  // After an error of /info, libSQL's client tries another protocol, and reports only its timeout.
  if (!is_row_feed && endpoint != "/info" && FindAllowedTables(access) != nullptr) {
    table_names = Status(StatusCode::kPermissionDenied,
                         "a replica has all tables, but the token is limited to some");
  }
  if (!table_names.ok()) {
    return MakeErrorResponse(403, {"FORBIDDEN", table_names.status().message()});
  }
  // The record precedes the response, which can be endless.
  const Task record_export = [&, request = AuditedRequest(exchange, access)] {
    RecordExport(is_row_feed ? "changes" : "replica", request, 200);
  };
  const auto handle_request = [&]() -> Result<HttpResponse> {
    if (SyncForwarder::IsForwarded(exchange, access, endpoint)) {
      return sync_forwarder_.AnswerAsOwner(exchange, database_name, endpoint, frame_positions_);
    }
    const std::string_view method = endpoint == "/pull-updates" ? "POST" : "GET";
    if (exchange.GetHead().method != method) {
      return MakeError(StatusCode::kUnsupported, "this endpoint needs {}{}", method,
                       endpoint.starts_with("/sync/")
                           ? "; nodes accept no pages, so remove the client's option offline"
                           : "");
    }
    ASSIGN_OR_RETURN(auto database, node_.scopes.engine.OpenHandle(database_name));
    if (endpoint.starts_with("/sync/")) {
      if (auto response = sync_forwarder_.TryForward(exchange, access, database_name)) {
        if (response->status_code == 200) record_export();
        return *std::move(response);
      }
    }
    HistoryRequest request(node_, exchange, access, std::move(database));
    if (!is_row_feed && method == "GET") {
      return HandleLibsqlReplication(request, endpoint, frame_positions_, record_export);
    }
    RETURN_IF_ERROR(is_row_feed ? StreamRowFeed(request, *std::move(table_names), record_export)
                                : StreamTursoUpdates(request, record_export));
    return HttpResponse();
  };
  Result<HttpResponse> response = handle_request();
  return response.ok() ? *std::move(response) : MakeQueryErrorResponse(response.status());
}

}  // namespace coldpage
