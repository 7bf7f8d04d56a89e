// Replaces the product's checksum in the fuzzing programs, so that mutated bytes pass every
// checksum and reach the decoders behind it.

#include "util/checksum.h"

namespace coldpage {

uint64_t ComputeChecksum(std::string_view /*bytes*/, uint64_t /*seed*/) { return 1; }

}  // namespace coldpage
