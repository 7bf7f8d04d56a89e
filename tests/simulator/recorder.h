#pragma once

#include <map>
#include <string>

#include "util/runtime.h"

namespace coldpage::simulator {

// How often each fault, result and rare path occurred.
using Counters = std::map<std::string, uint64_t, std::less<>>;

// The trace, counters and hash of one schedule.
class Recorder {
 public:
  Recorder(uint64_t seed, bool is_tracing, Counters& counters)
      : seed_(seed), is_tracing_(is_tracing), counters_(counters) {}

  bool IsTracing() const { return is_tracing_; }
  void SetTime(Duration elapsed_time) { elapsed_time_ = elapsed_time; }

  template <typename... Args>
  void LogEvent(fmt::format_string<Args...> format, Args&&... args) const {
    if (is_tracing_) PrintLine(fmt::format(format, std::forward<Args>(args)...));
  }

  void CountEvent(std::string_view name, uint64_t count = 1);
  void AddToHash(uint64_t value) { hash_ = (hash_ ^ value ^ (hash_ >> 29)) * 0x9e3779b97f4a7c15; }
  uint64_t GetHash() const { return hash_; }

  // Prints the violation and exits, because suspended fibers cannot be unwound.
  template <typename... Args>
  [[noreturn]] void ReportViolation(std::string_view property, fmt::format_string<Args...> format,
                                    Args&&... args) const {
    ExitWithViolation(property, fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  void PrintLine(std::string_view line) const;
  [[noreturn]] void ExitWithViolation(std::string_view property, std::string_view message) const;

  const uint64_t seed_;
  const bool is_tracing_;
  Counters& counters_;
  Duration elapsed_time_{0};
  uint64_t hash_ = 0;
};

}  // namespace coldpage::simulator
