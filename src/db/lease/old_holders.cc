#include "db/lease/old_holders.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace coldpage {
namespace {

constexpr size_t kHolderReadConcurrency = 32;
constexpr int kMaxLeaseListingCount = 4;
// A restarted node writes its lease within this time after that of its predecessor has ended.
constexpr Duration kRestartedHolderDelay = std::chrono::milliseconds(1500);

Status MakeRunningHoldersError(const std::vector<LeaseRecord>& leases) {
  std::set<std::string> names;
  for (const LeaseRecord& lease : leases) {
    names.insert(fmt::format("{} ({})", lease.node_id, lease.build.version));
  }
  return MakeError(StatusCode::kBusy, "{}", fmt::join(names, ", "));
}

Status RevokeStoppedHolders(LeaseRevoker& revoker, const std::vector<LeaseRecord>& leases) {
  std::vector<Future<Status>> revocations;
  revocations.reserve(leases.size());
  for (const LeaseRecord& lease : leases) {
    revocations.push_back(revoker.StartRequest(GetHolder(lease), ""));
  }
  std::vector<LeaseRecord> running_holders;
  for (size_t index = 0; index < leases.size(); ++index) {
    const Status& status = revocations[index].WaitForValue();
    if (status.ok()) continue;
    if (status.code() != StatusCode::kBusy) return status;
    running_holders.push_back(leases[index]);
  }
  return running_holders.empty() ? Status() : MakeRunningHoldersError(running_holders);
}

}  // namespace

Result<std::vector<LeaseRecord>> ReadUnrevokedLeases(FetchScheduler& scheduler, size_t max_count) {
  ASSIGN_OR_RETURN(std::vector<ListedObject> objects, ListLeases(scheduler, Priority::kControl));
  std::ranges::sort(objects, std::greater(), &ListedObject::last_modified);
  std::vector<ObservedLease> leases(std::min(objects.size(), max_count));
  RETURN_IF_ERROR(RunInParallel(
      scheduler.GetRuntime(), leases.size(), kHolderReadConcurrency, [&](size_t index) -> Status {
        const std::string node_id = objects[index].key.substr(kLeasePrefix.size());
        ObservedLease& lease = leases[index];
        ASSIGN_OR_RETURN(lease, ReadLease(scheduler, node_id));
        if (!lease.record && !lease.etag.empty()) lease.record = LeaseRecord{.node_id = node_id};
        return {};
      }));
  std::vector<LeaseRecord> records;
  for (ObservedLease& lease : leases) {
    if (lease.record && lease.record->state == LeaseState::kLive)
      records.push_back(*std::move(lease.record));
  }
  return records;
}

Status EndOldHolders(FetchScheduler& scheduler, LeaseRevoker& revoker, size_t max_count,
                     const LeaseFilter& is_old) {
  // A lease also ends when its holder restarts, so only another listing shows that none remains.
  for (int listing_count = 1;; ++listing_count) {
    ASSIGN_OR_RETURN(std::vector<LeaseRecord> leases, ReadUnrevokedLeases(scheduler, max_count));
    std::erase_if(leases, std::not_fn(is_old));
    if (leases.empty()) return {};
    if (listing_count == kMaxLeaseListingCount) return MakeRunningHoldersError(leases);
    RETURN_IF_ERROR(RevokeStoppedHolders(revoker, leases));
    scheduler.GetRuntime().SleepFor(kRestartedHolderDelay);
  }
}

}  // namespace coldpage
