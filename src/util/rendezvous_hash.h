#pragma once

#include <cstdint>

namespace coldpage {

// A database is placed on the node with the highest score. Both hashes are ComputeChecksum of a
// name. All nodes of a cluster must compute the same score, also during a rolling upgrade.
inline uint64_t ComputePlacementScore(uint64_t node_hash, uint64_t database_hash) {
  uint64_t score = node_hash ^ database_hash;  // The SplitMix64 finalizer follows.
  score = (score ^ (score >> 30)) * 0xbf58476d1ce4e5b9;
  score = (score ^ (score >> 27)) * 0x94d049bb133111eb;
  return score ^ (score >> 31);
}

}  // namespace coldpage
