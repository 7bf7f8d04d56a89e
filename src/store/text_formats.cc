#include "store/text_formats.h"

#include <curl/curl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ctime>

namespace coldpage {
namespace {

// Half of the range of WallTime, so that durations can be added to a parsed time.
constexpr time_t kMaxSeconds = INT64_MAX / std::nano::den / 2;

}  // namespace

std::string_view TrimWhitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

bool HasControlCharacter(std::string_view text) {
  return std::ranges::any_of(text, [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; });
}

std::optional<WallTime> ParseUtcTime(const std::string& text) {
  std::tm fields{};
  const char* suffix = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &fields);
  if (suffix == nullptr) return std::nullopt;
  std::tm zone{};  // Stays zero without an offset.
  strptime(suffix + std::strspn(suffix, ".0123456789"), "%z", &zone);
  return std::chrono::system_clock::from_time_t(
      std::clamp<time_t>(timegm(&fields) - zone.tm_gmtoff, 0, kMaxSeconds));
}

std::optional<WallTime> ParseHttpDate(const std::string& text) {
  // Every reply of one second has the same date. Those of Last-Modified rarely replace its entry.
  thread_local std::array<std::pair<uint64_t, time_t>, 16> parsed_dates{};
  // In the fuzzing programs, ComputeChecksum is constant, so all dates would be equal.
  const uint64_t checksum = std::hash<std::string>()(text);
  auto& [parsed_checksum, seconds] = parsed_dates[checksum % parsed_dates.size()];
  if (std::exchange(parsed_checksum, checksum) != checksum)
    seconds = curl_getdate(text.c_str(), nullptr);
  if (seconds < 0 || seconds > kMaxSeconds) return std::nullopt;
  return std::chrono::system_clock::from_time_t(seconds);
}

std::string EncodeUriComponent(std::string_view text, std::string_view kept_characters) {
  std::string result;
  result.reserve(text.size());
  for (const char character : text) {
    const bool is_unreserved = (character >= 'a' && character <= 'z') ||
                               (character >= 'A' && character <= 'Z') ||
                               (character >= '0' && character <= '9') || character == '-' ||
                               character == '.' || character == '_' || character == '~';
    if (is_unreserved || kept_characters.find(character) != std::string_view::npos) {
      result += character;
    } else {
      result += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return result;
}

}  // namespace coldpage
