#pragma once

#include <cstddef>
#include <cstdint>

#include "util/runtime.h"

namespace coldpage {

// Raises the limit on open files to its maximum, and grows the descriptor table once. Call it
// before a second thread starts: later, each growth blocks socket() and accept() in all threads for
// an RCU grace period, which is tens of milliseconds.
void ReserveDescriptors();
// For a library: grows the table for a wide round's connections, and leaves the limit unchanged.
// Does not block.
void GrowDescriptorTable();

// Returns the number of descriptors that this process may open.
uint64_t GetDescriptorLimit();
// Returns the lower of the thread limits of this process's user and of its container. Other
// processes can count against both.
uint64_t GetThreadLimit();
// Returns the lower of RLIMIT_AS and RLIMIT_DATA, in bytes. Both count the whole of each stack.
uint64_t GetMappingLimit();
// Returns the number of CPUs in the affinity mask of the calling thread.
size_t GetAvailableCpuCount();
// Returns the CPU time that the calling thread has used, or up to kMaxThreadCpuTimeError more. It
// never decreases. Calls within that time share one system call, unlike ReadThreadCpuClock.
inline constexpr Duration kMaxThreadCpuTimeError = std::chrono::microseconds(100);
Duration GetThreadCpuTime();
// Returns the CPU time that all threads of this process have used.
Duration GetProcessCpuTime();

}  // namespace coldpage
