#pragma once

#include <csignal>
#include <cstdio>
#include <string>

#include "db/lifecycle/lifecycle.h"
#include "util/mutex.h"

namespace coldpage {

// Such as "1.5 MB".
std::string FormatByteCount(uint64_t byte_count);

// Writes to standard output. CommandLine reports a write error when the command ends.
void PrintText(std::string_view text);

template <typename... Args>
void PrintLine(fmt::format_string<Args...> format, Args&&... args) {
  PrintText(fmt::format(format, std::forward<Args>(args)...) + '\n');
}

// A TLS write to a closed connection raises SIGPIPE. A closed standard output must still do so.
template <typename Function>
auto CallIgnoringSigpipe(const Function& function) {
  const auto previous_handler = signal(SIGPIPE, SIG_IGN);
  auto result = function();
  signal(SIGPIPE, previous_handler);
  return result;
}

// Returns an error if any write to standard output has failed.
Status FlushOutput();

// Writes to standard error, and ignores a failure. Thread-safe.
template <typename... Args>
void PrintDiagnostic(fmt::format_string<Args...> format, Args&&... args) {
  std::fputs(fmt::format(format, std::forward<Args>(args)...).c_str(), stderr);
}

// Writes "warning: SUBJECT: MESSAGE" to standard error. Thread-safe.
void PrintWarning(std::string_view subject, std::string_view message);

// Draws progress on standard error if that is a terminal, and erases it on destruction.
// Thread-safe.
class ProgressBar {
 public:
  enum class Unit { kBytes, kItems };

  ProgressBar(std::string label, Unit unit);
  ~ProgressBar() { Erase(); }

  void Update(uint64_t finished_count, uint64_t total_count);
  // The bar must outlive the callback.
  ProgressCallback GetCallback();
  // Clears the line for other output. The next Update draws it again.
  void Erase();

 private:
  const std::string label_;
  const Unit unit_;
  const bool is_terminal_;
  const TimePoint start_time_;
  Mutex mutex_;
  TimePoint draw_time_ GUARDED_BY(mutex_);
  bool is_drawn_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
