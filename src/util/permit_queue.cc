#include "util/permit_queue.h"

namespace coldpage {

void PermitQueue::PushCallback(const void* owner, Callback callback) {
  const MutexLock lock(mutex_);
  if (!is_dispatching_) tasks_.Spawn([this] { DispatchCallbacks(); });
  is_dispatching_ = true;
  entries_.push_back({owner, std::move(callback)});
}

void PermitQueue::CancelCallbacks(const void* owner) {
  std::list<Entry> cancelled;
  MutexLock lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (entry->owner == owner) cancelled.splice(cancelled.end(), entries_, entry);
  }
  lock.unlock();
  for (const Entry& entry : cancelled) entry.callback(nullptr);
}

void PermitQueue::DispatchCallbacks() {
  MutexLock lock(mutex_);
  while (!entries_.empty()) {
    lock.unlock();
    LogExceptions([this] {
      FifoSemaphore::Permit permit = permits_.Acquire(Duration::max());
      if (const Callback callback = PopCallback()) callback(std::move(permit));
    });
    lock.lock();
  }
  is_dispatching_ = false;
}

PermitQueue::Callback PermitQueue::PopCallback() {
  const MutexLock lock(mutex_);
  if (entries_.empty()) return nullptr;
  Callback callback = std::move(entries_.front().callback);
  entries_.pop_front();
  return callback;
}

}  // namespace coldpage
