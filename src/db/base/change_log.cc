#include "db/base/change_log.h"

namespace coldpage {
namespace {

constexpr const char* kChangeLogKey = "preload/changes";
constexpr const char* kPendingChangePrefix = "preload/pending/";

FetchOptions MakeChangeLogFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "change log"},
          .timeout = std::chrono::seconds(4)};
}

}  // namespace

ChangeLog::ChangeLog(FetchScheduler& scheduler)
    : scheduler_(scheduler),
      log_(scheduler, kChangeLogKey, kPendingChangePrefix,
           NameLog::InitialSequence::kUnixMicroseconds) {}

void ChangeLog::RecordChange(const std::string& database_name) {
  const MutexLock lock(mutex_);
  unstored_names_.insert(database_name);
}

Status ChangeLog::StoreChanges() {
  const FifoSemaphore::Permit permit = write_lock_.Acquire(Duration::max());
  MutexLock lock(mutex_);
  std::set<std::string> names = std::exchange(unstored_names_, {});
  if (names.empty()) return {};
  lock.unlock();
  Status status = StoreNames(names);
  lock.lock();
  if (!status.ok()) unstored_names_.merge(names);
  return status;
}

Status ChangeLog::CheckLogExists() {
  if (has_log_) return {};
  RETURN_IF_ERROR(scheduler_.Execute({.key = kChangeLogKey, .range = ByteRange{0, 1}},
                                     MakeChangeLogFetchOptions()));
  has_log_ = true;
  return {};
}

Status ChangeLog::StoreNames(const std::set<std::string>& database_names) {
  // A new log continues no earlier one, so each node then lists the databases, and validates those
  // that it owns.
  const Status status = CheckLogExists();
  if (status.code() == StatusCode::kNotFound) return {};
  RETURN_IF_ERROR(status);
  return log_.StorePendingNames({database_names.begin(), database_names.end()});
}

Status ChangeLog::AppendPendingChanges() { return log_.AppendPendingNames(); }

Status ChangeLog::RefreshList(NameList& list) {
  RETURN_IF_ERROR(log_.RefreshList(list));
  if (!list.etag.empty()) return {};
  const Status status = log_.TryAppendNames({});
  if (status.code() != StatusCode::kPreconditionFailed) RETURN_IF_ERROR(status);
  return log_.RefreshList(list);
}

}  // namespace coldpage
