#include "db/commit/feed_collector.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "db/commit/time_barrier.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/retention.h"
#include "fetch/conditional_object.h"
#include "fetch/confirmed_read.h"
#include "util/checksum.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr int kMaxCollectionAttemptCount = 4;
constexpr int kMaxSettlementAttemptCount = 3;
// A node can have 10,000 open names. Their recovery must not delay a reader's other entries.
constexpr Duration kMaxRecoveryDuration = std::chrono::milliseconds(1500);
constexpr size_t kRecoveryConcurrency = 2 * kFeedRequestConcurrency;
// A backlog of records must not empty the bucket of a store that limits requests. At the lowest
// rate of Priority::kDeferrable, a retry behind this many requests is still within its timeout.
constexpr size_t kDeferrableRequestConcurrency = 16;
constexpr uint32_t kMaxNeglectedRecordCount = 128;
constexpr Duration kNeglectedRecordAge = std::chrono::minutes(1);
constexpr Duration kNeglectCheckTimeout = std::chrono::seconds(1);
constexpr std::string_view kCollectionClaimKey = "changes/claim";
constexpr Duration kCollectionClaimLifetime = std::chrono::minutes(1);

uint64_t GetFeedRetention(const EngineContext& engine) {
  Manifest manifest;
  engine.store_format.ExtendRestoreWindow(manifest);
  return std::max(GetRestoreWindow(manifest, engine.options.retention),
                  ToWholeMilliseconds(RetentionOptions().restore_window));
}

uint64_t GetRecordLifetime(const EngineContext& engine) {
  return ToWholeMilliseconds(engine.options.limits.feed_record_lifetime);
}

FeedHead MakeFeedHead(EngineContext& engine, uint64_t start_time) {
  return {.feed_id = engine.runtime.GenerateRandom(), .start_time = start_time};
}

template <typename Object>
Result<Object> ReadFeedObject(FetchScheduler& scheduler, const std::string& key,
                              std::optional<Object> (*decode)(std::string_view),
                              std::string* etag = nullptr,
                              const FetchOptions& options = MakeFeedFetchOptions()) {
  std::optional<Object> object;
  ASSIGN_OR_RETURN(const StoreResponse response,
                   ReadConfirmedObject(scheduler, key, options, [&](std::string_view bytes) {
                     return (object = decode(bytes)).has_value();
                   }));
  if (etag != nullptr) *etag = response.etag;
  if (object) return *std::move(object);
  return MakeError(StatusCode::kCorrupt, "the object {:?} is damaged", key);
}

Status WriteFeedHead(FetchScheduler& scheduler, StoredFeedHead& stored) {
  const ConditionalObject object(scheduler, std::string(kFeedHeadKey), MakeFeedFetchOptions());
  ASSIGN_OR_RETURN(stored.etag,
                   object.WriteObject(stored.etag, Bytes(EncodeFeedHead(stored.head))));
  stored.is_stored = true;
  return {};
}

FetchOptions MakeCollectionFetchOptions(bool is_deferrable) {
  FetchOptions options = MakeFeedFetchOptions();
  if (is_deferrable) options.context.priority = Priority::kDeferrable;
  return options;
}

Status CheckForShutdown(const EngineContext& engine, bool is_deferrable) {
  if (!is_deferrable || !engine.shutdown.IsSet()) return {};
  return {StatusCode::kCancelled, "the engine is shutting down"};
}

Status DeleteFeedObjects(EngineContext& engine, const std::vector<std::string>& keys,
                         bool is_deferrable = false) {
  const size_t concurrency =
      is_deferrable ? kDeferrableRequestConcurrency : kFeedRequestConcurrency / 4;
  return RunInParallel(engine.runtime, keys.size(), concurrency, [&](size_t index) -> Status {
    RETURN_IF_ERROR(CheckForShutdown(engine, is_deferrable));
    return engine.scheduler
        .Execute({.method = StoreMethod::kDelete, .key = keys[index]},
                 MakeCollectionFetchOptions(is_deferrable))
        .status();
  });
}

