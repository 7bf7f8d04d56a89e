#include "server/monitoring/trace_context.h"

#include <fmt/format.h>

#include <charconv>

#include "util/text.h"

namespace coldpage {

std::optional<TraceContext> ParseTraceParent(std::string_view text) {
  constexpr std::string_view kPattern = "xx-xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx-xxxxxxxxxxxxxxxx-xx";
  const auto matches_pattern = [](char character, char expected) {
    if (expected == '-') return character == '-';
    return IsDigit(character) || (character >= 'a' && character <= 'f');
  };
  if (!std::ranges::equal(text.substr(0, kPattern.size()), kPattern, matches_pattern) ||
      text.starts_with("ff")) {
    return std::nullopt;
  }
  // A later version can append fields.
  if (text.size() > kPattern.size() && (text.starts_with("00") || text[kPattern.size()] != '-')) {
    return std::nullopt;
  }
  const auto parse_digits = [text](size_t offset, size_t digit_count) {
    uint64_t number = 0;
    std::from_chars(text.data() + offset, text.data() + offset + digit_count, number, 16);
    return number;
  };
  const TraceContext context{.trace_id_high = parse_digits(3, 16),
                             .trace_id_low = parse_digits(19, 16),
                             .span_id = parse_digits(36, 16),
                             .is_sampled = parse_digits(53, 2) % 2 == 1};
  const bool has_trace_id = context.trace_id_high != 0 || context.trace_id_low != 0;
  return has_trace_id && context.span_id != 0 ? std::optional(context) : std::nullopt;
}

std::string FormatTraceParent(const TraceContext& context) {
  return fmt::format("00-{:016x}{:016x}-{:016x}-0{:d}", context.trace_id_high, context.trace_id_low,
                     context.span_id, context.is_sampled);
}

}  // namespace coldpage
