#include "util/checksum.h"

#include <xxhash.h>

namespace coldpage {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::string PrependChecksum(std::string_view payload, uint64_t seed) {
  std::string bytes;
  AppendFixed(bytes, ComputeChecksum(payload, seed));
  bytes += payload;
  return bytes;
}

ByteReader OpenChecksummedPayload(std::string_view bytes, uint64_t seed) {
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (checksum != ComputeChecksum(reader.GetRemaining(), seed)) reader.SetFailed();
  return reader;
}

}  // namespace coldpage
