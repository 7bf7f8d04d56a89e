#include "db/base/change_recorder.h"

#include <utility>

#include "util/exceptions.h"
#include "util/log.h"

namespace coldpage {
namespace {

// Fractions of the lifetime that remain. Below the first, a record that is stored anyway also
// renews the deadline. Below the second, one is stored for that.
constexpr double kEarlyRenewalFraction = 0.75;
constexpr double kRenewalFraction = 0.375;
constexpr Duration kFinalRecordTimeout = std::chrono::seconds(4);
constexpr size_t kMaxConcurrentRecordCount = 8;
// For this long after a relay was asked, a process stores no record only for its changes.
constexpr Duration kRelayDuration = std::chrono::milliseconds(2500);

Status MakeRecordTimeoutError(Duration timeout) {
  return MakeError(StatusCode::kUnavailable,
                   "the store did not save the change feed's record within {:.0f} ms",
                   ToMilliseconds(timeout));
}

}  // namespace

FetchOptions MakeFeedFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "change feed"},
          .timeout = std::chrono::seconds(16)};
}

StoreRequest MakeFeedRecordRequest(FeedRecordKey key, const FeedRecord& record) {
  key.has_changes = !record.changes.empty();
  if (record.open_names.empty()) key.recovery_time = 0;
  return {.method = StoreMethod::kPut,
          .key = FormatFeedRecordKey(key),
          .body = Bytes(EncodeFeedRecord(record))};
}

struct ChangeRecorder::Upload {
  FeedRecordKey key;
  FeedRecord record;
  std::list<DatabaseChange> changes;  // They are queued again after a failure.
  std::optional<Future<Status>> result;
  bool is_final = false;
};

ChangeRecorder::PendingChange::PendingChange(ChangeRecorder& recorder, DatabaseChange change,
                                             uint64_t write_time)
    : recorder_(recorder), write_time_(write_time), change_{std::move(change)} {
  const MutexLock lock(recorder_.mutex_);
  ++recorder_.UseName(change_.front().database_name).write_count;
  recorder_.max_write_time_ = std::max(recorder_.max_write_time_, write_time);
}

ChangeRecorder::PendingChange::~PendingChange() {
  if (change_.empty()) return;
  change_.front().kind = ChangeKind::kUnknown;
  const MutexLock lock(recorder_.mutex_);
  recorder_.queued_changes_.splice(recorder_.queued_changes_.end(), change_);
}

Status ChangeRecorder::PendingChange::WaitUntilOpen(Duration timeout) {
  MutexLock lock(recorder_.mutex_);
  const OpenName& name = recorder_.open_names_.at(change_.front().database_name);
  return recorder_.WaitForRecord(lock, timeout, [&]() REQUIRES(recorder_.mutex_) {
    return name.is_stored && write_time_ < recorder_.deadline_;
  });
}

void ChangeRecorder::PendingChange::Finish(bool is_saved) {
  const MutexLock lock(recorder_.mutex_);
  --recorder_.open_names_.at(change_.front().database_name).write_count;
  if (is_saved) recorder_.queued_changes_.splice(recorder_.queued_changes_.end(), change_);
  change_.clear();
}

ChangeRecorder::ChangeRecorder(FetchScheduler& scheduler, Duration record_lifetime,
                               Duration idle_timeout, std::function<bool()> is_enabled)
    : scheduler_(scheduler),
      record_lifetime_(record_lifetime / std::chrono::milliseconds(1)),
      idle_timeout_(idle_timeout),
      is_enabled_(std::move(is_enabled)) {}

uint64_t ChangeRecorder::GetStoreTime() const {
  return scheduler_.GetClock().GetTime().time_since_epoch() / std::chrono::milliseconds(1);
}

ChangeRecorder::OpenName& ChangeRecorder::UseName(const std::string& database_name) {
  if (!open_names_.contains(database_name)) unstored_names_.push_back(database_name);
  OpenName& name = open_names_[database_name];
  name.expiry_time = runtime_.GetTime() + idle_timeout_;
  return name;
}

void ChangeRecorder::OpenDatabase(const std::string& database_name, RecordStart start) {
  MutexLock lock(mutex_);
  if (is_closed_) return;
  if (UseName(database_name).is_stored || start == RecordStart::kWhenDue || !is_enabled_()) return;
  if (start == RecordStart::kConcurrent && is_storing_ &&
      concurrent_record_count_ < kMaxConcurrentRecordCount) {
    StartConcurrentRecord(lock, database_name);
  } else {
    StartRecord(lock);
  }
}

void ChangeRecorder::CloseDatabase(const std::string& database_name) {
  const MutexLock lock(mutex_);
  const auto name = open_names_.find(database_name);
  if (name != open_names_.end()) name->second.expiry_time = TimePoint::min();
}

void ChangeRecorder::CloseAbsentDatabase(const std::string& database_name) {
  const MutexLock lock(mutex_);
  const auto name = open_names_.find(database_name);
  if (name == open_names_.end()) return;
  name->second.expiry_time = TimePoint::min();
  has_absent_name_ = true;
}

