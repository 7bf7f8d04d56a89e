// With this library in LD_PRELOAD, the SQL function acosh(N) kills the process with signal N.
// acosh(-N) fills N MiB that no budget counts, and then kills the process as the kernel would.

#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <list>
#include <string>

namespace {

// The kernel frees a killed process's memory before it closes its sockets. On a loaded machine,
// that outlasts the timeouts of its peers.
double KillProcess() {
  constexpr int kMaxDescriptorCount = 1024;
  for (int descriptor = 0; descriptor < kMaxDescriptorCount; ++descriptor) {
    shutdown(descriptor, SHUT_RDWR);
  }
  return raise(SIGKILL);
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming): it replaces the function of the C library.
extern "C" __attribute__((visibility("default"))) double acosh(double value) noexcept {
  const int signal_number = static_cast<int>(value);
  if (signal_number < 0) {
    std::list<std::string> blocks;
    for (int index = signal_number; index < 0; ++index) {
      blocks.emplace_back(1 << 20, 'x');
      usleep(4000);
    }
    for (int index = 0; index < 100; ++index) usleep(10'000);
    return KillProcess();
  }
  if (signal_number == SIGKILL) return KillProcess();
  if (signal_number == SIGSEGV) {
    void* const page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return *static_cast<volatile double*>(page);
  }
  return raise(signal_number);
}
