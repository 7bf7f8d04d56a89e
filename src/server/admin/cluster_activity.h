#pragma once

// The usage, the load and the running queries of a whole cluster, for the admin API and the CLI.

#include <nlohmann/json.hpp>

#include "cluster/peer_transport.h"
#include "db/engine/engine.h"
#include "server/admin/top_report.h"
#include "server/usage/usage_object.h"

namespace coldpage {

// The requests that one node answers for itself.
inline constexpr std::string_view kLocalQueriesPath = "/internal/activity/queries";
inline constexpr std::string_view kLocalCancelPrefix = "/internal/activity/cancel/";  // A number.
inline constexpr std::string_view kLocalTopPrefix = "/internal/activity/top/";        // A metric.
inline constexpr std::string_view kStoreUsagePrefix =
    "/internal/activity/usage/";  // A name, or "".

std::string FormatQueryId(std::string_view node_id, uint64_t number);

// Adds the database's current sizes to `counts`. A deleted database has sizes of zero, or without
// any count is kNoSuchDatabase. Blocks.
Result<nlohmann::ordered_json> DescribeUsage(Engine& engine, const std::string& database_name,
                                             const UsageRange& range, const RowCounts& counts);

// All functions block. Not thread-safe.
class ClusterActivity {
 public:
  // Returns the response of `member` if that is this process, and otherwise nullopt.
  using LocalHandler =
      std::function<std::optional<HttpResponse>(const Member& member, std::string_view path)>;

  ClusterActivity(PeerTransport& transport, std::vector<Member> members,
                  LocalHandler handle_locally = {})
      : transport_(transport),
        members_(std::move(members)),
        handle_locally_(std::move(handle_locally)) {}

  // As ReadUsageTotals, after the nodes have stored their counts.
  Result<std::map<std::string, RowCounts>> CollectUsage(FetchScheduler& scheduler,
                                                        const std::string& database_name,
                                                        const UsageRange& range);
  // Returns an array, oldest first.
  Result<nlohmann::ordered_json> ListQueries();
  Status CancelQuery(std::string_view query_id);
  Result<nlohmann::ordered_json> CollectTopReport(TopMetric metric, size_t row_count);

  // The nodes that an earlier result omits, by id, each with the text of its error.
  const std::map<std::string, std::string>& GetNodeErrors() const { return node_errors_; }

 private:
  Result<nlohmann::ordered_json> CallNode(const Member& member, std::string_view path);
  // Passes the successful replies to `consume_reply`, one at a time. Its error is that of the node.
  Status CallAllNodes(std::string_view path,
                      const std::function<Status(nlohmann::ordered_json&)>& consume_reply);

  PeerTransport& transport_;
  const std::vector<Member> members_;
  const LocalHandler handle_locally_;
  std::map<std::string, std::string> node_errors_;
};

}  // namespace coldpage
