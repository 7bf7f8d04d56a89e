// The options of jemalloc in the coldpage program. A node has hundreds of threads, and each thread
// cache and arena keeps its own free memory. Large replies reuse resident pages too
// (journal/fetch-memory.md). Small blocks can split the large free extents of a HeapReserve.

#include <sched.h>

#include <algorithm>
#include <array>

extern "C" {
[[gnu::visibility("default")]] const char* malloc_conf = nullptr;
}

namespace coldpage {
namespace {

constexpr int kMaxArenaCount = 4;

constinit auto allocator_options = std::to_array(
    "tcache_max:8192,tcache_nslots_small_min:2,tcache_nslots_small_max:16,oversize_threshold:0,"
    "lg_extent_max_active_fit:64,narenas:N");

// More arenas than CPUs prevent no contention, and one cannot reuse the free pages of another.
void SetAllocatorOptions() {
  cpu_set_t cpus;
  const int cpu_count =
      sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : kMaxArenaCount;
  *std::ranges::find(allocator_options, 'N') = '0' + std::min(cpu_count, kMaxArenaCount);
  malloc_conf = allocator_options.data();
}

// jemalloc reads its options in the first allocation, which a shared library's initializer makes.
[[gnu::section(".preinit_array"), gnu::used]] void (*set_allocator_options)() = SetAllocatorOptions;

}  // namespace
}  // namespace coldpage
