#include "join_index/format/key_prefix.h"

#include <algorithm>

#include "join_index/format/column_chunk.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kMinSavedBytes = 3;
constexpr size_t kShortKeyBytes = 8;
// The prefix of a join key already identifies it, so it stays whole only where that is cheap.
constexpr size_t kMinWholeJoinKeyRepeatCount = 16;
// The outer neighbor of a leaf's first and last key is on an interior page and is not seen here.
constexpr size_t kEdgeMarginBytes = 4;

}  // namespace

Value TruncateValue(const Value& value, size_t prefix_bytes) {
  const size_t size = value.bytes.size();
  if (size < prefix_bytes + kMinSavedBytes && size <= kMaxSummaryValueBytes) return value;
  return {.type = value.type,
          .is_prefix = true,
          .bytes = value.bytes.substr(0, std::min(prefix_bytes, kMaxSummaryValueBytes))};
}

size_t ComputeDistinguishingLength(const Value& key, const Value& neighbor) {
  if (!key.HasBytes() || key.type != neighbor.type) return 0;
  const std::string_view bytes = key.bytes;
  size_t length =
      std::ranges::mismatch(bytes, neighbor.bytes, {}, FoldCase<char>, FoldCase<char>).in1 -
      bytes.begin();
  // RTRIM ignores a space at the end of a prefix.
  while (length < bytes.size() && (bytes[length] == ' ' || bytes[length] == '\0')) ++length;
  // NOCASE and RTRIM ignore half of a UTF-16 code unit. Those of Latin text have a zero byte.
  const bool ends_inside_code_unit =
      length % 2 == 0 && length + 1 < bytes.size() && bytes[length + 1] == '\0';
  return length + (ends_inside_code_unit ? 2 : 1);
}

void TruncateKeys(std::span<Value> keys, size_t min_prefix_bytes) {
  Value previous;
  for (size_t begin = 0, end = 0; begin < keys.size(); begin = end) {
    const Value key = keys[begin];
    end = begin + 1;
    if (key.bytes.size() > kShortKeyBytes) {
      while (end < keys.size() && keys[end] == key) ++end;
      const bool is_last = end == keys.size();
      size_t length = std::max(ComputeDistinguishingLength(key, previous),
                               is_last ? 0 : ComputeDistinguishingLength(key, keys[end]));
      if (begin == 0 || is_last) length += kEdgeMarginBytes;
      if (end - begin >= (min_prefix_bytes == 0 ? 2 : kMinWholeJoinKeyRepeatCount))
        length = key.bytes.size();
      std::ranges::fill(keys.subspan(begin, end - begin),
                        TruncateValue(key, std::max(length, min_prefix_bytes)));
    }
    previous = key;
  }
}

}  // namespace coldpage
