#pragma once

#include "util/bytes.h"
#include "util/fifo_semaphore.h"

namespace coldpage {

// Memory for operations on many pages, such as imports and large commits. They cannot fail halfway
// as cheaply as a query, so each reserves its estimated peak first, and they wait in arrival order
// until that fits. Thread-safe.
class MemoryPool {
 public:
  struct Releaser {
    uint64_t byte_count;
    void operator()(MemoryPool* pool) const { pool->Release(byte_count); }
  };
  struct Grant {
    // Releases the part of the reservation above `byte_count`.
    void ShrinkReservation(uint64_t byte_count);

    size_t concurrency = 1;  // The tasks that the operation may use.
    std::unique_ptr<MemoryPool, Releaser> reservation;
  };

  static constexpr uint64_t kMaxSmallOperationBytes = kMiB;

  // Zero `limit_bytes` means no limit. An operation of up to `max_unreserved_bytes` never waits, so
  // another limit must bound the number of those.
  MemoryPool(Runtime& runtime, uint64_t limit_bytes,
             uint64_t max_unreserved_bytes = kMaxSmallOperationBytes)
      : runtime_(runtime),
        limit_bytes_(limit_bytes),
        max_unreserved_bytes_(max_unreserved_bytes),
        queue_(runtime, 1),
        low_priority_queue_(runtime, 1),
        memory_released_(runtime.CreateCondition()) {}

  // Blocks until there is memory to process `page_bytes` on up to `max_concurrency` tasks. One
  // operation gets three quarters of the pool at most, and uses fewer tasks to fit.
  // Fails as WaitForResource does.
  Result<Grant> Reserve(uint64_t page_bytes, size_t max_concurrency);
  // The same, but a caller of Reserve waits behind at most one of these.
  Result<Grant> ReserveWithLowPriority(uint64_t page_bytes, size_t max_concurrency);
  // As Reserve, for an operation that has its own estimate.
  Result<Grant> ReserveBytes(uint64_t byte_count);

 private:
  uint64_t GetMaxGrantBytes() const { return limit_bytes_ / 4 * 3; }
  void Release(uint64_t byte_count);

  Runtime& runtime_;
  const uint64_t limit_bytes_;
  const uint64_t max_unreserved_bytes_;
  FifoSemaphore queue_;  // Its holder is the next to get memory.
  FifoSemaphore low_priority_queue_;
  Mutex mutex_;
  const std::unique_ptr<Condition> memory_released_;
  uint64_t reserved_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
