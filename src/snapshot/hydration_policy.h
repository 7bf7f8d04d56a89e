#pragma once

#include <functional>

#include "fetch/fetch_scheduler.h"
#include "format/content.pb.h"

namespace coldpage {

// A smaller share of a database holds too few whole trees to complete a statement, so a wake
// fetches none of it. See journal/hydration-copy.md.
inline constexpr double kMinUsefulFraction = 0.1;

// Returns the size of the frames of `object`, which precede its segment.
inline uint64_t GetObjectFrameBytes(const ObjectRef& object) {
  return object.size() - std::min(object.size(), object.segment_bytes());
}

// Adds `block` to the last of `requests` if it is adjacent and that is below `max_request_bytes`.
void AppendBlock(std::vector<ObjectRange>& requests, const ObjectRange& block,
                 uint64_t max_request_bytes);

// Decides which bytes of one database are worth hydrating. Its unit is the round: each round that a
// statement waits for earns the bytes that the cost model equates with one round. See
// src/snapshot/README.md. Not thread-safe.
class HydrationPolicy {
 public:
  struct Limits {
    uint64_t database_bytes = 0;  // Only this many of the most valuable bytes are candidates.
    uint64_t request_bytes = 0;
    bool is_high_priority = true;  // Otherwise requests are fewer, and take longer.
  };

  struct Plan {
    std::vector<ObjectRange> requests;  // Most valuable first.
    double bytes_per_round = 1;
  };

  void RecordMissedObject(uint64_t object_identity);
  // `round_count` is positive for a miss or a cancelled request, and negative for a sent request.
  void AddCredit(double round_count);

  static double GetBytesPerRound(const CostModel& model);
  // Returns the most missing bytes for which completing the database is worth its cost.
  // `content` is empty if it is not known yet.
  double GetCompletionBudget(const CostModel& model, const Content& content) const;
  // Returns requests for the blocks for which `is_missing` is true.
  Plan ChooseRequests(const Content& content, const CostModel& model, const Limits& limits,
                      const std::function<bool(const ObjectRange&)>& is_missing) const;

  // Returns the most valuable object first.
  std::vector<const ObjectRef*> RankObjects(const Content& content) const;

 private:
  double credit_round_count_ = 1;
  std::vector<uint64_t> missed_object_identities_;  // Most recent first.
};

}  // namespace coldpage
