#pragma once

#include <mutex>
#include <span>
#include <string>

#include "util/runtime.h"

namespace coldpage::rig {

// A reply body that one thread receives while another sends it. Thread-safe.
class StreamedBody {
 public:
  explicit StreamedBody(size_t expected_size) { bytes_.reserve(expected_size); }

  void AppendBytes(std::string_view bytes);
  // No further bytes follow, whether or not the body is complete.
  void EndStream();

  // Returns false if ReadBytes up to `end_offset` has its final result. Otherwise `on_progress` is
  // called once, by the next AppendBytes or EndStream.
  bool WaitForBytes(size_t end_offset, Task on_progress);
  // Returns false if the bytes have not arrived.
  bool ReadBytes(size_t offset, std::span<char> output) const;

 private:
  mutable std::mutex mutex_;
  std::string bytes_;
  bool has_ended_ = false;
  Task on_progress_;
};

}  // namespace coldpage::rig
