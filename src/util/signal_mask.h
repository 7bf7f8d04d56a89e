#pragma once

#include <csignal>

namespace coldpage {

// Threads that are created while it exists block every signal except those of their own faults,
// whatever the mask of their creator. So no handler of a host program runs on them, and they take
// no signal that the host reads with sigwait or signalfd.
class ScopedWorkerSignalMask {
 public:
  ScopedWorkerSignalMask() {
    sigset_t signals;
    sigfillset(&signals);
    // If a fault's signal is blocked, the kernel kills the process without calling its handler.
    for (const int number : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT, SIGSYS}) {
      sigdelset(&signals, number);
    }
    pthread_sigmask(SIG_SETMASK, &signals, &previous_mask_);
  }
  ScopedWorkerSignalMask(const ScopedWorkerSignalMask&) = delete;
  ScopedWorkerSignalMask& operator=(const ScopedWorkerSignalMask&) = delete;
  ~ScopedWorkerSignalMask() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

}  // namespace coldpage
