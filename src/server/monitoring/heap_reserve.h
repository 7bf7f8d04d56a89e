#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

namespace coldpage {

// Keeps free pages of jemalloc resident, so that a herd after idleness causes few page faults. It
// replaces jemalloc's decay, which returns pages inside requests. See journal/herd-cpu.md.
// Does nothing in a program without jemalloc. Not thread-safe.
class HeapReserve {
 public:
  static constexpr std::chrono::seconds kInterval{1};

  // The reserve stays below twice `reserve_bytes`.
  explicit HeapReserve(uint64_t reserve_bytes);

  // Call once in each kInterval. Returns the free pages of an arena to the kernel after they have
  // exceeded twice its part of the reserve in 10 consecutive calls.
  void AdjustFreePages(bool may_add_pages);

 private:
  std::vector<int> surplus_counts_;  // For each arena: the consecutive calls with a surplus.
  uint64_t arena_reserve_bytes_ = 0;
};

}  // namespace coldpage