// Stores the full segments at the start of the stored tail, and removes them from `head`.
Status MoveTailToSegments(FetchScheduler& scheduler, FeedHead& head) {
  constexpr uint64_t kEntryCount = FeedHead::kSegmentEntryCount;
  FeedSegment& tail = head.tail;
  const size_t segment_count = tail.changes.size() / kEntryCount;
  RETURN_IF_ERROR(RunInParallel(
      scheduler.GetRuntime(), segment_count, kFeedRequestConcurrency / 4, [&](size_t index) {
        const auto changes = std::span(tail.changes).subspan(index * kEntryCount, kEntryCount);
        const FeedSegment segment{tail.start_position + index * kEntryCount,
                                  tail.max_time,
                                  {changes.begin(), changes.end()}};
        return scheduler
            .Execute({.method = StoreMethod::kPut,
                      .key = GetFeedSegmentKey(head.feed_id, segment.start_position),
                      .body = Bytes(EncodeFeedSegment(segment))},
                     MakeFeedFetchOptions())
            .status();
      }));
  tail.changes.erase(tail.changes.begin(), tail.changes.begin() + segment_count * kEntryCount);
  tail.start_position += segment_count * kEntryCount;
  return {};
}

// Replaces the feed, so that every cursor expires. Changes under a record can be dated until its
// deadline.
void RecordFeedGap(EngineContext& engine, FeedHead& head, const Status& cause) {
  GetLogger().error("the change feed starts again, and its cursors expire: {}", cause.ToString());
  head = MakeFeedHead(
      engine, std::max(head.start_time, ReadClocks(engine.scheduler).GetLatest() +
                                            GetRecordLifetime(engine) + kMaxClockDifference));
}

// Returns kPreconditionFailed if another collector has changed the head.
Status AppendRecords(EngineContext& engine, StoredFeedHead& stored,
                     const std::vector<ListedFeedRecord>& records, bool is_deferrable) {
  FeedHead& head = stored.head;
  const std::set<uint64_t> collected_ids(head.collected_ids.begin(), head.collected_ids.end());
  std::vector<uint64_t> listed_ids;
  std::vector<std::string> new_keys;
  for (const ListedFeedRecord& record : records) {
    if (!record.key.has_changes) continue;
    listed_ids.push_back(ComputeChecksum(record.text));
    if (!collected_ids.contains(listed_ids.back())) new_keys.push_back(record.text);
  }
  if (new_keys.empty() && stored.is_stored) return {};
  std::vector<Result<FeedRecord>> bodies(new_keys.size(), FeedRecord());
  const FetchOptions options = MakeCollectionFetchOptions(is_deferrable);
  const size_t concurrency =
      is_deferrable ? kDeferrableRequestConcurrency : kFeedRequestConcurrency;
  RETURN_IF_ERROR(RunInParallel(engine.runtime, new_keys.size(), concurrency, [&](size_t index) {
    if (Status status = CheckForShutdown(engine, is_deferrable); !status.ok()) return status;
    bodies[index] =
        ReadFeedObject(engine.scheduler, new_keys[index], DecodeFeedRecord, nullptr, options);
    const Status& status = bodies[index].status();
    return status.code() == StatusCode::kCorrupt || status.code() == StatusCode::kNotFound
               ? Status()
               : status;
  }));
  RETURN_IF_ERROR(MoveTailToSegments(engine.scheduler, head));
  std::vector<DatabaseChange> changes;
  for (const Result<FeedRecord>& body : bodies) {
    // A missing record is in a later head, so the write below fails, or was stored twice.
    if (body.ok()) changes.insert(changes.end(), body->changes.begin(), body->changes.end());
    if (body.status().code() == StatusCode::kCorrupt) RecordFeedGap(engine, head, body.status());
  }
  std::ranges::stable_sort(changes, {}, &DatabaseChange::time);
  if (!changes.empty()) {
    // The retention of a recovered entry must not count from its database's last change.
    head.tail.max_time = std::max(
        {head.tail.max_time, changes.back().time, ReadClocks(engine.scheduler).GetEarliest()});
  }
  MergeCommits(changes);
  head.tail.changes.insert(head.tail.changes.end(), changes.begin(), changes.end());
  head.collected_ids = std::move(listed_ids);
  return WriteFeedHead(engine.scheduler, stored);
}

struct RecoveredName {
  std::string database_name;
  uint64_t deadline = 0;
  std::optional<DatabaseChange> change;
  bool is_settled = false;
  bool is_deferred = false;
  Status read_status;  // Of its manifest.
};

