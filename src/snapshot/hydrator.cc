#include "snapshot/hydrator.h"

namespace coldpage {
namespace {

// The statements of one page follow each other within this time. After it, replies are unpinned,
// and a further transaction shows that the database stays active.
constexpr Duration kMaxStatementInterval = std::chrono::seconds(1);
// A database that is never idle must leave the pinned memory to later wakes.
constexpr Duration kMaxPinDuration = std::chrono::seconds(5);
constexpr Duration kUnpinCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kDiskWriteInterval = std::chrono::milliseconds(50);

ObjectRange ToObjectRange(const FrameLocation& location) {
  return {location.object_identity, {location.offset, location.length}};
}

}  // namespace

void Hydrator::Stop() {
  const MutexLock lock(mutex_);
  is_stopped_ = true;
  if (timer_) runtime_.CancelTimer(*timer_);
  for (const auto& [request_number, request] : requests_) {
    access_.scheduler.Cancel(request.fetch_id);
    access_.cache->ReleaseHydrationBytes(request.reserved_bytes);
  }
  access_.cache->ReleaseHydrationBytes(blocks_.UnpinReplies(kNoDeadline));
}

void Hydrator::RecordMiss(uint64_t object_identity) {
  if (!is_enabled_) return;
  const TimePoint now = runtime_.GetTime();
  const MutexLock lock(mutex_);
  policy_.RecordMissedObject(object_identity);
  if (now < first_transaction_end_time_ || now < next_credit_time_) return;
  // Misses that are closer together belong to one round.
  next_credit_time_ = now + access_.scheduler.GetCostModel().GetInputs().low_latency;
  policy_.AddCredit(1);
  next_plan_time_ = now;
}

void Hydrator::RecordTransactionEnd() {
  if (!is_enabled_) return;
  const TimePoint now = runtime_.GetTime();
  const MutexLock lock(mutex_);
  last_use_time_ = now;
  first_transaction_end_time_ = std::min(first_transaction_end_time_, now);
  stays_active_ = now > first_transaction_end_time_ + kMaxStatementInterval;
  StartTimerIfDue();
}

void Hydrator::HydrateIfDue(const ContentView& view, bool has_wide_round) {
  if (!is_enabled_) return;
  const MutexLock lock(mutex_);
  if (next_plan_time_ == kNoDeadline || runtime_.GetTime() < next_plan_time_ ||
      !requests_.empty() || !access_.scheduler.AllowsOptionalWork() ||
      (has_wide_round && first_transaction_end_time_ == kNoDeadline)) {
    return;
  }
  next_plan_time_ = kNoDeadline;
  last_use_time_ = runtime_.GetTime();
  const Content& content = view.GetContent();
  const HydrationPolicy::Plan plan =
      policy_.ChooseRequests(content, access_.scheduler.GetCostModel(),
                             {.database_bytes = access_.cache->GetMaxHydratedDatabaseBytes(),
                              .request_bytes = access_.cache->GetOptions().memory_bytes / 8},
                             [this](const ObjectRange& block)
                                 NO_THREAD_SAFETY_ANALYSIS { return !blocks_.Contains(block); });
  for (const ObjectRange& range : plan.requests) {
    const ObjectName name = *FindObjectName(content, range.object_id);
    const auto parse_reply = [range](std::string_view body) -> std::vector<ObjectExtent> {
      if (body.size() != range.range.length) return {};
      return {{range.object_id, range.range.offset, body}};
    };
    if (!SendRequest({.key = GetObjectKey(access_.database_name, name), .range = range.range},
                     range.range.length / plan.bytes_per_round, parse_reply)) {
      // Memory becomes available when replies are unpinned.
      next_plan_time_ = last_use_time_ + kUnpinCheckInterval;
      break;
    }
  }
}

bool Hydrator::SendRequest(StoreRequest request, double cost_round_count, ReplyParser parse_reply) {
  const uint64_t byte_count = request.range->length;
  if (!access_.cache->TryReserveHydrationBytes(byte_count)) return false;
  policy_.AddCredit(-cost_round_count);
  const uint64_t request_number = next_request_number_++;
  const FetchId fetch_id = access_.scheduler.Submit(
      std::move(request),
      {.context = {.priority = Priority::kOptional, .reason = "hydration"},
       .tenant = access_.database_name,
       .should_retry = false},
      [self = shared_from_this(), request_number,
       parse_reply = std::move(parse_reply)](const Result<StoreResponse>& response) {
        self->HandleReply(request_number, response,
                          parse_reply(response.ok() ? response->body.view() : ""));
      });
  requests_[request_number] = {fetch_id, byte_count, cost_round_count};
  return true;
}

void Hydrator::HandleReply(uint64_t request_number, const Result<StoreResponse>& response,
                           std::span<const ObjectExtent> extents) {
  std::vector<Listener> unserved_listeners;  // Destroyed after the lock is released.
  MutexLock lock(mutex_);
  if (is_stopped_) return;
  const Request request = requests_.extract(request_number).mapped();
  uint64_t unused_bytes = request.reserved_bytes;
  if (!extents.empty() && response->body.size() <= request.reserved_bytes) {
    blocks_.InsertPinned(response->body, extents, runtime_.GetTime());
    access_.cache->CountHydratedBytes(response->body.size());
    unused_bytes -= response->body.size();
    StartTimerIfDue();
  } else if (response.status().code() == StatusCode::kCancelled) {
    policy_.AddCredit(request.cost_round_count);
  }
  access_.cache->ReleaseHydrationBytes(unused_bytes);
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
    if (bytes.empty()) {
      listeners_.push_back(std::move(listener));
    } else {
      callbacks.emplace_back(std::bind_front(std::move(listener.callback), bytes));
    }
  }
  return callbacks;
}

void Hydrator::CallOnArrival(const ObjectRange& range, std::function<void(Bytes)> callback) {
  const MutexLock lock(mutex_);
  if (!requests_.empty()) listeners_.push_back({range, std::move(callback)});
}

bool Hydrator::Contains(const FrameLocation& location) {
  if (!is_enabled_) return false;
  const MutexLock lock(mutex_);
  return blocks_.Contains(ToObjectRange(location));
}

Bytes Hydrator::CopyFrame(const FrameLocation& location) {
  if (!is_enabled_) return {};
  const MutexLock lock(mutex_);
  const Bytes bytes = blocks_.ReadRange(ToObjectRange(location), true);
  if (bytes.empty()) return {};
  last_use_time_ = runtime_.GetTime();
  return Bytes(std::string(bytes.view()));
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
