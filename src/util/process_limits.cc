#include "util/process_limits.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>

namespace coldpage {

uint64_t GetDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

uint64_t GetThreadLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NPROC, &limit);
  uint64_t container_limit = 0;
  // Without a limit, the file is absent or holds "max".
  if (!(std::ifstream("/sys/fs/cgroup/pids.max") >> container_limit)) return limit.rlim_cur;
  return std::min<uint64_t>(limit.rlim_cur, container_limit);
}

}  // namespace coldpage
