#include "db/engine/index_preloader.h"

#include <fcntl.h>

#include <fstream>

#include "snapshot/preload_builder.h"
#include "util/checksum.h"
#include "util/checksummed_payload.h"
#include "util/file_io.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr Duration kPreloadPassInterval = std::chrono::seconds(2);
// A large fleet reads the change log less often, unless changes arrive fast enough to overflow it.
constexpr size_t kMinLargeFleetMemberCount = 50;
constexpr Duration kSlowChangePollInterval = std::chrono::seconds(7);
constexpr uint64_t kMaxSlowPollChangeCount = 64;
// A cancelled job starts again, so that of a large database might never end on a node that is often
// busy. After this many cancellations, load only delays its requests.
constexpr uint8_t kMaxPreloadInterruptionCount = 2;
constexpr size_t kPreloadConcurrency = 16;
// The file of a database is updated once it has been idle for this many boot hint delays.
constexpr int kPreloadIdleDelayFactor = 10;
constexpr Duration kUsedSectionInterval = std::chrono::seconds(30);

}  // namespace

IndexPreloader::IndexPreloader(EngineContext& engine, DatabaseRegistry& registry,
                               OwnerValidator& owner_validator)
    : engine_(engine),
      registry_(registry),
      owner_validator_(owner_validator),
      store_(*engine.preload_store),
      table_(engine.options.lease->node_id, engine.options.cache.disk_bytes) {}

void IndexPreloader::StartPassesIfDue() {
  const TimePoint now = engine_.runtime.GetTime();
  if (now < next_pass_time_.load()) return;
  next_pass_time_ = kNoDeadline;
  engine_.tasks.AddTask();
  const auto finish_task = [this, now] {
    next_pass_time_ = now + kPreloadPassInterval;
    engine_.tasks.FinishTask();
  };
  const bool is_spawned = engine_.runtime.TrySpawn([this, finish_task] {
    LogExceptions([this] { RunPasses(); });
    finish_task();
  });
  if (!is_spawned) finish_task();
}

void IndexPreloader::RunPasses() {
  const FifoSemaphore::Permit lock = pass_lock_.Acquire(Duration::max());
  while (!engine_.shutdown.IsSet() && engine_.runtime.GetTime() >= stop_end_time_.load()) {
    const Result<bool> should_continue = RunPass();
    if (!should_continue.ok()) {
      GetLogger().debug("index preload is delayed: {}", should_continue.status().ToString());
    }
    if (!should_continue.ok() || !*should_continue) return;
  }
}

void IndexPreloader::StopPreload(Duration duration) {
  const TimePoint now = engine_.runtime.GetTime();
  stop_end_time_ = std::max(stop_end_time_.load(), now + std::min(duration, kNoDeadline - now));
  const FifoSemaphore::Permit pass_lock = pass_lock_.Acquire(Duration::max());
  store_.Clear();
  engine_.cache->ReserveDiskBytes(0);
  const MutexLock lock(mutex_);
  progress_.loaded_count = 0;
  completed_start_count_ = 0;
}

void IndexPreloader::StartPreload() {
  ++start_count_;
  stop_end_time_ = TimePoint::min();
}

PreloadStats IndexPreloader::GetStats() const {
  const MutexLock lock(mutex_);
  return {.is_stopped = engine_.runtime.GetTime() < stop_end_time_.load(),
          .is_complete = completed_start_count_ == start_count_,
          .progress = progress_,
          .disk_bytes = store_.GetUsedBytes()};
}

bool IndexPreloader::CanRunJobs(PreloadJob::Kind kind) const {
  // Nothing is loaded until all databases are ranked, and their manifests need no bandwidth.
  const auto max_state =
      kind == PreloadJob::Kind::kReadUseTime ? LoadState::kBusy : LoadState::kIdle;
  return engine_.scheduler.GetLoadMonitor().GetState() <= max_state && !engine_.shutdown.IsSet() &&
         engine_.runtime.GetTime() >= stop_end_time_.load();
}

