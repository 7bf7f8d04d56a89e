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
#include "fetch/retry_policy.h"
#include "util/checksum.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr int kMaxCollectionAttemptCount = 4;
constexpr int kMaxSettlementAttemptCount = 3;
// After this time, a collection waits for no background task, and repeats no conflicting write.
constexpr Duration kMaxCollectionWait = std::chrono::milliseconds(1500);
// A manifest that takes longer is left to the settlement, so it delays no other name's entry.
constexpr Duration kReportingReadTimeout = std::chrono::seconds(3);
constexpr Duration kFirstHeadWriteTimeout = std::chrono::seconds(2);
constexpr Backoff kHeadWriteBackoff{std::chrono::milliseconds(150), std::chrono::milliseconds(300)};
constexpr size_t kRecoveryConcurrency = 2 * kFeedRequestConcurrency;
// A backlog of records must not empty the bucket of a store that limits requests. At the lowest
// rate of Priority::kDeferrable, a retry behind this many requests is still within its timeout.
constexpr size_t kDeferrableRequestConcurrency = 16;
constexpr uint32_t kMaxNeglectedRecordCount = 128;
constexpr Duration kNeglectedRecordAge = std::chrono::minutes(1);
constexpr Duration kNeglectCheckTimeout = std::chrono::seconds(1);
constexpr std::string_view kCollectionClaimKey = "changes/claim";
constexpr Duration kCollectionClaimLifetime = std::chrono::minutes(1);
// Behind a load balancer, each request of a reader would start the same recovery on another node.
// So one of more names needs a claim. If its process pauses, another one starts after the lifetime.
constexpr size_t kMaxUnclaimedNameCount = 4 * kRecoveryConcurrency;
constexpr std::string_view kReportingClaimKey = "changes/claim-reporting";
constexpr Duration kReportingClaimLifetime = std::chrono::seconds(8);
constexpr std::string_view kSettlementClaimKey = "changes/claim-settlement";
constexpr Duration kSettlementClaimLifetime = std::chrono::seconds(20);
// Delays the reply to a reader that would otherwise repeat its request at once.
constexpr Duration kClaimPollInterval = std::chrono::seconds(1);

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

