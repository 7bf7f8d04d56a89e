#include "util/descriptor_table.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace coldpage {

void ReserveDescriptors() {
  constexpr rlim_t kMaxReservedCount = 32'768;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const auto last_descriptor = static_cast<int>(std::min(limit.rlim_cur, kMaxReservedCount) - 1);
  close(fcntl(STDERR_FILENO, F_DUPFD, last_descriptor));
}

}  // namespace coldpage
