#include "util/cancellation.h"

#include <algorithm>

namespace coldpage {
namespace {

thread_local const CancellationCheck* current_cancellation_check = nullptr;

}  // namespace

CancellationScope::CancellationScope(const CancellationCheck* is_cancelled)
    : previous_check_(std::exchange(current_cancellation_check, is_cancelled)) {}

CancellationScope::~CancellationScope() { current_cancellation_check = previous_check_; }

const CancellationCheck* CancellationScope::GetCurrentCheck() { return current_cancellation_check; }

Status WaitForResource(Runtime& runtime, Condition& condition, std::unique_lock<std::mutex>& lock,
                       std::string_view resource_name, const std::function<bool()>& is_available) {
  const CancellationCheck* const is_cancelled = current_cancellation_check;
  const TimePoint deadline = runtime.GetTime() + kResourceWaitTimeout;
  const Duration interval =
      is_cancelled == nullptr ? kResourceWaitTimeout : kCancellationCheckInterval;
  while (
      !condition.WaitUntil(lock, std::min(deadline, runtime.GetTime() + interval), is_available)) {
    if (is_cancelled != nullptr && (*is_cancelled)()) {
      return MakeError(StatusCode::kCancelled, "cancelled while waiting for {}", resource_name);
    }
    if (runtime.GetTime() >= deadline) {
      return MakeError(StatusCode::kOverloaded, "timeout of {} minutes while waiting for {}",
                       kResourceWaitTimeout.count(), resource_name);
    }
  }
  return {};
}

}  // namespace coldpage