void ChangeRecorder::StoreIfDue() {
  const uint64_t now = GetStoreTime();
  MutexLock lock(mutex_);
  if (is_closed_) return;
  if (sequence_ == 0 && !is_enabled_()) {
    // Until the store's format has the feed, the names only have to expire.
    std::erase_if(open_names_, [time = runtime_.GetTime()](const auto& entry) {
      return entry.second.write_count == 0 && entry.second.expiry_time <= time;
    });
    std::erase_if(unstored_names_, [this](const std::string& name)
                                       REQUIRES(mutex_) { return !open_names_.contains(name); });
    return;
  }
  if (next_result_ || (!queued_changes_.empty() && runtime_.GetTime() >= relay_end_time_) ||
      (!is_storing_ &&
       (!unstored_names_.empty() || has_absent_name_ ||
        (may_have_open_record_ && deadline_ < now + kRenewalFraction * record_lifetime_)))) {
    StartRecord(lock);
  }
}

Status ChangeRecorder::Close() {
  MutexLock lock(mutex_);
  is_closed_ = true;
  if (!record_finished_->WaitUntil(
          lock, runtime_.GetTime() + kFinalRecordTimeout,
          [this]() REQUIRES(mutex_) { return concurrent_record_count_ == 0; })) {
    return MakeRecordTimeoutError(kFinalRecordTimeout);
  }
  if (!may_have_open_record_ && !is_storing_ && queued_changes_.empty()) return {};
  return WaitForRecord(lock, kFinalRecordTimeout,
                       [this]() REQUIRES(mutex_) { return has_final_record_; });
}

Status ChangeRecorder::WaitForRecord(MutexLock& lock, Duration timeout,
                                     const std::function<bool()>& is_stored) {
  const TimePoint end_time = runtime_.GetTime() + timeout;
  for (const uint64_t failure_count = failure_count_; !is_stored();) {
    if (failure_count_ != failure_count) return last_error_;
    if (!is_storing_) {
      StartRecord(lock);
    } else if (!record_finished_->WaitOnce(lock, end_time) && !is_stored()) {
      return MakeRecordTimeoutError(timeout);
    }
  }
  return {};
}

std::shared_ptr<ChangeRecorder::Upload> ChangeRecorder::PrepareRecord() {
  if (writer_id_ == 0) writer_id_ = runtime_.GenerateRandom() | 1;
  const uint64_t now = GetStoreTime();
  auto upload = std::make_shared<Upload>();
  FeedRecord& record = upload->record;
  // A deadline that is further away stems from a wrong clock.
  const bool is_complete = is_closed_ || has_absent_name_ ||
                           deadline_ < now + kEarlyRenewalFraction * record_lifetime_ ||
                           deadline_ > now + record_lifetime_ || deadline_ <= max_write_time_;
  record.deadline = deadline_;
  // A collector reads only the records that have changes, so those are left to a working relay.
  const bool has_changes = is_complete || next_result_ || runtime_.GetTime() >= relay_end_time_;
  if (has_changes) record.changes.assign(queued_changes_.begin(), queued_changes_.end());
  const auto is_expired = [time =
                               is_closed_ ? kNoDeadline : runtime_.GetTime()](const auto& entry) {
    return entry.second.write_count == 0 && entry.second.expiry_time <= time;
  };
  if (is_complete) {
    record.deadline = std::max({deadline_, now + record_lifetime_, max_write_time_ + 1});
    for (const auto& entry : open_names_) {
      if (!is_expired(entry)) record.open_names.push_back(entry.first);
    }
    for (const DatabaseChange& change : relayed_changes_) {
      is_closed_ ? record.changes.push_back(change)
                 : record.open_names.push_back(change.database_name);
    }
  } else {
    record.open_names = unstored_names_;
  }
  // Nothing below allocates.
  if (is_complete) std::erase_if(open_names_, is_expired);
  has_absent_name_ = false;
  upload->key = {writer_id_, ++sequence_, record.deadline, false, is_complete};
  if (has_changes) upload->changes.swap(queued_changes_);
  upload->result.swap(next_result_);
  upload->is_final = is_closed_;
  may_have_open_record_ |= !record.open_names.empty();
  return upload;
}

void ChangeRecorder::StartRecord(MutexLock& lock) {
  is_record_requested_ = is_storing_;
  if (is_storing_) return;
  const std::shared_ptr<Upload> upload = PrepareRecord();
  is_storing_ = true;
  sent_deadline_ = upload->record.deadline;
  SubmitRecord(lock, upload, &ChangeRecorder::FinishRecord);
}

