#pragma once

#include <functional>
#include <utility>

#include "util/runtime.h"

namespace coldpage {

// Returns whether the result of the running operation is no longer needed. It must be thread-safe,
// and must not block.
using CancellationCheck = std::function<bool()>;

// Makes `is_cancelled`, which can be null, end the calls of WaitForResource on this thread and in
// the items of its RunInParallel calls.
class CancellationScope {
 public:
  explicit CancellationScope(const CancellationCheck* is_cancelled);
  CancellationScope(const CancellationScope&) = delete;
  CancellationScope& operator=(const CancellationScope&) = delete;
  ~CancellationScope();

  static const CancellationCheck* GetCurrentCheck();

 private:
  const CancellationCheck* const previous_check_;
};

inline constexpr Duration kCancellationCheckInterval = std::chrono::milliseconds(200);
inline constexpr std::chrono::minutes kResourceWaitTimeout(10);

// Waits until `is_available()` is true. Returns kOverloaded after kResourceWaitTimeout, and
// kCancelled once the current CancellationScope is cancelled. Both errors state `resource_name`.
Status WaitForResource(Runtime& runtime, Condition& condition, std::unique_lock<std::mutex>& lock,
                       std::string_view resource_name, const std::function<bool()>& is_available);

}  // namespace coldpage
