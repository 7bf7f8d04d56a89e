#include "server/monitoring/process_memory.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>

// Only the sanitizers define the first function, and only jemalloc the second.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
[[gnu::weak]] size_t __sanitizer_get_current_allocated_bytes();
[[gnu::weak]] int mallctl(const char* name, void*, size_t*, void*, size_t);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace coldpage {

uint64_t ReadAnonymousResidentBytes() {
  // A sanitizer's shadow memory and quarantine are resident, but the node cannot reclaim them.
  if (__sanitizer_get_current_allocated_bytes != nullptr) {
    return __sanitizer_get_current_allocated_bytes();
  }
  static const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  if (pread(descriptor, text.data(), text.size() - 1, 0) < 0) return 0;
  uint64_t total_count = 0;
  uint64_t resident_count = 0;
  uint64_t shared_count = 0;
  std::istringstream(text.data()) >> total_count >> resident_count >> shared_count;
  return (resident_count - shared_count) * sysconf(_SC_PAGESIZE);
}

uint64_t ReadProcessFaultCount() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt;
}

uint64_t ReadThreadFaultCount(pid_t thread_id) {
  constexpr int kSkippedFieldCount = 7;  // Between the thread's name and minflt. See proc(5).
  std::string line;
  std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread_id) + "/stat"), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int index = 0; index < kSkippedFieldCount; ++index) fields >> line;
  uint64_t fault_count = 0;
  fields >> fault_count;
  return fault_count;
}

void ReleaseFreeMemory() {
  // 4096 is MALLCTL_ARENAS_ALL.
  if (mallctl != nullptr) mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

}  // namespace coldpage
