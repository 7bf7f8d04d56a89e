#pragma once

#include <cstdint>

namespace coldpage {

// Excludes file-backed pages, which the kernel can reclaim.
uint64_t ReadAnonymousResidentBytes();

// Returns the allocator's free pages to the kernel. Does nothing in a program without jemalloc.
void ReleaseFreeMemory();

}  // namespace coldpage
