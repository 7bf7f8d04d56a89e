#include "server/jobs/job_run.h"

#include <map>
#include <set>

#include "server/api/api_error.h"
#include "server/jobs/job_item.h"
#include "util/exceptions.h"
#include "util/fifo_semaphore.h"
#include "util/log.h"
#include "util/periodic_task.h"

namespace coldpage {
namespace {

constexpr Duration kCheckpointInterval = std::chrono::seconds(1);
constexpr Duration kDispatchPollInterval = std::chrono::milliseconds(50);
constexpr size_t kMaxDispatchThreadCount = 1024;
// The items of a loaded or failed node wait, and those of other nodes pass them, up to this count.
constexpr size_t kMaxWaitingItemCount = 10'000;
constexpr size_t kMaxStoredErrorBytes = 300;
// After a cancellation, running items have this long to report their outcomes.
constexpr Duration kItemCancellationTimeout = std::chrono::seconds(2);
// Stored while a job has no coordinator, and the next one takes it back.
constexpr std::string_view kLostCoordinatorError =
    "COMMIT_OUTCOME_UNKNOWN: a coordinator was lost shortly before the job stopped, so the "
    "databases of its last seconds are not counted, and their writes can be saved";

bool IsUnresolvedFailure(const JobFailure& failure) {
  return failure.error.starts_with(GetStatusCodeName(StatusCode::kCommitUnknown));
}

class JobRun {
 public:
  JobRun(Engine& engine, uint64_t job_id, JobRunOptions options)
      : store_(engine), job_id_(job_id), options_(std::move(options)) {}

  Status Run(uint64_t observed_update_count) {
    const TimePoint claim_time = runtime_.GetTime();
    ASSIGN_OR_RETURN(const JobRecord record, store_.UpdateJob(job_id_, [&](JobRecord& stored) {
      return Claim(stored, observed_update_count);
    }));
    if (record.coordinator_id != coordinator_id_) return {};
    LoadProgress(record);
    ApplyRecord(record, claim_time);
    Status error;
    if (record.state == JobState::kRunning) {
      const PeriodicTask checkpoints(kCheckpointInterval, [this] { StoreCheckpoint(); });
      error = RunItems();
    }
    return store_.UpdateJob(job_id_, [&](JobRecord& stored) { return Resign(stored, error); })
        .status();
  }

 private:
  struct Item {
    std::string name;
    ItemRetryPolicy retry_policy;
  };

  bool Claim(JobRecord& record, uint64_t observed_update_count) {
    if (record.update_count != observed_update_count) return false;
    const MutexLock lock(mutex_);
    can_write_ = CanJobWrite(record);
    const bool awaits_successor = AwaitsSuccessor(record);
    const bool is_predecessor_lost = can_write_ && record.coordinator_id != 0;
    const bool retries_failures =
        record.state == JobState::kRunning && std::exchange(record.retries_failures, false);
    if (is_predecessor_lost || record.error == kLostCoordinatorError) {
      unrecorded_name_count_ = SIZE_MAX;
    }
    if (retries_failures || record.error == kLostCoordinatorError) record.error.clear();
    JobProgress& progress = record.progress;
    if (is_predecessor_lost || awaits_successor) {
      unresolved_names_.insert(progress.pending_names.begin(), progress.pending_names.end());
    }
    std::erase_if(progress.failures, [&](const JobFailure& failure) REQUIRES(mutex_) {
      if (!retries_failures && failure.error != kInterruptedItemError) return false;
      if (IsUnresolvedFailure(failure)) unresolved_names_.insert(failure.database_name);
      progress.pending_names.push_back(failure.database_name);
      return true;
    });
    record.coordinator_id = coordinator_id_;
    record.coordinator_node_id = options_.node_id;
    return true;
  }

  bool Resign(JobRecord& record, const Status& error) {
    if (!CopyProgress(record)) return false;
    record.coordinator_id = 0;
    // Otherwise the next coordinator repeats the step.
    if (record.state == JobState::kRunning && !record.retries_failures &&
        !IsRetryableByClient(error.code()) && error.code() != StatusCode::kCancelled) {
      UpdateState(record, error);
    }
    ReportUnresolvedItems(record);
    return true;
  }

  static void UpdateState(JobRecord& record, const Status& error) {
    const JobProgress& progress = record.progress;
    if (!error.ok()) record.error = error.ToString();
    const bool is_complete = progress.is_listed && progress.done_count + progress.skipped_count +
                                                           progress.failures.size() ==
                                                       progress.total_count;
    if (!error.ok() || progress.failures.size() > (is_complete ? 0 : record.max_failure_count)) {
      record.state = JobState::kFailed;
    } else if (is_complete) {
      record.state = JobState::kDone;
    }
  }

