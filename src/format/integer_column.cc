#include "format/integer_column.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "format/bit_packing.h"

namespace coldpage {
namespace {

constexpr uint8_t kDifferenceFlag = 0x80;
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

std::string EncodeColumn(std::vector<uint64_t> values, uint8_t flags) {
  const Window window = ChooseWindow(values);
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
  std::string encoded(1, static_cast<char>(window.bit_width | flags));
  AppendVarint(encoded, EncodeZigzag(static_cast<int64_t>(window.base)));
  AppendPacked(encoded, values, window.bit_width);
  AppendLengthPrefixed(encoded, outliers);
  return encoded;
}

}  // namespace

void AppendIntegerColumn(std::string& output, std::span<const uint64_t> values) {
  if (values.empty()) return;
  std::vector<uint64_t> differences(values.size());
  std::adjacent_difference(values.begin(), values.end(), differences.begin());
  const std::string plain = EncodeColumn({values.begin(), values.end()}, 0);
  const std::string differenced = EncodeColumn(std::move(differences), kDifferenceFlag);
  output += plain.size() <= differenced.size() ? plain : differenced;
}

std::vector<uint64_t> ReadIntegerColumn(ByteReader& reader, size_t count) {
  if (count == 0) return {};
  const auto flagged_width = reader.ReadFixed<uint8_t>();
  const unsigned bit_width = flagged_width & ~kDifferenceFlag;
  std::vector<uint64_t> values(count, DecodeZigzag(reader.ReadVarint()));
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
