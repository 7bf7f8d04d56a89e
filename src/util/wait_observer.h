#pragma once

#include <functional>
#include <mutex>

namespace coldpage {

// While it exists, reports each wait of the creating thread on a Condition, except for waits inside
// the callback. A thread has at most one.
class WaitObserver {
 public:
  // With `is_waiting` true, the callback runs under the mutex of the wait and must not block.
  using Callback = std::function<void(bool is_waiting)>;

  explicit WaitObserver(Callback callback);
  WaitObserver(const WaitObserver&) = delete;
  WaitObserver& operator=(const WaitObserver&) = delete;
  ~WaitObserver();

  static void ReportWaitStart();
  // Releases `lock` during the callback.
  static void ReportWaitEnd(std::unique_lock<std::mutex>& lock);

 private:
  static void RunCallback(bool is_waiting);

  const Callback callback_;
};

}  // namespace coldpage
