#include "server/usage/usage_meter.h"

#include "fetch/conditional_object.h"
#include "util/log.h"

namespace coldpage {

void UsageMeter::RecordRows(const std::string& database_name, const RowCounts& counts) {
  if (counts == RowCounts()) return;
  Runtime& runtime = scheduler_.GetRuntime();
  const MutexLock lock(mutex_);
  const auto hour = std::chrono::floor<std::chrono::hours>(runtime.GetWallTime());
  const auto day = std::chrono::floor<std::chrono::days>(hour);
  if (segments_.empty() || segments_.back()->day != day ||
      segments_.back()->record_count == kMaxRecordCount) {
    std::erase_if(segments_, [](const auto& segment) { return segment->unstored_updates.empty(); });
    if (segments_.size() == kMaxUnstoredObjectCount) {
      GetLogger().error("discarded the unstored usage of {} databases",
                        segments_.front()->unstored_updates.size());
      segments_.pop_front();
    }
    if (!segments_.empty()) store_time_ = runtime.GetTime();
    segments_.push_back(std::make_shared<Segment>(Segment{.day = day}));
    is_expiry_due_ = true;
  }
  Segment& segment = *segments_.back();
  const auto [record, is_new] = segment.usage[database_name].try_emplace(hour);
  record->second += counts;
  segment.record_count += is_new ? 1 : 0;
  segment.unstored_updates[database_name] = ++segment.update_count;
  if (store_time_ == kNoDeadline) store_time_ = runtime.GetTime() + kStoreDelay;
}

Status UsageMeter::StoreCounts(const std::string& database_name) {
  const FifoSemaphore::Permit permit = write_lock_.Acquire(Duration::max());
  MutexLock lock(mutex_);
  const std::deque<std::shared_ptr<Segment>> segments = segments_;
  for (const std::shared_ptr<Segment>& segment : segments) {
    auto& updates = segment->unstored_updates;
    if (database_name.empty() ? updates.empty() : !updates.contains(database_name)) continue;
    const uint64_t update_count = segment->update_count;
    const HourlyUsage usage = segment->usage;
    lock.unlock();
    RETURN_IF_ERROR(WriteObject(*segment, EncodeUsageObject(usage)));
    lock.lock();
    std::erase_if(updates, [&](const auto& update) { return update.second <= update_count; });
  }
  return {};
}

Status UsageMeter::WriteObject(Segment& segment, const Bytes& body) {
  constexpr int kMaxAttemptCount = 3;
  if (segment.key.empty()) {
    segment.key = MakeUsageKey(segment.day, node_id_, scheduler_.GetRuntime().GenerateRandom());
  }
  const ConditionalObject object(scheduler_, segment.key, MakeUsageWriteOptions());
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<std::string> written = object.WriteObject(segment.etag, body);
    if (written.ok()) segment.etag = *written;
    if (written.status().code() != StatusCode::kPreconditionFailed ||
        attempt_count == kMaxAttemptCount) {
      return written.status();
    }
    // A write without a reply has applied, or the object was deleted.
    ASSIGN_OR_RETURN(const StoreResponse stored, object.ReadObject());
    segment.etag = stored.etag;
    if (!stored.etag.empty() && stored.body.view() == body.view()) return {};
  }
}

void UsageMeter::StoreDueCounts() {
  const TimePoint now = scheduler_.GetRuntime().GetTime();
  MutexLock lock(mutex_);
  if (now < store_time_) return;
  store_time_ = kNoDeadline;
  lock.unlock();
  Status status = StoreCounts();
  lock.lock();
  if (!status.ok()) store_time_ = std::min(store_time_, now + kStoreDelay / 4);
  const bool is_expiry_due = status.ok() && std::exchange(is_expiry_due_, false);
  lock.unlock();
  if (is_expiry_due) status = DeleteExpiredUsage(scheduler_);
  if (!status.ok()) GetLogger().warn("cannot update the usage objects: {}", status.ToString());
}

}  // namespace coldpage
