#include "cluster/member_build.h"

#include <algorithm>

#include "cluster/peer_protocol.h"
#include "util/text.h"

namespace coldpage {

void AddBuildFields(const BuildInfo& build, HttpFields& fields) {
  fields.Add(kVersionField, build.version);
  fields.Add(kMaxFormatField, std::to_string(build.max_format));
}

std::optional<BuildInfo> ParseBuildFields(const HttpHead& head) {
  const auto max_format = ParseNumber<StoreFormat>(head.FindField(kMaxFormatField));
  if (!max_format) return std::nullopt;
  const std::string_view version = head.FindField(kVersionField);
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  if (!std::ranges::all_of(version, is_printable)) return std::nullopt;
  return BuildInfo{std::string(version), *max_format};
}

}  // namespace coldpage
