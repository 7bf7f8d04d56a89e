#include "util/checksum.h"

#include <xxhash.h>

// Selects AVX2 or AVX-512 at run time. The values are the same.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

namespace coldpage {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace coldpage
