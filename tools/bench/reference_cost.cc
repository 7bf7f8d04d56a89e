#include "tools/bench/reference_cost.h"

#include <unordered_set>

#include "tools/bench/reference_database.h"
#include "util/runtime.h"

namespace coldpage::bench {
namespace {

// Returns milliseconds.
double TimeRequest(ReferenceDatabase& database, const TraceRequest& request) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  database.ExecuteRequest(request, /*should_commit=*/false);
  return ToMilliseconds(std::chrono::steady_clock::now() - start_time);
}

}  // namespace

Result<ReferenceCost> MeasureReferenceCost(const FileSource& source, const TraceRequest& request) {
  // Each transaction reads the change counter from the file header, which is not a page read.
  constexpr uint64_t kFileHeaderBytes = 100;
  std::unordered_set<uint64_t> page_offsets;
  const auto read_and_record = [&](uint64_t offset, std::span<char> output) {
    if (offset >= kFileHeaderBytes) page_offsets.insert(offset);
    return source.read_bytes(offset, output);
  };
  ASSIGN_OR_RETURN(auto database, ReferenceDatabase::Open({source.size, read_and_record}));
  // This pragma also loads the schema. One measurement runs on each CPU, so its cache is bounded at
  // 128 MiB, and a larger request reads from the operating system's cache.
  database.ExecuteRequest({.statements = {{"PRAGMA cache_size = -131072"}}});
  page_offsets.clear();
  TimeRequest(database, request);
  // The faster of two runs is less likely to include a preemption.
  const double warm_ms = std::min(TimeRequest(database, request), TimeRequest(database, request));
  return ReferenceCost{page_offsets.size(), warm_ms};
}

}  // namespace coldpage::bench
