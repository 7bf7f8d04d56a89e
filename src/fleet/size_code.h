#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace coldpage {

// A byte count on a logarithmic scale with four steps for each doubling. Coarse steps keep the
// fleet-wide state unchanged while a database grows.
using SizeCode = uint8_t;

inline SizeCode EncodeSize(uint64_t byte_count) {
  return static_cast<SizeCode>(
      std::min(240.0, std::round(4 * std::log2(static_cast<double>(byte_count) + 1))));
}

inline uint64_t DecodeSize(SizeCode code) {
  return static_cast<uint64_t>(std::exp2(std::min<int>(code, 240) / 4.0)) - 1;
}

}  // namespace coldpage
