#include "fetch/priority_class.h"

#include <algorithm>

namespace coldpage {
namespace {

struct ClassLimits {
  size_t max_in_flight_count;
  uint64_t max_active_bytes;
  double min_capacity_factor;  // Congestion reduces the two limits to this share at most.
  size_t max_queued_count;
};

// Indexed by Priority. 64 MiB in flight sustain about 500 MB/s at 120 ms a request.
constexpr ClassLimits kClassLimits[kPriorityCount] = {
    {SIZE_MAX, UINT64_MAX, 1, SIZE_MAX}, {1024, 256 * kMiB, 1, 16'384},
    {512, 128 * kMiB, 0.125, 65'536},    {128, 96 * kMiB, 0, 65'536},
    {256, 96 * kMiB, 0, 65'536},         {64, 64 * kMiB, 0, 65'536},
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

bool PriorityClass::HasFreeSlot(double capacity_factor) const {
  // On an idle node, speculation is as wide as an exact fetch, so that it takes one round too.
  const bool is_unrestricted = priority == Priority::kSpeculative && capacity_factor == 1;
  const ClassLimits& limits = GetLimits(is_unrestricted ? Priority::kLarge : priority);
  const double share = std::max(capacity_factor, limits.min_capacity_factor);
  return in_flight_count < share * limits.max_in_flight_count &&
         active_bytes < share * limits.max_active_bytes;
}

bool PriorityClass::IsBacklogged() const {
  return queue.GetItemCount() > GetLimits(priority).max_queued_count / kMinTenantsPerFullQueue;
}

}  // namespace coldpage
