#include "snapshot/reservation_queue.h"

#include <algorithm>
#include <utility>

namespace coldpage {

ReservationQueue::Reservation::~Reservation() {
  const MutexLock lock(queue_.mutex_);
  if (used_bytes_ != nullptr) {
    *used_bytes_ -= byte_count_;
  } else if (queue_.next_waiter_ == this) {
    queue_.next_waiter_ = nullptr;
  } else {
    queue_.order_.RemoveItem(item_id_, start_tag_);
    queue_.waiters_.erase(item_id_);
  }
  queue_.GrantWaiters();
}

void ReservationQueue::Reservation::ReleaseBytes(uint64_t byte_count) {
  const MutexLock lock(queue_.mutex_);
  byte_count_ -= byte_count;
  *used_bytes_ -= byte_count;
  queue_.GrantWaiters();
}

std::unique_ptr<ReservationQueue::Reservation> ReservationQueue::Reserve(const std::string& tenant,
                                                                         uint64_t byte_count,
                                                                         bool is_high_priority,
                                                                         Task on_granted) {
  auto reservation = std::make_unique<Reservation>(*this, byte_count);
  const MutexLock lock(mutex_);
  if (next_waiter_ == nullptr && FitsSharedBytes(byte_count)) {
    reservation->used_bytes_ = &shared_bytes_;
    shared_bytes_ += byte_count;
  } else if (is_high_priority && urgent_bytes_ + byte_count <= max_urgent_bytes_) {
    reservation->used_bytes_ = &urgent_bytes_;
    urgent_bytes_ += byte_count;
  } else {
    reservation->item_id_ = ++last_item_id_;
    reservation->start_tag_ = order_.PushItem(last_item_id_, tenant, byte_count);
    reservation->on_granted_ = std::move(on_granted);
    waiters_[last_item_id_] = reservation.get();
    GrantWaiters();
  }
  return reservation;
}

uint64_t ReservationQueue::GetAvailableBytes(bool is_high_priority) const {
  const MutexLock lock(mutex_);
  const bool is_full = next_waiter_ != nullptr || shared_bytes_ > max_shared_bytes_;
  return std::max(is_full ? 0 : max_shared_bytes_ - shared_bytes_,
                  is_high_priority ? max_urgent_bytes_ - urgent_bytes_ : 0);
}

bool ReservationQueue::HasWaiters() const {
  const MutexLock lock(mutex_);
  return next_waiter_ != nullptr;
}

bool ReservationQueue::HasOtherWaiters(const std::string& tenant) const {
  const MutexLock lock(mutex_);
  return order_.GetItemCount() > order_.GetItemCount(tenant);
}

void ReservationQueue::GrantWaiters() {
  while (next_waiter_ != nullptr || !waiters_.empty()) {
    if (next_waiter_ == nullptr) next_waiter_ = waiters_.extract(order_.PopItem()).mapped();
    if (!FitsSharedBytes(next_waiter_->byte_count_)) return;
    Reservation& reservation = *std::exchange(next_waiter_, nullptr);
    reservation.used_bytes_ = &shared_bytes_;
    shared_bytes_ += reservation.byte_count_;
    runtime_.StartTimer({}, std::exchange(reservation.on_granted_, nullptr));
  }
}

}  // namespace coldpage
