#pragma once

// Writes JSON text. The Append functions need no intermediate document.

#include <string>
#include <string_view>

namespace coldpage {

// Serializes a document of nlohmann::json. Bytes that are not valid UTF-8 become U+FFFD.
template <typename Json>
std::string FormatJson(const Json& document, int indent = -1) {
  return document.dump(indent, ' ', false, Json::error_handler_t::replace);
}

// Appends `text` in quotes. Bytes that are not valid UTF-8 become U+FFFD.
void AppendJsonString(std::string& output, std::string_view text);
// Returns the size that AppendJsonString appends for `text`, which is valid UTF-8.
size_t GetJsonStringSize(std::string_view text);
// As AppendJsonString, or `null` for a null pointer.
void AppendNullableJsonString(std::string& output, const char* text);
// Appends the shortest digits that parse back to `value`, with a fraction or an exponent. An
// infinity is 1e999 or -1e999.
void AppendJsonNumber(std::string& output, double value);
void AppendInteger(std::string& output, int64_t value);
// Appends base64 without quotes and, as sqld does, without padding: libSQL's Go client rejects it.
void AppendBase64(std::string& output, std::string_view bytes);

}  // namespace coldpage
