#pragma once

// The big-endian integers and varints of the SQLite file format.

#include <cstdint>
#include <cstring>

namespace coldpage {

inline uint32_t LoadBigEndian16(const char* bytes) {
  uint16_t value = 0;
  std::memcpy(&value, bytes, sizeof(value));
  return __builtin_bswap16(value);
}

inline uint32_t LoadBigEndian32(const char* bytes) {
  uint32_t value = 0;
  std::memcpy(&value, bytes, sizeof(value));
  return __builtin_bswap32(value);
}

inline void StoreBigEndian16(char* bytes, uint16_t value) {
  const uint16_t swapped = __builtin_bswap16(value);
  std::memcpy(bytes, &swapped, sizeof(swapped));
}

inline void StoreBigEndian32(char* bytes, uint32_t value) {
  const uint32_t swapped = __builtin_bswap32(value);
  std::memcpy(bytes, &swapped, sizeof(swapped));
}

// Reads a varint of 1 to 9 bytes and advances `position`. Returns false if it does not end by
// `end`.
inline bool ReadSqliteVarint(const char*& position, const char* end, uint64_t& value) {
  value = 0;
  for (int length = 1; position < end; ++length) {
    const auto byte = static_cast<uint8_t>(*position++);
    if (length == 9) {
      value = value << 8 | byte;
      return true;
    }
    value = value << 7 | (byte & 0x7f);
    if (byte < 0x80) return true;
  }
  return false;
}

}  // namespace coldpage
