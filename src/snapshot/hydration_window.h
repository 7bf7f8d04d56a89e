#pragma once

#include <map>

#include "util/bytes.h"
#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// Congestion control for the hydration of all databases of a process. It limits the bytes in
// flight, so that few transfers are slowed down by a shared link or by busy CPUs, which the queries
// of this and other nodes need too (journal/hydration-window.md). Thread-safe.
class HydrationWindow {
 public:
  static constexpr uint64_t kMinLimitBytes = kMiB;
  // The largest hydration copy fits, also after a few slow transfers.
  static constexpr uint64_t kMaxLimitBytes = 40 * kMiB;

  explicit HydrationWindow(Runtime& runtime) : runtime_(runtime) {}

  uint64_t GetLimitBytes();
  // Returns whether a wake may hydrate `byte_count` before any later statement has needed them.
  bool AdmitsWake(uint64_t byte_count);
  // Returns how many further bytes of `rank` would be granted within a few seconds.
  uint64_t GetQueueSpace(uint64_t rank);

  // Returns true if `byte_count` is granted at once. Otherwise `on_granted` runs as a timer once it
  // is, lowest `rank` first. Each grant needs one call of ReleaseBytes.
  bool AcquireBytes(uint64_t byte_count, uint64_t rank, Task on_granted);
  void ReleaseBytes(uint64_t byte_count);

  // `transfer_time` is StoreResponse::transfer_time.
  void RecordTransfer(uint64_t byte_count, Duration transfer_time);
  // Reports that load has cancelled or refused a request.
  void RecordCancellation();
  void ResetLimit();

 private:
  struct Waiter {
    uint64_t byte_count = 0;
    Task on_granted;
  };

  // Also applies the growth with time.
  void ChangeLimit(double added_bytes) REQUIRES(mutex_);
  bool HasRoom(uint64_t byte_count) const REQUIRES(mutex_);

  Runtime& runtime_;
  Mutex mutex_;
  double limit_bytes_ GUARDED_BY(mutex_) = kMaxLimitBytes;
  uint64_t granted_bytes_ GUARDED_BY(mutex_) = 0;
  double unloaded_bytes_per_second_ GUARDED_BY(mutex_) = 0;  // Of one transfer.
  uint64_t sample_count_ GUARDED_BY(mutex_) = 0;
  TimePoint update_time_ GUARDED_BY(mutex_) = runtime_.GetTime();
  TimePoint next_cancellation_time_ GUARDED_BY(mutex_) = TimePoint::min();
  std::multimap<uint64_t, Waiter> waiters_ GUARDED_BY(mutex_);  // By rank.
};

}  // namespace coldpage
