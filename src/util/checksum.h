#pragma once

#include <cstdint>
#include <string_view>

#include "util/coding.h"

namespace coldpage {

// Returns the 64-bit XXH3 hash of `bytes`. Stored formats depend on its values.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

// Returns the checksum of `payload`, followed by `payload`.
std::string PrependChecksum(std::string_view payload, uint64_t seed);
// Returns a reader of the payload in `bytes`, which has failed if the checksum does not match.
ByteReader OpenChecksummedPayload(std::string_view bytes, uint64_t seed);

}  // namespace coldpage
