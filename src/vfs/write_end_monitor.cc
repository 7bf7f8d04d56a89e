#include "vfs/write_end_monitor.h"

#include <pthread.h>

#include "util/exceptions.h"

namespace coldpage {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);

// Delays a fork during a poll, since the child would inherit a locked connection.
std::mutex fork_mutex;

// Returns whether it has called `handle_end`.
bool PollConnection(const HostConnection& host, sqlite3_mutex* mutex, const Task& handle_end) {
  const std::lock_guard fork_lock(fork_mutex);
  if (sqlite3_mutex_try(mutex) != SQLITE_OK) return false;
  const bool has_ended = !host.HasWriteTransaction();
  if (has_ended) LogExceptions(handle_end);
  sqlite3_mutex_leave(mutex);
  return has_ended;
}

}  // namespace

WriteEndMonitor::WriteEndMonitor(const HostConnection& host, Task handle_end) {
  static std::once_flag once;
  std::call_once(once, [] {
    const auto unlock = [] { fork_mutex.unlock(); };
    pthread_atfork([] { fork_mutex.lock(); }, unlock, unlock);
  });
  GetSystemRuntime().Spawn([this, &host, mutex = sqlite3_db_mutex(host.GetHandle()),
                            handle_end = std::move(handle_end), completion = completion_] {
    while (!stop_signal_.WaitUntil(GetSystemRuntime().GetTime() + kPollInterval) &&
           !PollConnection(host, mutex, handle_end)) {
    }
    completion.SetValue(true);
  });
}

WriteEndMonitor::~WriteEndMonitor() {
  stop_signal_.SetValue(true);
  completion_.WaitForValue();
}

}  // namespace coldpage
