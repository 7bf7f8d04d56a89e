#pragma once

// ASCII character classes and number parsing. None depends on the host program's locale.

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace coldpage {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";  // U+FEFF in UTF-8.

inline bool IsDigit(char character) { return character >= '0' && character <= '9'; }

// Converts an ASCII letter to lower case, as SQLite does for names and the NOCASE collation.
template <typename Character>
Character FoldCase(Character character) {
  const bool is_upper_case = character >= 'A' && character <= 'Z';
  return is_upper_case ? static_cast<Character>(character + ('a' - 'A')) : character;
}

inline std::string ConvertToLowerCase(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(), FoldCase<char>);
  return result;
}

// Returns nullopt unless all of `text` is a decimal number that fits `Number`.
template <typename Number>
std::optional<Number> ParseNumber(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

inline std::optional<uint64_t> ParseUnsigned(std::string_view text) {
  return ParseNumber<uint64_t>(text);
}

// Accepts the values that SQLite does for a Boolean pragma.
inline bool ParsePragmaBoolean(std::string_view value) {
  const std::string text = ConvertToLowerCase(value);
  // SQLite reads the leading digits of a number, and keeps the low byte.
  const bool is_hexadecimal = text.starts_with("0x");
  uint32_t number = 0;
  std::from_chars(text.data() + (is_hexadecimal ? 2 : 0), text.data() + text.size(), number,
                  is_hexadecimal ? 16 : 10);
  return text == "on" || text == "yes" || text == "true" ||
         (number <= INT32_MAX && number % 256 != 0);
}

}  // namespace coldpage
