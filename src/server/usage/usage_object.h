#pragma once

// A usage object holds what one node process counted in one UTC day, or in a part of it. Only that
// process replaces it. See docs/guides/usage.md.

#include <map>
#include <unordered_map>

#include "fetch/fetch_scheduler.h"
#include "server/usage/row_counts.h"

namespace coldpage {

using UsageHour = std::chrono::sys_time<std::chrono::hours>;
// By database name.
using HourlyUsage = std::unordered_map<std::string, std::map<UsageHour, RowCounts>>;

struct UsageRange {
  UsageHour start_hour;
  UsageHour end_hour;  // Exclusive.
};

// Each text is a UTC date or an RFC 3339 time, and the range is extended to whole hours. By
// default, it ends `now`, and starts with the month of its last hour.
Result<UsageRange> ParseUsageRange(const std::string& from_text, const std::string& to_text,
                                   WallTime now);

std::string MakeUsageKey(std::chrono::sys_days day, std::string_view node_id, uint64_t nonce);
Bytes EncodeUsageObject(const HourlyUsage& usage);

// Returns the stored totals of `database_name`, or of all databases if it is empty. Blocks.
Result<std::map<std::string, RowCounts>> ReadUsageTotals(FetchScheduler& scheduler,
                                                         const std::string& database_name,
                                                         const UsageRange& range);
// Deletes a bounded number of the objects that are past their retention. Blocks.
Status DeleteExpiredUsage(FetchScheduler& scheduler);

FetchOptions MakeUsageWriteOptions();

}  // namespace coldpage
