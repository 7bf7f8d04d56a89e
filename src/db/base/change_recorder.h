#pragma once

// Stores one process's changes for the fleet's feed. See models/feed.pml.
//
// Invariants:
//  1. A manifest write that changes a database is sent only after a stored record has listed the
//     name as open, with a deadline after that manifest's `write_time`.
//  2. A complete record omits a name only if no such write is unresolved, and each saved one is in
//     this record, an earlier one, or one that a relay has stored.
//  3. The deadline never decreases.

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "db/base/feed_objects.h"
#include "fetch/fetch_scheduler.h"
#include "util/future.h"

namespace coldpage {

FetchOptions MakeFeedFetchOptions();
StoreRequest MakeFeedRecordRequest(FeedRecordKey key, const FeedRecord& record);

// When the record of a new open name starts.
enum class RecordStart {
  kWhenDue,     // With StoreIfDue.
  kNext,        // Once no other record is in flight, so that many names share one.
  kConcurrent,  // At once, unless many are in flight.
};

// Thread-safe. It has no thread, and only the functions that say so block. `scheduler` must be shut
// down before it is destroyed, unless Close has succeeded.
class ChangeRecorder {
 public:
  // One manifest write. Destroying it before Finish reports a change of unknown kind, and leaves
  // the name open for good, since the write can still apply.
  class PendingChange {
   public:
    PendingChange(ChangeRecorder& recorder, DatabaseChange change, uint64_t write_time);
    PendingChange(const PendingChange&) = delete;
    PendingChange& operator=(const PendingChange&) = delete;
    ~PendingChange();

    // The write may be sent after a success. Blocks.
    Status WaitUntilOpen(Duration timeout);
    void Finish(bool is_saved);

   private:
    ChangeRecorder& recorder_;
    const uint64_t write_time_;
    std::list<DatabaseChange> change_;  // A list, so that queueing it allocates nothing.
  };

  // `is_enabled` returns whether the store is known to take records. A name stays open for
  // `idle_timeout` after its last use.
  ChangeRecorder(FetchScheduler& scheduler, Duration record_lifetime, Duration idle_timeout,
                 std::function<bool()> is_enabled);

  // Spares a later write the wait for its record.
  void OpenDatabase(const std::string& database_name, RecordStart start);
  void CloseDatabase(const std::string& database_name);
  // Also makes the next record complete and due. After a crash, collectors would poll a name
  // without a manifest for the feed's whole retention.
  void CloseAbsentDatabase(const std::string& database_name);
  // Starts a record if there are new names or changes, or the deadline is near. Call it each
  // second.
  void StoreIfDue();
  // Stores the remaining changes, and closes each name that has no unresolved write. Blocks.
  Status Close();

  // Gives the queued changes to `send`, which has another process run StoreRelayedChanges, so that
  // many processes share a record. Call it each second, from one thread. Blocks.
  void RelayChanges(const std::function<Status(const std::string& bytes)>& send);
  // Blocks until the next record is stored.
  Status StoreRelayedChanges(std::string_view bytes, Duration timeout);

 private:
  struct OpenName {
    TimePoint expiry_time = TimePoint::min();
    size_t write_count = 0;
    bool is_stored = false;
    uint64_t concurrent_sequence = 0;  // Of its concurrent record, if it has one.
  };
  struct Upload;

  uint64_t GetStoreTime() const;
  OpenName& UseName(const std::string& database_name) REQUIRES(mutex_);
  // Has no effect while a record is in flight, except that another follows it. Releases the lock
  // meanwhile.
  void StartRecord(MutexLock& lock) REQUIRES(mutex_);
  // Stores a record of one name beside the one in flight. Releases the lock meanwhile.
  void StartConcurrentRecord(MutexLock& lock, const std::string& database_name) REQUIRES(mutex_);
  // Calls `finish` exactly once. Releases the lock meanwhile.
  void SubmitRecord(MutexLock& lock, const std::shared_ptr<Upload>& upload,
                    void (ChangeRecorder::*finish)(Upload&, const Status&)) REQUIRES(mutex_);
  std::shared_ptr<Upload> PrepareRecord() REQUIRES(mutex_);
  void FinishRecord(Upload& upload, const Status& status);
  void FinishConcurrentRecord(Upload& upload, const Status& status);
  // Starts records until `is_stored` is true or one of them has failed.
  Status WaitForRecord(MutexLock& lock, Duration timeout, const std::function<bool()>& is_stored)
      REQUIRES(mutex_);

  FetchScheduler& scheduler_;
  Runtime& runtime_ = scheduler_.GetRuntime();
  const uint64_t record_lifetime_;  // In milliseconds.
  const Duration idle_timeout_;
  const std::function<bool()> is_enabled_;
  Mutex mutex_;
  const std::unique_ptr<Condition> record_finished_ = runtime_.CreateCondition();
  std::map<std::string, OpenName> open_names_ GUARDED_BY(mutex_);
  std::vector<std::string> unstored_names_ GUARDED_BY(mutex_);
  std::list<DatabaseChange> queued_changes_ GUARDED_BY(mutex_);
  std::list<DatabaseChange> relayed_changes_ GUARDED_BY(mutex_);  // The relay has not confirmed.
  // Of the record that will have the changes from other processes which are now queued.
  std::optional<Future<Status>> next_result_ GUARDED_BY(mutex_);
  TimePoint relay_end_time_ GUARDED_BY(mutex_) = TimePoint::min();
  uint64_t writer_id_ GUARDED_BY(mutex_) = 0;
  uint64_t sequence_ GUARDED_BY(mutex_) = 0;
  uint64_t deadline_ GUARDED_BY(mutex_) = 0;
  uint64_t sent_deadline_ GUARDED_BY(mutex_) = 0;  // Of the last record from StartRecord.
  size_t concurrent_record_count_ GUARDED_BY(mutex_) = 0;
  uint64_t max_write_time_ GUARDED_BY(mutex_) = 0;
  uint64_t failure_count_ GUARDED_BY(mutex_) = 0;
  Status last_error_ GUARDED_BY(mutex_);
  bool may_have_open_record_ GUARDED_BY(mutex_) = false;
  bool has_absent_name_ GUARDED_BY(mutex_) = false;  // Closed since the last complete record.
  bool is_storing_ GUARDED_BY(mutex_) = false;
  bool is_record_requested_ GUARDED_BY(mutex_) = false;
  bool is_closed_ GUARDED_BY(mutex_) = false;
  bool has_final_record_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
