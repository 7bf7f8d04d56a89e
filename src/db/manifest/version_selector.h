#pragma once

// A selector is a label, a version number or an RFC 3339 time. No label can be read as one of the
// other two.

#include <optional>

#include "format/manifest.h"
#include "util/runtime.h"

namespace coldpage {

Status ValidateLabel(const std::string& label);
// Returns kNotFound if the database has no such label.
Result<RetainedVersion> FindLabel(const Manifest& manifest, const std::string& label);

// A version number or a time.
struct HistoryPosition {
  bool IsAtOrAfter(uint64_t other_version, uint64_t other_time) const {
    return time ? *time >= static_cast<int64_t>(other_time) : version >= other_version;
  }

  uint64_t version = 0;
  std::optional<int64_t> time;
};

// `accepts_label` says whether the error message should offer a label as an alternative.
Result<HistoryPosition> ParseHistoryPosition(const std::string& text, bool accepts_label);

// Returns milliseconds since the Unix epoch, or nullopt if `text` is not an RFC 3339 time.
std::optional<int64_t> ParseTime(const std::string& text);
// Returns the RFC 3339 form with milliseconds.
std::string FormatWallTime(WallTime time);
// Returns "version 7 of 2030-01-31T12:00:00.000Z".
std::string FormatVersion(uint64_t version, WallTime time);

}  // namespace coldpage
