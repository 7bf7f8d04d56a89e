#pragma once

#include <cstdint>

#include "util/runtime.h"

namespace coldpage {

// The adaptive limit on the bytes of one priority's GETs in flight. A link is divided among its
// transfers, so bytes beyond the bandwidth-delay product only slow down the wakes of all nodes that
// share it. See journal/scan-window.md. Not thread-safe.
class ScanWindow {
 public:
  bool IsEmpty() const { return active_bytes_ == 0; }
  // The last request to start may exceed the limit.
  bool HasRoom() const { return IsEmpty() || active_bytes_ < limit_bytes_; }
  void SetLimit(double limit_bytes);
  void AddBytes(uint64_t byte_count) { active_bytes_ += byte_count; }
  void RemoveBytes(uint64_t byte_count) { active_bytes_ -= byte_count; }
  // Records a reply before its bytes are removed. `slowdown` is the time of its body, divided by
  // the time on an unshared link. Returns whether the link is full, although the limit sustains
  // only a low rate at the store's `latency`.
  bool RecordTransfer(uint64_t byte_count, double slowdown, Duration latency);

 private:
  uint64_t active_bytes_ = 0;
  double limit_bytes_ = 0;
};

}  // namespace coldpage
