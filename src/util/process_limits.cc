#include "util/process_limits.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/single_threaded.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

namespace coldpage {
namespace {

void GrowDescriptorTableTo(uint64_t descriptor_count) {
  const auto last_descriptor =
      static_cast<int>(std::min(GetDescriptorLimit(), descriptor_count) - 1);
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

}  // namespace

void GrowDescriptorTable() {
  constexpr uint64_t kWideRoundDescriptorCount = 1024;
  // In a process with one thread, the kernel waits for no grace period.
  if (__libc_single_threaded != 0) return GrowDescriptorTableTo(kWideRoundDescriptorCount);
  GetSystemRuntime().TrySpawn([] { GrowDescriptorTableTo(kWideRoundDescriptorCount); });
}

void ReserveDescriptors() {
  constexpr rlim_t kMaxReservedCount = 32'768;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  GrowDescriptorTableTo(kMaxReservedCount);
}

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

uint64_t GetMappingLimit() {
  rlimit address_space_limit{};
  rlimit data_limit{};
  getrlimit(RLIMIT_AS, &address_space_limit);
  getrlimit(RLIMIT_DATA, &data_limit);
  return std::min(address_space_limit.rlim_cur, data_limit.rlim_cur);
}

size_t GetAvailableCpuCount() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

static Duration ReadCpuClock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Duration GetThreadCpuTime() {
  static constinit thread_local TimePoint reading_time = TimePoint::min();
  static constinit thread_local Duration clock_reading{0};
  static constinit thread_local Duration last_result{0};
  const TimePoint now = GetSystemRuntime().GetTime();
  if (now > reading_time + kMaxThreadCpuTimeError) {
    reading_time = now;
    clock_reading = ReadCpuClock(CLOCK_THREAD_CPUTIME_ID);
  }
  last_result = std::max(last_result, clock_reading + (now - reading_time));
  return last_result;
}

Duration GetProcessCpuTime() { return ReadCpuClock(CLOCK_PROCESS_CPUTIME_ID); }

}  // namespace coldpage
