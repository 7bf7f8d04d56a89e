// The part of FrameStore that reserves memory for unread frames, and cancels the ranges of a scope.
//
// No wait lasts forever:
//  1. Reply memory is released when the reply has been cached, whatever its readers do.
//  2. A reader that waits for frame memory first releases what its scope holds.
//  3. While a round waits for frame memory, no other keeps it beyond kMaxContendedPinDuration.

#include <algorithm>

#include "snapshot/frame_store.h"

namespace coldpage {
namespace {

// After it, a round's unread frames stay in the cache, but can be evicted.
constexpr Duration kMaxContendedPinDuration = std::chrono::seconds(2);
constexpr Duration kPinCheckInterval = std::chrono::milliseconds(250);

}  // namespace

SpillPolicy& FrameStore::RegisterScope(FetchScope& scope) {
  const TieredCache& cache = *access_->cache;
  const auto [entry, is_new] =
      scopes_.try_emplace(&scope, cache.GetMinPrefetchBytes(), cache.GetMaxSpilledBytes());
  if (is_new) {
    scope.CallOnEnd([store = weak_from_this(), key = entry->first](bool is_cancelled) {
      if (const auto self = store.lock()) self->EndScope(key, is_cancelled);
    });
  }
  return entry->second;
}

bool FrameStore::ReserveFrameMemory(std::span<const RangePointer> ranges) {
  const std::shared_ptr<FrameRound>& round = ranges.front()->round;
  uint64_t byte_count = 0;
  for (const RangePointer& range : ranges) {
    if (round->is_spill) byte_count += range->range.range.length;
    for (const OrderedFrame& frame : range->frames) {
      byte_count += frame.location.length + kCacheEntryOverheadBytes;
    }
  }
  const bool is_high_priority = round->retention == RetentionClass::kData;
  ReservationQueue& queue =
      round->writes_to_disk ? access_->cache->GetSpillSpace() : access_->cache->GetFrameMemory();
  const MutexLock lock(mutex_);
  round->frame_memory =
      queue.Reserve(access_->database_name, byte_count, is_high_priority,
                    [store = weak_from_this(), weak_round = std::weak_ptr(round)] {
                      const std::shared_ptr<FrameStore> self = store.lock();
                      if (const auto granted = weak_round.lock(); self && granted)
                        self->StartWaitingRanges(*granted);
                    });
  pinning_rounds_.push_back(round);
  StartPinTimer();
  if (!round->frame_memory->WasQueued()) return true;
  round->waiting_ranges.assign(ranges.begin(), ranges.end());
  for (const RangePointer& range : ranges) MarkWaitingForMemory(*range);
  return false;
}

void FrameStore::MarkWaitingForMemory(FrameRange& range) {
  range.is_waiting_for_memory = true;
  access_->scheduler.GetLoadMonitor().ReportLoad(LoadState::kBusy);
}

void FrameStore::StartWaitingRanges(FrameRound& round) {
  MutexLock lock(mutex_);
  const std::vector<std::weak_ptr<FrameRange>> ranges = std::exchange(round.waiting_ranges, {});
  lock.unlock();
  for (const std::weak_ptr<FrameRange>& weak_range : ranges) {
    if (const RangePointer range = weak_range.lock()) StartRange(range);
  }
}

void FrameStore::UnpinExtent(FrameExtent& extent) {
  const uint64_t byte_count = extent.pinned_bytes.exchange(0);
  if (byte_count == 0) return;
  cache_.UpdateRetention(extent);
  cache_.UnpinDecodedFrames(extent);
  if (const auto frame_memory = extent.frame_memory.lock()) frame_memory->ReleaseBytes(byte_count);
}

void FrameStore::UnpinRound(FrameRound& round) {
  for (const std::weak_ptr<FrameExtent>& weak_extent : std::exchange(round.pinned_extents, {})) {
    if (const auto extent = weak_extent.lock()) UnpinExtent(*extent);
  }
  round.frame_memory.reset();
}

void FrameStore::UnpinGrantedRounds(const FetchScope* scope) {
  for (const std::shared_ptr<FrameRound>& round : pinning_rounds_) {
    if (round->scope == scope && round->waiting_ranges.empty()) UnpinRound(*round);
  }
}

void FrameStore::StartPinTimer() {
  if (pin_timer_ || pinning_rounds_.empty()) return;
  pin_timer_ = runtime_.StartTimer(kPinCheckInterval, [store = weak_from_this()] {
    if (const auto self = store.lock()) self->UnpinExpiredRounds();
  });
}

void FrameStore::UnpinExpiredRounds() {
  const bool is_contended = access_->cache->GetFrameMemory().HasWaiters();
  const TimePoint min_reply_time = runtime_.GetTime() - kMaxContendedPinDuration;
  const MutexLock lock(mutex_);
  for (const std::shared_ptr<FrameRound>& round : pinning_rounds_) {
    if (!round->frame_memory || round->unfinished_range_count > 0) continue;
    if (round->frame_memory->GetByteCount() == 0 || !scopes_.contains(round->scope) ||
        (is_contended && round->last_reply_time < min_reply_time)) {
      UnpinRound(*round);
    }
  }
  std::erase_if(pinning_rounds_, [](const auto& round) { return !round->frame_memory; });
  pin_timer_.reset();
  StartPinTimer();
}

void FrameStore::EndScope(const FetchScope* scope, bool is_cancelled) {
  std::vector<RangePointer> cancelled_ranges;
  MutexLock lock(mutex_);
  scopes_.erase(scope);
  for (const RangePointer& range : ranges_) {
    const auto removed = std::remove(range->scopes.begin(), range->scopes.end(), scope);
    if (removed == range->scopes.end()) continue;
    range->scopes.erase(removed, range->scopes.end());
    const bool is_needed =
        range->round->scope == nullptr || !range->scopes.empty() || range->awaited_frame_count > 0;
    // Cancelling a transfer closes its connection, and the next statement can use a whole tree.
    const bool is_worth_finishing =
        range->fetch_id && !is_cancelled && !range->round->is_read_ahead;
    if (!is_needed && !is_worth_finishing && !range->is_delivered.exchange(true)) {
      cancelled_ranges.push_back(range);
    }
  }
  for (const RangePointer& range : cancelled_ranges) {
    if (range->fetch_id) access_->scheduler.Cancel(*range->fetch_id);
    range->store.reset();
    RemoveRange(*range);
  }
  UnpinGrantedRounds(scope);
  lock.unlock();
  for (const RangePointer& range : cancelled_ranges) {
    range->request->Finish(Status(StatusCode::kCancelled, "the request of the fetch has ended"));
  }
}

}  // namespace coldpage
