#pragma once

// Arrays of unsigned integers of one bit width, readable at any index without decoding.

#include <bit>
#include <span>

#include "util/coding.h"

namespace coldpage {

// A value and its offset within a byte fit one 64-bit load.
inline constexpr unsigned kMaxBitWidth = 56;

inline size_t GetPackedSize(size_t value_count, unsigned bit_width) {
  return (value_count * bit_width + 7) / 8;
}

// Requires that every value fits `bit_width`, which is at most kMaxBitWidth.
inline void AppendPacked(std::string& output, std::span<const uint64_t> values,
                         unsigned bit_width) {
  uint64_t pending_bits = 0;
  unsigned pending_bit_count = 0;
  for (const uint64_t value : values) {
    pending_bits |= value << pending_bit_count;
    for (pending_bit_count += bit_width; pending_bit_count >= 8; pending_bit_count -= 8) {
      output.push_back(static_cast<char>(pending_bits));
      pending_bits >>= 8;
    }
  }
  if (pending_bit_count > 0) output.push_back(static_cast<char>(pending_bits));
}

// Returns the 8 bytes at `offset`. Bytes past the end read as zeros.
inline uint64_t LoadWord(std::string_view bytes, size_t offset) {
  uint64_t word = 0;
  if (offset + sizeof(word) <= bytes.size()) {
    std::memcpy(&word, bytes.data() + offset, sizeof(word));
  } else {
    for (size_t index = bytes.size(); index > offset; --index) {
      word = word << 8 | static_cast<uint8_t>(bytes[index - 1]);
    }
  }
  return word;
}

// Requires bit_width <= kMaxBitWidth.
inline uint64_t ReadPacked(std::string_view packed, size_t index, unsigned bit_width) {
  const size_t bit_offset = index * bit_width;
  return (LoadWord(packed, bit_offset / 8) >> (bit_offset % 8)) & ((uint64_t{1} << bit_width) - 1);
}

// Returns the sum of the first `count` values. Requires bit_width <= kMaxBitWidth.
inline uint64_t SumPacked(std::string_view packed, size_t count, unsigned bit_width) {
  const uint64_t mask = (uint64_t{1} << bit_width) - 1;
  uint64_t sum = 0;
  size_t index = 0;
  if (4 * bit_width <= kMaxBitWidth) {
    // One load reads four values, and one addition makes two sums of them.
    const uint64_t even_mask = mask | mask << 2 * bit_width;
    for (; index + 4 <= count; index += 4) {
      const uint64_t word = ReadPacked(packed, index / 4, 4 * bit_width);
      const uint64_t pairs = (word & even_mask) + (word >> bit_width & even_mask);
      sum += (pairs & (mask | mask << bit_width)) + (pairs >> 2 * bit_width);
    }
  }
  for (; index < count; ++index) sum += ReadPacked(packed, index, bit_width);
  return sum;
}

// Returns the number of set bits among the first `bit_count`.
inline size_t CountSetBits(std::string_view bitmap, size_t bit_count) {
  size_t count = 0;
  for (size_t offset = 0; offset * 8 < bit_count; offset += sizeof(uint64_t)) {
    const size_t remaining_bit_count = bit_count - offset * 8;
    const uint64_t word = LoadWord(bitmap, offset);
    count += std::popcount(remaining_bit_count >= 64 ? word : word << (64 - remaining_bit_count));
  }
  return count;
}

}  // namespace coldpage