// Returns whether the cause can be this process's key or permissions, which another one has.
bool IsRefusedName(const RecoveredName& name) {
  const StatusCode code = name.read_status.code();
  return code == StatusCode::kUnsupported || code == StatusCode::kPermissionDenied;
}

void RecoverName(EngineContext& engine, RecoveredName& name) {
  for (int attempt_count = 0; attempt_count < kMaxSettlementAttemptCount; ++attempt_count) {
    Result<ManifestPointer> stored =
        ReadManifest(engine.scheduler, name.database_name, Priority::kLarge);
    name.read_status = stored.status();
    // Nothing can refuse the write that creates a manifest.
    if (!stored.ok() || (*stored)->manifest.state() == Manifest::ABSENT) return;
    const Manifest& manifest = (*stored)->manifest;
    name.change = {name.database_name, manifest.state_version(),
                   manifest.state() == Manifest::LIVE ? ChangeKind::kUnknown : ChangeKind::kDelete,
                   manifest.state_time()};
    const ClockReadings clocks = ReadClocks(engine.scheduler);
    if (GetClosedTimestamp(manifest) < name.deadline ||
        clocks.IsImplausible(GetClosedTimestamp(manifest))) {
      if (clocks.store_time < name.deadline) return;
      stored = WriteBarrier(engine, **stored);
    }
    name.is_settled = stored.ok() && GetClosedTimestamp((*stored)->manifest) >= name.deadline;
    if (stored.status().code() != StatusCode::kPreconditionFailed) return;
  }
}

bool IsRecoveryDue(const EngineContext& engine, const ListedFeedRecord& record, uint64_t now) {
  // The second time applies if the writer's clock was ahead.
  return record.has_open_names &&
         now >= std::min(record.key.recovery_time,
                         record.save_time + GetRecordLifetime(engine) + kMaxClockDifference);
}

// Stores records that replace the open names of those with `keys`. Returns false if it has stored
// none, because it was refused every manifest.
Result<bool> RecoverRecords(EngineContext& engine, StoredFeedHead& stored,
                            const std::vector<std::string>& keys) {
  Mutex mutex;
  std::map<std::string, uint64_t> deadlines;
  Status damage;
  RETURN_IF_ERROR(
      RunInParallel(engine.runtime, keys.size(), kFeedRequestConcurrency, [&](size_t index) {
        const Result<FeedRecord> record = ReadFeedRecord(engine.scheduler, keys[index]);
        const MutexLock lock(mutex);
        const StatusCode code = record.status().code();
        if (code == StatusCode::kCorrupt) damage = record.status();
        if (code == StatusCode::kCorrupt || code == StatusCode::kNotFound) return Status();
        RETURN_IF_ERROR(record);
        for (const std::string& name : record->open_names) {
          deadlines[name] = std::max(deadlines[name], record->deadline);
        }
        return Status();
      }));
  if (!damage.ok()) {
    RecordFeedGap(engine, stored.head, damage);
    RETURN_IF_ERROR(WriteFeedHead(engine.scheduler, stored));
  }
  std::vector<RecoveredName> names;
  names.reserve(deadlines.size());
  for (const auto& [name, deadline] : deadlines) names.push_back({name, deadline});
  const TimePoint end_time = engine.runtime.GetTime() + kMaxRecoveryDuration;
  RETURN_IF_ERROR(
      RunInParallel(engine.runtime, names.size(), kRecoveryConcurrency, [&](size_t index) {
        names[index].is_deferred = index > 0 && engine.runtime.GetTime() >= end_time;
        if (!names[index].is_deferred) RecoverName(engine, names[index]);
        return Status();
      }));
  if (damage.ok() && !names.empty() && std::ranges::all_of(names, IsRefusedName)) {
    // A process with a key continues, so that one database without its key stops no feed.
    const Status& refusal = names.front().read_status;
    if (engine.options.keys || refusal.code() != StatusCode::kUnsupported) return false;
    return refusal.AddContext(
        "the change feed needs the manifests that a crashed process had open");
  }
  const ClockReadings clocks = ReadClocks(engine.scheduler);
  const uint64_t retry_time = clocks.store_time + GetRecordLifetime(engine) / 2;
  std::map<std::pair<uint64_t, uint64_t>, FeedRecord> records;  // By deadline and recovery time.
  for (RecoveredName& name : names) {
    if (name.change) records[{}].changes.push_back(*std::move(name.change));
    if (name.is_deferred || !name.read_status.ok() ||
        (!name.is_settled && clocks.GetEarliest() < name.deadline + GetFeedRetention(engine))) {
      const bool is_due = name.is_deferred || IsRefusedName(name);
      records[{name.deadline, is_due ? clocks.store_time : retry_time}].open_names.push_back(
          std::move(name.database_name));
    }
  }
  for (auto& [times, record] : records) {
    record.deadline = times.first;
    const FeedRecordKey key{.writer_id = engine.runtime.GenerateRandom(),
                            .recovery_time = times.second};
    RETURN_IF_ERROR(
        engine.scheduler.Execute(MakeFeedRecordRequest(key, record), MakeFeedFetchOptions()));
  }
  return true;
}

