#pragma once

#include <map>

#include "fetch/fetch_scheduler.h"
#include "format/content.pb.h"

namespace coldpage {

// Decides when a request that reads an object at random gets all of it in the disk cache. Each
// batch of such a request would otherwise cost about as much as the whole object. It spills no more
// bytes than it has wasted. Not thread-safe.
class SpillPolicy {
 public:
  // Nothing is spilled before the request has wasted `min_wasted_bytes` on all objects together.
  SpillPolicy(uint64_t min_wasted_bytes, uint64_t max_spilled_bytes)
      : min_wasted_bytes_(min_wasted_bytes), remaining_bytes_(max_spilled_bytes) {}

  // Takes the `requests` that would deliver the next batch of `frames`, both sorted by object and
  // offset. Returns the objects to fetch whole instead. Each is returned once at most.
  std::vector<const ObjectRef*> SelectObjects(const Content& content,
                                              std::span<const ObjectRange> frames,
                                              std::span<const ObjectRange> requests,
                                              bool is_memory_contended);
  // Returns false unless `byte_count` fits the rest of `max_spilled_bytes`.
  bool TryReserveDiskBytes(uint64_t byte_count);

 private:
  struct ObjectState {
    uint64_t wasted_bytes = 0;  // Gaps, and the equivalent of requests.
    bool is_spilled = false;
  };

  uint64_t min_wasted_bytes_;
  uint64_t remaining_bytes_;
  uint64_t total_wasted_bytes_ = 0;
  uint64_t spilled_bytes_ = 0;
  std::map<uint64_t, ObjectState> objects_;  // By identity.
};

}  // namespace coldpage
