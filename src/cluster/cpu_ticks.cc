#include "cluster/cpu_ticks.h"

#include <fstream>

namespace coldpage {

CpuTicks ParseCpuTicks(std::istream&& stream) {
  std::string label;
  uint64_t user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0, steal = 0;
  stream >> label >> user >> nice >> system >> idle >> iowait >> irq >> softirq >> steal;
  return stream ? CpuTicks{user + nice + system + irq + softirq, steal} : CpuTicks();
}

CpuTicks ReadCpuTicks() { return ParseCpuTicks(std::ifstream("/proc/stat")); }

}  // namespace coldpage
