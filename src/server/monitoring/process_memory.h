#pragma once

#include <sys/types.h>

#include <cstdint>

namespace coldpage {

// Excludes file-backed pages, which the kernel can reclaim.
uint64_t ReadAnonymousResidentBytes();

// These count minor page faults. A thread that has ended has none.
uint64_t ReadProcessFaultCount();
uint64_t ReadThreadFaultCount(pid_t thread_id);

// Returns the allocator's free pages to the kernel. Does nothing in a program without jemalloc.
void ReleaseFreeMemory();

}  // namespace coldpage
