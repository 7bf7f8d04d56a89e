#include "sqlite_guard/statement_watch.h"

#include <boost/intrusive/list.hpp>
#include <ctime>

#include "sqlite_guard/sqlite_guard.h"
#include "util/mutex.h"

namespace coldpage {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(50);
// An ordinary statement reaches its progress handler within this CPU time. A thread that is blocked
// uses none, and so receives no signal.
constexpr Duration kGraceCpuTime = std::chrono::milliseconds(5);

}  // namespace

Duration GetCpuTimeOfThread(pthread_t thread) {
  clockid_t clock = 0;
  timespec time{};
  COLDPAGE_CHECK(pthread_getcpuclockid(thread, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Checks all watches with one timer, so that a short request starts none. Thread-safe.
class Watchdog {
 public:
  static Watchdog& GetInstance() {
    static auto* const watchdog = new Watchdog;
    return *watchdog;
  }

  void AddWatch(StatementWatch& watch) {
    const MutexLock lock(mutex_);
    watches_.push_back(watch);
    if (!std::exchange(is_timer_started_, true)) StartTimer();
  }

  void RemoveWatch(StatementWatch& watch) {
    const MutexLock lock(mutex_);
    watches_.erase(watches_.iterator_to(watch));
  }

 private:
  void StartTimer() {
    GetSystemRuntime().StartTimer(kCheckInterval, [this] { CheckWatches(); });
  }

  void CheckWatches() {
    const MutexLock lock(mutex_);
    for (StatementWatch& watch : watches_) watch.CheckThread();
    is_timer_started_ = !watches_.empty();
    if (is_timer_started_) StartTimer();
  }

  Mutex mutex_;
  boost::intrusive::list<StatementWatch> watches_ GUARDED_BY(mutex_);
  bool is_timer_started_ GUARDED_BY(mutex_) = false;
};

StatementWatch::StatementWatch(std::function<bool()> should_stop)
    : should_stop_(std::move(should_stop)) {
  if (IsSqliteGuardInstalled()) Watchdog::GetInstance().AddWatch(*this);
}

StatementWatch::~StatementWatch() {
  if (IsSqliteGuardInstalled()) Watchdog::GetInstance().RemoveWatch(*this);
}

void StatementWatch::CheckThread() {
  // Most requests end before their second check, and so cost no system call.
  if (!std::exchange(has_been_checked_, true)) return;
  if (!cpu_time_at_stop_ && !should_stop_()) return;
  target_.SetStopFlag();
  const Duration cpu_time = GetCpuTimeOfThread(target_.GetThread());
  if (!cpu_time_at_stop_) cpu_time_at_stop_ = cpu_time;
  if (cpu_time - *cpu_time_at_stop_ >= kGraceCpuTime) target_.RequestStop();
}

Status RunWithCpuTimeWatch(Duration max_cpu_time, const std::function<void()>& run) {
  const pthread_t thread = pthread_self();
  const Duration end_cpu_time = GetCpuTimeOfThread(thread) + max_cpu_time;
  const StatementWatch watch([&] { return GetCpuTimeOfThread(thread) >= end_cpu_time; });
  run();
  return {};
}

}  // namespace coldpage
