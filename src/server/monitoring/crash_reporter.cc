#include "server/monitoring/crash_reporter.h"

#include <poll.h>
#include <semaphore.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

namespace coldpage {
namespace {

// The report never ends if it needs a lock that the faulting thread holds.
constexpr int kReportTimeoutMilliseconds = 700;

enum class ReporterState { kAbsent, kIdle, kReporting };

std::atomic<ReporterState> reporter_state = ReporterState::kAbsent;
std::atomic<uint64_t> faulting_fingerprint = 0;
std::atomic<const std::string*> faulting_database_name = nullptr;
sem_t reporter_state_changed;
std::array<struct sigaction, NSIG> previous_signal_actions;

void HandleFatalSignal(int signal_number, siginfo_t* info, void* context) {
  // The handler of another signal could jump out of this one.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  ReporterState state = ReporterState::kIdle;
  if (reporter_state.compare_exchange_strong(state, ReporterState::kReporting)) {
    // A signal from another process is delivered to an arbitrary thread.
    const bool is_external = info->si_code <= 0 && info->si_pid != getpid();
    faulting_fingerprint = is_external ? 0 : RequestQuarantine::GetThreadFingerprint();
    faulting_database_name = is_external ? nullptr : DatabaseScope::GetCurrentName();
    sem_post(&reporter_state_changed);
  }
  for (int elapsed_milliseconds = 0; elapsed_milliseconds < kReportTimeoutMilliseconds &&
                                     reporter_state == ReporterState::kReporting;
       ++elapsed_milliseconds) {
    poll(nullptr, 0, 1);
  }

  // A sanitizer's handler prints its report.
  const struct sigaction& previous_action = previous_signal_actions[signal_number];
  if ((previous_action.sa_flags & SA_SIGINFO) != 0) {
    previous_action.sa_sigaction(signal_number, info, context);
  }
  signal(signal_number, SIG_DFL);
  sigdelset(&signals, signal_number);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  raise(signal_number);
}

}  // namespace

void InstallCrashHandler() {
  struct sigaction action {};
  action.sa_sigaction = HandleFatalSignal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT}) {
    sigaction(signal_number, &action, &previous_signal_actions[signal_number]);
  }
}

CrashReporter::CrashReporter(RequestQuarantine& quarantine) {
  sem_init(&reporter_state_changed, 0, 0);
  thread_ = std::thread([&quarantine] {
    while (sem_wait(&reporter_state_changed) != 0) {
    }
    if (reporter_state == ReporterState::kReporting) {
      quarantine.ReportOwnCrash(faulting_fingerprint, faulting_database_name);
    }
    reporter_state = ReporterState::kAbsent;
  });
  COLDPAGE_CHECK(reporter_state.exchange(ReporterState::kIdle) == ReporterState::kAbsent);
}

CrashReporter::~CrashReporter() {
  reporter_state = ReporterState::kAbsent;
  sem_post(&reporter_state_changed);
  thread_.join();
}

}  // namespace coldpage
