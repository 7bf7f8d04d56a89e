#pragma once

// An object that holds the database names that were most recently appended, numbered in order. A
// node follows it with one conditional GET. `deletions` and `preload/changes` have this format.
//
// A store can limit a key to one write a second, so a process can instead store its names in a
// pending object with a unique key, which a node then appends.

#include <set>

#include "fetch/fetch_scheduler.h"
#include "util/fifo_semaphore.h"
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
  // The first sequence number of a new object. kUnixMicroseconds is above the numbers of a lost
  // object, so every follower notices a gap.
  enum class InitialSequence : uint8_t { kZero, kUnixMicroseconds };

  NameLog(FetchScheduler& scheduler, std::string key, std::string pending_prefix,
          InitialSequence initial_sequence = InitialSequence::kZero)
      : scheduler_(scheduler),
        key_(std::move(key)),
        pending_prefix_(std::move(pending_prefix)),
        initial_sequence_(initial_sequence) {}

  // Concurrent calls share a write. If the log cannot be written, the name becomes pending. After
  // an error, the next call or StoreChanges stores the name.
  Status AppendName(const std::string& database_name);
  Status StoreChanges();
  // Updates `list` if the object has changed. A damaged object reads as an empty list that does not
  // continue any earlier one.
  Status RefreshList(NameList& list);
  // Makes one attempt, which returns kPreconditionFailed after a concurrent write.
  Status TryAppendNames(const std::vector<std::string>& database_names, bool should_retry = true);

  Status StorePendingNames(const std::vector<std::string>& database_names);
  Result<std::set<std::string>> ListPendingNames();
  // Moves the pending objects to the log. Returns kPreconditionFailed after a concurrent write.
  Status AppendPendingNames();

 private:
  Status ReadPendingNames(const std::vector<ListedObject>& objects, std::set<std::string>& names);

  FetchScheduler& scheduler_;
  const std::string key_;
  const std::string pending_prefix_;
  const InitialSequence initial_sequence_;
  FifoSemaphore write_lock_{scheduler_.GetRuntime(), 1};
  Mutex mutex_;
  std::vector<std::string> unstored_names_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
