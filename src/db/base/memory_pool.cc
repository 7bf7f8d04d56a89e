#include "db/base/memory_pool.h"

#include <algorithm>

#include "pack/pack.h"
#include "util/cancellation.h"

namespace coldpage {
namespace {

constexpr std::string_view kPoolResourceName = "memory that other large operations use";
// The page inventory, the page map and the join index take about 128 bytes for a page of 4 KiB.
constexpr uint64_t kPageBytesPerMetadataByte = 32;

// Each task holds one group. One more group is for sections, diffs and the copy of the last object.
uint64_t EstimatePeakBytes(uint64_t page_bytes, size_t concurrency) {
  const uint64_t group_bytes = LayoutOptions().group_bytes;
  return std::min(page_bytes, concurrency * group_bytes) + std::min(2 * page_bytes, group_bytes) +
         page_bytes / kPageBytesPerMetadataByte;
}

}  // namespace

Result<MemoryPool::Grant> MemoryPool::Reserve(uint64_t page_bytes, size_t max_concurrency) {
  if (limit_bytes_ == 0 || page_bytes <= max_unreserved_bytes_) return Grant{max_concurrency};
  const uint64_t max_bytes = GetMaxGrantBytes();
  size_t concurrency = max_concurrency;
  while (concurrency > 1 && EstimatePeakBytes(page_bytes, concurrency) > max_bytes) --concurrency;
  ASSIGN_OR_RETURN(Grant grant, ReserveBytes(EstimatePeakBytes(page_bytes, concurrency)));
  grant.concurrency = concurrency;
  return grant;
}

Result<MemoryPool::Grant> MemoryPool::ReserveBytes(uint64_t byte_count) {
  if (limit_bytes_ == 0 || byte_count <= max_unreserved_bytes_) return Grant();
  byte_count = std::min(byte_count, GetMaxGrantBytes());
  ASSIGN_OR_RETURN(const auto turn, queue_.AcquireUnlessCancelled(kPoolResourceName));
  MutexLock lock(mutex_);
  const auto is_available = [&]() REQUIRES(mutex_) {
    return reserved_bytes_ + byte_count <= limit_bytes_;
  };
  RETURN_IF_ERROR(
      WaitForResource(runtime_, *memory_released_, lock, kPoolResourceName, is_available));
  reserved_bytes_ += byte_count;
  return Grant{.reservation = {this, Releaser{byte_count}}};
}

Result<MemoryPool::Grant> MemoryPool::ReserveWithLowPriority(uint64_t page_bytes,
                                                             size_t max_concurrency) {
  if (page_bytes <= max_unreserved_bytes_) return Grant{max_concurrency};
  ASSIGN_OR_RETURN(const auto turn, low_priority_queue_.AcquireUnlessCancelled(kPoolResourceName));
  return Reserve(page_bytes, max_concurrency);
}

void MemoryPool::Grant::ShrinkReservation(uint64_t byte_count) {
  uint64_t& reserved_bytes = reservation.get_deleter().byte_count;
  if (!reservation || reserved_bytes <= byte_count) return;
  reservation->Release(std::exchange(reserved_bytes, byte_count) - byte_count);
}

void MemoryPool::Release(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  reserved_bytes_ -= byte_count;
  memory_released_->NotifyAll();
}

}  // namespace coldpage
