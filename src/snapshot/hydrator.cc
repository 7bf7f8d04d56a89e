#include "snapshot/hydrator.h"

#include <cmath>

#include "snapshot/hydration_copy.h"
#include "snapshot/hydration_suppression.h"

namespace coldpage {
namespace {

// The statements of one page follow each other within this time. After it, replies are unpinned.
constexpr Duration kMaxStatementInterval = std::chrono::milliseconds(400);
// A transaction this long after the first one shows that the database stays active. Its blocks then
// go to disk, because the wakes of other databases can evict them from memory within seconds.
constexpr Duration kMaxPageDuration = std::chrono::seconds(1);
// A database that is never idle must leave the pinned memory to later wakes.
constexpr Duration kMaxPinDuration = std::chrono::seconds(5);
// A herd shows within this time. A request that is cancelled later costs its connection.
constexpr Duration kCopyRequestDelay = std::chrono::milliseconds(4);
constexpr Duration kUnpinCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kMinTouchInterval = std::chrono::milliseconds(50);
constexpr Duration kDiskWriteInterval = std::chrono::milliseconds(50);
constexpr uint64_t kMinRequestsPerWindow = 4;
constexpr double kRefetchBackoffFactor = 4;
constexpr double kMaxMissesPerCredit = 64;

ObjectRange ToObjectRange(const FrameLocation& location) {
  return {location.object_identity, {location.offset, location.length}};
}

}  // namespace

void Hydrator::Stop() {
  const MutexLock lock(mutex_);
  is_stopped_ = true;
  deferred_source_.reset();
  if (timer_) runtime_.CancelTimer(*timer_);
  for (const auto& [request_number, request] : requests_) {
    if (request.fetch_id != 0) {
      access_.scheduler.Cancel(request.fetch_id);
      window_->ReleaseBytes(request.range.length);
    }
    access_.cache->ReleaseHydrationBytes(request.range.length);
  }
  access_.cache->ReleaseHydrationBytes(blocks_.UnpinReplies(kNoDeadline));
}

void Hydrator::RequestAttempt(size_t stripe_count, Task on_request) {
  if (!is_enabled_ || !access_.scheduler.AllowsOptionalWork()) return;
  runtime_.StartTimer(kCopyRequestDelay, [self = shared_from_this(), stripe_count,
                                          on_request = std::move(on_request)] {
    if (self->SendCopyRequests(stripe_count) && on_request) on_request();
  });
}

bool Hydrator::SendCopyRequests(size_t stripe_count) {
  const MutexLock lock(mutex_);
  if (is_stopped_ || !access_.scheduler.AllowsOptionalWork() || next_request_number_ > 0 ||
      stripe_count * kCopyStripeBytes >
          policy_.GetCompletionBudget(access_.scheduler.GetCostModel(), {})) {
    return false;
  }
  if (access_.cache->GetHydrationPause().SkipsAttempt(runtime_.GetTime()) ||
      !window_->AdmitsWake(stripe_count * kCopyStripeBytes)) {
    next_plan_time_ = kNoDeadline;
    return false;
  }
  const double bytes_per_round =
      HydrationPolicy::GetBytesPerRound(access_.scheduler.GetCostModel());
  for (size_t index = 0; index < stripe_count; ++index) {
    QueueRequest({.key = GetHydrationCopyKey(access_.database_name),
                  .range = {index * kCopyStripeBytes, kCopyStripeBytes},
                  .cost_round_count = kCopyStripeBytes / bytes_per_round},
                 /*rank=*/0);
  }
  return true;
}

std::optional<uint64_t> Hydrator::TakeCopyChecksum() {
  const MutexLock lock(mutex_);
  return std::exchange(copy_checksum_, std::nullopt);
}

void Hydrator::RecordMiss(uint64_t object_identity) {
  if (!is_enabled_) return;
  const TimePoint now = runtime_.GetTime();
  const MutexLock lock(mutex_);
  policy_.RecordMissedObject(object_identity);
  if (now < first_transaction_end_time_ || now < next_credit_time_) return;
  // Misses that are closer together belong to one round.
  next_credit_time_ = now + access_.scheduler.GetCostModel().GetInputs().low_latency;
  if (++miss_count_ < misses_per_credit_) return;
  miss_count_ = 0;
  policy_.AddCredit(1);
  next_plan_time_ = now;
}

void Hydrator::RecordTransactionEnd() {
  if (!is_enabled_) return;
  const TimePoint now = runtime_.GetTime();
  const MutexLock lock(mutex_);
  last_use_time_ = now;
  // The next statement can read any block, so all of them outlive those of idle databases. A
  // partly hydrated database misses anyway, and its blocks would evict many whole databases.
  if (!is_too_large_ && now >= next_touch_time_) {
    next_touch_time_ = now + kMinTouchInterval;
    blocks_.TouchReplies();
  }
  first_transaction_end_time_ = std::min(first_transaction_end_time_, now);
  stays_active_ = now > first_transaction_end_time_ + kMaxPageDuration;
  StartTimerIfDue();
}

bool Hydrator::IsPlanDue() const {
  return next_plan_time_ != kNoDeadline && runtime_.GetTime() >= next_plan_time_ &&
         access_.scheduler.AllowsOptionalWork();
}

void Hydrator::HydrateIfDue(const HydrationSource& source, bool has_wide_round) {
  if (!is_enabled_ || HydrationSuppression::IsActive()) return;
  const MutexLock lock(mutex_);
  if (!IsPlanDue() || (has_wide_round && first_transaction_end_time_ == kNoDeadline)) return;
  if (RequestBlocks(source) || std::exchange(deferred_source_, source)) return;
  // The next call can be a round away, because a page's second statement waits for the manifest.
  source.boot_parts->CallWhenPartsArrive(*source.view,
                                         [hydrator = weak_from_this(), &runtime = runtime_] {
                                           runtime.StartTimer(Duration::zero(), [hydrator] {
                                             if (const auto self = hydrator.lock())
                                               self->ResumeDeferredPlan();
                                           });
                                         });
}

void Hydrator::ResumeDeferredPlan() {
  const MutexLock lock(mutex_);
  const std::optional<HydrationSource> source = std::exchange(deferred_source_, std::nullopt);
  if (source && IsPlanDue()) RequestBlocks(*source);
}

bool Hydrator::RequestBlocks(const HydrationSource& source) {
  const ContentView& view = *source.view;
  const auto prefetch_boot_parts = [&] {
    source.boot_parts->PrefetchParts(view, {.priority = Priority::kLarge});
  };
  const bool has_later_miss = next_credit_time_ != TimePoint::min();
  // Its joins miss anyway, and take a second round without their sections. Those take dozens of
  // requests, which a wake with one statement must not pay for.
  if (is_too_large_ && has_later_miss && !std::exchange(has_hydrated_sections_, true)) {
    const double bytes_per_round =
        HydrationPolicy::GetBytesPerRound(access_.scheduler.GetCostModel());
    policy_.AddCredit(
        -(source.sections->HydrateUsedSections(view, bytes_per_round) / bytes_per_round));
  }
  // The blocks that a partial copy omits do not wait for it.
  std::vector<ObjectRange> copied_ranges;
  if (ExpectsBlocks()) {
    if (requests_.rbegin()->second.object_identity || !IsCopyPartial(view.GetContent()))
      return true;
    const uint64_t checksum = ComputeCopiedObjectsChecksum(view.GetContent());
    if (copy_checksum_.value_or(checksum) != checksum) return true;
    prefetch_boot_parts();  // The ranges depend on all trees.
    if (view.GetBootParts() != nullptr && view.GetBootParts()->ListMissingParts().any())
      return false;
    copied_ranges = ListCopiedRanges(view);
  }
  const auto is_missing = [&](const ObjectRange& block) NO_THREAD_SAFETY_ANALYSIS {
    return !blocks_.Contains(block) &&
           std::ranges::none_of(copied_ranges, [&](const ObjectRange& copied) {
             return copied.object_id == block.object_id &&
                    block.range.offset - copied.range.offset < copied.range.length;
           });
  };
  next_plan_time_ = kNoDeadline;
  last_use_time_ = runtime_.GetTime();
  if (!has_later_miss && access_.cache->GetHydrationPause().SkipsAttempt(last_use_time_))
    return true;
  prefetch_boot_parts();
  const Content& content = view.GetContent();
  const uint64_t max_bytes = access_.cache->GetMaxHydratedDatabaseBytes();
  const CostModel model = access_.scheduler.GetCostModel();
  const uint64_t object_bytes = GetObjectBytes(content);
  is_too_large_ |=
      object_bytes >
      std::min<double>(max_bytes, requested_bytes_ + policy_.GetCompletionBudget(model, content));
  if (!has_later_miss && is_too_large_ &&
      HydrationPolicy::GetBytesPerRound(model) < kMinUsefulFraction * object_bytes) {
    return true;
  }
  const uint64_t max_request_bytes = std::min(
      access_.cache->GetOptions().memory_bytes / 8,
      std::max(window_->GetLimitBytes() / kMinRequestsPerWindow, HydrationWindow::kMinLimitBytes));
  QueuePlan(content,
            policy_.ChooseRequests(content, model,
                                   {.database_bytes = max_bytes,
                                    .request_bytes = max_request_bytes,
                                    .is_high_priority = !is_too_large_},
                                   is_missing),
            has_later_miss);
  // If the caches keep evicting the database, each further pass over it needs more misses.
  const double pass_count =
      std::round(requested_bytes_ / std::max<double>(std::min(object_bytes, max_bytes), 1));
  misses_per_credit_ = static_cast<int>(
      std::clamp(std::pow(kRefetchBackoffFactor, pass_count - 1), 1.0, kMaxMissesPerCredit));
  return true;
}

void Hydrator::QueuePlan(const Content& content, const HydrationPolicy::Plan& plan,
                         bool has_later_miss) {
  uint64_t plan_bytes = 0;
  for (const ObjectRange& range : plan.requests) plan_bytes += range.range.length;
  if (!has_later_miss && !window_->AdmitsWake(requested_bytes_ + plan_bytes)) return;
  // The smallest plans go first, which completes the most databases.
  uint64_t space_bytes = window_->GetQueueSpace(plan_bytes);
  for (const auto& [object_identity, range] : plan.requests) {
    if (range.length > space_bytes) return;
    space_bytes -= range.length;
    const ObjectName name = *FindObjectName(content, object_identity);
    if (!QueueRequest({GetObjectKey(access_.database_name, name), object_identity, range,
                       range.length / plan.bytes_per_round},
                      plan_bytes)) {
      // Memory becomes available when replies are unpinned.
      next_plan_time_ = last_use_time_ + kUnpinCheckInterval;
      return;
    }
  }
}

bool Hydrator::IsInUnhydratedPage() {
  const MutexLock lock(mutex_);
  return is_too_large_ && runtime_.GetTime() - kMaxPageDuration < first_transaction_end_time_;
}

bool Hydrator::ExpectsBlocks() const {
  return !requests_.empty() && (requests_.rbegin()->second.object_identity || copy_checksum_ != 0);
}

bool Hydrator::QueueRequest(Request request, uint64_t rank) {
  const uint64_t byte_count = request.range.length;
  if (!access_.cache->TryReserveHydrationBytes(byte_count)) return false;
  requested_bytes_ += byte_count;
  policy_.AddCredit(-request.cost_round_count);
  const uint64_t request_number = next_request_number_++;
  requests_[request_number] = std::move(request);
  Task on_granted = [self = shared_from_this(), request_number, byte_count] {
    const MutexLock lock(self->mutex_);
    if (self->is_stopped_) return self->window_->ReleaseBytes(byte_count);
    self->SendRequest(request_number);
  };
  if (window_->AcquireBytes(byte_count, rank, std::move(on_granted))) {
    SendRequest(request_number);
  }
  return true;
}

void Hydrator::SendRequest(uint64_t request_number) {
  Request& request = requests_.at(request_number);
  request.fetch_id = access_.scheduler.Submit(
      {.key = request.key, .range = request.range, .defers_decryption = true},
      {.context = {.priority = Priority::kOptional, .reason = "hydration"},
       .tenant = access_.database_name,
       .should_retry = false},
      std::bind_front(&Hydrator::HandleReply, shared_from_this(), request_number));
}

std::vector<ObjectExtent> Hydrator::ParseReply(const Request& request,
                                               const Result<StoreResponse>& response) {
  if (request.object_identity) {
    if (!response.ok() || response->body.size() != request.range.length) return {};
    return {{*request.object_identity, request.range.offset, response->body.view()}};
  }
  if (response.status().code() == StatusCode::kNotFound) copy_checksum_ = 0;
  if (!response.ok() || response->body.size() > request.range.length) return {};
  CopyStripe stripe = DecodeCopyStripe(response->body.view(), response->decryptor.get());
  const uint64_t checksum = stripe.objects_checksum;
  copy_checksum_ = copy_checksum_.value_or(checksum) == checksum ? checksum : 0;
  return std::move(stripe.extents);
}

void Hydrator::HandleReply(uint64_t request_number, const Result<StoreResponse>& response) {
  std::vector<Listener> unserved_listeners;  // Destroyed after the lock is released.
  MutexLock lock(mutex_);
  if (is_stopped_) return;
  const Request request = requests_.extract(request_number).mapped();
  uint64_t unused_bytes = request.range.length;
  if (const std::vector<ObjectExtent> extents = ParseReply(request, response); !extents.empty()) {
    blocks_.InsertPinned(response->body, extents, runtime_.GetTime(), response->decryptor);
    access_.cache->CountHydratedBytes(response->body.size());
    unused_bytes -= response->body.size();
    window_->RecordTransfer(response->body.size(), response->transfer_time);
    // A hydration that completes without a load report shows that the link has spare bandwidth.
    if (requests_.empty() && access_.scheduler.AllowsOptionalWork()) {
      access_.cache->GetHydrationPause().EndPause();
    }
    StartTimerIfDue();
  } else if (response.status().code() == StatusCode::kCancelled) {
    policy_.AddCredit(request.cost_round_count);
    access_.cache->GetHydrationPause().RecordCancellation(runtime_.GetTime());
    window_->RecordCancellation();
  } else if (!request.object_identity) {
    policy_.AddCredit(request.cost_round_count);
  }
  window_->ReleaseBytes(request.range.length);
  access_.cache->ReleaseHydrationBytes(unused_bytes);
  requested_bytes_ -= unused_bytes;
  const std::vector<Task> callbacks = TakeDueCallbacks();
  if (requests_.empty()) unserved_listeners.swap(listeners_);
  lock.unlock();
  for (const Task& callback : callbacks) callback();
}

std::vector<Task> Hydrator::TakeDueCallbacks() {
  std::vector<Task> callbacks;
  for (Listener& listener : std::exchange(listeners_, {})) {
    const Bytes bytes =
        blocks_.Contains(listener.range) ? blocks_.ReadRange(listener.range, false) : Bytes();
    if (bytes.size() < listener.range.range.length) {
      listeners_.push_back(std::move(listener));
    } else {
      callbacks.emplace_back(std::bind_front(std::move(listener.callback), bytes));
    }
  }
  return callbacks;
}

void Hydrator::CallOnArrival(const ObjectRange& range, std::function<void(Bytes)> callback) {
  const MutexLock lock(mutex_);
  if (ExpectsBlocks()) listeners_.push_back({range, std::move(callback)});
}

bool Hydrator::Contains(const FrameLocation& location) {
  const MutexLock lock(mutex_);
  return blocks_.Contains(ToObjectRange(location));
}

Bytes Hydrator::ReadRange(const ObjectRange& range) {
  const MutexLock lock(mutex_);
  last_use_time_ = runtime_.GetTime();
  return blocks_.ReadRange(range, true);
}

Bytes Hydrator::ReadFrame(const FrameLocation& location) {
  Bytes bytes = ReadRange(ToObjectRange(location));
  if (bytes.size() < location.length) return {};
  return bytes;
}

bool Hydrator::HasPinnedReplies() {
  const MutexLock lock(mutex_);
  return blocks_.HasPinnedReplies();
}

void Hydrator::EraseFrame(const FrameLocation& location) {
  const MutexLock lock(mutex_);
  blocks_.Erase(ToObjectRange(location));
}

bool Hydrator::IsDiskWriteDue() const {
  return stays_active_ && blocks_.HasUnwrittenBlocks() && access_.scheduler.AllowsOptionalWork();
}

void Hydrator::StartTimerIfDue() {
  if (timer_ || !(blocks_.HasPinnedReplies() || IsDiskWriteDue())) return;
  timer_ = runtime_.StartTimer(IsDiskWriteDue() ? kDiskWriteInterval : kUnpinCheckInterval,
                               [self = shared_from_this()] { self->HandleTimer(); });
}

void Hydrator::HandleTimer() {
  const MutexLock lock(mutex_);
  if (is_stopped_) return;
  timer_.reset();
  if (IsDiskWriteDue()) blocks_.WriteToDisk();
  const TimePoint now = runtime_.GetTime();
  const bool is_on_disk = access_.cache->HasDisk() && !blocks_.HasUnwrittenBlocks();
  const bool is_idle = now > last_use_time_ + kMaxStatementInterval && !IsDiskWriteDue();
  access_.cache->ReleaseHydrationBytes(
      blocks_.UnpinReplies(is_on_disk || is_idle ? now : now - kMaxPinDuration));
  StartTimerIfDue();
}

}  // namespace coldpage
