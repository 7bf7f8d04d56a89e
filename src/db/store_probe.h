#pragma once

#include <optional>

#include "db/task_group.h"
#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Runs ProbeConditionalWrites once for a process, or again after a failure. Thread-safe.
class StoreProbe {
 public:
  StoreProbe(FetchScheduler& scheduler, TaskGroup& tasks) : scheduler_(scheduler), tasks_(tasks) {}

  // Does not block. No manifest or lease is written before the future reports success.
  Future<Status> Start() {
    const MutexLock lock(mutex_);
    if (!result_ || (result_->IsReady() && !result_->WaitForValue().ok())) {
      result_.emplace(scheduler_.GetRuntime());
      tasks_.Spawn([this, result = *result_] {
        result.SetValue(CatchExceptions([&] { return ProbeConditionalWrites(scheduler_); }));
      });
    }
    return *result_;
  }

  Status WaitForResult() { return Start().WaitForValue(); }

 private:
  FetchScheduler& scheduler_;
  TaskGroup& tasks_;
  Mutex mutex_;
  std::optional<Future<Status>> result_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
