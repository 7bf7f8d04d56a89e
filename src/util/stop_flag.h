#pragma once

#include <atomic>

namespace coldpage {

// Tells the loops and waits of the creating thread that its SQL statement must stop. Unlike a
// CancellationScope, it costs only a load to check, and it ends no wait of a commit.
class StopFlag {
 public:
  StopFlag() { innermost_flag = this; }
  StopFlag(const StopFlag&) = delete;
  StopFlag& operator=(const StopFlag&) = delete;
  ~StopFlag() { innermost_flag = outer_flag_; }

  // Returns the calling thread's innermost flag, or null.
  static const StopFlag* FindCurrent() { return innermost_flag; }
  static bool IsCurrentSet() { return innermost_flag != nullptr && innermost_flag->IsSet(); }

  // These are thread-safe and async-signal-safe.
  void Set() { is_set_ = true; }
  bool IsSet() const { return is_set_; }

 private:
  static inline constinit thread_local const StopFlag* innermost_flag = nullptr;

  const StopFlag* const outer_flag_ = innermost_flag;
  std::atomic<bool> is_set_ = false;
};

}  // namespace coldpage