// Returns whether any record was due, except those that only another process can recover. With
// `should_recover`, it has then stored records that are not collected yet.
Result<bool> CollectListedRecords(EngineContext& engine, StoredFeedHead& stored,
                                  bool should_recover, bool is_deferrable) {
  ASSIGN_OR_RETURN(const auto records, ListFeedRecords(engine.scheduler));
  // Writers renew their records while a backlog is read, so only this time tells which are due.
  const uint64_t now = engine.GetUnixMilliseconds();
  RETURN_IF_ERROR(AppendRecords(engine, stored, records, is_deferrable));
  std::vector<std::string> unneeded_keys;
  std::vector<std::string> final_keys;
  std::vector<std::string> due_keys;
  for (const ListedFeedRecord& record : records) {
    if (IsRecoveryDue(engine, record, now)) due_keys.push_back(record.text);
    if (record.has_open_names) continue;
    const bool is_final = record.key.is_complete && record.key.recovery_time == 0;
    (is_final ? final_keys : unneeded_keys).push_back(record.text);
  }
  // In the other order, the next collector would recover the names that a final record has closed.
  RETURN_IF_ERROR(DeleteFeedObjects(engine, unneeded_keys, is_deferrable));
  RETURN_IF_ERROR(DeleteFeedObjects(engine, final_keys, is_deferrable));
  if (due_keys.empty() || !should_recover) return !due_keys.empty();
  ASSIGN_OR_RETURN(const bool are_replaced, RecoverRecords(engine, stored, due_keys));
  if (are_replaced) RETURN_IF_ERROR(DeleteFeedObjects(engine, due_keys));
  return are_replaced;
}

// Raises `first_position`. Later calls continue after a batch, or after a conflict.
Status ExpireFeedEntries(EngineContext& engine) {
  RETURN_IF_ERROR(engine.store_format.RefreshRestoreWindow());
  ASSIGN_OR_RETURN(StoredFeedHead stored, ReadFeedHead(engine));
  FeedHead& head = stored.head;
  const uint64_t now = ReadClocks(engine.scheduler).GetEarliest();
  // The segments before `lower` have expired, and those from `upper` on have not.
  const uint64_t first_index = head.first_position / FeedHead::kSegmentEntryCount;
  uint64_t lower = first_index;
  uint64_t upper = head.tail.start_position / FeedHead::kSegmentEntryCount;
  for (uint64_t index = lower; lower < upper; index = (lower + upper) / 2) {
    const Result<FeedSegment> segment =
        ReadFeedSegment(engine.scheduler, head.feed_id, index * FeedHead::kSegmentEntryCount);
    const StatusCode code = segment.status().code();
    // A lost segment expires with the next one.
    if ((code == StatusCode::kCorrupt || code == StatusCode::kNotFound) && index + 1 < upper) {
      lower = std::max(lower, index + 1);
      continue;
    }
    RETURN_IF_ERROR(segment);
    if (segment->max_time + GetFeedRetention(engine) >= now) {
      upper = index;
      continue;
    }
    lower = index + 1;
    head.first_position = lower * FeedHead::kSegmentEntryCount;
    head.start_time = std::max(head.start_time, segment->max_time + 1);
  }
  if (head.first_position == first_index * FeedHead::kSegmentEntryCount) return {};
  RETURN_IF_ERROR(WriteFeedHead(engine.scheduler, stored));
  // This also finds the segments of an interrupted call, and the old ones of a replaced feed.
  const std::string first_key = GetFeedSegmentKey(head.feed_id, head.first_position);
  const std::string last_key = GetFeedSegmentKey(head.feed_id, UINT64_MAX);
  for (const std::string& start_after : {std::string(), last_key}) {
    Status status = engine.scheduler.ListAll(
        {.method = StoreMethod::kList,
         .key = std::string(kFeedSegmentPrefix),
         .start_after = start_after},
        MakeFeedFetchOptions(), [&](const StoreResponse& page) -> Status {
          std::vector<std::string> keys;
          bool has_retained_key = false;
          for (const ListedObject& object : page.objects) {
            const uint64_t save_time = ToWholeMilliseconds(object.last_modified.time_since_epoch());
            const bool is_own =
                object.key >= GetFeedSegmentKey(head.feed_id, 0) && object.key <= last_key;
            has_retained_key |= is_own && object.key >= first_key;
            if (is_own ? object.key < first_key : save_time + GetFeedRetention(engine) < now) {
              keys.push_back(object.key);
            }
          }
          RETURN_IF_ERROR(DeleteFeedObjects(engine, keys));
          return has_retained_key ? Status(StatusCode::kCancelled, "no more expired segments")
                                  : Status();
        });
    if (status.code() != StatusCode::kCancelled) return status;
  }
  return {};
}

