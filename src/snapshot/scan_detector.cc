#include "snapshot/scan_detector.h"

#include <algorithm>

namespace coldpage {
namespace {

// A join reads several trees at once, and a table's overflow pages follow all its leaves.
constexpr size_t kMaxScanCount = 8;
// Each byte that is read pays for decoding this many, so a sparser scan has no window.
constexpr uint64_t kWindowBytesPerReadByte = 4;
// A smaller window takes less time to decode than a worker takes to start.
constexpr uint64_t kMinScanWindowBytes = 96 * kKiB;
constexpr uint64_t kMaxScanWindowBytes = kMiB;

}  // namespace

ScanDetector::Scan* ScanDetector::RecordRead(const FrameLocation& location) {
  const uint64_t end_offset = location.offset + location.length;
  auto found = std::ranges::find_if(scans_, [&](const Scan& scan) {
    return scan.object_identity == location.object_identity && end_offset >= scan.read_end_offset &&
           location.offset <= scan.read_end_offset + scan.window_bytes;
  });
  if (found == scans_.end()) {
    if (scans_.size() == kMaxScanCount) scans_.pop_back();
    found = scans_.insert(scans_.end(), {location.object_identity, location.offset});
  }
  std::rotate(scans_.begin(), found, found + 1);
  Scan& scan = scans_.front();
  // A worker can replace a frame between the reads of two of its pages.
  if (location.offset < scan.read_end_offset) return nullptr;
  scan.window_bytes = std::min(scan.window_bytes + kWindowBytesPerReadByte * location.length -
                                   (end_offset - scan.read_end_offset),
                               kMaxScanWindowBytes);
  scan.read_end_offset = end_offset;
  scan.queued_end_offset = std::max(scan.queued_end_offset, end_offset);
  const bool is_due = scan.window_bytes >= kMinScanWindowBytes &&
                      scan.queued_end_offset < end_offset + scan.window_bytes / 2;
  return is_due ? &scan : nullptr;
}

bool ScanDetector::IsLastReadDense() const {
  return !scans_.empty() && scans_.front().window_bytes >= kMinScanWindowBytes;
}

}  // namespace coldpage
