#include "server/monitoring/heap_reserve.h"

#include <fmt/format.h>
#include <sys/types.h>
#include <unistd.h>

#include <cstring>

// Only jemalloc defines these.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] int mallctl(const char* name, void*, size_t*, void*, size_t);
[[gnu::weak]] void* mallocx(size_t size, int flags);
[[gnu::weak]] void dallocx(void* block, int flags);
}
// NOLINTEND(readability-identifier-naming)

namespace coldpage {
namespace {

constexpr int kMaxSurplusCount = 10;

template <typename Value>
Value ReadAllocatorValue(const std::string& name) {
  Value value{};
  size_t size = sizeof(value);
  mallctl(name.c_str(), &value, &size, nullptr, 0);
  return value;
}

template <typename Value>
void WriteAllocatorValue(const std::string& name, Value value) {
  mallctl(name.c_str(), nullptr, nullptr, &value, sizeof(value));
}

void AddResidentPages(size_t arena_index, size_t byte_count) {
  // MALLOCX_ARENA(arena_index) | MALLOCX_TCACHE_NONE
  const int flags = static_cast<int>((arena_index + 1) << 20 | 1 << 8);
  void* const block = mallocx(byte_count, flags);
  if (block == nullptr) return;
  std::memset(block, 0, byte_count);
  dallocx(block, flags);
}

}  // namespace

HeapReserve::HeapReserve(uint64_t reserve_bytes) {
  if (mallctl == nullptr) return;
  surplus_counts_.resize(ReadAllocatorValue<unsigned>("opt.narenas"));
  arena_reserve_bytes_ = reserve_bytes / surplus_counts_.size();
  constexpr ssize_t kNoDecay = -1;
  WriteAllocatorValue("arenas.dirty_decay_ms", kNoDecay);  // For arenas that do not exist yet.
  for (size_t index = 0; index < surplus_counts_.size(); ++index) {
    WriteAllocatorValue(fmt::format("arena.{}.dirty_decay_ms", index), kNoDecay);
  }
}

void HeapReserve::AdjustFreePages(bool may_add_pages) {
  if (mallctl == nullptr) return;
  WriteAllocatorValue("epoch", uint64_t{1});  // Refreshes the statistics.
  for (size_t index = 0; index < surplus_counts_.size(); ++index) {
    uint64_t free_bytes =
        getpagesize() * ReadAllocatorValue<size_t>(fmt::format("stats.arenas.{}.pdirty", index));
    int& surplus_count = surplus_counts_[index];
    surplus_count = free_bytes > 2 * arena_reserve_bytes_ ? surplus_count + 1 : 0;
    if (surplus_count == kMaxSurplusCount) {
      mallctl(fmt::format("arena.{}.purge", index).c_str(), nullptr, nullptr, nullptr, 0);
      free_bytes = surplus_count = 0;
    }
    if (may_add_pages && free_bytes < arena_reserve_bytes_ * 3 / 4) {
      AddResidentPages(index, arena_reserve_bytes_);
    }
  }
}

}  // namespace coldpage