// Returns true for at most one caller in kCollectionClaimLifetime. The claim only saves requests,
// so one that is damaged or dated in the future counts as expired.
Result<bool> TryClaimCollection(EngineContext& engine) {
  const ConditionalObject claim(engine.scheduler, std::string(kCollectionClaimKey),
                                MakeFeedFetchOptions());
  ASSIGN_OR_RETURN(const StoreResponse stored, claim.ReadObject());
  const std::string_view text = stored.body.view();
  uint64_t claim_time = 0;
  std::from_chars(text.data(), text.data() + text.size(), claim_time);
  const uint64_t now = engine.GetUnixMilliseconds();
  const uint64_t time_difference = std::max(now, claim_time) - std::min(now, claim_time);
  if (time_difference < ToWholeMilliseconds(kCollectionClaimLifetime)) return false;
  const Status status = claim.WriteObject(stored.etag, Bytes(std::to_string(now))).status();
  if (status.code() == StatusCode::kPreconditionFailed) return false;
  RETURN_IF_ERROR(status);
  return true;
}

}  // namespace

Result<StoredFeedHead> ReadFeedHead(EngineContext& engine) {
  StoredFeedHead stored;
  Result<FeedHead> head =
      ReadFeedObject(engine.scheduler, std::string(kFeedHeadKey), DecodeFeedHead, &stored.etag);
  if (head.ok()) return StoredFeedHead{*std::move(head), std::move(stored.etag), true};
  const StatusCode code = head.status().code();
  if (code != StatusCode::kNotFound && code != StatusCode::kCorrupt) return head.status();
  // A new store cannot be told from one that has lost its head, and with it the earlier changes.
  ASSIGN_OR_RETURN(const StoreFlags flags, engine.store_format.ReadStoreFlags());
  stored.head =
      MakeFeedHead(engine, (flags & kHasChangeFeed) != 0 ? ReadClocks(engine.scheduler).GetLatest()
                                                         : FeedHead::kNotStarted);
  if (code == StatusCode::kCorrupt) RecordFeedGap(engine, stored.head, head.status());
  return stored;
}

Result<std::vector<ListedFeedRecord>> ListFeedRecords(FetchScheduler& scheduler) {
  std::vector<ListedFeedRecord> records;
  std::map<uint64_t, uint64_t> complete_sequences;  // By writer.
  RETURN_IF_ERROR(ListConfirmedPages(
      scheduler, {.method = StoreMethod::kList, .key = std::string(kFeedRecordPrefix)},
      MakeFeedFetchOptions(),
      [](std::string_view key) { return ParseFeedRecordKey(key).has_value(); },
      [&](const StoreResponse& page) {
        for (const ListedObject& object : page.objects) {
          const std::optional<FeedRecordKey> key = ParseFeedRecordKey(object.key);
          if (!key) continue;
          records.push_back(
              {object.key, *key, ToWholeMilliseconds(object.last_modified.time_since_epoch())});
          uint64_t& sequence = complete_sequences[key->writer_id];
          if (key->is_complete) sequence = std::max(sequence, key->sequence);
        }
        return Status();
      }));
  for (ListedFeedRecord& record : records) {
    record.has_open_names = record.key.recovery_time != 0 &&
                            record.key.sequence >= complete_sequences[record.key.writer_id];
  }
  return records;
}

