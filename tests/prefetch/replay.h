#pragma once

#include <set>
#include <string>
#include <vector>

#include "prefetch/prefetcher.h"
#include "tests/support/packed_database.h"

namespace coldpage {

// The inputs are fixed, so that a replay does not depend on the machine or on earlier replays.
inline constexpr CostInputs kIdleNodeCosts{};
inline constexpr CostInputs kSaturatedNodeCosts{.spare_fraction = 1e-4};  // Nothing is speculated.

struct ReplayOptions {
  PrefetchOptions prefetch;
  bool has_sections = true;  // Round 1 has delivered the join index sections.
  bool knows_statements = true;
  CostInputs costs = kIdleNodeCosts;
  uint64_t max_prefetch_bytes = UINT64_MAX;  // Lowers Snapshot::GetMaxPrefetchBytes.
  bool evicts_earlier_rounds = false;        // Each round evicts the pages of all earlier ones.
  // Replaces `costs` with those of an idle node, on which a surge starts during the first pass.
  bool starts_surge = false;
  // The sections of round 1 arrive only when the prefetcher waits for them.
  bool delays_sections = false;
  bool cancels_wait = false;  // With `delays_sections`, that wait is cancelled.
};

struct ReplayResult {
  int round_count = 1;  // With round 1.
  // Of the pages that are not embedded.
  size_t read_page_count = 0;
  size_t requested_page_count = 0;
  size_t first_round_hit_count = 0;     // Read pages that the round after round 1 delivered.
  size_t max_unread_page_count = 0;     // The most pages that were requested and not yet read.
  size_t early_section_read_count = 0;  // Reads of sections that were still in flight.
  uint64_t requested_bytes = 0;
  size_t request_count = 0;          // If the ranges were merged.
  double planning_milliseconds = 0;  // CPU time.
  std::vector<std::string> reasons;
  Priority lowest_priority = Priority::kInteractive;  // Of the fetches of pages.
  std::vector<SectionUse> sections;
  std::set<JoinColumn> join_columns;

  double GetRecall() const;
  double GetPrecision() const;
};

// Replays the page reads of SQLite against a Prefetcher on a cold `database`, which was imported
// from `path`. A request delivers only the pages that it names, and all requests in flight complete
// together when SQLite waits, so the result does not depend on timing or on the frame layout.
ReplayResult ReplayStatements(PackedDatabase& database, const std::string& path,
                              const std::vector<BoundStatement>& statements,
                              const ReplayOptions& options = {});

}  // namespace coldpage
