#include "util/checksum.h"

#include <xxhash.h>

namespace coldpage {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace coldpage
