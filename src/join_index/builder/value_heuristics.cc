#include "join_index/builder/value_heuristics.h"

#include <algorithm>
#include <array>

#include "join_index/format/column_chunk.h"

namespace coldpage {
namespace {

constexpr struct {
  // The largest sampled reference is within this share of the key range from the largest key. It
  // can be above it, if the newest parent rows were deleted.
  double key_range_tolerance = 1.0 / 8;
  // References that favor old rows still reach this share of the key range.
  double min_key_range_share = 1.0 / 2;
  // Shorter strings of one size are usually codes, dates or telephone numbers.
  size_t min_identifier_bytes = 12;
  // Larger integers are seldom quantities.
  int64_t min_identifier_integer = int64_t{1} << 35;
  // Timestamps are from 1990 to 2100: Unix time in seconds, milliseconds, microseconds or
  // nanoseconds, a Julian day, or text that starts with an ISO 8601 date.
  double min_unix_seconds = 631'152'000;
  double max_unix_seconds = 4'102'444'800;
  std::array<double, 4> units_per_second = {1, 1e3, 1e6, 1e9};
  std::string_view date_pattern = "0000-00-00";
} kHeuristics;

constexpr double kUnixEpochJulianDay = 2'440'587.5;
constexpr double kSecondsPerJulianDay = 86'400;

bool IsPlausibleUnixTime(double seconds) {
  return seconds >= kHeuristics.min_unix_seconds && seconds <= kHeuristics.max_unix_seconds;
}

bool StartsWithDate(std::string_view text) {
  std::string_view pattern = kHeuristics.date_pattern;
  for (const char character : text.substr(0, 2 * pattern.size())) {
    if (character == '\0') continue;  // The other half of a UTF-16 code unit.
    if ((character >= '0' && character <= '9' ? '0' : character) != pattern.front()) return false;
    pattern.remove_prefix(1);
    if (pattern.empty()) return true;
  }
  return false;
}

}  // namespace

JoinRole GuessIntegerRole(const ColumnProfile& profile, bool is_indexed,
                          const IntegerKeyRange& range) {
  if (profile.integer_count == 0) return JoinRole::kNone;
  const double share = (static_cast<double>(profile.max_integer) - range.min_key) /
                       std::max(range.max_key - range.min_key, 1.0);
  if (share < 0 || share > 1 + kHeuristics.key_range_tolerance) return JoinRole::kNone;
  // Applications index their foreign keys, however skewed the references are.
  if (share >= 1 - kHeuristics.key_range_tolerance || (is_indexed && !profile.HasFewValues()))
    return JoinRole::kJoin;
  return share >= kHeuristics.min_key_range_share ? JoinRole::kPossibleJoin : JoinRole::kNone;
}

bool ResemblesIdentifiers(const ColumnProfile& profile) {
  if (profile.HasTimestamps()) return false;
  if (profile.string_count == 0) return profile.max_integer >= kHeuristics.min_identifier_integer;
  return profile.HasFixedSize() && profile.max_string_bytes >= kHeuristics.min_identifier_bytes &&
         profile.max_string_bytes < kMaxSummaryValueBytes;
}

bool ResemblesTimestamp(const Value& value) {
  if (value.type == ValueType::kText) return StartsWithDate(value.bytes);
  if (IsPlausibleUnixTime((value.real - kUnixEpochJulianDay) * kSecondsPerJulianDay)) return true;
  const double number =
      value.type == ValueType::kReal ? value.real : static_cast<double>(value.integer);
  return std::ranges::any_of(kHeuristics.units_per_second, [&](double units_per_second) {
    return IsPlausibleUnixTime(number / units_per_second);
  });
}

}  // namespace coldpage
