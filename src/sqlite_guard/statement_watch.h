#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <functional>
#include <optional>

#include "sqlite_guard/abandonable_call.h"
#include "util/runtime.h"

namespace coldpage {

// Stops the SQLite calls of the creating thread where a progress handler cannot, such as inside one
// LIKE. Once `should_stop` has returned true, the thread's StopFlag is set. If the thread continues
// to use CPU time or to read pages, its running call and later ones are abandoned (see
// sqlite_guard.h), within about 0.2 s. Does nothing unless the guard is installed.
class StatementWatch : public boost::intrusive::list_base_hook<> {
 public:
  // `should_stop` is called on the timer thread, and must not block.
  explicit StatementWatch(std::function<bool()> should_stop);
  ~StatementWatch();

 private:
  friend class Watchdog;

  void CheckThread();

  const std::function<bool()> should_stop_;
  StopTarget target_;
  // Only the timer thread uses these.
  bool has_been_checked_ = false;
  std::optional<Duration> cpu_time_at_stop_;
};

// Requires that `thread` has not ended.
Duration GetCpuTimeOfThread(pthread_t thread);

// Implements RunWithSqliteCpuLimit.
Status RunWithCpuTimeWatch(Duration max_cpu_time, const std::function<void()>& run);

}  // namespace coldpage
