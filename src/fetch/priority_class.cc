#include "fetch/priority_class.h"

#include <algorithm>

namespace coldpage {
namespace {

struct ClassLimits {
  size_t max_in_flight_count;
  uint64_t max_active_bytes;
  double saturated_share;  // Of the two limits, from LoadState::kSaturated.
  size_t max_queued_count;
};

// Indexed by Priority. 64 MiB in flight sustain about 500 MB/s at 120 ms a request. A ScanWindow
// lowers the limits of large and speculative reads.
constexpr ClassLimits kClassLimits[kPriorityCount] = {
    {SIZE_MAX, UINT64_MAX, 1, SIZE_MAX}, {1024, 256 * kMiB, 1, 16'384},
    {512, 128 * kMiB, 1.0 / 8, 65'536},  {512, 256 * kMiB, 1.0 / 16, 65'536},
    {256, 96 * kMiB, 1.0 / 32, 65'536},  {256, 96 * kMiB, 1.0 / 32, 65'536},
    {64, 128 * kMiB, 0, 65'536},
};
constexpr size_t kMinTenantsPerFullQueue = 4;
constexpr uint64_t kMaxQueuedUploadBytes = 2 * kGiB;

const ClassLimits& GetLimits(Priority priority) {
  return kClassLimits[static_cast<size_t>(priority)];
}

}  // namespace

Status PriorityClass::CheckQueueLimits(const std::string& tenant, uint64_t upload_bytes) const {
  const size_t max_queued_count = GetLimits(priority).max_queued_count;
  if (queue.GetItemCount() < max_queued_count &&
      queue.GetItemCount(tenant) < max_queued_count / kMinTenantsPerFullQueue &&
      (upload_bytes == 0 || queued_upload_bytes < kMaxQueuedUploadBytes)) {
    return {};
  }
  return MakeError(StatusCode::kOverloaded,
                   "the store request queue is full: {} requests, {} of this database, and {} "
                   "bytes to upload",
                   queue.GetItemCount(), queue.GetItemCount(tenant), queued_upload_bytes);
}

bool PriorityClass::HasFreeSlot(const TrafficBudget& budget) const {
  const ClassLimits& limits = GetLimits(priority);
  const double request_share = budget.saves_requests ? limits.saturated_share : 1;
  const double byte_share = budget.saves_bytes ? limits.saturated_share : 1;
  return in_flight_count < request_share * limits.max_in_flight_count &&
         active_bytes < byte_share * limits.max_active_bytes;
}

}  // namespace coldpage
