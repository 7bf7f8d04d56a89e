#include "db/lifecycle/fleet_feed.h"

#include <charconv>

#include "db/commit/feed_collector.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr int kMaxRecordListingCount = 32;
constexpr size_t kSegmentBatchSize = 32;

struct FeedCursor {
  uint64_t feed_id = 0;
  uint64_t position = 0;
  // Of the entry before `position`, or zero. It detects a store that was rolled back.
  uint64_t previous_hash = 0;
};

std::string FormatFeedCursor(const FeedCursor& cursor) {
  return fmt::format("{:016x}-{:x}-{:x}", cursor.feed_id, cursor.position, cursor.previous_hash);
}

Result<FeedCursor> ParseFeedCursor(std::string_view text) {
  FeedCursor cursor;
  size_t offset = 0;
  for (uint64_t* field : {&cursor.feed_id, &cursor.position, &cursor.previous_hash}) {
    if (offset >= text.size()) break;
    offset =
        std::from_chars(&text[offset], text.data() + text.size(), *field, 16).ptr - text.data() + 1;
  }
  if (FormatFeedCursor(cursor) == text) return cursor;
  return MakeError(
      StatusCode::kInvalidArgument,
      "{:?} is not a cursor of the change feed. Pass the cursor of the previous reply, "
      "{:?} for the feed's end, or none for its oldest entry",
      text.substr(0, 80), kLatestFeedCursor);
}

// `segment` must have the entry before `position`.
uint64_t HashPreviousEntry(const FeedSegment& segment, uint64_t position) {
  const DatabaseChange& change = segment.changes[position - segment.start_position - 1];
  return static_cast<uint32_t>(ComputeChecksum(change.database_name, change.time)) | 1;
}

Status MakeExpiredCursorError(std::string_view cause) {
  return MakeError(
      StatusCode::kCursorExpired,
      "the change feed cannot continue from this cursor, because {1}. To catch up, get a new "
      "cursor "
      "with cursor={0} (--cursor {0}), then treat every database as changed, also those that "
      "`coldpage list` no longer has, and continue from the new cursor",
      kLatestFeedCursor, cause);
}

bool IsLostObject(const Status& status) {
  return status.code() == StatusCode::kNotFound || status.code() == StatusCode::kCorrupt;
}

// As HashPreviousEntry, also at the start of `segment`. Returns zero if that entry is not stored.
Result<uint64_t> ReadPreviousHash(FetchScheduler& scheduler, const FeedHead& head,
                                  const FeedSegment& segment, uint64_t position) {
  if (position > segment.start_position) return HashPreviousEntry(segment, position);
  if (position == head.first_position) return 0;
  const Result<FeedSegment> previous =
      ReadFeedSegment(scheduler, head.feed_id, position - FeedHead::kSegmentEntryCount);
  if (IsLostObject(previous.status())) return 0;
  RETURN_IF_ERROR(previous);
  return HashPreviousEntry(*previous, position);
}

// Returns false if a record is damaged.
Result<bool> AddPendingNames(EngineContext& context, uint64_t time, std::set<std::string>& names) {
  Mutex mutex;
  std::set<std::string> read_keys;
  bool is_intact = true;
  // A name moves to a newer record before its record is deleted, and a listing is no snapshot. So
  // the last of at least two listings must have no record that is missing when it is read.
  for (int listing_count = 1; listing_count <= kMaxRecordListingCount; ++listing_count) {
    ASSIGN_OR_RETURN(auto records, ListFeedRecords(context.scheduler));
    std::erase_if(records, [&](const ListedFeedRecord& record) {
      return !(record.has_open_names || record.key.has_changes) ||
             !read_keys.insert(record.text).second;
    });
    bool has_missing_record = false;
    RETURN_IF_ERROR(
        RunInParallel(context.runtime, records.size(), kFeedRequestConcurrency, [&](size_t index) {
          const Result<FeedRecord> record = ReadFeedRecord(context.scheduler, records[index].text);
          const MutexLock lock(mutex);
          has_missing_record |= record.status().code() == StatusCode::kNotFound;
          is_intact &= record.status().code() != StatusCode::kCorrupt;
          if (!record.ok()) return IsLostObject(record.status()) ? Status() : record.status();
          if (records[index].has_open_names) {
            names.insert(record->open_names.begin(), record->open_names.end());
          }
          for (const DatabaseChange& change : record->changes) {
            if (change.time >= time) names.insert(change.database_name);
          }
          return Status();
        }));
    if (!is_intact || (listing_count > 1 && !has_missing_record)) return is_intact;
  }
  return Status(StatusCode::kUnavailable, "the change feed's records kept changing");
}

}  // namespace