// A store that limits the writes to a key also counts those that conflict, so blind retries would
// keep every collector from writing. Each repetition therefore follows a read of the head.
Status WriteFeedHead(FetchScheduler& scheduler, StoredFeedHead& stored) {
  Runtime& runtime = scheduler.GetRuntime();
  const std::string key(kFeedHeadKey);
  const Bytes body(EncodeFeedHead(stored.head));
  FetchOptions options = MakeFeedFetchOptions();
  const ConditionalObject reader(scheduler, key, options);
  const TimePoint end_time = runtime.GetTime() + options.timeout;
  options.should_retry = false;
  options.timeout = kFirstHeadWriteTimeout;
  for (int attempt_count = 1;; ++attempt_count) {
    Result<std::string> etag =
        ConditionalObject(scheduler, key, options).WriteObject(stored.etag, body);
    const StatusCode code = etag.status().code();
    stored.was_write_throttled |= code == StatusCode::kThrottled;
    // An earlier attempt can have applied after its timeout.
    if (IsTransientError(code) || (attempt_count > 1 && code == StatusCode::kPreconditionFailed)) {
      runtime.SleepFor(kHeadWriteBackoff.ComputeDelay(attempt_count, runtime.GenerateRandom()));
      ASSIGN_OR_RETURN(const StoreResponse current, reader.ReadObject());
      if (current.body.view() == body.view()) {
        etag = current.etag;
      } else if (current.etag != stored.etag) {
        return MakeError(StatusCode::kPreconditionFailed, "another collector has replaced {}", key);
      } else if (runtime.GetTime() < end_time) {
        options.timeout = std::min(2 * options.timeout, MakeFeedFetchOptions().timeout);
        continue;
      }
    }
    ASSIGN_OR_RETURN(stored.etag, std::move(etag));
    stored.is_stored = true;
    return {};
  }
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

// Returns true for at most one caller in `lifetime`. The claim only saves requests,
// so one that is damaged or dated in the future counts as expired.
Result<bool> TryClaimCollection(EngineContext& engine, std::string_view key, Duration lifetime) {
  const ConditionalObject claim(engine.scheduler, std::string(key), MakeFeedFetchOptions());
  ASSIGN_OR_RETURN(const StoreResponse stored, claim.ReadObject());
  const std::string_view text = stored.body.view();
  uint64_t claim_time = 0;
  std::from_chars(text.data(), text.data() + text.size(), claim_time);
  const uint64_t now = engine.GetUnixMilliseconds();
  const uint64_t time_difference = std::max(now, claim_time) - std::min(now, claim_time);
  if (time_difference < ToWholeMilliseconds(lifetime)) return false;
  const Status status = claim.WriteObject(stored.etag, Bytes(std::to_string(now))).status();
  if (status.code() == StatusCode::kPreconditionFailed) return false;
  RETURN_IF_ERROR(status);
  return true;
}

// A crashed zone leaves tens of thousands of names, and their barriers take several times as long
// as their reads. So each name is first only reported.
enum class RecoveryStage {
  kReporting,   // Of a writer's records.
  kSettlement,  // Of a collector's records, which have the sequence zero.
};

struct RecoveredName {
  std::string database_name;
  uint64_t deadline = 0;
  std::optional<DatabaseChange> change;
  std::optional<DatabaseChange> reported_change;  // It is in the log.
  bool is_settled = false;
  Status read_status;  // Of its manifest.
};

// Returns whether the cause can be this process's key or permissions, which another one has.
bool IsRefusedName(const RecoveredName& name) {
  const StatusCode code = name.read_status.code();
  return code == StatusCode::kUnsupported || code == StatusCode::kPermissionDenied;
}

void RecoverName(EngineContext& engine, RecoveredName& name, RecoveryStage stage) {
  const bool is_reporting = stage == RecoveryStage::kReporting;
  for (int attempt_count = 0; attempt_count < kMaxSettlementAttemptCount; ++attempt_count) {
    Result<ManifestPointer> stored =
        ReadManifest(engine.scheduler, name.database_name, Priority::kLarge,
                     is_reporting ? kReportingReadTimeout : MakeFeedFetchOptions().timeout);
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
      if (is_reporting || clocks.store_time < name.deadline) return;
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

// Returns the open names of the records with `keys`. Sets `damage` if one of those is damaged.
Result<std::vector<RecoveredName>> ReadOpenNames(EngineContext& engine,
                                                 const std::vector<std::string>& keys,
                                                 Status& damage) {
  Mutex mutex;
  std::map<std::string, RecoveredName> names;
  RETURN_IF_ERROR(
      RunInParallel(engine.runtime, keys.size(), kFeedRequestConcurrency, [&](size_t index) {
        const Result<FeedRecord> record = ReadFeedRecord(engine.scheduler, keys[index]);
        const MutexLock lock(mutex);
        const StatusCode code = record.status().code();
        if (code == StatusCode::kCorrupt) damage = record.status();
        if (code == StatusCode::kCorrupt || code == StatusCode::kNotFound) return Status();
        RETURN_IF_ERROR(record);
        for (const std::string& database_name : record->open_names) {
          RecoveredName& name = names[database_name];
          name.database_name = database_name;
          name.deadline = std::max(name.deadline, record->deadline);
        }
        for (const DatabaseChange& change : record->changes) {
          const auto name = names.find(change.database_name);
          if (name != names.end()) name->second.reported_change = change;
        }
        return Status();
      }));
  std::vector<RecoveredName> result;
  result.reserve(names.size());
  for (auto& entry : names) result.push_back(std::move(entry.second));
  return result;
}

// Stores the changes of `names`, and those of them that stay open.
Status StoreRecoveredNames(EngineContext& engine, std::vector<RecoveredName> names,
                           RecoveryStage stage) {
  const ClockReadings clocks = ReadClocks(engine.scheduler);
  const uint64_t retry_time = clocks.store_time + GetRecordLifetime(engine) / 2;
  const uint64_t retention = GetFeedRetention(engine);
  std::map<std::pair<uint64_t, uint64_t>, FeedRecord> records;  // By deadline and recovery time.
  for (RecoveredName& name : names) {
    const bool is_absent = name.read_status.ok() && !name.change;
    const bool is_due = IsRefusedName(name) ||
                        (stage == RecoveryStage::kReporting && !name.is_settled && !is_absent);
    const bool stays_open = is_due || !name.read_status.ok() ||
                            (!name.is_settled && clocks.GetEarliest() < name.deadline + retention);
    const bool has_entry = name.change && name.change != name.reported_change;
    if (!stays_open && !has_entry) continue;
    FeedRecord& record = stays_open
                             ? records[{name.deadline, is_due ? clocks.store_time : retry_time}]
                             : records[{}];
    if (has_entry) record.changes.push_back(*std::move(name.change));
    if (stays_open) record.open_names.push_back(std::move(name.database_name));
  }
  std::vector<StoreRequest> requests;
  for (auto& [times, record] : records) {
    record.deadline = times.first;
    requests.push_back(MakeFeedRecordRequest(
        {.writer_id = engine.runtime.GenerateRandom(), .recovery_time = times.second}, record));
  }
  return RunInParallel(engine.runtime, requests.size(), kFeedRequestConcurrency, [&](size_t index) {
    return engine.scheduler.Execute(requests[index], MakeFeedFetchOptions()).status();
  });
}

// Replaces the records with `keys`, which have `names`. Returns false if it has kept them, because
// it was refused every manifest.
Result<bool> RecoverNames(EngineContext& engine, const std::vector<std::string>& keys,
                          std::vector<RecoveredName> names, RecoveryStage stage, bool has_damage) {
  RETURN_IF_ERROR(
      RunInParallel(engine.runtime, names.size(), kRecoveryConcurrency, [&](size_t index) {
        RecoverName(engine, names[index], stage);
        return engine.destruction.IsSet() ? Status(StatusCode::kCancelled, "the engine has ended")
                                          : Status();
      }));
  if (!has_damage && !names.empty() && std::ranges::all_of(names, IsRefusedName)) {
    // A process with a key continues, so that one database without its key stops no feed.
    const Status& refusal = names.front().read_status;
    if (engine.options.keys || refusal.code() != StatusCode::kUnsupported) return false;
    return refusal.AddContext(
        "the change feed needs the manifests that a crashed process had open");
  }
  RETURN_IF_ERROR(StoreRecoveredNames(engine, std::move(names), stage));
  RETURN_IF_ERROR(DeleteFeedObjects(engine, keys));
  return true;
}

// Returns whether it has replaced the records with `keys`, whose changes must be in the log, or
// another process is reporting their names.
Result<bool> RecoverRecords(EngineContext& engine, const std::vector<std::string>& keys,
                            RecoveryStage stage) {
  Status damage;
  ASSIGN_OR_RETURN(std::vector<RecoveredName> names, ReadOpenNames(engine, keys, damage));
  const bool is_reporting = stage == RecoveryStage::kReporting;
  const std::string claim_key(is_reporting ? kReportingClaimKey : kSettlementClaimKey);
  const bool needs_claim = names.size() > kMaxUnclaimedNameCount;
  if (needs_claim) {
    ASSIGN_OR_RETURN(
        const bool has_claim,
        TryClaimCollection(engine, claim_key,
                           is_reporting ? kReportingClaimLifetime : kSettlementClaimLifetime));
    if (!has_claim && !is_reporting) return false;
    if (!has_claim) {
      std::ignore = engine.shutdown.SleepFor(kClaimPollInterval);
      return true;
    }
  }
  if (!damage.ok()) {
    ASSIGN_OR_RETURN(StoredFeedHead stored, ReadFeedHead(engine));
    RecordFeedGap(engine, stored.head, damage);
    RETURN_IF_ERROR(WriteFeedHead(engine.scheduler, stored));
  }
  Result<bool> are_replaced = RecoverNames(engine, keys, std::move(names), stage, !damage.ok());
  if (needs_claim) RETURN_IF_ERROR(DeleteFeedObjects(engine, {claim_key}));
  return are_replaced;
}

using RecoveryResults = std::vector<Future<Result<bool>>>;

// A stage that is running in this process leaves further records to a later call.
RecoveryResults StartDueRecoveries(EngineContext& engine,
                                   const std::vector<ListedFeedRecord>& records, uint64_t now) {
  std::map<RecoveryStage, std::vector<std::string>> due_keys;
  for (const ListedFeedRecord& record : records) {
    if (!IsRecoveryDue(engine, record, now)) continue;
    due_keys[record.key.sequence == 0 ? RecoveryStage::kSettlement : RecoveryStage::kReporting]
        .push_back(record.text);
  }
  RecoveryResults results;
  for (auto& [stage, keys] : due_keys) {
    auto& task =
        stage == RecoveryStage::kReporting ? engine.feed_reporting : engine.feed_settlement;
    results.push_back(task.StartOrJoin(
        std::bind_front(RecoverRecords, std::ref(engine), std::move(keys), stage)));
  }
  return results;
}

// Returns whether one of the recoveries has replaced its records, or still runs at `end_time`.
Result<bool> WaitForRecoveries(const RecoveryResults& results, TimePoint end_time) {
  bool has_more = false;
  for (const Future<Result<bool>>& result : results) {
    ASSIGN_OR_RETURN(const bool is_incomplete,
                     result.WaitUntil(end_time) ? result.WaitForValue() : Result<bool>(true));
    has_more |= is_incomplete;
  }
  return has_more;
}

// The changes of `records` must be in the log.
Status DeleteClosedRecords(EngineContext& engine, const std::vector<ListedFeedRecord>& records,
                           CollectorKind kind, TimePoint end_time) {
  std::vector<std::string> unneeded_keys;
  std::vector<std::string> final_keys;
  for (const ListedFeedRecord& record : records) {
    if (record.has_open_names) continue;
    const bool is_final = record.key.is_complete && record.key.recovery_time == 0;
    (is_final ? final_keys : unneeded_keys).push_back(record.text);
  }
  if (unneeded_keys.empty() && final_keys.empty()) return {};
  const auto delete_records = [&engine, unneeded_keys, final_keys,
                               is_deferrable = kind == CollectorKind::kNode]() -> Status {
    // In the other order, the next collector would recover the names that a final record closes.
    RETURN_IF_ERROR(DeleteFeedObjects(engine, unneeded_keys, is_deferrable));
    return DeleteFeedObjects(engine, final_keys, is_deferrable);
  };
  if (kind != CollectorKind::kReader) return delete_records();
  const Future<Status> result = engine.feed_deletion.StartOrJoin(delete_records);
  // A program's exit would cancel them. A node's next collection repeats those that fail.
  return !engine.IsNode() && result.WaitUntil(end_time) ? result.WaitForValue() : Status();
}

// Returns whether a recovery has stored records that are not collected yet, or can still do so.
Result<bool> CollectListedRecords(EngineContext& engine, StoredFeedHead& stored, CollectorKind kind,
                                  TimePoint end_time) {
  ASSIGN_OR_RETURN(const auto records, ListFeedRecords(engine.scheduler));
  // Writers renew their records while a backlog is read, so only this time tells which are due.
  const uint64_t now = engine.GetUnixMilliseconds();
  RETURN_IF_ERROR(AppendRecords(engine, stored, records, kind == CollectorKind::kNode));
  const RecoveryResults recoveries = StartDueRecoveries(engine, records, now);
  RETURN_IF_ERROR(DeleteClosedRecords(engine, records, kind, end_time));
  return WaitForRecoveries(recoveries, end_time);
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
                                     CollectorKind kind) {
  const TimePoint end_time = engine.runtime.GetTime() + kMaxCollectionWait;
  for (int attempt_count = 1;; ++attempt_count) {
    const bool has_started_late = engine.runtime.GetTime() >= end_time;
    const Result<bool> has_more = CollectListedRecords(engine, stored, kind, end_time);
    const bool is_last_attempt = attempt_count == kMaxCollectionAttemptCount;
    const bool has_conflict = has_more.status().code() == StatusCode::kPreconditionFailed;
    if (!has_conflict) {
      RETURN_IF_ERROR(has_more);
      // Otherwise another attempt appends the records that were stored during the wait.
      if (!*has_more || has_started_late || is_last_attempt) {
        return CollectedFeed{std::move(stored.head), *has_more};
      }
    }
    // The store would also throttle the next write, so the other collector's new head is returned.
    const bool was_throttled = stored.was_write_throttled;
    ASSIGN_OR_RETURN(stored, ReadFeedHead(engine));
    if (has_conflict && stored.is_stored &&
        (is_last_attempt || was_throttled || engine.runtime.GetTime() >= end_time)) {
      return CollectedFeed{std::move(stored.head), !was_throttled};
    }
    if (is_last_attempt) {
      return MakeError(StatusCode::kUnavailable, "cannot replace the object {:?}", kFeedHeadKey);
    }
  }
}

Status MaintainChangeFeed(EngineContext& engine, bool is_deferrable) {
  if (!engine.store_format.GetFeatures().has_change_feed) return {};
  CollectedFeed feed;
  do {
    RETURN_IF_ERROR(CheckForShutdown(engine, is_deferrable));
    ASSIGN_OR_RETURN(StoredFeedHead stored, ReadFeedHead(engine));
    ASSIGN_OR_RETURN(
        feed, CollectChanges(engine, std::move(stored),
                             is_deferrable ? CollectorKind::kNode : CollectorKind::kProgram));
  } while (feed.has_more && is_deferrable);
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
  ASSIGN_OR_RETURN(const bool has_claim,
                   TryClaimCollection(engine, kCollectionClaimKey, kCollectionClaimLifetime));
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
