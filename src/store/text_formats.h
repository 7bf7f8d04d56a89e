#pragma once

// The small text formats of HTTP and the AWS APIs.

#include <optional>
#include <string>
#include <string_view>

#include "util/runtime.h"
#include "util/text.h"

namespace coldpage {

std::string_view TrimWhitespace(std::string_view text);
bool HasControlCharacter(std::string_view text);

// Parses an ISO 8601 time in UTC, such as 2024-05-01T12:00:00.000Z, to whole seconds.
std::optional<WallTime> ParseUtcTime(const std::string& text);
// Parses the value of a Date header, such as Wed, 01 May 2024 12:00:00 GMT.
std::optional<WallTime> ParseHttpDate(const std::string& text);

// Percent-encodes every byte except the unreserved characters of RFC 3986 and `kept_characters`.
std::string EncodeUriComponent(std::string_view text, std::string_view kept_characters = "");

}  // namespace coldpage
