#pragma once

#include <functional>
#include <vector>

#include "util/mutex.h"

namespace coldpage {

// The period for which one connection needs its fetches: a client request, or else a transaction.
// Its fetches reserve memory, and End cancels them. It can be used again after End. Thread-safe.
class FetchScope {
 public:
  using EndCallback = std::function<void(bool is_cancelled)>;

  FetchScope() = default;
  FetchScope(const FetchScope&) = delete;
  FetchScope& operator=(const FetchScope&) = delete;
  ~FetchScope() { End(/*is_cancelled=*/false); }

  // `callback` runs once, inside the next End.
  void CallOnEnd(EndCallback callback) {
    const MutexLock lock(mutex_);
    callbacks_.push_back(std::move(callback));
  }

  // `is_cancelled` tells whether the request was stopped before its statements had ended.
  void End(bool is_cancelled) {
    std::vector<EndCallback> callbacks;
    {
      const MutexLock lock(mutex_);
      callbacks.swap(callbacks_);
    }
    for (const EndCallback& callback : callbacks) callback(is_cancelled);
  }

 private:
  Mutex mutex_;
  std::vector<EndCallback> callbacks_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
