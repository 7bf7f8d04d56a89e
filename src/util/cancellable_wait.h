#pragma once

#include "util/cancellation.h"
#include "util/future.h"

namespace coldpage {

// Waits for the store read that sets `future`. Returns kCancelled once the current
// CancellationScope is cancelled. The read continues.
template <typename T>
Status WaitUnlessCancelled(Runtime& runtime, const Future<T>& future) {
  const CancellationCheck* const is_cancelled = CancellationScope::GetCurrentCheck();
  while (!future.WaitUntil(
      is_cancelled == nullptr ? kNoDeadline : runtime.GetTime() + kCancellationCheckInterval)) {
    if (is_cancelled != nullptr && (*is_cancelled)()) {
      return {StatusCode::kCancelled, "the request was stopped during a store read"};
    }
  }
  return {};
}

}  // namespace coldpage
