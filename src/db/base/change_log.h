#pragma once

// Tells nodes which databases were created or have new segments, so that they poll none.
//
// A writer stores its names as a new object under preload/pending/, which cannot conflict. Nodes
// move those names to the NameLog preload/changes, which they all follow. A store in which no node
// has created that log gets no pending objects.

#include <atomic>
#include <set>

#include "db/base/name_log.h"

namespace coldpage {

// Thread-safe. Every function but RecordChange blocks.
class ChangeLog {
 public:
  explicit ChangeLog(FetchScheduler& scheduler);

  // Call it after the manifest is saved.
  void RecordChange(const std::string& database_name);
  // Sends no request if nothing was recorded. After an error, the next call stores the names.
  // Waits for a concurrent call, so that the process can exit afterwards.
  Status StoreChanges();
  // Returns kNotFound if no node has created the log. After a success, StoreChanges takes one
  // round.
  Status CheckLogExists();

  Status AppendPendingChanges();
  // As NameLog::RefreshList, but creates a missing log.
  Status RefreshList(NameList& list);

 private:
  Status StoreNames(const std::set<std::string>& database_names);

  FetchScheduler& scheduler_;
  NameLog log_;
  std::atomic<bool> has_log_ = false;
  FifoSemaphore write_lock_{scheduler_.GetRuntime(), 1};
  Mutex mutex_;
  std::set<std::string> unstored_names_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