Result<FeedRecord> ReadFeedRecord(FetchScheduler& scheduler, const std::string& key) {
  return ReadFeedObject(scheduler, key, DecodeFeedRecord);
}

Result<FeedSegment> ReadFeedSegment(FetchScheduler& scheduler, uint64_t feed_id,
                                    uint64_t start_position) {
  const std::string key = GetFeedSegmentKey(feed_id, start_position);
  ASSIGN_OR_RETURN(FeedSegment segment, ReadFeedObject(scheduler, key, DecodeFeedSegment));
  if (segment.start_position == start_position) return segment;
  return MakeError(StatusCode::kCorrupt, "the object {:?} has the bytes of another one", key);
}

Result<CollectedFeed> CollectChanges(EngineContext& engine, StoredFeedHead stored,
                                     bool is_deferrable) {
  bool has_recovered = false;
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<bool> has_due_records =
        CollectListedRecords(engine, stored, !has_recovered, is_deferrable);
    if (has_due_records.status().code() == StatusCode::kPreconditionFailed) {
      ASSIGN_OR_RETURN(stored, ReadFeedHead(engine));
    } else {
      RETURN_IF_ERROR(has_due_records);
      if (!*has_due_records || std::exchange(has_recovered, true)) {
        return CollectedFeed{std::move(stored.head), *has_due_records};
      }
    }
    if (attempt_count < kMaxCollectionAttemptCount) continue;
    if (stored.is_stored) return CollectedFeed{std::move(stored.head), has_recovered};
    return MakeError(StatusCode::kUnavailable, "cannot replace the object {:?}", kFeedHeadKey);
  }
}

Status MaintainChangeFeed(EngineContext& engine, bool is_deferrable) {
  if (!engine.store_format.GetFeatures().has_change_feed) return {};
  ASSIGN_OR_RETURN(StoredFeedHead stored, ReadFeedHead(engine));
  ASSIGN_OR_RETURN(const CollectedFeed feed,
                   CollectChanges(engine, std::move(stored), is_deferrable));
  if (feed.head.first_position == feed.head.tail.start_position) return {};
  const Status status = ExpireFeedEntries(engine);
  return status.code() == StatusCode::kPreconditionFailed ? Status() : status;
}

Status MaintainNeglectedFeed(EngineContext& engine) {
  if (!engine.store_format.GetFeatures().has_change_feed) return {};
  FetchOptions options = MakeFeedFetchOptions();
  options.timeout = kNeglectCheckTimeout;
  ASSIGN_OR_RETURN(const StoreResponse page,
                   engine.scheduler.Execute({.method = StoreMethod::kList,
                                             .key = std::string(kFeedRecordPrefix),
                                             .max_key_count = kMaxNeglectedRecordCount},
                                            options));
  const WallTime min_time = engine.scheduler.GetClock().GetTime() - kNeglectedRecordAge;
  const bool is_neglected = !page.continuation_token.empty() &&
                            std::ranges::any_of(page.objects, [&](const ListedObject& object) {
                              return object.last_modified < min_time;
                            });
  if (!is_neglected) return {};
  // Every program that exits before the records are deleted finds the same backlog.
  ASSIGN_OR_RETURN(const bool has_claim, TryClaimCollection(engine));
  return has_claim ? MaintainChangeFeed(engine) : Status();
}

Status StartChangeFeed(EngineContext& engine) {
  for (;;) {
    ASSIGN_OR_RETURN(StoredFeedHead stored, ReadFeedHead(engine));
    if (stored.head.start_time != FeedHead::kNotStarted) return {};
    stored.head.start_time = ReadClocks(engine.scheduler).GetLatest();
    Status status = WriteFeedHead(engine.scheduler, stored);
    if (status.code() != StatusCode::kPreconditionFailed) return status;
  }
}

Status StopChangeFeed(FetchScheduler& scheduler) {
  const FeedHead head{.feed_id = scheduler.GetRuntime().GenerateRandom()};
  return scheduler
      .Execute({.method = StoreMethod::kPut,
                .key = std::string(kFeedHeadKey),
                .body = Bytes(EncodeFeedHead(head))},
               MakeFeedFetchOptions())
      .status();
}

}  // namespace coldpage
