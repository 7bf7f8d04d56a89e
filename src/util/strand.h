#pragma once

#include <memory>

#include "util/event_loop_pool.h"

namespace coldpage {

// Runs functions one at a time and in order, without a thread of its own. They can be move-only.
// Thread-safe. A std::shared_ptr must own it.
class Strand : public std::enable_shared_from_this<Strand> {
 public:
  explicit Strand(EventLoopPool& loops) : loops_(loops) {}

  // Returns before `function` runs.
  template <typename Function>
  void PostFunction(Function function) {
    if (AddEntry(std::make_unique<Entry<Function>>(std::move(function)))) ScheduleEntries();
  }
  // If the strand is idle, the calling thread runs `function`, and those that it posts.
  template <typename Function>
  void DispatchFunction(Function function) {
    if (AddEntry(std::make_unique<Entry<Function>>(std::move(function)))) RunEntries();
  }

 private:
  struct BaseEntry {
    virtual ~BaseEntry() = default;
    virtual void RunFunction() = 0;
  };

  template <typename Function>
  struct Entry final : BaseEntry {
    explicit Entry(Function function) : function(std::move(function)) {}
    void RunFunction() override { function(); }

    Function function;
  };

  // Returns whether the strand was idle. The caller must then run or schedule the entries.
  bool AddEntry(std::unique_ptr<BaseEntry> entry);
  void ScheduleEntries();
  void RunEntries();

  EventLoopPool& loops_;
  Mutex mutex_;
  std::vector<std::unique_ptr<BaseEntry>> entries_ GUARDED_BY(mutex_);
  bool is_running_ GUARDED_BY(mutex_) = false;
  std::vector<std::unique_ptr<BaseEntry>> running_entries_;  // Only RunEntries uses it.
};

}  // namespace coldpage