  // No pending name of a stopped job may have a write. A running job keeps its pending names, since
  // a successor of release 0.4.0 would not retry a failure.
  void ReportUnresolvedItems(JobRecord& record) {
    const MutexLock lock(mutex_);
    std::erase_if(record.progress.pending_names, [&](const std::string& name) REQUIRES(mutex_) {
      if (AwaitsSuccessor(record) || !unresolved_names_.contains(name)) return false;
      record.progress.failures.push_back({name, std::string(kInterruptedItemError)});
      return true;
    });
    if (unrecorded_name_count_ != 0 && record.error.empty()) record.error = kLostCoordinatorError;
  }

  void LoadProgress(const JobRecord& record) {
    const MutexLock lock(mutex_);
    progress_ = record.progress;
    for (std::string& name : std::exchange(progress_.pending_names, {})) {
      pending_names_.insert(name);
      waiting_items_.emplace(TimePoint::min(), Item{std::move(name)});
    }
  }

  // Returns false if the job has another coordinator.
  bool CopyProgress(JobRecord& record) {
    if (record.coordinator_id != coordinator_id_) return false;
    const MutexLock lock(mutex_);
    record.progress = progress_;
    record.progress.pending_names.assign(pending_names_.begin(), pending_names_.end());
    return true;
  }

  // `record` was read after `read_time`.
  void ApplyRecord(const JobRecord& record, TimePoint read_time) {
    const MutexLock lock(mutex_);
    if (record.coordinator_id != coordinator_id_) cancellation_time_ = TimePoint::min();
    if (record.state == JobState::kCancelled) {
      cancellation_time_ =
          std::min(cancellation_time_.load(), runtime_.GetTime() + kItemCancellationTimeout);
    }
    is_stopping_ |= record.state != JobState::kRunning || record.retries_failures;
    max_failure_count_ = record.max_failure_count;
    dispatch_deadline_ = read_time + kJobCoordinatorTimeout;
  }

  void StoreCheckpoint() {
    const TimePoint start_time = runtime_.GetTime();
    const Result<JobRecord> record =
        store_.UpdateJob(job_id_, [this](JobRecord& stored) { return CopyProgress(stored); });
    if (record.ok()) {
      ApplyRecord(*record, start_time);
      return;
    }
    if (record.status().code() == StatusCode::kNotFound) cancellation_time_ = TimePoint::min();
    GetLogger().warn("cannot store the progress of job {}: {}", FormatRunId(job_id_),
                     record.status().ToString());
  }

  Status RunItems() {
    ASSIGN_OR_RETURN(const JobSpec spec, store_.ReadSpec(job_id_));
    ASSIGN_OR_RETURN(names_, store_.LoadNames(job_id_, spec));
    start_interval_ = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
        1 / (spec.max_items_per_second * static_cast<double>(options_.node_count))));
    const size_t name_count = std::ranges::count(names_, '\n');
    MutexLock lock(mutex_);
    progress_.is_listed = true;
    progress_.total_count = name_count;
    // A predecessor had at most kJobCoordinatorTimeout after its checkpoint, and its own node too.
    const double max_started_count = ToSeconds(kJobCoordinatorTimeout + kDispatchPollInterval) *
                                     spec.max_items_per_second *
                                     static_cast<double>(options_.node_count + 1);
    const auto remaining_names =
        std::string_view(names_).substr(std::min<size_t>(progress_.next_offset, names_.size()));
    unrecorded_name_count_ = static_cast<size_t>(
        std::min({static_cast<double>(unrecorded_name_count_), max_started_count + 1,
                  static_cast<double>(std::ranges::count(remaining_names, '\n'))}));
    lock.unlock();
    const size_t thread_count =
        std::min({spec.concurrency * options_.node_count, kMaxDispatchThreadCount, name_count});
    return RunInParallel(runtime_, thread_count, thread_count, [this](size_t) {
      while (std::optional<Item> item = TakeItem()) RunItem(*std::move(item));
      return Status();
    });
  }

  bool IsCancelled() const {
    return runtime_.GetTime() >= cancellation_time_.load() || options_.should_resign();
  }

