#pragma once

#include <optional>

#include "db/lease/store_format_tracker.h"
#include "fetch/racing_write_probe.h"
#include "util/task_group.h"

namespace coldpage {

// Runs the probes of conditional writes and StoreFormatTracker::PrepareForWrites concurrently: once
// for a process, or again after a failure. Thread-safe.
class StoreProbe {
 public:
  // `on_format` is optional, and runs as soon as the store's format is known.
  StoreProbe(FetchScheduler& scheduler, StoreFormatTracker& store_format, LeaseRevoker& revoker,
             TaskGroup& tasks, Task on_format = nullptr)
      : scheduler_(scheduler),
        store_format_(store_format),
        revoker_(revoker),
        tasks_(tasks),
        on_format_(std::move(on_format)) {}

  // Does not block. No manifest or lease is written before the future reports success.
  Future<Status> Start() {
    const MutexLock lock(mutex_);
    if (!result_ || (result_->IsReady() && !result_->WaitForValue().ok())) {
      const Future<Status> result(scheduler_.GetRuntime());
      tasks_.Spawn(
          [this, result] { result.SetValue(CatchExceptions([&] { return RunChecks(); })); });
      result_ = result;  // If Spawn throws, the next call starts the probes.
    }
    return *result_;
  }

  Status WaitForResult() { return Start().WaitForValue(); }

 private:
  Status RunChecks() {
    Status race_status;
    Status format_status;
    RETURN_IF_ERROR(RunInParallel(scheduler_.GetRuntime(), 3, 3, [&](size_t index) {
      if (index == 0) return ProbeConditionalWrites(scheduler_);
      if (index == 1) format_status = store_format_.PrepareForWrites();
      if (index == 1 && format_status.ok() && on_format_) on_format_();
      if (index == 2) race_status = ProbeRacingWrites(scheduler_);
      return Status();  // If several fail, the first probe's error names the cause.
    }));
    RETURN_IF_ERROR(race_status);
    RETURN_IF_ERROR(format_status);
    return store_format_.ExcludeOldReleases(revoker_);
  }

  FetchScheduler& scheduler_;
  StoreFormatTracker& store_format_;
  LeaseRevoker& revoker_;
  TaskGroup& tasks_;
  const Task on_format_;
  Mutex mutex_;
  std::optional<Future<Status>> result_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
