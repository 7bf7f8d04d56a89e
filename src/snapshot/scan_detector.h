#pragma once

#include <vector>

#include "format/frame.h"

namespace coldpage {

// Finds the scans among the first reads of one database's frames. An object stores each tree in key
// order, so a scan reads a large share of its frames at ascending offsets. Not thread-safe.
class ScanDetector {
 public:
  struct Scan {
    uint64_t object_identity = 0;
    uint64_t read_end_offset = 0;
    // The bytes after `read_end_offset` that are worth decoding. It grows with each dense read.
    uint64_t window_bytes = 0;
    // The first frame after the last read that is not yet queued. The caller advances it.
    uint64_t queued_end_offset = 0;
  };

  // Returns the scan of `location` if less than half of its window is queued, and otherwise null.
  // The result is valid until the next call.
  Scan* RecordRead(const FrameLocation& location);
  // Returns whether the read of the last RecordRead belongs to a scan that has a window.
  bool IsLastReadDense() const;

 private:
  std::vector<Scan> scans_;  // Most recently read first.
};

}  // namespace coldpage
