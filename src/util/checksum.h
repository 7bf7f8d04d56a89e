#pragma once

#include <cstdint>
#include <string_view>

namespace coldpage {

// Returns the 64-bit XXH3 hash of `bytes`. Stored formats depend on its values.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

}  // namespace coldpage
