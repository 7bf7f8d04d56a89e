#pragma once

#include <utility>

namespace coldpage {

// While it exists, this thread's statements start no hydration. It is for work that closes its
// database afterwards.
class HydrationSuppression {
 public:
  HydrationSuppression() : was_active_(std::exchange(is_active_, true)) {}
  HydrationSuppression(const HydrationSuppression&) = delete;
  HydrationSuppression& operator=(const HydrationSuppression&) = delete;
  ~HydrationSuppression() { is_active_ = was_active_; }

  static bool IsActive() { return is_active_; }

 private:
  // NOLINTNEXTLINE(readability-identifier-naming)
  static inline thread_local bool is_active_ = false;
  const bool was_active_;
};

}  // namespace coldpage
