#pragma once

// The project reports errors by Status, but the standard library and other libraries throw. These
// functions stop an exception at the top of a task or request, where it would end the process.

#include <exception>

#include "util/status.h"

namespace coldpage {

// Logs `exception`, and returns it as kInternal.
Status ReportException(const std::exception& exception);

// Returns the Status of `run()`, if it has one, or the exception that it throws.
template <typename Function>
Status CatchExceptions(const Function& run) {
  try {
    if constexpr (std::is_void_v<decltype(run())>) {
      run();
      return {};
    } else {
      return run();
    }
  } catch (const std::exception& exception) {
    return ReportException(exception);
  }
}

// For a task that has no caller to return an error to.
template <typename Function>
void LogExceptions(const Function& run) {
  static_cast<void>(CatchExceptions(run));
}

}  // namespace coldpage
