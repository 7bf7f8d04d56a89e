#include "db/manifest/version_selector.h"

#include <fmt/chrono.h>

#include <regex>

#include "db/manifest/manifest_store.h"
#include "db/manifest/retention.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kMaxLabelLength = 64;

}  // namespace

Status ValidateLabel(const std::string& label) {
  static const std::regex& pattern = *new std::regex("(?![0-9]+$)[A-Za-z0-9][A-Za-z0-9._-]*");
  if (label.size() <= kMaxLabelLength && std::regex_match(label, pattern)) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "label {:?} must match [A-Za-z0-9][A-Za-z0-9._-]{{0,63}} and not be a number",
                   label.substr(0, 2 * kMaxLabelLength));
}

std::optional<int64_t> ParseTime(const std::string& text) {
  static const std::regex& pattern = *new std::regex(
      R"((\d{4})-(\d\d)-(\d\d)[Tt ]([01]\d|2[0-3]):([0-5]\d):([0-5]\d|60)(?:\.(\d+))?)"
      R"((?:[Zz]|([+-])([01]\d|2[0-3]):([0-5]\d)))");
  std::smatch match;
  if (text.size() > kMaxLabelLength || !std::regex_match(text, match, pattern)) return std::nullopt;
  const auto get_number = [&](int index) { return std::stoi("0" + match.str(index)); };
  namespace chrono = std::chrono;
  const auto date = chrono::year(get_number(1)) / get_number(2) / get_number(3);
  if (!date.ok()) return std::nullopt;
  const chrono::minutes offset = chrono::hours(get_number(9)) + chrono::minutes(get_number(10));
  const auto time = chrono::sys_days(date) + chrono::hours(get_number(4)) +
                    chrono::minutes(get_number(5)) + chrono::seconds(get_number(6)) +
                    chrono::milliseconds(std::stoi((match.str(7) + "000").substr(0, 3))) -
                    (match.str(8) == "-" ? -offset : offset);
  return time.time_since_epoch().count();
}

Result<RetainedVersion> FindLabel(const Manifest& manifest, const std::string& label) {
  RETURN_IF_ERROR(CheckIsLive(manifest));
  for (const RetainedVersion& retained : manifest.retained()) {
    if (retained.label() == label) return retained;
  }
  return MakeError(StatusCode::kNotFound, "database {:?} retains no version for {:?}",
                   manifest.database_name(), label);
}

Result<HistoryPosition> ParseHistoryPosition(const std::string& text, bool accepts_label) {
  if (const std::optional<uint64_t> version = ParseUnsigned(text)) return HistoryPosition{*version};
  if (const std::optional<int64_t> time = ParseTime(text)) return HistoryPosition{.time = time};
  return MakeError(
      StatusCode::kInvalidArgument,
      "{:?} is not {}a version number or an RFC 3339 time such as 2030-01-31T12:00:00Z",
      text.substr(0, 2 * kMaxLabelLength), accepts_label ? "a label, " : "");
}

std::string FormatWallTime(WallTime time) {
  const auto milliseconds = static_cast<int64_t>(ToWholeMilliseconds(time.time_since_epoch()));
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(milliseconds / 1000),
                     milliseconds % 1000);
}

std::string FormatVersion(uint64_t version, WallTime time) {
  return fmt::format("version {} of {}", version, FormatWallTime(time));
}

}  // namespace coldpage
