#pragma once

// Makes operator new(size_t) fail. Include it in one file of a test program that is linked with
// --wrap=_Znwm. Unlike a replacement of the operator, that also links with sanitizers.

#include <atomic>
#include <cstdint>
#include <new>

namespace coldpage {

inline thread_local int allocation_countdown = 0;  // The allocation that makes it zero fails.
inline std::atomic<size_t> max_allocation_bytes = SIZE_MAX;

void* AllocateWithDefaultOperator(size_t size) asm("__real__Znwm");
[[gnu::used]] inline void* AllocateWithFaults(size_t size) asm("__wrap__Znwm");

inline void* AllocateWithFaults(size_t size) {
  if (size > max_allocation_bytes || (allocation_countdown > 0 && --allocation_countdown == 0)) {
    throw std::bad_alloc();
  }
  return AllocateWithDefaultOperator(size);
}

}  // namespace coldpage
