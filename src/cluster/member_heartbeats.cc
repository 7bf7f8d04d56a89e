#include "cluster/member_heartbeats.h"

#include "cluster/member_directory.h"
#include "db/lease/lease_store.h"

namespace coldpage {
namespace {

constexpr std::string_view kHeartbeatPrefix = "heartbeats/";
constexpr Duration kMaxHeartbeatAge = MemberHeartbeats::kInterval * 3 / 2;
constexpr Duration kHeartbeatDeletionAge = std::chrono::hours(1);
constexpr size_t kMaxHeartbeatDeletionCount = 16;  // In one listing.

}  // namespace

Status MemberHeartbeats::WriteIfDue(const std::string& node_id, bool is_forced) {
  const TimePoint now = scheduler_.GetRuntime().GetTime();
  if (is_forced) next_write_time_ = now;
  if (now < next_write_time_) return {};
  RETURN_IF_ERROR(scheduler_.Execute(
      {.method = StoreMethod::kPut, .key = std::string(kHeartbeatPrefix) + node_id},
      MakeMembershipFetchOptions()));
  next_write_time_ = now + kInterval;
  return {};
}

Result<std::vector<std::string>> MemberHeartbeats::ListRecentNodes(Duration timeout) {
  FetchOptions options = MakeMembershipFetchOptions();
  options.timeout = timeout;
  const TimePoint start_time = scheduler_.GetRuntime().GetTime();
  ASSIGN_OR_RETURN(const std::vector<ListedObject> objects,
                   ListNodeObjects(scheduler_, kHeartbeatPrefix, options));
  WallTime newest_time;  // This node's own object makes it a recent time on the store's clock.
  for (const ListedObject& object : objects)
    newest_time = std::max(newest_time, object.last_modified);
  // The first page is older than the last.
  const Duration max_age = kMaxHeartbeatAge + (scheduler_.GetRuntime().GetTime() - start_time);
  std::vector<std::string> node_ids;
  size_t deletion_count = 0;
  for (const ListedObject& object : objects) {
    const Duration age = newest_time - object.last_modified;
    if (age <= max_age) {
      node_ids.push_back(object.key.substr(kHeartbeatPrefix.size()));
    } else if (age > kHeartbeatDeletionAge && ++deletion_count <= kMaxHeartbeatDeletionCount) {
      // After a failure, the next listing deletes it.
      scheduler_.Submit({.method = StoreMethod::kDelete, .key = object.key},
                        MakeMembershipFetchOptions(), [](const Result<StoreResponse>&) {});
    }
  }
  return node_ids;
}

}  // namespace coldpage
