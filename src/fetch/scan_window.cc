#include "fetch/scan_window.h"

#include <algorithm>

#include "util/bytes.h"

namespace coldpage {
namespace {

constexpr uint64_t kMinLimitBytes = 6 * kMiB;
constexpr uint64_t kMaxLimitBytes = 128 * kMiB;
// A link that a scan fills below this rate has no room for optional work.
constexpr double kMaxFullLinkBytesPerSecond = 160e6;
// Below this, the link has room, and the limit triples in each round trip.
constexpr double kMaxUnsharedSlowdown = 1.5;
constexpr double kUnsharedGrowth = 2;
// The limit settles at this slowdown. A lower one would leave the link idle between replies.
constexpr double kTargetSlowdown = 4;
// Bytes of the limit for each transferred byte, at a relative error of 1. More would oscillate.
constexpr double kControlGain = 0.3;

}  // namespace

void ScanWindow::SetLimit(double limit_bytes) {
  limit_bytes_ = std::clamp<double>(limit_bytes, kMinLimitBytes, kMaxLimitBytes);
}

bool ScanWindow::RecordTransfer(uint64_t byte_count, double slowdown, Duration latency) {
  const double growth = slowdown < kMaxUnsharedSlowdown
                            ? kUnsharedGrowth
                            : std::max(kControlGain * (1 - slowdown / kTargetSlowdown), -1.0);
  // A limit that is not reached says nothing about the link's capacity.
  if (growth < 0 || !HasRoom()) SetLimit(limit_bytes_ + growth * byte_count);
  return growth < 0 && limit_bytes_ < kMaxFullLinkBytesPerSecond * ToSeconds(latency);
}

}  // namespace coldpage
