#pragma once

#include "util/exceptions.h"
#include "util/future.h"
#include "util/task_group.h"

namespace coldpage {

// A background task of which at most one instance runs. `ResultType` is Status or a Result.
// Thread-safe.
template <typename ResultType>
class SingleFlightTask {
 public:
  SingleFlightTask(Runtime& runtime, TaskGroup& tasks) : runtime_(runtime), tasks_(tasks) {}

  // Returns the result of the running instance if there is one, and otherwise starts `run`.
  Future<ResultType> StartOrJoin(std::function<ResultType()> run) {
    const MutexLock lock(mutex_);
    if (result_ && !result_->IsReady()) return *result_;
    Future<ResultType> result(runtime_);
    tasks_.Spawn([result, run = std::move(run)] {
      const Status status = CatchExceptions([&] {
        result.SetValue(run());
        return Status();
      });
      if (!status.ok()) result.SetValue(status);
    });
    result_ = result;
    return result;
  }

 private:
  Runtime& runtime_;
  TaskGroup& tasks_;
  Mutex mutex_;
  std::optional<Future<ResultType>> result_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
