#pragma once

// The store's object `deletions`: the names of the most recently deleted databases, numbered in
// order. With one conditional GET, a node learns which databases to remove from its caches.

#include "db/fifo_semaphore.h"
#include "fetch/fetch_scheduler.h"
#include "util/mutex.h"

namespace coldpage {

struct DeletionList {
  static constexpr size_t kMaxNameCount = 2048;

  uint64_t first_sequence = 0;
  std::vector<std::string> database_names;
  std::string etag;  // Empty if the object does not exist.

  uint64_t GetEndSequence() const { return first_sequence + database_names.size(); }
};

// Thread-safe. Every function blocks.
class DeletionLog {
 public:
  explicit DeletionLog(FetchScheduler& scheduler) : scheduler_(scheduler) {}

  // Concurrent calls share a write. After an error, the next call or StoreChanges appends the name.
  Status AppendName(const std::string& database_name);
  Status StoreChanges();
  // Updates `list` if the object has changed. A damaged object reads as an empty list that does not
  // continue any earlier one.
  Status RefreshList(DeletionList& list);

 private:
  Status TryAppendNames(const std::vector<std::string>& database_names);

  FetchScheduler& scheduler_;
  FifoSemaphore write_lock_{scheduler_.GetRuntime(), 1};
  Mutex mutex_;
  std::vector<std::string> unstored_names_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
