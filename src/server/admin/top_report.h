#pragma once

// The JSON of `coldpage top`: what each node sends, and the report that merges those replies.

#include <nlohmann/json.hpp>

#include "server/monitoring/load_profile.h"
#include "util/status.h"

namespace coldpage {

inline constexpr size_t kDefaultTopRowCount = 10;
inline constexpr size_t kMaxTopRowCount = 100;

Result<TopMetric> ParseTopMetric(std::string_view name);

// Includes only the entries that are highest by `metric`.
nlohmann::ordered_json EncodeLoadSummary(const LoadSummary& summary, TopMetric metric);
// Adds the result of EncodeLoadSummary to `merged`, which an error leaves unchanged.
Status MergeLoadSummary(const nlohmann::ordered_json& encoded, LoadSummary& merged);

nlohmann::ordered_json MakeTopReport(const LoadSummary& summary, TopMetric metric,
                                     size_t row_count);

}  // namespace coldpage
