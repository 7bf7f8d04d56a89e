#pragma once

// Appends JSON text to a buffer, with no intermediate document.

#include <string>
#include <string_view>

namespace coldpage {

// Appends `text` in quotes. Bytes that are not valid UTF-8 become U+FFFD.
void AppendJsonString(std::string& output, std::string_view text);
// Returns an upper bound on what AppendJsonString appends, which is exact for valid UTF-8.
size_t GetMaxJsonStringSize(std::string_view text);
// As AppendJsonString, or `null` for a null pointer.
void AppendNullableJsonString(std::string& output, const char* text);
// Appends the shortest digits that parse back to `value`, with a fraction or an exponent. An
// infinity is 1e999 or -1e999.
void AppendJsonNumber(std::string& output, double value);
void AppendInteger(std::string& output, int64_t value);
// Appends base64 without quotes. As in sqld it has no padding, which libSQL's Go client rejects.
void AppendBase64(std::string& output, std::string_view bytes);

}  // namespace coldpage
