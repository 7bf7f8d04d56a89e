#include "join_index/format/integer_stream.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "util/compression.h"

namespace coldpage {
namespace {

constexpr int kCompressionLevel = 1;
constexpr size_t kMinCompressedInputBytes = 32;
constexpr size_t kTransformSampleCount = 192;
constexpr uint8_t kFlagBit = 0x80;

enum class Transform : uint8_t {
  kArithmetic,    // `base` and a constant step. No residuals.
  kAboveMinimum,  // The distance from `base`, the minimum.
  kBelowMaximum,  // The distance from `base`, the maximum. Foreign keys favor recent rows.
  kDelta,         // The distance from the previous value. The flag is the sign.
  // The gap in an ascending run or, with the flag, the distance from the start of the previous
  // run. The rowids of equal index keys are such runs.
  kAscendingRuns,
};

// Calls `emit(residual, flag)` for each value. Arithmetic is modulo 2^64.
template <typename Emit>
void ComputeResiduals(std::span<const int64_t> values, Transform transform, uint64_t base,
                      Emit emit) {
  uint64_t previous = base;
  uint64_t run_start = base;
  for (const uint64_t value : values) {
    const auto delta = static_cast<int64_t>(value - previous);
    if (transform == Transform::kAboveMinimum) {
      emit(value - base, false);
    } else if (transform == Transform::kBelowMaximum) {
      emit(base - value, false);
    } else if (transform == Transform::kDelta) {
      emit(delta < 0 ? previous - value : value - previous, delta < 0);
    } else if (delta > 0) {
      emit(value - previous - 1, false);
    } else {
      emit(EncodeZigzag(static_cast<int64_t>(value - run_start)), true);
      run_start = value;
    }
    previous = value;
  }
}

// A class holds the bit width of a residual and its two leading bits.
int CountLowBits(uint64_t residual) { return 62 - std::countl_zero(residual | 2); }

uint8_t ComputeSymbol(uint64_t residual, bool flag) {
  const int low_bit_count = CountLowBits(residual);
  return (2 * low_bit_count + (residual >> low_bit_count)) | (flag ? kFlagBit : 0);
}

double EstimateBits(std::span<const int64_t> values, Transform transform, uint64_t base) {
  std::array<uint16_t, 256> histogram{};
  int low_bit_count = 0;
  ComputeResiduals(values, transform, base, [&](uint64_t residual, bool flag) {
    ++histogram[ComputeSymbol(residual, flag)];
    low_bit_count += CountLowBits(residual);
  });
  double bit_count = low_bit_count;
  for (const uint16_t count : histogram) {
    if (count != 0) bit_count += count * std::log2(static_cast<float>(values.size()) / count) + 1;
  }
  return bit_count;
}

std::pair<Transform, int64_t> ChooseTransform(std::span<const int64_t> values) {
  const auto [minimum, maximum] = std::ranges::minmax(values);
  const std::pair<Transform, int64_t> candidates[] = {{Transform::kAboveMinimum, minimum},
                                                      {Transform::kBelowMaximum, maximum},
                                                      {Transform::kDelta, values[0]},
                                                      {Transform::kAscendingRuns, values[0]}};
  const auto sample = values.last(std::min(values.size(), kTransformSampleCount));
  std::array<double, 4> costs{};
  for (size_t index = 0; index < costs.size(); ++index) {
    const auto [transform, base] = candidates[index];
    costs[index] =
        EstimateBits(sample, transform, transform >= Transform::kDelta ? sample[0] : base);
  }
  return candidates[std::ranges::min_element(costs) - costs.begin()];
}

// Packs small symbols several to a byte. zstd spends at least one bit on each byte, and takes
// short matches that cost more than they save.
void AppendSymbols(std::string& output, std::string_view symbols) {
  uint8_t used_bits = 1;
  for (const uint8_t symbol : symbols) used_bits |= symbol;
  const size_t symbol_bits = std::bit_ceil<size_t>(std::bit_width(used_bits));
  std::string packed((symbols.size() * symbol_bits + 7) / 8, '\0');
  for (size_t index = 0; index < symbols.size(); ++index) {
    const size_t bit_offset = index * symbol_bits;
    packed[bit_offset / 8] |=
        static_cast<char>(static_cast<uint8_t>(symbols[index]) << bit_offset % 8);
  }
  output.push_back(static_cast<char>(symbol_bits));
  AppendCompressedBytes(output, packed);
}

// Returns another number of symbols than `count` if they are malformed.
std::string ReadSymbols(ByteReader& reader, size_t count) {
  const size_t symbol_bits = reader.ReadFixed<uint8_t>();
  std::string packed = ReadCompressedBytes(reader, count);
  if (symbol_bits == 8) return packed;
  if (symbol_bits == 0 || symbol_bits > 8 || packed.size() * 8 < count * symbol_bits) return {};
  std::string symbols(count, '\0');
  const auto* const input = reinterpret_cast<const uint8_t*>(packed.data());
  char* const output = symbols.data();
  for (size_t index = 0; index < count; ++index) {
    const size_t bit_offset = index * symbol_bits;
    output[index] =
        static_cast<char>(input[bit_offset / 8] >> bit_offset % 8 & ((1 << symbol_bits) - 1));
  }
  return symbols;
}

void AppendResiduals(std::string& output, std::span<const int64_t> values, Transform transform,
                     uint64_t base) {
  std::string symbols;
  symbols.reserve(values.size());
  std::vector<uint64_t> words(values.size() + 1);
  size_t bit_offset = 0;
  ComputeResiduals(values, transform, base, [&](uint64_t residual, bool flag) {
    symbols.push_back(static_cast<char>(ComputeSymbol(residual, flag)));
    const int low_bit_count = CountLowBits(residual);
    const uint64_t low_bits = residual & ((uint64_t{1} << low_bit_count) - 1);
    words[bit_offset / 64] |= low_bits << (bit_offset % 64);
    words[bit_offset / 64 + 1] = low_bits >> 1 >> (63 - bit_offset % 64);
    bit_offset += low_bit_count;
  });
  AppendSymbols(output, symbols);
  AppendLengthPrefixed(output, {reinterpret_cast<const char*>(words.data()), (bit_offset + 7) / 8});
}

// Returns false if `low_bytes` is too short. It is followed by 16 readable bytes.
template <Transform kTransform>
bool ExpandResiduals(std::string_view symbols, std::string_view low_bytes, uint64_t base,
                     int64_t* values) {
  size_t bit_offset = 0;
  uint64_t value = base;
  uint64_t run_start = base;
  for (const char symbol : symbols) {
    const bool flag = (symbol & kFlagBit) != 0;
    const int magnitude_class = symbol & (kFlagBit - 1);
    const int low_bit_count = std::max(magnitude_class / 2 - 1, 0);
    uint64_t words[2];
    std::memcpy(words, low_bytes.data() + bit_offset / 8, sizeof(words));
    uint64_t bits = words[0] >> (bit_offset % 8);
    if (low_bit_count > 56) [[unlikely]]
      bits |= words[1] << 1 << (63 - bit_offset % 8);
    const uint64_t residual = static_cast<uint64_t>(magnitude_class - 2 * low_bit_count)
                                  << low_bit_count |
                              (bits & ((uint64_t{1} << low_bit_count) - 1));
    bit_offset += low_bit_count;
    if (bit_offset > 8 * low_bytes.size()) return false;
    if constexpr (kTransform == Transform::kAboveMinimum) {
      value = base + residual;
    } else if constexpr (kTransform == Transform::kBelowMaximum) {
      value = base - residual;
    } else if constexpr (kTransform == Transform::kDelta) {
      // Flags are unpredictable, so they select by masks and not by branches.
      const uint64_t mask = 0 - static_cast<uint64_t>(flag);
      value += (residual ^ mask) - mask;
    } else {
      const uint64_t mask = 0 - static_cast<uint64_t>(flag);
      run_start += DecodeZigzag(residual) & mask;
      value = (run_start & mask) | ((value + residual + 1) & ~mask);
    }
    *values++ = static_cast<int64_t>(value);
  }
  return true;
}

void ReadResiduals(ByteReader& reader, Transform transform, uint64_t base,
                   std::span<int64_t> values) {
  static constexpr std::array kExpanders = {
      ExpandResiduals<Transform::kAboveMinimum>, ExpandResiduals<Transform::kBelowMaximum>,
      ExpandResiduals<Transform::kDelta>, ExpandResiduals<Transform::kAscendingRuns>};
  const std::string symbols = ReadSymbols(reader, values.size());
  const std::string_view low_bytes = reader.ReadLengthPrefixed();
  std::string padded_bytes(low_bytes.size() + 16, '\0');
  low_bytes.copy(padded_bytes.data(), low_bytes.size());
  const auto expand = kExpanders[static_cast<size_t>(transform) - 1];
  if (symbols.size() != values.size() ||
      !expand(symbols, {padded_bytes.data(), low_bytes.size()}, base, values.data())) {
    reader.SetFailed();
  }
}

}  // namespace

void AppendIntegerStream(std::string& output, std::span<const int64_t> values) {
  if (values.empty()) return;
  const uint64_t step = values.size() > 1 ? static_cast<uint64_t>(values[1]) - values[0] : 0;
  const auto has_other_step = [step](uint64_t left, uint64_t right) {
    return right - left != step;
  };
  const auto [transform, base] = std::ranges::adjacent_find(values, has_other_step) == values.end()
                                     ? std::pair(Transform::kArithmetic, values[0])
                                     : ChooseTransform(values);
  AppendFixed(output, transform);
  AppendVarint(output, EncodeZigzag(base));
  if (transform == Transform::kArithmetic) {
    AppendVarint(output, EncodeZigzag(static_cast<int64_t>(step)));
  } else {
    AppendResiduals(output, values, transform, base);
  }
}

std::vector<int64_t> ReadIntegerStream(ByteReader& reader, size_t count) {
  std::vector<int64_t> values(count);
  if (count == 0) return values;
  const auto transform = reader.ReadFixed<Transform>();
  const uint64_t base = DecodeZigzag(reader.ReadVarint());
  if (transform == Transform::kArithmetic) {
    const uint64_t step = DecodeZigzag(reader.ReadVarint());
    for (size_t index = 0; index < count; ++index)
      values[index] = static_cast<int64_t>(base + step * index);
  } else if (transform <= Transform::kAscendingRuns) {
    ReadResiduals(reader, transform, base, values);
  } else {
    reader.SetFailed();
  }
  return values;
}

std::optional<int64_t> ReadConstantStream(ByteReader& reader) {
  ByteReader attempt = reader;
  if (attempt.ReadFixed<Transform>() != Transform::kArithmetic) return std::nullopt;
  const int64_t value = DecodeZigzag(attempt.ReadVarint());
  if (attempt.ReadVarint() != 0 || !attempt.ok()) return std::nullopt;
  reader = attempt;
  return value;
}

void AppendCompressedBytes(std::string& output, std::string_view bytes) {
  const std::string frame =
      bytes.size() < kMinCompressedInputBytes ? "" : Compress(bytes, kCompressionLevel);
  const bool is_compressed = !frame.empty() && frame.size() < bytes.size();
  if (is_compressed) bytes = frame;
  AppendVarint(output, 2 * bytes.size() + is_compressed);
  output.append(bytes);
}

std::string ReadCompressedBytes(ByteReader& reader, size_t max_bytes) {
  const uint64_t header = reader.ReadVarint();
  const std::string_view stored = reader.ReadBytes(header / 2);
  if (header % 2 == 0) return std::string(stored);
  Result<std::string> bytes = Decompress(stored, max_bytes);
  if (bytes.ok()) return *std::move(bytes);
  reader.SetFailed();
  return {};
}

}  // namespace coldpage
