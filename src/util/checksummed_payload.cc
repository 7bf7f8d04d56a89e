#include "util/checksummed_payload.h"

#include "util/checksum.h"

namespace coldpage {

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