Result<FleetChanges> ReadFleetChanges(Engine& engine, std::string_view cursor_text) {
  EngineContext& context = engine.GetContext();
  std::optional<FeedCursor> cursor;
  if (!cursor_text.empty() && cursor_text != kLatestFeedCursor) {
    ASSIGN_OR_RETURN(cursor, ParseFeedCursor(cursor_text));
  }
  ASSIGN_OR_RETURN(StoredFeedHead stored, ReadFeedHead(context));
  if (!stored.is_stored && stored.head.start_time != FeedHead::kNotStarted) {
    // An unused store gets its format first, since an earlier release could still choose another.
    RETURN_IF_ERROR(context.probe.WaitForResult());
    ASSIGN_OR_RETURN(stored, ReadFeedHead(context));
  }
  if (stored.head.start_time == FeedHead::kNotStarted) {
    return Status(
        StatusCode::kUnsupported,
        "this store has no change feed, since an earlier release or a backup can write to it "
        "unreported. Upgrade every process, and run `coldpage upgrade --finalize`");
  }
  // A reader that is behind needs no newer entries. After a recovery, the tail has many pages.
  const uint64_t start_position = cursor ? cursor->position : stored.head.first_position;
  const bool is_behind =
      stored.is_stored && cursor_text != kLatestFeedCursor &&
      (start_position < stored.head.tail.start_position ||
       start_position + FeedHead::kSegmentEntryCount < stored.head.tail.GetEndPosition());
  ASSIGN_OR_RETURN(CollectedFeed feed,
                   is_behind ? Result<CollectedFeed>(CollectedFeed{std::move(stored.head)})
                             : CollectChanges(context, std::move(stored)));
  FeedHead& head = feed.head;
  const uint64_t end_position = head.tail.GetEndPosition();
  uint64_t position = cursor_text.empty() ? head.first_position : end_position;
  if (cursor) position = cursor->position;
  if (cursor && (cursor->feed_id != head.feed_id || position > end_position)) {
    return MakeExpiredCursorError("it is of another store, or the store has lost entries");
  }
  if (position < head.first_position) return MakeExpiredCursorError("its entries have expired");
  const bool is_in_tail = position >= head.tail.start_position;
  const Result<FeedSegment> segment =
      is_in_tail ? std::move(head.tail)
                 : ReadFeedSegment(context.scheduler, head.feed_id,
                                   position - position % FeedHead::kSegmentEntryCount);
  if (IsLostObject(segment.status())) {
    return MakeExpiredCursorError("its entries have expired or are damaged");
  }
  RETURN_IF_ERROR(segment);
  ASSIGN_OR_RETURN(const uint64_t previous_hash,
                   ReadPreviousHash(context.scheduler, head, *segment, position));
  // A cursor has no hash if it was issued at a segment's start without the entry before it.
  const bool is_comparable = cursor && position > head.first_position &&
                             (cursor->previous_hash != 0 || position > segment->start_position);
  if (is_comparable && cursor->previous_hash != previous_hash) {
    return MakeExpiredCursorError("the store was rolled back, or has lost entries");
  }
  const uint64_t page_end =
      std::min(segment->GetEndPosition(), position + FeedHead::kSegmentEntryCount);
  const auto changes =
      std::span(segment->changes).subspan(position - segment->start_position, page_end - position);
  return FleetChanges{
      {changes.begin(), changes.end()},
      FormatFeedCursor({head.feed_id, page_end,
                        changes.empty() ? previous_hash : HashPreviousEntry(*segment, page_end)}),
      /*has_more=*/!is_in_tail || page_end < end_position || feed.has_more};
}

Result<std::optional<std::set<std::string>>> ListDatabasesChangedSince(Engine& engine,
                                                                       WallTime wall_time) {
  EngineContext& context = engine.GetContext();
  const uint64_t time = ToWholeMilliseconds(std::max(wall_time, WallTime()).time_since_epoch());
  std::set<std::string> names;
  ASSIGN_OR_RETURN(const bool are_records_intact, AddPendingNames(context, time, names));
  // A deleted record is in the head that is read after it.
  ASSIGN_OR_RETURN(const StoredFeedHead stored, ReadFeedHead(context));
  const FeedHead& head = stored.head;
  if (!are_records_intact || !stored.is_stored || time < head.start_time) return std::nullopt;
  // Returns whether an earlier segment can have such a change.
  const auto add_names = [&](const FeedSegment& segment) {
    for (const DatabaseChange& change : segment.changes) {
      if (change.time >= time) names.insert(change.database_name);
    }
    return segment.max_time >= time;
  };
  constexpr uint64_t kEntryCount = FeedHead::kSegmentEntryCount;
  uint64_t end_position = head.tail.start_position;
  for (bool continues = add_names(head.tail); continues && end_position > head.first_position;) {
    std::vector<FeedSegment> segments(
        std::min<uint64_t>(kSegmentBatchSize, (end_position - head.first_position) / kEntryCount));
    end_position -= segments.size() * kEntryCount;
    const Status status = RunInParallel(
        context.runtime, segments.size(), segments.size(), [&](size_t index) -> Status {
          ASSIGN_OR_RETURN(segments[index], ReadFeedSegment(context.scheduler, head.feed_id,
                                                            end_position + index * kEntryCount));
          return {};
        });
    if (IsLostObject(status)) return std::nullopt;
    RETURN_IF_ERROR(status);
    for (const FeedSegment& segment : segments) continues &= add_names(segment);
  }
  return std::optional(std::move(names));
}

}  // namespace coldpage
