#include "server/admin/activity_endpoint.h"

#include "format/keys.h"
#include "server/admin/cluster_activity.h"
#include "server/api/json_writer.h"
#include "util/text.h"

namespace coldpage {

std::optional<HttpResponse> ActivityEndpoint::HandleRequest(const HttpExchange& exchange) {
  constexpr std::string_view kQueryPrefix = "/admin/queries/";
  constexpr std::string_view kDatabasePrefix = "/admin/databases/";
  const auto make_response = [](Result<HttpResponse> response) {
    return response.ok() ? *std::move(response) : MakeErrorResponse(response.status());
  };
  const std::string& method = exchange.GetHead().method;
  std::string_view path = exchange.GetPath();
  if (method == "POST") return HandleLocalRequest(path);
  if (method == "DELETE" && path.starts_with(kQueryPrefix)) {
    return make_response(CancelQuery(path.substr(kQueryPrefix.size())));
  }
  if (method != "GET") return std::nullopt;
  if (path == "/admin/queries") return make_response(ListQueries());
  if (path == "/admin/top") return make_response(ReportTop(exchange));
  if (!path.starts_with(kDatabasePrefix)) return std::nullopt;
  path.remove_prefix(kDatabasePrefix.size());
  const std::string database_name(path.substr(0, path.find('/')));
  if (path.substr(database_name.size()) != "/usage") return std::nullopt;
  return make_response(ReportUsage(exchange, database_name));
}

ClusterActivity ActivityEndpoint::MakeClusterActivity() {
  // A node that drains is suspected, and still runs queries.
  std::vector<Member> members = membership_.GetActiveMembers();
  for (Member& member : membership_.GetSuspectedMembers()) {
    if (std::ranges::count(members, member) == 0) members.push_back(std::move(member));
  }
  return {transport_, std::move(members), [this](const Member& member, std::string_view path) {
            const bool is_local = member.node_id == membership_.GetLocalMember().node_id;
            return is_local ? HandleLocalRequest(path) : std::nullopt;
          }};
}

Result<HttpResponse> ActivityEndpoint::ReportUsage(const HttpExchange& exchange,
                                                   const std::string& database_name) {
  RETURN_IF_ERROR(ValidateDatabaseName(database_name));
  ASSIGN_OR_RETURN(const UsageRange range, ParseUsageRange(exchange.GetQueryParameter("from"),
                                                           exchange.GetQueryParameter("to"),
                                                           engine_.GetRuntime().GetWallTime()));
  ClusterActivity activity = MakeClusterActivity();
  ASSIGN_OR_RETURN(auto totals,
                   activity.CollectUsage(engine_.GetScheduler(), database_name, range));
  ASSIGN_OR_RETURN(auto report,
                   DescribeUsage(engine_, database_name, range, totals[database_name]));
  report["node_errors"] = activity.GetNodeErrors();
  return HttpResponse{.body = FormatJson(report)};
}

Result<HttpResponse> ActivityEndpoint::ReportTop(const HttpExchange& exchange) {
  const std::string metric_name = exchange.GetQueryParameter("by");
  ASSIGN_OR_RETURN(const TopMetric metric,
                   ParseTopMetric(metric_name.empty() ? "cpu" : metric_name));
  const std::string limit = exchange.GetQueryParameter("limit");
  const uint64_t row_count = limit.empty() ? kDefaultTopRowCount : ParseUnsigned(limit).value_or(0);
  if (row_count == 0 || row_count > kMaxTopRowCount) {
    return MakeError(StatusCode::kInvalidArgument, "limit is {:?}, not a number from 1 to {}",
                     limit, kMaxTopRowCount);
  }
  ASSIGN_OR_RETURN(const auto report, MakeClusterActivity().CollectTopReport(metric, row_count));
  return HttpResponse{.body = FormatJson(report)};
}

Result<HttpResponse> ActivityEndpoint::ListQueries() {
  ClusterActivity activity = MakeClusterActivity();
  nlohmann::ordered_json report;
  ASSIGN_OR_RETURN(report["queries"], activity.ListQueries());
  report["node_errors"] = activity.GetNodeErrors();
  return HttpResponse{.body = FormatJson(report)};
}

Result<HttpResponse> ActivityEndpoint::CancelQuery(std::string_view query_id) {
  RETURN_IF_ERROR(MakeClusterActivity().CancelQuery(query_id));
  return HttpResponse{.body = "{}"};
}

std::optional<HttpResponse> ActivityEndpoint::HandleLocalRequest(std::string_view path) {
  auto reply = nlohmann::ordered_json::object();
  if (path.starts_with(kStoreUsagePrefix)) {
    const Status status =
        runner_.GetUsageMeter().StoreCounts(std::string(path.substr(kStoreUsagePrefix.size())));
    if (!status.ok()) return MakeErrorResponse(status);
  } else if (path.starts_with(kLocalCancelPrefix)) {
    const std::optional<uint64_t> number = ParseUnsigned(path.substr(kLocalCancelPrefix.size()));
    reply["was_running"] = number && runner_.GetRunningQueries().CancelQuery(*number);
  } else if (path.starts_with(kLocalTopPrefix)) {
    const Result<TopMetric> metric = ParseTopMetric(path.substr(kLocalTopPrefix.size()));
    if (!metric.ok()) return MakeErrorResponse(metric.status());
    reply = EncodeLoadSummary(runner_.GetLoadProfile().Summarize(GetSystemRuntime().GetTime()),
                              *metric);
  } else if (path == kLocalQueriesPath) {
    const std::string& node_id = membership_.GetLocalMember().node_id;
    for (const QueryDescription& query : runner_.GetRunningQueries().ListQueries()) {
      const Duration age = GetSystemRuntime().GetTime() - query.start_time;
      reply["queries"].push_back({{"id", FormatQueryId(node_id, query.number)},
                                  {"node_id", node_id},
                                  {"database", query.database_name},
                                  {"age_ms", age / std::chrono::milliseconds(1)},
                                  {"sql", query.redacted_sql}});
    }
  } else {
    return std::nullopt;
  }
  return HttpResponse{.body = FormatJson(reply)};
}

}  // namespace coldpage
