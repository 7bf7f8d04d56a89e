#include "cli/waterfall.h"

#include <algorithm>
#include <map>

#include "cli/terminal.h"

namespace coldpage {
namespace {

constexpr int64_t kTimelineWidth = 32;

void AddEvent(FetchEvent& line, const FetchEvent& event) {
  line.request_count += event.request_count;
  line.byte_count += event.byte_count;
  line.start_time = std::min(line.start_time, event.start_time);
  line.end_time = std::max(line.end_time, event.end_time);
}

std::vector<FetchEvent> GroupEvents(std::span<const FetchEvent> events, size_t max_line_count) {
  std::vector<FetchEvent> lines;
  std::map<std::pair<int, std::string_view>, size_t> line_indexes;
  for (const FetchEvent& event : events) {
    const auto [entry, is_new] =
        line_indexes.try_emplace({event.round, event.reason}, lines.size());
    if (is_new) {
      lines.push_back(event);
    } else {
      AddEvent(lines[entry->second], event);
    }
  }
  std::ranges::stable_sort(lines, {}, &FetchEvent::round);
  if (lines.size() > max_line_count) {
    FetchEvent& rest = lines[max_line_count - 1];
    for (const FetchEvent& line : std::span(lines).subspan(max_line_count)) AddEvent(rest, line);
    rest.reason = fmt::format("... and the other lines, to round {}", lines.back().round);
    lines.resize(max_line_count);
  }
  return lines;
}

std::string DrawBar(Duration start, Duration end, Duration total) {
  const auto get_column = [&](Duration time) {
    return std::clamp<int64_t>(time * kTimelineWidth / std::max(total, Duration(1)), 0,
                               kTimelineWidth - 1);
  };
  std::string bar(kTimelineWidth, ' ');
  std::fill(bar.begin() + get_column(start), bar.begin() + get_column(std::max(start, end)) + 1,
            '#');
  return bar;
}

}  // namespace

std::string FormatWaterfall(std::span<const FetchEvent> events, TimePoint start_time,
                            TimePoint end_time, size_t max_line_count) {
  std::string text =
      fmt::format("round  requests     bytes  start ms   end ms  {:{}}  tree: reason\n", "",
                  kTimelineWidth + 2);
  for (const FetchEvent& line : GroupEvents(events, max_line_count)) {
    const Duration start = line.start_time - start_time;
    const Duration end = std::min(line.end_time, end_time) - start_time;
    text += fmt::format("{:>5}  {:>8}  {:>8}  {:>8.1f}  {:>7.1f}  |{}|  {}{}\n", line.round,
                        line.request_count, FormatByteCount(line.byte_count), ToMilliseconds(start),
                        ToMilliseconds(end), DrawBar(start, end, end_time - start_time),
                        line.reason.empty() ? line.key : line.reason,
                        line.end_time > end_time ? " (not waited for)" : "");
  }
  return text;
}

}  // namespace coldpage
