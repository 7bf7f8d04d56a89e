#pragma once

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// A read of one byte range with parallel requests, because one connection's bandwidth is limited.
struct StripedRead {
  std::string key;
  // With ByteRange::kToEnd, the offset must be zero and the whole object is read. Its size can
  // differ from `expected_bytes`, which decides only the number of requests.
  ByteRange range;
  uint64_t expected_bytes = 0;
};

// A larger object is refused with kLimitExceeded.
inline constexpr uint64_t kMaxStripedReadBytes = kGiB;

size_t GetStripeCount(uint64_t byte_count);

// `callback` runs once and must not block. An object that is overwritten during the read can yield
// mixed bytes, so the caller verifies a checksum.
void StartStripedRead(FetchScheduler& scheduler, const StripedRead& read, FetchOptions options,
                      std::function<void(Result<Bytes>)> callback);

}  // namespace coldpage