Result<bool> IndexPreloader::RunPass() {
  const std::vector<std::string> member_ids = engine_.options.lease->list_member_ids();
  // A node that does not serve keeps its files as they are.
  if (std::ranges::count(member_ids, engine_.options.lease->node_id) == 0) return false;
  for (const std::string& name : table_.SetMembers(member_ids))
    engine_.change_log.RecordChange(name);
  if (!next_sequence_) LoadState();

  const uint64_t start_count = start_count_;
  const bool is_started = start_count != applied_start_count_;
  // On average one node of the fleet appends them in each interval.
  const bool appends_pending_changes =
      is_started || engine_.runtime.GenerateRandom() % member_ids.size() == 0;
  if (appends_pending_changes || member_ids.size() < kMinLargeFleetMemberCount ||
      engine_.runtime.GetTime() >= next_change_poll_time_) {
    RETURN_IF_ERROR(ApplyChanges(appends_pending_changes));
  }
  applied_start_count_ = start_count;
  if (is_started || engine_.runtime.GetTime() >= next_section_refresh_time_) {
    used_section_names_ = engine_.fleet_state->ListUsedSections();
    used_section_checksum_ = ComputeChecksum(fmt::to_string(fmt::join(used_section_names_, "/")));
    next_section_refresh_time_ = engine_.runtime.GetTime() + kUsedSectionInterval;
  }
  RETURN_IF_ERROR(ScanDirectoryIfDue());
  const DatabaseIdSet active_ids = CheckOpenDatabases();

  std::tuple inputs(table_.GetChangeCount(), store_.GetUsedBytes(), used_section_checksum_,
                    active_ids);
  std::optional<PreloadPlan> plan;
  if (inputs != plan_inputs_) {
    plan = table_.MakePlan(store_, active_ids, used_section_checksum_);
    if (plan->jobs.empty()) plan_inputs_ = std::move(inputs);
    store_.EraseDatabases(plan->evicted_ids);
    engine_.cache->ReserveDiskBytes(store_.GetUsedBytes());
  }
  if (plan || saved_sequence_ != next_sequence_) SaveState();
  {
    const MutexLock lock(mutex_);
    if (plan) progress_ = plan->progress;
    const bool is_scanned = engine_.runtime.GetTime() < next_scan_time_;
    completed_start_count_ = is_scanned && progress_.pending_count == 0 ? start_count : 0;
  }
  return plan && !plan->jobs.empty() && CanRunJobs(plan->jobs.front().kind) &&
         RunJobs(std::move(plan->jobs));
}

Status IndexPreloader::ApplyChanges(bool appends_pending_changes) {
  if (appends_pending_changes) RETURN_IF_ERROR(engine_.change_log.AppendPendingChanges());
  RETURN_IF_ERROR(owner_validator_.ReadChanges(changes_));
  uint64_t sequence = next_sequence_.value_or(UINT64_MAX);
  const bool has_few_changes = changes_.GetEndSequence() - sequence <= kMaxSlowPollChangeCount;
  next_change_poll_time_ =
      engine_.runtime.GetTime() + (has_few_changes ? kSlowChangePollInterval : Duration::zero());
  if (sequence < changes_.first_sequence || sequence > changes_.GetEndSequence()) {
    table_.MarkFilesStale(store_);
    scan_.reset();
    next_scan_time_ = TimePoint::min();
    sequence = changes_.GetEndSequence();
  }
  for (; sequence < changes_.GetEndSequence(); ++sequence) {
    const std::string& name = changes_.database_names[sequence - changes_.first_sequence];
    table_.MarkStale(name, engine_.GetUnixMilliseconds());
  }
  next_sequence_ = sequence;
  return {};
}

Status IndexPreloader::ScanDirectoryIfDue() {
  if (table_.NeedsScan()) {
    scan_.reset();
    next_scan_time_ = TimePoint::min();
  }
  if (engine_.runtime.GetTime() < next_scan_time_ || !CanRunJobs(PreloadJob::Kind::kReadUseTime))
    return {};
  if (!scan_) {
    scan_.emplace(engine_.scheduler, changes_);
    table_.BeginScan();
    for (const std::string& name : changes_.database_names) table_.AddName(name);
  }
  ASSIGN_OR_RETURN(const bool is_finished,
                   scan_->VisitNames([this](std::string_view name) { table_.AddName(name); }));
  if (is_finished) {
    scan_.reset();
    next_scan_time_ = engine_.runtime.GetTime() + kDirectoryLifetime;
  }
  return {};
}

DatabaseIdSet IndexPreloader::CheckOpenDatabases() {
  const TimePoint idle_since =
      engine_.runtime.GetTime() - kPreloadIdleDelayFactor * engine_.options.limits.boot_hint_delay;
  DatabaseIdSet active_ids;
  std::map<std::string, std::string> etags;
  for (const auto& database : registry_.ListDatabases()) {
    const std::string& name = database->GetName();
    const ManifestPointer latest = database->GetReader().GetTracker().GetLatest();
    if (!latest || latest->manifest.state() != Manifest::LIVE) continue;
    if (open_database_etags_[name] != latest->etag) {
      table_.MarkOpened(name, engine_.GetUnixMilliseconds());
    }
    etags[name] = latest->etag;
    if (database->GetLastUseTime() > idle_since) active_ids.insert(ComputeChecksum(name));
  }
  open_database_etags_ = std::move(etags);
  return active_ids;
}

