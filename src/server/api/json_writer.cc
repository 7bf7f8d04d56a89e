#include "server/api/json_writer.h"

#include <openssl/evp.h>
#include <simdjson.h>

#include <array>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

namespace coldpage {
namespace {

template <typename Number>
void AppendNumber(std::string& output, Number value) {
  std::array<char, 32> digits{};
  output.append(digits.data(), std::to_chars(digits.begin(), digits.end(), value).ptr);
}

void AppendEscapeSequence(std::string& output, unsigned char character) {
  constexpr std::string_view kHexadecimalDigits = "0123456789abcdef";
  output += '\\';
  if (character == '\n') {
    output += 'n';
  } else if (character >= ' ') {
    output += static_cast<char>(character);
  } else {
    output.append("u00").append(
        {kHexadecimalDigits[character / 16], kHexadecimalDigits[character % 16]});
  }
}

}  // namespace

void AppendJsonString(std::string& output, std::string_view text) {
  const size_t start_size = output.size();
  output += '"';
  size_t copied_count = 0;
  unsigned char all_bits = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const auto character = static_cast<unsigned char>(text[index]);
    all_bits |= character;
    if (character >= ' ' && character != '"' && character != '\\') continue;
    output.append(text, copied_count, index - copied_count);
    AppendEscapeSequence(output, character);
    copied_count = index + 1;
  }
  output.append(text, copied_count) += '"';
  if (all_bits < 0x80 || simdjson::validate_utf8(text.data(), text.size())) return;
  output.resize(start_size);
  output += FormatJson(nlohmann::json(text));
}

size_t GetJsonStringSize(std::string_view text) {
  size_t size = 2;
  for (const unsigned char character : text) {
    if (character == '"' || character == '\\' || character == '\n') {
      size += 2;
    } else {
      size += character < ' ' ? 6 : 1;
    }
  }
  return size;
}

void AppendNullableJsonString(std::string& output, const char* text) {
  if (text == nullptr) {
    output += "null";
  } else {
    AppendJsonString(output, text);
  }
}

void AppendJsonNumber(std::string& output, double value) {
  if (std::isinf(value)) {
    output += value > 0 ? "1e999" : "-1e999";
    return;
  }
  const size_t start_size = output.size();
  AppendNumber(output, value);
  // Some parsers read a number without a fraction as an integer, and so "-0" as 0.
  if (output.find_first_of(".e", start_size) == std::string::npos) output += ".0";
}

void AppendInteger(std::string& output, int64_t value) { AppendNumber(output, value); }

void AppendBase64(std::string& output, std::string_view bytes) {
  const size_t start_size = output.size();
  output.resize(start_size + (bytes.size() + 2) / 3 * 4 + 1);
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(output.data() + start_size),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  // Removes the padding and the terminator that OpenSSL writes.
  output.resize(start_size + (bytes.size() * 4 + 2) / 3);
}

}  // namespace coldpage
