// The part of FrameStore that plans and sends requests, and handles their replies.

#include <algorithm>

#include "snapshot/frame_store.h"

namespace coldpage {
namespace {

// Starting a worker costs about as much CPU time as caching this many frames.
constexpr size_t kMaxInlineFrameCount = 32;
// A larger round is a scan, which must not evict what other tenants use, in memory or on disk.
constexpr uint64_t kMaxDataRoundBytes = 4 * kMiB;
constexpr uint64_t kSpillRangeBytes = 32 * kHydrationBlockBytes;
// SQLite reads most frames of a round after its last reply, since it needs them in order. A
// frame of wide rows takes about 4 microseconds, and one of narrow rows 10.
constexpr Duration kFrameReadTime = std::chrono::microseconds(8);
// The buffers of a transfer and of its connection.
constexpr uint64_t kTransferOverheadBytes = 64 * kKiB;

bool IsInsideRange(const FrameLocation& location, const ObjectRange& range) {
  return location.object_identity == range.object_id && location.offset >= range.range.offset &&
         location.offset + location.length <= range.range.offset + range.range.length;
}

// A reader that waits for a CPU must not keep a reply whose reservation has been released.
Bytes ExtractAwaitedBytes(const FrameRange& range, const Bytes& body) {
  if (range.awaited_end_offset == 0) return {};
  const Bytes part = body.Slice(range.awaited_start_offset - range.range.range.offset,
                                range.awaited_end_offset - range.awaited_start_offset);
  return part.size() > body.size() / 2 ? part : Bytes(std::string(part.view()));
}

}  // namespace

FrameStore::RangePointer FrameStore::FindRange(const FrameLocation& location) const {
  const auto found = in_flight_.find(access_->MakeKey(location));
  if (found != in_flight_.end()) return found->second;
  const RangePointer range = FindSpillRange(location.object_identity, location.offset);
  return range ? range
               : FindSpillRange(location.object_identity, location.offset + location.length - 1);
}

FrameStore::RangePointer FrameStore::FindSpillRange(uint64_t object_identity,
                                                    uint64_t offset) const {
  const auto next = spill_ranges_.upper_bound({object_identity, offset});
  if (next == spill_ranges_.end()) return nullptr;
  const ObjectRange& range = next->second->range;
  return range.object_id == object_identity && range.range.offset <= offset ? next->second
                                                                            : nullptr;
}

FrameStore::RangeSet FrameStore::RequestFrames(const Content& content,
                                               std::span<const OrderedFrame> frames,
                                               const FetchContext& context, bool is_last_round,
                                               AwaitedFrames* awaited_frames) {
  const FetchScope* const scope = context.scope.get();
  RangeSet ranges;
  const auto join_range = [&](const FrameLocation& location, const RangePointer& range) {
    if (ranges.all.empty() || ranges.all.back() != range) {
      ranges.all.push_back(range);
      if (scope != nullptr && std::ranges::count(range->scopes, scope) == 0) {
        range->scopes.push_back(scope);
      }
    }
    if (awaited_frames == nullptr) return;
    awaited_frames->emplace_back(location, range);
    ++range->awaited_frame_count;
    range->awaited_start_offset = std::min<uint64_t>(range->awaited_start_offset, location.offset);
    range->awaited_end_offset =
        std::max<uint64_t>(range->awaited_end_offset, location.offset + location.length);
  };
  // A lookup, a commit or a background read does not wait in the queue of another request's scan.
  const auto can_share = [&](const FrameRange& range) {
    if (scope == nullptr) return !range.is_waiting_for_memory && !range.round->is_spill;
    return !range.is_waiting_for_memory || range.round->priority == Priority::kInteractive ||
           IsScanPriority(context.priority) || std::ranges::count(range.scopes, scope) != 0;
  };

  std::vector<OrderedFrame> missing_frames;
  MutexLock lock(mutex_);
  for (const OrderedFrame& frame : frames) {
    if (const RangePointer range = FindRange(frame.location); range && can_share(*range)) {
      join_range(frame.location, range);
    } else if (!cache_.Contains(frame.location)) {
      missing_frames.push_back(frame);
    }
  }
  if (scope != nullptr && !ranges.all.empty()) RegisterScope(*context.scope);
  if (missing_frames.empty()) return ranges;
  std::vector<RangePointer> spill_ranges;
  std::vector<RangePointer> new_ranges = PlanRound(content, missing_frames, context, spill_ranges);
  for (const OrderedFrame& frame : missing_frames) {
    // A damaged location can lie beyond the end of a spilled object.
    if (const RangePointer range = FindRange(frame.location)) join_range(frame.location, range);
  }
  lock.unlock();

  access_->cache->CountMisses(missing_frames.size());
  if (context.priority != Priority::kBackground) last_miss_time_ = runtime_.GetTime();
  if (context.priority <= Priority::kLarge && !context.is_read_ahead) {
    hydrator_->RecordMiss(missing_frames.back().location.object_identity);
  }
  ranges.started_count = new_ranges.size();
  // Sending a wide round takes milliseconds. The largest ranges take longest to arrive, but a scan
  // cannot start without its first one.
  std::ranges::stable_sort(new_ranges, {}, [](const RangePointer& range) {
    return range->round->retention == RetentionClass::kData ? UINT64_MAX - range->range.range.length
                                                            : range->frames.front().position;
  });
  if (!new_ranges.empty()) StartRound(new_ranges, context, is_last_round);
  if (!spill_ranges.empty()) {
    const FrameRound& round = *spill_ranges.front()->round;
    StartRound(
        spill_ranges,
        context.Derive(round.priority, "whole objects for the disk cache", round.is_read_ahead),
        is_last_round);
  }
  return ranges;
}

std::vector<FrameStore::RangePointer> FrameStore::PlanRound(
    const Content& content, std::span<const OrderedFrame> frames, const FetchContext& context,
    std::vector<RangePointer>& spill_ranges) {
  const uint64_t first_position = next_position_;
  if (in_flight_.empty()) SetDecodePosition(first_position);
  std::vector<ObjectRange> frame_ranges;
  uint64_t frame_bytes = 0;
  for (const auto& [location, position] : frames) {
    frame_ranges.push_back({location.object_identity, {location.offset, location.length}});
    frame_bytes += location.length;
    next_position_ = std::max(next_position_, first_position + position + 1);
  }
  std::vector<ObjectRange> requests =
      access_->scheduler.MergeRanges(frame_ranges, context.priority);
  if (context.scope) {
    const bool is_contended = access_->cache->HasOtherWaiters(access_->database_name);
    std::vector<ObjectRange> blocks;
    for (const ObjectRef* object :
         RegisterScope(*context.scope)
             .SelectObjects(content, frame_ranges, requests, is_contended)) {
      const uint64_t end_offset = GetObjectFrameBytes(*object);
      for (uint64_t offset = 0; offset < end_offset; offset += kHydrationBlockBytes) {
        blocks.push_back(
            {object->identity(), {offset, std::min(kHydrationBlockBytes, end_offset - offset)}});
      }
      std::erase_if(requests, [&](const ObjectRange& request) {
        return request.object_id == object->identity();
      });
    }
    spill_ranges = PlanSpill(
        content, blocks,
        {.scope = context.scope.get(), .priority = Priority::kLarge, .writes_to_disk = true});
  }
  const bool is_scan =
      context.priority >= Priority::kSpeculative || frame_bytes > kMaxDataRoundBytes;
  const auto round = std::make_shared<FrameRound>(
      FrameRound{.scope = context.scope.get(),
                 .priority = context.priority,
                 .is_read_ahead = context.is_read_ahead,
                 .retention = is_scan ? RetentionClass::kReadAhead : RetentionClass::kData});
  in_flight_.reserve(in_flight_.size() + frames.size());
  std::vector<RangePointer> ranges;
  auto frame = frames.begin();
  for (const ObjectRange& request : requests) {
    const RangePointer& range = ranges.emplace_back(AddRange(content, request, round));
    while (!IsInsideRange(frame->location, request)) ++frame;  // Of spilled objects.
    for (; frame != frames.end() && IsInsideRange(frame->location, request); ++frame) {
      range->frames.push_back({frame->location, first_position + frame->position});
      in_flight_[access_->MakeKey(frame->location)] = range;
    }
    std::ranges::sort(range->frames, {}, &OrderedFrame::position);
  }
  return ranges;
}

std::vector<FrameStore::RangePointer> FrameStore::PlanSpill(const Content& content,
                                                            std::span<const ObjectRange> blocks,
                                                            FrameRound round) {
  std::vector<ObjectRange> requests;
  for (const ObjectRange& block : blocks) {
    if (const RangePointer range = FindSpillRange(block.object_id, block.range.offset)) {
      if (std::ranges::count(range->scopes, round.scope) == 0) range->scopes.push_back(round.scope);
    } else if (!hydrator_->Contains({block.object_id, block.range.offset,
                                     static_cast<uint32_t>(block.range.length)})) {
      AppendBlock(requests, block, kSpillRangeBytes);
    }
  }
  if (requests.empty()) return {};
  round.is_read_ahead = true;
  round.is_spill = true;
  const auto shared_round = std::make_shared<FrameRound>(std::move(round));
  std::vector<RangePointer> ranges;
  for (const ObjectRange& request : requests) {
    const RangePointer& range = ranges.emplace_back(AddRange(content, request, shared_round));
    range->scopes.push_back(shared_round->scope);
    spill_ranges_[{request.object_id, request.range.offset + request.range.length}] = range;
  }
  return ranges;
}

void FrameStore::FetchBlocks(const Content& content, std::span<const ObjectRange> blocks,
                             const FetchContext& context) {
  if (!context.scope) return;
  MutexLock lock(mutex_);
  const bool writes_to_disk =
      RegisterScope(*context.scope).TryReserveDiskBytes(GetFetchSize(blocks).byte_count);
  const std::vector<RangePointer> ranges = PlanSpill(content, blocks,
                                                     {.scope = context.scope.get(),
                                                      .priority = context.priority,
                                                      .writes_to_disk = writes_to_disk});
  lock.unlock();
  if (!ranges.empty()) StartRound(ranges, context, /*is_last_round=*/true);
}

FrameStore::RangePointer FrameStore::AddRange(const Content& content, const ObjectRange& request,
                                              const std::shared_ptr<FrameRound>& round) {
  auto range = std::make_shared<FrameRange>(runtime_, request);
  range->object_name = FindObjectName(content, request.object_id);
  range->round = round;
  range->store = shared_from_this();
  range->position = ranges_.insert(ranges_.end(), range);
  ++round->unfinished_range_count;
  if (IsScanPriority(round->priority)) ++scan_range_count_;
  return range;
}

void FrameStore::StartRound(std::span<const RangePointer> ranges, const FetchContext& context,
                            bool is_last_round) {
  uint64_t byte_count = 0;
  uint64_t max_range_bytes = 0;
  size_t frame_count = 0;
  for (const RangePointer& range : ranges) {
    byte_count += range->range.range.length;
    max_range_bytes = std::max(max_range_bytes, range->range.range.length);
    frame_count += range->frames.size();
  }
  const std::chrono::duration<double> transfer_time(max_range_bytes /
                                                    CostInputs().connection_bytes_per_second);
  FetchOptions& options = ranges.front()->round->options;
  options = access_->MakeRoundOptions(context, ranges.size(), byte_count, is_last_round,
                                      {.continues_wake = hydrator_->IsInUnhydratedPage(),
                                       .processing_time = std::chrono::duration_cast<Duration>(
                                           transfer_time + frame_count * kFrameReadTime)});
  options.context.scope.reset();  // The scope's destructor cancels the round.
  // The bodies of duplicates take memory too.
  const bool is_scan = IsScanPriority(context.priority);
  const uint64_t available_bytes = access_->cache->GetReplyMemory().GetAvailableBytes(!is_scan);
  if ((byte_count + ranges.size() * kTransferOverheadBytes) * options.copy_count >
      available_bytes) {
    options.copy_count = 1;
  }
  if (context.scope && is_scan && !ReserveFrameMemory(ranges)) return;
  for (const RangePointer& range : ranges) StartRange(range);
}

void FrameStore::StartRange(const RangePointer& range) {
  if (!range->object_name.ok()) return DeliverRange(range, range->object_name.status());
  const FrameRound& round = *range->round;
  const MutexLock lock(mutex_);
  if (range->is_delivered) return;
  if (round.scope != nullptr && !range->reply_memory) {
    range->reply_memory = access_->cache->GetReplyMemory().Reserve(
        access_->database_name,
        (range->range.range.length + kTransferOverheadBytes) * round.options.copy_count,
        round.priority == Priority::kInteractive,
        [store = weak_from_this(), weak_range = std::weak_ptr(range)] {
          const std::shared_ptr<FrameStore> self = store.lock();
          if (const RangePointer granted = weak_range.lock(); self && granted)
            self->StartRange(granted);
        });
    if (range->reply_memory->WasQueued()) return MarkWaitingForMemory(*range);
  }
  range->is_waiting_for_memory = false;
  hydrator_->CallOnArrival(range->range, std::bind_front(DeliverRange, range));
  range->fetch_id = access_->scheduler.Submit(
      {.key = GetObjectKey(access_->database_name, *range->object_name),
       .range = range->range.range},
      round.options, [range](Result<StoreResponse> response) {
        DeliverRange(range, response.ok() ? Result<Bytes>(response->body) : response.status());
      });
}

void FrameStore::DeliverRange(const RangePointer& range, Result<Bytes> body) {
  if (range->is_delivered.exchange(true)) return;
  std::exchange(range->store, nullptr)->HandleReply(range, std::move(body));
}

void FrameStore::HandleReply(const RangePointer& range, Result<Bytes> body) {
  if (body.ok() && body->size() != range->range.range.length) {
    body = MakeError(StatusCode::kOutOfRange, "the object ends inside the requested range");
  }
  if (body.ok() && range->round->is_spill) {
    return runtime_.Spawn([self = shared_from_this(), range, bytes = *std::move(body)] {
      self->CacheBlocks(*range, bytes);
      self->FinishRange(range, Bytes());
    });
  }
  if (!body.ok() || range->frames.size() <= kMaxInlineFrameCount ||
      range->round->priority == Priority::kBackground) {
    return FinishRange(range, std::move(body));
  }
  const MutexLock lock(mutex_);
  queued_replies_.emplace_back(range, *std::move(body));
  StartWorkerIfDue();
  if (worker_count_ == 0) RunNextJob();
}

void FrameStore::CacheBlocks(const FrameRange& range, const Bytes& body) {
  const auto& [object_identity, byte_range] = range.range;
  std::vector<CacheFile::KeyedValue> blocks;
  for (uint64_t offset = 0; offset < body.size(); offset += kHydrationBlockBytes) {
    blocks.emplace_back(MakeBlockKey(*access_, object_identity, byte_range.offset + offset),
                        body.Slice(offset, kHydrationBlockBytes));
  }
  if (range.round->writes_to_disk) {
    access_->cache->WriteOnDisk(blocks);
    // The write fails on a full disk.
    std::erase_if(blocks,
                  [&](const auto& block) { return access_->cache->ContainsOnDisk(block.first); });
  }
  for (const auto& [key, block] : blocks) {
    // A slice would keep the whole reply in memory without being charged for it.
    access_->cache->GetMemory().Insert(key,
                                       std::make_shared<const Bytes>(std::string(block.view())),
                                       block.size(), RetentionClass::kReadAhead);
  }
}

void FrameStore::FinishRange(const RangePointer& range, Result<Bytes> body) {
  FrameRound& round = *range->round;
  MutexLock lock(mutex_);
  const std::weak_ptr frame_memory = round.frame_memory;
  lock.unlock();
  std::vector<std::shared_ptr<FrameExtent>> extents;
  for (std::span frames = range->frames; body.ok() && !frames.empty();) {
    extents.push_back(CacheExtent(*range, *body, frames, frame_memory));
    frames = frames.subspan(extents.back()->slots.size());
  }
  lock.lock();
  for (const auto& extent : extents) {
    if (round.priority != Priority::kBackground) decode_queue_.AddExtent(extent);
    if (round.frame_memory) {
      round.pinned_extents.push_back(extent);
    } else {
      UnpinExtent(*extent);
    }
  }
  RemoveRange(*range);
  lock.unlock();
  if (body.ok() && !round.is_spill) body = ExtractAwaitedBytes(*range, *body);
  range->request->Finish(std::move(body));
  state_changed_->NotifyAll();
}

void FrameStore::RemoveRange(FrameRange& range) {
  for (const OrderedFrame& frame : range.frames) {
    const auto found = in_flight_.find(access_->MakeKey(frame.location));
    if (found != in_flight_.end() && found->second.get() == &range) in_flight_.erase(found);
  }
  if (in_flight_.empty()) in_flight_.rehash(0);  // An idle database keeps no table.
  FrameRound& round = *range.round;
  if (round.is_spill) {
    spill_ranges_.erase(
        {range.range.object_id, range.range.range.offset + range.range.range.length});
  }
  if (IsScanPriority(round.priority)) --scan_range_count_;
  round.last_reply_time = runtime_.GetTime();
  if (--round.unfinished_range_count == 0 && round.pinned_extents.empty()) UnpinRound(round);
  range.reply_memory.reset();
  range.is_waiting_for_memory = false;
  range.is_finished = true;
  ranges_.erase(range.position);
}

}  // namespace coldpage
