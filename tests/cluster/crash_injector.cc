// With this library in LD_PRELOAD, the SQL function acosh(N) kills the process with signal N.

#include <sys/mman.h>

#include <csignal>

// NOLINTNEXTLINE(readability-identifier-naming): it replaces the function of the C library.
extern "C" __attribute__((visibility("default"))) double acosh(double value) noexcept {
  const int signal_number = static_cast<int>(value);
  if (signal_number == SIGSEGV) {
    void* const page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return *static_cast<volatile double*>(page);
  }
  return raise(signal_number);
}
