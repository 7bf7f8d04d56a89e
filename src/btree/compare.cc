#include "btree/compare.h"

#include <algorithm>

#include "btree/text_encoding.h"
#include "util/text.h"

namespace coldpage {
namespace {

using Ordering = std::partial_ordering;

int GetTypeRank(ValueType type) {
  return static_cast<int>(type == ValueType::kReal ? ValueType::kInteger : type);
}

// Converting `integer` to double alone would round values above 2^53.
Ordering CompareIntegerWithReal(int64_t integer, double real) {
  if (!(real >= -0x1p63 && real < 0x1p63)) return 0.0 <=> real;
  const auto truncated = static_cast<int64_t>(real);
  if (integer != truncated) return integer <=> truncated;
  return static_cast<double>(truncated) <=> real;
}

Ordering CompareNumbers(const Value& left, const Value& right) {
  if (left.type == ValueType::kInteger) {
    if (right.type == ValueType::kInteger) return left.integer <=> right.integer;
    return CompareIntegerWithReal(left.integer, right.real);
  }
  if (right.type == ValueType::kReal) return left.real <=> right.real;
  const Ordering reversed = CompareIntegerWithReal(right.integer, left.real);
  if (reversed == Ordering::less) return Ordering::greater;
  return reversed == Ordering::greater ? Ordering::less : reversed;
}

// The part of a string that is left after the comparison found no difference.
struct StringTail {
  std::string_view bytes;
  bool is_prefix = false;
  bool is_longer = false;  // The compared string is certain to continue after `bytes`.
};

// Requires that one of the tails is empty.
Ordering CompareTails(const StringTail& left, const StringTail& right) {
  const auto has_ended = [](const StringTail& tail) {
    return tail.bytes.empty() && !tail.is_prefix;
  };
  const auto continues = [](const StringTail& tail) {
    return !tail.bytes.empty() || tail.is_longer;
  };
  if (has_ended(left) && has_ended(right)) return Ordering::equivalent;
  if (has_ended(left) && continues(right)) return Ordering::less;
  if (has_ended(right) && continues(left)) return Ordering::greater;
  return Ordering::unordered;
}

Ordering CompareBinary(const Value& left, const Value& right) {
  const size_t size = std::min(left.bytes.size(), right.bytes.size());
  const int order = left.bytes.substr(0, size).compare(right.bytes.substr(0, size));
  if (order != 0) return order <=> 0;
  return CompareTails({left.bytes.substr(size), left.is_prefix, left.is_prefix},
                      {right.bytes.substr(size), right.is_prefix, right.is_prefix});
}

// Removes an incomplete last UTF-16 character, and the trailing spaces that RTRIM ignores.
StringTail PrepareText(const Value& value, Collation collation, TextEncoding encoding) {
  std::string_view text = value.bytes;
  std::string_view space = " ";
  if (encoding != TextEncoding::kUtf8) {
    const bool is_big_endian = encoding == TextEncoding::kUtf16Be;
    space = std::string_view(is_big_endian ? "\0 " : " \0", 2);
    text.remove_suffix(text.size() % 2);
    if (value.is_prefix && !text.empty() &&
        (text[text.size() - 1 - is_big_endian] & 0xfc) == 0xd8) {
      text.remove_suffix(2);
    }
  }
  while (collation == Collation::kRtrim && text.ends_with(space)) text.remove_suffix(space.size());
  return {text, value.is_prefix, value.is_prefix && collation != Collation::kRtrim};
}

uint32_t ConsumeCharacter(std::string_view& text, TextEncoding encoding) {
  if (encoding != TextEncoding::kUtf8) return ConsumeUtf16CodePoint(text, encoding);
  const auto byte = static_cast<uint8_t>(text.front());
  text.remove_prefix(1);
  return byte;
}

// SQLite defines NOCASE and RTRIM on UTF-8, whose byte order is the order of code points.
Ordering CompareCollated(const Value& left_value, const Value& right_value, Collation collation,
                         TextEncoding encoding) {
  StringTail left = PrepareText(left_value, collation, encoding);
  StringTail right = PrepareText(right_value, collation, encoding);
  while (!left.bytes.empty() && !right.bytes.empty()) {
    uint32_t left_character = ConsumeCharacter(left.bytes, encoding);
    uint32_t right_character = ConsumeCharacter(right.bytes, encoding);
    if (collation == Collation::kNoCase) {
      left_character = FoldCase(left_character);
      right_character = FoldCase(right_character);
    }
    if (left_character != right_character) return left_character <=> right_character;
    if (left_character == 0 && collation == Collation::kNoCase) {
      // NOCASE stops at a NUL and compares the UTF-8 lengths.
      if (left.is_prefix || right.is_prefix) return Ordering::unordered;
      return ConvertToUtf8(left.bytes, encoding).size() <=>
             ConvertToUtf8(right.bytes, encoding).size();
    }
  }
  return CompareTails(left, right);
}

}  // namespace

Collation ParseCollation(std::string_view name) {
  const auto matches = [name](std::string_view expected) {
    return std::equal(name.begin(), name.end(), expected.begin(), expected.end(),
                      [](uint8_t left, uint8_t right) { return FoldCase(left) == right; });
  };
  if (matches("binary")) return Collation::kBinary;
  if (matches("nocase")) return Collation::kNoCase;
  return matches("rtrim") ? Collation::kRtrim : Collation::kUnknown;
}

Ordering CompareValues(const Value& left, const Value& right, Collation collation,
                       TextEncoding encoding) {
  if (left.type == ValueType::kUnknown || right.type == ValueType::kUnknown) {
    return Ordering::unordered;
  }
  const int left_rank = GetTypeRank(left.type);
  const int right_rank = GetTypeRank(right.type);
  if (left_rank != right_rank || left.type == ValueType::kNull) return left_rank <=> right_rank;
  if (!left.HasBytes()) return CompareNumbers(left, right);
  if (left.type == ValueType::kBlob || collation == Collation::kBinary) {
    return CompareBinary(left, right);
  }
  if (collation == Collation::kUnknown) {
    return std::is_eq(CompareBinary(left, right)) ? Ordering::equivalent : Ordering::unordered;
  }
  return CompareCollated(left, right, collation, encoding);
}

}  // namespace coldpage
