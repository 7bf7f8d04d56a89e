#include "format/integer_column.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "format/bit_packing.h"

namespace coldpage {
namespace {

constexpr uint8_t kDifferenceFlag = 0x80;
constexpr uint8_t kUnaryFlag = 0x40;
static_assert(kMaxBitWidth < kUnaryFlag);
constexpr unsigned kMaxUnaryBitWidth = 5;  // A longer code would be larger than an outlier.
constexpr size_t kEstimatedOutlierBits = 28;

struct Window {
  uint64_t base = 0;
  unsigned bit_width = 0;

  bool Contains(uint64_t value) const { return (value - base) >> bit_width == 0; }
};

// Returns the window with the smallest estimated encoding.
Window ChooseWindow(std::span<const uint64_t> values) {
  std::vector<int64_t> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  Window best_window;
  size_t best_bit_count = SIZE_MAX;
  for (unsigned width = 0; width <= kMaxBitWidth && width * sorted.size() < best_bit_count;
       ++width) {
    for (size_t start = 0, end = 0; end < sorted.size(); ++start) {
      const Window window{static_cast<uint64_t>(sorted[start]), width};
      while (end < sorted.size() && window.Contains(sorted[end])) ++end;
      const size_t bit_count = width * sorted.size() + (sorted.size() - (end - start)) *
                                                           (kEstimatedOutlierBits + width / 2);
      if (bit_count < best_bit_count) {
        best_bit_count = bit_count;
        best_window = window;
      }
    }
  }
  return best_window;
}

// Removes the bits above `bit_width` from each value, and returns them as that many zero bits
// followed by a one.
std::string ExtractUnaryCodes(std::span<uint64_t> values, unsigned bit_width) {
  std::string codes;
  size_t bit_offset = 0;
  for (uint64_t& value : values) {
    bit_offset += value >> bit_width;
    value &= (uint64_t{1} << bit_width) - 1;
    codes.resize(bit_offset / 8 + 1);
    codes.back() = static_cast<char>(codes.back() | 1 << bit_offset++ % 8);
  }
  return codes;
}

// Returns false unless `codes` has one code for each value.
bool AddUnaryCodes(std::string_view codes, unsigned bit_width, std::span<uint64_t> values) {
  size_t index = 0;
  uint64_t code_start = 0;
  for (size_t offset = 0; offset < codes.size(); offset += sizeof(uint64_t)) {
    for (uint64_t word = LoadWord(codes, offset); word != 0; word &= word - 1) {
      if (index == values.size()) return false;
      const uint64_t bit_offset = offset * 8 + std::countr_zero(word);
      values[index++] += (bit_offset - code_start) << bit_width;
      code_start = bit_offset + 1;
    }
  }
  return index == values.size();
}

// The top `unary_bit_width` bits of `window` are written in unary.
std::string EncodeInWindow(std::vector<uint64_t> values, uint8_t flags, const Window& window,
                           unsigned unary_bit_width) {
  std::string outliers;
  size_t next_index = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const bool is_outlier = !window.Contains(values[index]);
    values[index] -= window.base;
    if (!is_outlier) continue;
    AppendVarint(outliers, index - next_index);
    AppendVarint(outliers, EncodeZigzag(static_cast<int64_t>(std::exchange(values[index], 0))));
    next_index = index + 1;
  }
  const unsigned bit_width = window.bit_width - unary_bit_width;
  std::string encoded(
      1, static_cast<char>(bit_width | flags | (unary_bit_width > 0 ? kUnaryFlag : 0)));
  AppendVarint(encoded, EncodeZigzag(static_cast<int64_t>(window.base)));
  if (unary_bit_width > 0) AppendLengthPrefixed(encoded, ExtractUnaryCodes(values, bit_width));
  AppendPacked(encoded, values, bit_width);
  AppendLengthPrefixed(encoded, outliers);
  return encoded;
}

std::string EncodeColumn(const std::vector<uint64_t>& values, uint8_t flags) {
  const Window window = ChooseWindow(values);
  std::string best = EncodeInWindow(values, flags, window, 0);
  // A rare large offset is cheap in unary, so that window is wider.
  const Window wide_window{window.base, std::min(window.bit_width + 2, kMaxBitWidth)};
  for (unsigned width = 3; width <= std::min(kMaxUnaryBitWidth, wide_window.bit_width); ++width) {
    std::string encoded = EncodeInWindow(values, flags, wide_window, width);
    if (encoded.size() < best.size()) best = std::move(encoded);
  }
  return best;
}

}  // namespace

void AppendIntegerColumn(std::string& output, std::span<const uint64_t> values) {
  if (values.empty()) return;
  std::vector<uint64_t> differences(values.size());
  std::adjacent_difference(values.begin(), values.end(), differences.begin());
  const std::string plain = EncodeColumn({values.begin(), values.end()}, 0);
  const std::string differenced = EncodeColumn(differences, kDifferenceFlag);
  output += plain.size() <= differenced.size() ? plain : differenced;
}

std::vector<uint64_t> ReadIntegerColumn(ByteReader& reader, size_t count) {
  if (count == 0) return {};
  const auto flagged_width = reader.ReadFixed<uint8_t>();
  const unsigned bit_width = flagged_width & ~(kDifferenceFlag | kUnaryFlag);
  std::vector<uint64_t> values(count, DecodeZigzag(reader.ReadVarint()));
  if ((flagged_width & kUnaryFlag) != 0 &&
      !AddUnaryCodes(reader.ReadLengthPrefixed(), bit_width, values)) {
    reader.SetFailed();
  }
  // The bytes after the packed values let every word be loaded whole.
  const std::string_view packed = reader.GetRemaining();
  reader.ReadBytes(GetPackedSize(count, bit_width));
  if (bit_width > kMaxBitWidth) reader.SetFailed();
  if (reader.ok() && bit_width > 0) {
    for (size_t index = 0; index < count; ++index) {
      values[index] += ReadPacked(packed, index, bit_width);
    }
  }
  ByteReader outliers(reader.ReadLengthPrefixed());
  for (size_t index = 0; !outliers.IsAtEnd(); ++index) {
    index += std::min<uint64_t>(outliers.ReadVarint(), count);
    const uint64_t offset = DecodeZigzag(outliers.ReadVarint());
    if (index < count) {
      values[index] += offset;
    } else {
      outliers.SetFailed();
    }
  }
  if (!outliers.ok()) reader.SetFailed();
  if ((flagged_width & kDifferenceFlag) != 0) {
    std::partial_sum(values.begin(), values.end(), values.begin());
  }
  return values;
}

}  // namespace coldpage