bool IndexPreloader::RunJobs(std::vector<PreloadJob> jobs) {
  std::vector<Status> statuses(jobs.size(), Status(StatusCode::kCancelled, "not started"));
  std::atomic<uint64_t> reserved_bytes = store_.GetUsedBytes();
  std::atomic<bool> has_progressed = false;
  const Status status =
      RunInParallel(engine_.runtime, jobs.size(), kPreloadConcurrency, [&](size_t index) {
        PreloadJob& job = jobs[index];
        const uint64_t known_bytes = job.summary.required_bytes;
        if (CanRunJobs(job.kind)) {
          statuses[index] = RunJob(job, reserved_bytes);
          if (statuses[index].code() == StatusCode::kCancelled) ++job.interruption_count;
        }
        if (statuses[index].ok() || job.summary.required_bytes != known_bytes ||
            statuses[index].code() == StatusCode::kNoSuchDatabase) {
          has_progressed = true;
        }
        const bool ends_batch = IsPreloadRetryable(statuses[index]) ||
                                statuses[index].code() == StatusCode::kLimitExceeded;
        return ends_batch ? statuses[index] : Status();
      });
  for (size_t index = 0; index < jobs.size(); ++index) {
    const std::string& name = jobs[index].database_name;
    const StatusCode code = statuses[index].code();
    if (code == StatusCode::kNoSuchDatabase) {
      store_.EraseDatabases({ComputeChecksum(name)});
    } else if (code != StatusCode::kOk && code != StatusCode::kCancelled) {
      GetLogger().debug("database {} is not preloaded: {}", name, statuses[index].ToString());
    }
    table_.FinishJob(jobs[index], statuses[index]);
  }
  return has_progressed && !IsPreloadRetryable(status);
}

Result<ManifestPointer> IndexPreloader::ReadCurrentManifest(const std::string& database_name) {
  // A reference that is held during the request would prevent the database's eviction.
  if (const auto database = registry_.Find(database_name);
      database && database->GetReader().RestoreAndReadUnderLease({Priority::kOptional})) {
    return database->GetReader().GetTracker().GetLatest();
  }
  return ReadManifest(engine_.scheduler, database_name, Priority::kDeferrable);
}

Status IndexPreloader::RunJob(PreloadJob& job, std::atomic<uint64_t>& reserved_bytes) {
  const std::string& name = job.database_name;
  PreloadBuilder builder(engine_.scheduler, store_, name,
                         job.interruption_count < kMaxPreloadInterruptionCount
                             ? Priority::kOptional
                             : Priority::kDeferrable);
  ASSIGN_OR_RETURN(const ManifestPointer stored, ReadCurrentManifest(name));
  RETURN_IF_ERROR(CheckIsLive(stored->manifest));
  PreloadSummary& summary = job.summary;
  summary.use_time = std::max<uint64_t>({summary.use_time, stored->manifest.write_time(), 1});
  if (job.kind == PreloadJob::Kind::kReadUseTime) return {};

  ASSIGN_OR_RETURN(const std::string manifest_bytes, EncodeStoredManifest(*stored));
  RETURN_IF_ERROR(builder.LoadSegments(stored->manifest.content(), used_section_names_));
  summary.required_bytes = builder.EstimateFileBytes(false, manifest_bytes.size());
  summary.complete_bytes = builder.EstimateFileBytes(true, manifest_bytes.size());
  const bool is_complete = job.kind == PreloadJob::Kind::kLoadComplete;
  const uint64_t file_bytes = is_complete ? summary.complete_bytes : summary.required_bytes;
  const uint64_t previous_bytes = store_.GetFileBytes(ComputeChecksum(name));
  const uint64_t added_bytes = file_bytes - std::min(file_bytes, previous_bytes);
  if (added_bytes > 0 && (reserved_bytes += added_bytes) > table_.GetRequiredLimit()) {
    reserved_bytes -= added_bytes;
    return MakeError(StatusCode::kLimitExceeded, "{} bytes do not fit in the cache", file_bytes);
  }
  // The previous file exists until the new one is complete.
  engine_.cache->ReserveDiskBytes(reserved_bytes + previous_bytes);
  PreloadIndex index{.database_name = name, .summary = summary};
  index.summary.used_section_checksum = used_section_checksum_;
  index.summary.is_complete = is_complete;
  RETURN_IF_ERROR(builder.WriteFile(index, manifest_bytes));
  summary = index.summary;
  return {};
}

std::string IndexPreloader::GetStatePath() const {
  return engine_.options.cache.disk_directory + "/preload-state";
}

void IndexPreloader::LoadState() {
  for (const uint64_t database_id : store_.ListDatabaseIds()) {
    if (const auto index = store_.ReadIndex(database_id)) table_.AddFile(*index);
  }
  std::ifstream file(GetStatePath(), std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  ByteReader reader = OpenChecksummedPayload(bytes, 0);
  next_sequence_ = reader.ReadVarint();
  while (!reader.IsAtEnd()) table_.MarkStale(reader.ReadLengthPrefixed(), 0);
  // No log has this sequence, so every file is validated.
  if (!reader.ok()) next_sequence_ = UINT64_MAX;
}

void IndexPreloader::SaveState() {
  std::string bytes;
  AppendVarint(bytes, next_sequence_.value_or(UINT64_MAX));
  for (const std::string& name : table_.ListStaleFiles(store_)) AppendLengthPrefixed(bytes, name);
  const FileDescriptor file(
      open(GetStatePath().c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (WriteAt(file, 0, PrependChecksum(bytes, 0)).ok()) saved_sequence_ = next_sequence_;
}

}  // namespace coldpage
