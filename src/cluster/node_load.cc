#include "cluster/node_load.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "util/text.h"

namespace coldpage {

std::string FormatNodeLoad(const NodeLoad& load) {
  return fmt::format(FMT_COMPILE("{} {} {}"), std::lround(load.cpu_utilization * 1000),
                     load.delay / std::chrono::microseconds(1),
                     std::chrono::ceil<std::chrono::milliseconds>(load.slow_duration).count());
}

std::optional<NodeLoad> ParseNodeLoad(std::string_view text) {
  std::array<uint32_t, 3> values{};
  for (uint32_t& value : values) {
    const std::string_view word = text.substr(0, text.find(' '));
    const std::optional<uint32_t> number = ParseNumber<uint32_t>(word);
    if (!number) return std::nullopt;
    value = *number;
    text.remove_prefix(std::min(text.size(), word.size() + 1));
  }
  return NodeLoad{.cpu_utilization = std::min(values[0] / 1000.0, 1.0),
                  .delay = std::chrono::microseconds(values[1]),
                  .slow_duration = std::chrono::milliseconds(values[2])};
}

std::string FormatWakeBacklog(Duration backlog) {
  return std::to_string(backlog / std::chrono::microseconds(1));
}

std::optional<Duration> ParseWakeBacklog(std::string_view text) {
  const std::optional<uint32_t> microseconds = ParseNumber<uint32_t>(text);
  if (!microseconds) return std::nullopt;
  return std::chrono::microseconds(*microseconds);
}

}  // namespace coldpage
