#include "tools/store/streamed_body.h"

#include <utility>

namespace coldpage::rig {

void StreamedBody::AppendBytes(std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  bytes_ += bytes;
  if (on_progress_) std::exchange(on_progress_, nullptr)();
}

void StreamedBody::EndStream() {
  const std::lock_guard lock(mutex_);
  has_ended_ = true;
  if (on_progress_) std::exchange(on_progress_, nullptr)();
}

bool StreamedBody::WaitForBytes(size_t end_offset, Task on_progress) {
  const std::lock_guard lock(mutex_);
  if (has_ended_ || end_offset <= bytes_.size()) return false;
  on_progress_ = std::move(on_progress);
  return true;
}

bool StreamedBody::ReadBytes(size_t offset, std::span<char> output) const {
  const std::lock_guard lock(mutex_);
  if (offset + output.size() > bytes_.size()) return false;
  bytes_.copy(output.data(), output.size(), offset);
  return true;
}

}  // namespace coldpage::rig
