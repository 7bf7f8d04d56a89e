#pragma once

// An object that holds the database names that were most recently appended, numbered in order. A
// node follows it with one conditional GET. `deletions` and `preload/changes` have this format.

#include "db/fifo_semaphore.h"
#include "fetch/fetch_scheduler.h"
#include "util/mutex.h"

namespace coldpage {

struct NameList {
  static constexpr size_t kMaxNameCount = 2048;

  uint64_t first_sequence = 0;
  std::vector<std::string> database_names;
  std::string etag;  // Empty if the object does not exist.

  uint64_t GetEndSequence() const { return first_sequence + database_names.size(); }
};

// Thread-safe. Every function blocks.
class NameLog {
 public:
  NameLog(FetchScheduler& scheduler, std::string key)
      : scheduler_(scheduler), key_(std::move(key)) {}

  // Concurrent calls share a write. After an error, the next call or StoreChanges appends the name.
  Status AppendName(const std::string& database_name);
  Status StoreChanges();
  // Updates `list` if the object has changed. A damaged object reads as an empty list that does not
  // continue any earlier one.
  Status RefreshList(NameList& list);
  // Makes one attempt, which returns kPreconditionFailed after a concurrent write.
  Status TryAppendNames(const std::vector<std::string>& database_names);

 private:
  FetchScheduler& scheduler_;
  const std::string key_;
  FifoSemaphore write_lock_{scheduler_.GetRuntime(), 1};
  Mutex mutex_;
  std::vector<std::string> unstored_names_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
