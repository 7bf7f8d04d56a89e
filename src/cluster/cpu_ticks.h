#pragma once

#include <cstdint>
#include <istream>

namespace coldpage {

// Of all CPUs of the machine since its boot, in units of 10 ms.
struct CpuTicks {
  uint64_t busy_count = 0;
  uint64_t steal_count = 0;  // A CPU had work, and the hypervisor ran another machine.
};

// Reads the first line of /proc/stat. Returns zeros if it is malformed.
CpuTicks ParseCpuTicks(std::istream&& stream);
CpuTicks ReadCpuTicks();

}  // namespace coldpage
