#pragma once

#include "util/bytes.h"

namespace coldpage {

inline constexpr int kMaxCopyCount = 6;

// What a process may spend on store traffic at its current load. LoadMonitor selects it. Gaps,
// speculation, duplicates and the share of scans all follow from it (journal/full-link.md).
struct TrafficBudget {
  // Set the prices of bytes and of requests. See CostInputs.
  double spare_fraction = 1;
  double min_request_spare_fraction = 0;
  // Whether the lower priorities get only their saturated share of bytes, and of requests.
  bool saves_bytes = false;
  bool saves_requests = false;
  // The most bytes that Priority::kLarge or kSpeculative reads before any has shown the link's
  // rate.
  uint64_t max_initial_scan_bytes = 32 * kMiB;
  // A plan's last batch of exact pages has Priority::kInteractive at least up to this size. A wide
  // join would otherwise wait with the scans of a surge.
  uint64_t max_interactive_bytes = 0;

  // Copies that a plan expects for a GET, and that a straggler can get.
  int max_copy_count = 3;
  // In the first round of a slow query. The wakes of a surge share the ready connections.
  int max_first_round_copy_count = 3;
  // In a later round. Only a late query is worth that many.
  int max_later_round_copy_count = 3;
  // Copies aim to end a query by a first round of this latency quantile and a slow last round. A
  // later target leaves the connections to the queries that are late.
  double target_first_round_quantile = 0.25;
  // Of the price of a first copy. A duplicate is not decoded, and a large one is cancelled.
  double duplicate_price_fraction = 0.9;
  // When one copy of a larger reply starts, the others are cancelled. Each costs its connection.
  uint64_t max_drain_bytes = UINT64_MAX;
  // Duplicates leave this many ready connections to the first copies of other queries.
  size_t reserved_connection_count = 0;
};

inline constexpr TrafficBudget kIdleBudget{.max_first_round_copy_count = kMaxCopyCount,
                                           .max_later_round_copy_count = kMaxCopyCount};
inline constexpr TrafficBudget kBusyBudget{.spare_fraction = 2.0 / 3};
// Bytes are too expensive for speculation, and a request costs about as much as a gap of 16 KiB.
// Duplicates add few bytes, so the ready connections limit them.
inline constexpr TrafficBudget kFullLinkBudget{.spare_fraction = 1.0 / 32,
                                               .min_request_spare_fraction = 1.0 / 8,
                                               .saves_bytes = true,
                                               .max_initial_scan_bytes = 8 * kMiB,
                                               .max_interactive_bytes = 3 * kMiB,
                                               .max_copy_count = kMaxCopyCount,
                                               .max_later_round_copy_count = kMaxCopyCount,
                                               .target_first_round_quantile = 0.45,
                                               .duplicate_price_fraction = 0.04,
                                               .max_drain_bytes = 32 * kKiB,
                                               .reserved_connection_count = 32};
inline constexpr TrafficBudget kFullCpuBudget{
    .spare_fraction = 1.0 / 32, .saves_bytes = true, .saves_requests = true, .max_copy_count = 2};
inline constexpr TrafficBudget kThrottledBudget{
    .spare_fraction = 1.0 / 32, .saves_bytes = true, .saves_requests = true, .max_copy_count = 1};

}  // namespace coldpage