// The record in flight does not replace this one, which has a higher sequence and the same
// deadline.
void ChangeRecorder::StartConcurrentRecord(MutexLock& lock, const std::string& database_name) {
  const auto upload = std::make_shared<Upload>();
  upload->record.deadline = sent_deadline_;
  upload->record.open_names = {database_name};
  upload->key = {writer_id_, ++sequence_, sent_deadline_};
  open_names_.at(database_name).concurrent_sequence = sequence_;
  may_have_open_record_ = true;
  ++concurrent_record_count_;
  SubmitRecord(lock, upload, &ChangeRecorder::FinishConcurrentRecord);
}

// The analysis does not relate `lock` to `mutex_`.
void ChangeRecorder::SubmitRecord(MutexLock& lock, const std::shared_ptr<Upload>& upload,
                                  void (ChangeRecorder::*finish)(Upload&, const Status&))
    NO_THREAD_SAFETY_ANALYSIS {
  lock.unlock();
  const Status status = CatchExceptions([&] {
    MergeCommits(upload->record.changes);
    FetchOptions options = MakeFeedFetchOptions();
    options.context.priority = Priority::kControl;
    scheduler_.Submit(MakeFeedRecordRequest(upload->key, upload->record), std::move(options),
                      [this, upload, finish](const Result<StoreResponse>& response) {
                        LogExceptions([&] { (this->*finish)(*upload, response.status()); });
                      });
    return Status();
  });
  if (!status.ok()) (this->*finish)(*upload, status);
  lock.lock();
}

void ChangeRecorder::FinishRecord(Upload& upload, const Status& status) {
  MutexLock lock(mutex_);
  is_storing_ = false;
  record_finished_->NotifyAll();
  const FeedRecord& record = upload.record;
  if (status.ok()) {
    deadline_ = record.deadline;
    has_final_record_ = upload.is_final;
    if (upload.key.is_complete && upload.key.sequence == sequence_) {
      may_have_open_record_ = !record.open_names.empty();
    }
    for (const std::string& name : record.open_names) {
      if (const auto entry = open_names_.find(name); entry != open_names_.end()) {
        entry->second.is_stored = true;
      }
    }
    std::erase_if(unstored_names_, [this](const std::string& name) REQUIRES(mutex_) {
      const auto entry = open_names_.find(name);
      return entry == open_names_.end() || entry->second.is_stored;
    });
  } else {
    queued_changes_.splice(queued_changes_.begin(), upload.changes);
    last_error_ = status.AddContext("store the change feed's record");
    ++failure_count_;
  }
  if (upload.result) upload.result->SetValue(status);
  const bool has_work = !unstored_names_.empty() || !queued_changes_.empty();
  if (is_record_requested_ && status.ok() && has_work && !is_closed_) StartRecord(lock);
}

// After a failure, the name waits for the next record.
void ChangeRecorder::FinishConcurrentRecord(Upload& upload, const Status& status) {
  const MutexLock lock(mutex_);
  --concurrent_record_count_;
  record_finished_->NotifyAll();
  // A complete record can have closed the name since.
  const auto entry = open_names_.find(upload.record.open_names.front());
  if (status.ok() && entry != open_names_.end() &&
      entry->second.concurrent_sequence == upload.key.sequence) {
    entry->second.is_stored = true;
    std::erase(unstored_names_, entry->first);
  }
}

void ChangeRecorder::RelayChanges(const std::function<Status(const std::string&)>& send) {
  MutexLock lock(mutex_);
  relay_end_time_ = runtime_.GetTime() + kRelayDuration;
  // Changes that another process has relayed to this one are not passed on.
  if (queued_changes_.empty() || next_result_) return;
  FeedRecord record{.changes = {queued_changes_.begin(), queued_changes_.end()}};
  relayed_changes_.swap(queued_changes_);
  lock.unlock();
  const Status status = CatchExceptions([&] {
    MergeCommits(record.changes);
    return send(EncodeFeedRecord(record));
  });
  lock.lock();
  if (status.ok()) return relayed_changes_.clear();
  queued_changes_.splice(queued_changes_.begin(), relayed_changes_);
  relay_end_time_ = TimePoint::min();
  GetLogger().debug("cannot relay changes: {}", status.ToString());
  if (!is_closed_) StartRecord(lock);
}

Status ChangeRecorder::StoreRelayedChanges(std::string_view bytes, Duration timeout) {
  const std::optional<FeedRecord> record = DecodeFeedRecord(bytes);
  if (!record) return {StatusCode::kInvalidArgument, "the relayed changes are damaged"};
  MutexLock lock(mutex_);
  if (is_closed_ || !is_enabled_()) return {StatusCode::kUnavailable, "this node is no relay"};
  if (!next_result_) next_result_.emplace(runtime_);
  const Future<Status> result = *next_result_;
  queued_changes_.insert(queued_changes_.end(), record->changes.begin(), record->changes.end());
  lock.unlock();
  if (result.WaitUntil(runtime_.GetTime() + timeout)) return result.WaitForValue();
  return MakeError(StatusCode::kUnavailable, "the relayed changes were not stored within {:.0f} ms",
                   ToMilliseconds(timeout));
}

}  // namespace coldpage
