#pragma once

#include <atomic>
#include <unordered_map>

#include "fetch/fair_queue.h"
#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// Grants bytes of memory fairly among tenants, without blocking. A quarter of the capacity is only
// for urgent reservations that would otherwise wait. A reservation that exceeds the rest is granted
// once it is alone. Thread-safe.
class ReservationQueue {
 public:
  // Holds its bytes, or its position in the queue, until it is destroyed.
  class Reservation {
   public:
    Reservation(ReservationQueue& queue, uint64_t byte_count)
        : queue_(queue), byte_count_(byte_count) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Returns whether Reserve could not grant it at once.
    bool WasQueued() const { return item_id_ != 0; }
    uint64_t GetByteCount() const { return byte_count_; }
    // Requires that it is granted, and holds at least `byte_count`.
    void ReleaseBytes(uint64_t byte_count);

   private:
    friend class ReservationQueue;

    ReservationQueue& queue_;
    // The other members change only under the queue's mutex.
    std::atomic<uint64_t> byte_count_;
    uint64_t* used_bytes_ = nullptr;  // The queue's counter that includes it. Null until granted.
    uint64_t item_id_ = 0;
    uint64_t start_tag_ = 0;
    Task on_granted_;
  };

  ReservationQueue(Runtime& runtime, uint64_t capacity_bytes)
      : runtime_(runtime),
        max_urgent_bytes_(capacity_bytes / 4),
        max_shared_bytes_(capacity_bytes - max_urgent_bytes_) {}

  // If the reservation is queued, `on_granted` runs as a timer once it is granted, possibly after
  // the reservation has been destroyed.
  std::unique_ptr<Reservation> Reserve(const std::string& tenant, uint64_t byte_count,
                                       bool is_high_priority, Task on_granted);
  // Returns the size of the largest reservation that would be granted at once.
  uint64_t GetAvailableBytes(bool is_high_priority) const;
  bool HasWaiters() const;
  // Returns whether tenants other than `tenant` have a backlog.
  bool HasOtherWaiters(const std::string& tenant) const;

 private:
  bool FitsSharedBytes(uint64_t byte_count) const REQUIRES(mutex_) {
    return shared_bytes_ == 0 || shared_bytes_ + byte_count <= max_shared_bytes_;
  }
  void GrantWaiters() REQUIRES(mutex_);

  Runtime& runtime_;
  const uint64_t max_urgent_bytes_;
  const uint64_t max_shared_bytes_;
  mutable Mutex mutex_;
  uint64_t urgent_bytes_ GUARDED_BY(mutex_) = 0;
  uint64_t shared_bytes_ GUARDED_BY(mutex_) = 0;
  // Has left `order_`. Null only if no reservation waits.
  Reservation* next_waiter_ GUARDED_BY(mutex_) = nullptr;
  FairQueue order_ GUARDED_BY(mutex_);
  std::unordered_map<uint64_t, Reservation*> waiters_ GUARDED_BY(mutex_);  // Those in `order_`.
  uint64_t last_item_id_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
