#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "util/coding.h"

namespace coldpage {

// Returns the checksum of `payload`, followed by `payload`.
std::string PrependChecksum(std::string_view payload, uint64_t seed);
// Returns a reader of the payload in `bytes`, which has failed if the checksum does not match.
ByteReader OpenChecksummedPayload(std::string_view bytes, uint64_t seed);

}  // namespace coldpage
