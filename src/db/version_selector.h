#pragma once

// A selector is a label, a version number or an RFC 3339 time. No label can be read as one of the
// other two.

#include "format/manifest.h"

namespace coldpage {

Status ValidateLabel(const std::string& label);

// Returns milliseconds since the Unix epoch, or nullopt if `text` is not an RFC 3339 time.
std::optional<int64_t> ParseTime(const std::string& text);

// Returns the current or retained version that `selector` names: for a time, the newest one that
// was written by then. Returns kNotFound if there is none.
Result<RetainedVersion> FindVersion(const Manifest& manifest, const std::string& selector);

}  // namespace coldpage
