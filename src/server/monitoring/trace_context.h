#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace coldpage {

inline constexpr std::string_view kTraceParentField = "traceparent";

// A span's identity, as in W3C Trace Context.
struct TraceContext {
  bool operator==(const TraceContext&) const = default;

  uint64_t trace_id_high = 0;
  uint64_t trace_id_low = 0;
  uint64_t span_id = 0;
  bool is_sampled = false;
};

// Returns nullopt for a malformed value, which the standard says to ignore.
std::optional<TraceContext> ParseTraceParent(std::string_view text);
std::string FormatTraceParent(const TraceContext& context);

}  // namespace coldpage
