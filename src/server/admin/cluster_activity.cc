#include "server/admin/cluster_activity.h"

#include "cluster/peer_protocol.h"
#include "db/lifecycle/lifecycle.h"
#include "db/manifest/version_selector.h"
#include "util/text.h"

namespace coldpage {

std::string FormatQueryId(std::string_view node_id, uint64_t number) {
  return fmt::format("{}.{}", node_id, number);
}

Result<nlohmann::ordered_json> DescribeUsage(Engine& engine, const std::string& database_name,
                                             const UsageRange& range, const RowCounts& counts) {
  Result<DatabaseInfo> info = InspectDatabase(engine, database_name);
  if (info.status().code() == StatusCode::kNoSuchDatabase && counts != RowCounts()) {
    info = DatabaseInfo();
  }
  RETURN_IF_ERROR(info);
  return nlohmann::ordered_json{{"database", database_name},
                                {"from", FormatWallTime(range.start_hour)},
                                {"to", FormatWallTime(range.end_hour)},
                                {"rows_read", counts.read_count},
                                {"rows_written", counts.written_count},
                                {"database_bytes", uint64_t{info->page_size} * info->page_count},
                                {"stored_bytes", info->stored_bytes}};
}

Result<nlohmann::ordered_json> ClusterActivity::CallNode(const Member& member,
                                                         std::string_view path) {
  std::optional<HttpResponse> response;
  if (handle_locally_) response = handle_locally_(member, path);
  if (!response) {
    const Duration store_timeout =
        path.starts_with(kStoreUsagePrefix) ? MakeUsageWriteOptions().timeout : Duration::zero();
    PeerReply reply = transport_.Send(
        member, {.target = path, .inactivity_timeout = kLongInactivityTimeout + store_timeout});
    if (reply.outcome != PeerOutcome::kReplied) {
      return Status(StatusCode::kUnavailable, reply.error.message());
    }
    response = std::move(reply.response);
  }
  auto body = nlohmann::ordered_json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->status_code == 200 && body.is_object()) return body;
  if (response->status_code == 404) {
    return Status(StatusCode::kUnsupported, "its release lacks this endpoint; upgrade the node");
  }
  return MakeError(StatusCode::kUnavailable, "HTTP status {}: {:.200}", response->status_code,
                   response->body);
}

Status ClusterActivity::CallAllNodes(
    std::string_view path, const std::function<Status(nlohmann::ordered_json&)>& consume_reply) {
  Mutex mutex;
  const auto call_node = [&](size_t index) {
    Result<nlohmann::ordered_json> reply = CallNode(members_[index], path);
    const MutexLock lock(mutex);
    const Status status = reply.ok() ? consume_reply(*reply) : reply.status();
    if (!status.ok()) node_errors_[members_[index].node_id] = status.message();
    return Status();
  };
  return RunInParallel(GetSystemRuntime(), members_.size(), kBroadcastConcurrency, call_node);
}

Result<std::map<std::string, RowCounts>> ClusterActivity::CollectUsage(
    FetchScheduler& scheduler, const std::string& database_name, const UsageRange& range) {
  RETURN_IF_ERROR(CallAllNodes(fmt::format("{}{}", kStoreUsagePrefix, database_name),
                               [](nlohmann::ordered_json&) { return Status(); }));
  return ReadUsageTotals(scheduler, database_name, range);
}

Result<nlohmann::ordered_json> ClusterActivity::ListQueries() {
  std::vector<nlohmann::ordered_json> queries;
  RETURN_IF_ERROR(CallAllNodes(kLocalQueriesPath, [&](nlohmann::ordered_json& reply) {
    for (nlohmann::ordered_json& query : reply["queries"]) queries.push_back(std::move(query));
    return Status();
  }));
  std::ranges::sort(queries, std::greater(),
                    [](const nlohmann::ordered_json& query) { return query.value("age_ms", 0.0); });
  return nlohmann::ordered_json(std::move(queries));
}

Result<nlohmann::ordered_json> ClusterActivity::CollectTopReport(TopMetric metric,
                                                                 size_t row_count) {
  LoadSummary summary;
  const std::string path =
      fmt::format("{}{}", kLocalTopPrefix, kTopMetricNames[static_cast<size_t>(metric)]);
  RETURN_IF_ERROR(CallAllNodes(
      path, [&](const nlohmann::ordered_json& reply) { return MergeLoadSummary(reply, summary); }));
  nlohmann::ordered_json report = MakeTopReport(summary, metric, row_count);
  report["node_count"] = members_.size() - node_errors_.size();
  report["node_errors"] = node_errors_;
  return report;
}

Status ClusterActivity::CancelQuery(std::string_view query_id) {
  const size_t separator = query_id.rfind('.');
  const std::optional<uint64_t> number = ParseUnsigned(query_id.substr(separator + 1));
  if (separator == std::string_view::npos || !number) {
    return MakeError(StatusCode::kInvalidArgument, "the query id {:?} is not NODE_ID.NUMBER",
                     query_id);
  }
  const auto member = std::ranges::find(members_, query_id.substr(0, separator), &Member::node_id);
  if (member != members_.end()) {
    const Result<nlohmann::ordered_json> reply =
        CallNode(*member, fmt::format("{}{}", kLocalCancelPrefix, *number));
    if (!reply.ok()) return reply.status().AddContext("node " + member->node_id);
    if (reply->value("was_running", false)) return {};
  }
  return MakeError(StatusCode::kNotFound, "no running query has the id {:?}", query_id);
}

}  // namespace coldpage
