#include "btree/text_encoding.h"

#include <bit>

namespace coldpage {
namespace {

uint32_t LoadCodeUnit(std::string_view text, TextEncoding encoding) {
  const auto first = static_cast<uint8_t>(text[0]);
  const auto second = static_cast<uint8_t>(text[1]);
  return encoding == TextEncoding::kUtf16Be ? first << 8 | second : second << 8 | first;
}

void AppendCodeUnit(std::string& output, uint32_t unit, TextEncoding encoding) {
  const bool is_big_endian = encoding == TextEncoding::kUtf16Be;
  output.push_back(static_cast<char>(is_big_endian ? unit >> 8 : unit));
  output.push_back(static_cast<char>(is_big_endian ? unit : unit >> 8));
}

uint32_t ConsumeUtf8CodePoint(std::string_view& text) {
  const auto lead = static_cast<uint8_t>(text.front());
  text.remove_prefix(1);
  if (lead < 0xc0) return lead;
  uint32_t code_point = lead & (0xff >> std::countl_one(lead));
  for (; !text.empty() && (text.front() & 0xc0) == 0x80; text.remove_prefix(1)) {
    code_point = code_point << 6 | (text.front() & 0x3f);
  }
  const bool is_surrogate = code_point >> 11 == 0xd800 >> 11;
  return code_point < 0x80 || code_point > 0x10ffff || is_surrogate ? 0xfffd : code_point;
}

}  // namespace

uint32_t ConsumeUtf16CodePoint(std::string_view& text, TextEncoding encoding) {
  const uint32_t high = LoadCodeUnit(text, encoding);
  text.remove_prefix(2);
  if ((high & 0xfc00) != 0xd800 || text.size() < 2) return high;
  const uint32_t low = LoadCodeUnit(text, encoding);
  if ((low & 0xfc00) != 0xdc00) return high;
  text.remove_prefix(2);
  return 0x10000 + ((high & 0x3ff) << 10 | (low & 0x3ff));
}

std::string ConvertToUtf8(std::string_view text, TextEncoding encoding) {
  if (encoding == TextEncoding::kUtf8) return std::string(text);
  std::string output;
  while (text.size() >= 2) {
    const uint32_t code_point = ConsumeUtf16CodePoint(text, encoding);
    const int tail_size = (code_point >= 0x80) + (code_point >= 0x800) + (code_point >= 0x10000);
    const uint32_t lead_bits = tail_size == 0 ? 0 : 0xff80 >> tail_size;
    output.push_back(static_cast<char>(lead_bits | code_point >> (6 * tail_size)));
    for (int index = tail_size - 1; index >= 0; --index) {
      output.push_back(static_cast<char>(0x80 | (code_point >> (6 * index) & 0x3f)));
    }
  }
  return output;
}

std::string ConvertFromUtf8(std::string_view text, TextEncoding encoding) {
  if (encoding == TextEncoding::kUtf8) return std::string(text);
  std::string output;
  while (!text.empty()) {
    uint32_t code_point = ConsumeUtf8CodePoint(text);
    if (code_point >= 0x10000) {
      AppendCodeUnit(output, 0xd800 | (code_point - 0x10000) >> 10, encoding);
      code_point = 0xdc00 | (code_point & 0x3ff);
    }
    AppendCodeUnit(output, code_point, encoding);
  }
  return output;
}

}  // namespace coldpage