  // Waits until an item may start. Returns nullopt if none is left, or the job stops.
  std::optional<Item> TakeItem() {
    const FifoSemaphore::Permit permit = dispatch_lock_.Acquire(Duration::max());
    for (Duration delay{0};; runtime_.SleepFor(delay)) {
      const MutexLock lock(mutex_);
      const bool has_new_name = progress_.next_offset < names_.size();
      if (is_stopping_ || IsCancelled() || progress_.failures.size() > max_failure_count_ ||
          (!has_new_name && waiting_items_.empty())) {
        return std::nullopt;
      }
      const TimePoint now = runtime_.GetTime();
      delay = now < next_start_time_ ? std::min(next_start_time_ - now, kDispatchPollInterval)
                                     : kDispatchPollInterval;
      const bool has_due_item = !waiting_items_.empty() && waiting_items_.begin()->first <= now;
      if (now < next_start_time_ || now >= dispatch_deadline_ ||
          (!has_due_item && (!has_new_name || waiting_items_.size() >= kMaxWaitingItemCount))) {
        continue;
      }
      // A late wake-up must not lower the rate.
      next_start_time_ = std::max(next_start_time_, now - kDispatchPollInterval) + start_interval_;
      if (has_due_item) return std::move(waiting_items_.extract(waiting_items_.begin()).mapped());
      const size_t offset = progress_.next_offset;
      Item item{names_.substr(offset, names_.find('\n', offset) - offset)};
      progress_.next_offset += item.name.size() + 1;
      pending_names_.insert(item.name);
      if (unrecorded_name_count_ != 0) {
        --unrecorded_name_count_;
        unresolved_names_.insert(item.name);
      }
      return item;
    }
  }

  void RunItem(Item item) {
    ItemOutcome outcome = ItemOutcome::kDone;
    const Status status = CatchExceptions([&]() -> Status {
      ASSIGN_OR_RETURN(outcome, options_.run_item(item.name, [this] { return IsCancelled(); }));
      return {};
    });
    const MutexLock lock(mutex_);
    if (can_write_ && CanHaveSavedWrites(status)) unresolved_names_.insert(item.name);
    if (!status.ok() && IsCancelled()) return;  // It stays pending.
    if (status.ok()) {
      ++(outcome == ItemOutcome::kDone ? progress_.done_count : progress_.skipped_count);
    } else if (const auto delay = item.retry_policy.ChooseDelay(status, runtime_)) {
      waiting_items_.emplace(runtime_.GetTime() + *delay, std::move(item));
      return;
    } else {
      progress_.failures.push_back({item.name, DescribeFailure(item.name, status)});
    }
    pending_names_.erase(item.name);
    unresolved_names_.erase(item.name);
  }

  std::string DescribeFailure(const std::string& name, Status error) REQUIRES(mutex_) {
    // An error of the SQL shows that the database has no record of an earlier attempt.
    if (unresolved_names_.contains(name) && !CanHaveSavedWrites(error) &&
        error.code() != StatusCode::kInvalidArgument) {
      error = MakeError(StatusCode::kCommitUnknown,
                        "an earlier attempt can be saved, and the last failed with {}",
                        error.ToString());
    }
    return error.ToString().substr(0, kMaxStoredErrorBytes);
  }

  Runtime& runtime_ = GetSystemRuntime();
  JobStore store_;
  const uint64_t job_id_;
  const JobRunOptions options_;
  const uint64_t coordinator_id_ = runtime_.GenerateRandom() | 1;
  // Both are constant while items run.
  std::string names_;
  Duration start_interval_{0};
  std::atomic<TimePoint> cancellation_time_ = TimePoint::max();  // Of the running items.
  FifoSemaphore dispatch_lock_{runtime_, 1};                     // Only its holder polls.

  Mutex mutex_;
  JobProgress progress_ GUARDED_BY(mutex_);                          // Without the pending names.
  std::set<std::string> pending_names_ GUARDED_BY(mutex_);           // Running or waiting.
  std::multimap<TimePoint, Item> waiting_items_ GUARDED_BY(mutex_);  // By the time of their retry.
  bool can_write_ GUARDED_BY(mutex_) = false;
  // The pending names for which an attempt can have saved a write.
  std::set<std::string> unresolved_names_ GUARDED_BY(mutex_);
  // How many of the next names a lost coordinator can have started after its last checkpoint.
  size_t unrecorded_name_count_ GUARDED_BY(mutex_) = 0;
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  uint64_t max_failure_count_ GUARDED_BY(mutex_) = 0;
  TimePoint next_start_time_ GUARDED_BY(mutex_);
  TimePoint dispatch_deadline_ GUARDED_BY(mutex_);  // After it, a successor can have taken over.
};

}  // namespace

Status CoordinateJob(Engine& engine, const JobRecord& observed, JobRunOptions options) {
  return JobRun(engine, observed.id, std::move(options)).Run(observed.update_count);
}

}  // namespace coldpage
