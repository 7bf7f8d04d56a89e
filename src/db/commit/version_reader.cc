#include "db/commit/version_reader.h"

#include <algorithm>
#include <utility>

#include "db/manifest/references.h"
#include "util/cancellable_wait.h"
#include "util/checksum.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

// Round 2 overlaps the manifest request, so it needs fewer copies than the boot hint.
constexpr int kMaxColdManifestCopyCount = 2;
// Covers an open, an ORM's pragmas and the first query.
constexpr Duration kHedgedWakeDuration = std::chrono::seconds(1);
// A version can expire between the read of its manifest and that of its segments.
constexpr int kMaxExpiredLoadCount = 3;

bool IsSameContent(const Content& left, const Content& right) {
  return &left == &right || (left.commit_number() == right.commit_number() &&
                             left.SerializeAsString() == right.SerializeAsString());
}

ColdStartHint GetColdStartHint(const ReadOptions& options) {
  return options.get_cold_start_hint ? options.get_cold_start_hint() : ColdStartHint();
}

DatabaseVersion MakeVersion(const Manifest& manifest, std::shared_ptr<Snapshot> snapshot) {
  return {std::move(snapshot),
          manifest.version(),
          manifest.state_id(),
          GetUniqueLineageId(manifest),
          GetTokenRevocationTime(manifest),
          ToWallTime(manifest.state_time())};
}

}  // namespace

VersionReader::VersionReader(EngineContext& engine, const std::string& database_name)
    : engine_(engine),
      database_name_(database_name),
      tracker_(std::make_shared<ManifestTracker>(engine.scheduler, database_name)),
      loader_(SnapshotLoader::Create(
          database_name, engine.scheduler, engine.cache,
          {.is_object_referenced =
               [&engine, database_name](const ObjectName& name) {
                 return IsObjectReferenced(engine.scheduler, database_name, name);
               },
           .list_used_sections = [&engine] { return engine.fleet_state->ListUsedSections(); }})) {}

std::optional<DatabaseVersion> VersionReader::ReadUnderLease() const {
  if (!engine_.lease) return std::nullopt;
  const ManifestPointer latest = tracker_->GetLatest();
  const MutexLock lock(mutex_);
  if (!latest || !loaded_.snapshot) return std::nullopt;
  const Manifest& manifest = loaded_.stored->manifest;
  if (tracker_->IsLatestLost() || !ContinuesOrigin(manifest, latest->manifest)) return std::nullopt;
  const auto released = released_epochs_.find(manifest.origin_id());
  if (manifest.version() < latest->manifest.version() ||
      (released != released_epochs_.end() && manifest.epoch() <= released->second) ||
      !engine_.lease->IsValid(manifest.owner().id())) {
    return std::nullopt;
  }
  return MakeVersion(manifest, loaded_.snapshot);
}

Status VersionReader::WaitForLeaseIfThrottled() const {
  const LoadMonitor& load_monitor = engine_.scheduler.GetLoadMonitor();
  const CancellationCheck* const is_cancelled = CancellationScope::GetCurrentCheck();
  std::optional<TimePoint> deadline;
  while (engine_.lease && load_monitor.GetBottleneck() == Bottleneck::kRequestRate) {
    const ManifestPointer latest = tracker_->GetLatest();
    const uint64_t owner_id = latest ? latest->manifest.owner().id() : 0;
    if (!engine_.lease->IsUnconfirmed(owner_id)) break;
    if (is_cancelled != nullptr && (*is_cancelled)()) {
      return {StatusCode::kCancelled, "the request was stopped during a store read"};
    }
    const TimePoint now = engine_.runtime.GetTime();
    if (!deadline) deadline = now + FetchOptions().timeout;
    if (now >= *deadline || engine_.is_isolated || engine_.shutdown.IsSet()) {
      return MakeError(StatusCode::kUnavailable,
                       "the store throttles requests, so this node cannot confirm that it still "
                       "owns database {:?}",
                       database_name_);
    }
    engine_.lease->WaitForConfirmation(owner_id, now + kCancellationCheckInterval);
  }
  return {};
}

int VersionReader::ChooseManifestCopyCount(const ReadOptions& options, bool is_cold_load,
                                           bool starts_takeover) const {
  // Until its takeover is saved, a node's later statements wait for the manifest too.
  const bool is_critical = (options.hedges_manifest_reads || starts_takeover) &&
                           engine_.runtime.GetTime() < wake_end_time_.load();
  if (!is_critical && !is_cold_load) return 1;
  const int copy_count = engine_.scheduler.ChooseCopyCount(
      {.priority = options.context.priority, .is_last_round = false});
  return is_critical ? copy_count : std::min(kMaxColdManifestCopyCount, copy_count);
}

void VersionReader::PendingRead::SetManifest(Result<ManifestPointer> stored) const {
  manifest.SetValue(std::move(stored));
  hint.SetValue(std::nullopt);
}

Result<DatabaseVersion> VersionReader::ReadValidated(const ReadOptions& options, Task on_manifest,
                                                     const PreloadCallback& on_preload) {
  ++engine_.counters.validated_read_count;
  const PendingRead read{Future<Result<ManifestPointer>>(engine_.runtime),
                         Future<std::optional<Content>>(engine_.runtime)};
  MutexLock lock(mutex_);
  std::shared_ptr<Snapshot> candidate = loaded_.snapshot;
  if (hint_content_) read.hint.SetValue(hint_content_);
  const auto position = pending_reads_.insert(pending_reads_.end(), read);
  lock.unlock();
  const bool is_cold_load = !candidate && !is_cold_load_running_.exchange(true);
  const auto end_read = [&](VersionReader* self) {
    const MutexLock end_lock(self->mutex_);
    self->pending_reads_.erase(position);
    if (self->pending_reads_.empty()) self->hint_content_.reset();
    if (is_cold_load) self->is_cold_load_running_ = false;
  };
  const std::unique_ptr<VersionReader, decltype(end_read)> read_scope(this, end_read);

  if (is_cold_load) wake_end_time_ = engine_.runtime.GetTime() + kHedgedWakeDuration;
  const int copy_count = ChooseManifestCopyCount(options, is_cold_load, on_manifest != nullptr);
  tracker_->StartRead({.context = options.context, .copy_count = copy_count},
                      [read, on_manifest = std::move(on_manifest)](Result<ManifestPointer> stored) {
                        if (stored.ok() && on_manifest) LogExceptions(on_manifest);
                        read.SetManifest(std::move(stored));
                      });
  const ManifestPointer preloaded = is_cold_load ? OpenPreloadFile(options) : nullptr;
  if (preloaded && on_preload) on_preload(preloaded);
  if (preloaded) SetHintContent(preloaded->manifest.content());
  const bool is_cold = !candidate;
  if (is_cold) candidate = LoadHintSnapshot(options, read, is_cold_load && !preloaded);
  const bool is_prefetched = candidate && options.prefetch && !read.manifest.IsReady();
  if (is_prefetched) options.prefetch(candidate);
  RETURN_IF_ERROR(WaitUnlessCancelled(engine_.runtime, read.manifest));
  const Result<ManifestPointer>& stored = read.manifest.WaitForValue();
  if (preloaded && stored.ok()) ReplaceStalePreload(options, *preloaded, **stored);
  Result<DatabaseVersion> version = LoadVersion(stored, candidate, options.context);
  // Round 2 must wait neither for SQLite's schema parse, nor for the round of an outdated hint.
  if (is_cold && options.prefetch && version.ok() &&
      !(is_prefetched && IsSameContent(version->snapshot->GetContent(), candidate->GetContent()))) {
    options.prefetch(version->snapshot);
  }
  return version;
}

ManifestPointer VersionReader::OpenPreloadFile(const ReadOptions& options) {
  const std::shared_ptr<PreloadStore>& store = engine_.preload_store;
  const uint64_t database_id = ComputeChecksum(database_name_);
  std::optional<PreloadIndex> index = store ? store->ReadIndex(database_id) : std::nullopt;
  if (!index) return nullptr;
  const Bytes bytes = store->ReadBlob(database_id, *index, index->manifest_checksum);
  const Result<ManifestPointer> preloaded = DecodeStoredManifest(bytes.view(), database_name_);
  if (!preloaded.ok()) return nullptr;
  loader_->UsePreloadFile(store, *std::move(index), (*preloaded)->manifest.content(),
                          GetColdStartHint(options));
  ++engine_.counters.cold_load_count;
  ++engine_.counters.preloaded_wake_count;
  return *preloaded;
}

void VersionReader::ReplaceStalePreload(const ReadOptions& options, const StoredManifest& preloaded,
                                        const StoredManifest& stored) {
  const Content& content = stored.manifest.content();
  if (!content.has_boot() ||
      content.boot().checksum() == preloaded.manifest.content().boot().checksum()) {
    return;
  }
  ++engine_.counters.stale_preload_count;
  engine_.preload_store->EraseDatabases({ComputeChecksum(database_name_)});
  loader_->StartColdLoad(GetColdStartHint(options), options.context,
                         [](const std::optional<Content>&) {});
}

void VersionReader::CompleteReadsUnderLease() {
  MutexLock lock(mutex_);
  // The lease must be valid after these reads began.
  const std::list<PendingRead> reads = pending_reads_;
  lock.unlock();
  if (!ReadUnderLease()) return;
  for (const PendingRead& read : reads) read.SetManifest(tracker_->GetLatest());
}

void VersionReader::SetHintContent(std::optional<Content> content) {
  const MutexLock lock(mutex_);
  for (const PendingRead& read : pending_reads_) read.hint.SetValue(content);
  if (!pending_reads_.empty()) hint_content_ = std::move(content);
}

std::shared_ptr<Snapshot> VersionReader::LoadHintSnapshot(const ReadOptions& options,
                                                          const PendingRead& read,
                                                          bool starts_cold_load) {
  if (starts_cold_load) {
    ++engine_.counters.cold_load_count;
    loader_->StartColdLoad(GetColdStartHint(options), options.context,
                           [reader = weak_from_this()](std::optional<Content> content) {
                             if (const auto self = reader.lock())
                               self->SetHintContent(std::move(content));
                           });
  } else if (!read.hint.IsReady()) {
    loader_->ExtendColdLoad(GetColdStartHint(options), options.context);
  }
  if (!options.prefetch || !WaitUnlessCancelled(engine_.runtime, read.hint).ok()) return nullptr;
  const std::optional<Content>& content = read.hint.WaitForValue();
  if (!content) return nullptr;
  Result<std::shared_ptr<Snapshot>> snapshot = loader_->LoadSnapshot(*content, options.context);
  return snapshot.ok() ? *std::move(snapshot) : nullptr;
}

Result<DatabaseVersion> VersionReader::LoadVersion(Result<ManifestPointer> stored,
                                                   std::shared_ptr<Snapshot> candidate,
                                                   const FetchContext& context) {
  for (int load_count = 1;; ++load_count) {
    RETURN_IF_ERROR(stored);
    RETURN_IF_ERROR(CheckIsLive((*stored)->manifest));
    Result<std::shared_ptr<Snapshot>> snapshot =
        LoadSnapshot(*stored, context, std::exchange(candidate, nullptr));
    if (snapshot.ok()) return MakeVersion((*stored)->manifest, *std::move(snapshot));
    if (snapshot.status().code() != StatusCode::kSnapshotExpired ||
        load_count == kMaxExpiredLoadCount) {
      return snapshot.status();
    }
    stored = tracker_->Refresh(context);
  }
}

Result<std::shared_ptr<Snapshot>> VersionReader::LoadSnapshot(const ManifestPointer& stored,
                                                              const FetchContext& context,
                                                              std::shared_ptr<Snapshot> candidate) {
  {
    const MutexLock lock(mutex_);
    if (loaded_.snapshot && loaded_.stored->etag == stored->etag) return loaded_.snapshot;
    if (!candidate) candidate = loaded_.snapshot;
  }
  const Content& content = stored->manifest.content();
  if (!candidate || !IsSameContent(candidate->GetContent(), content)) {
    ASSIGN_OR_RETURN(candidate, loader_->LoadSnapshot(content, context));
  }
  InstallVersion(stored, candidate);
  return candidate;
}

std::shared_ptr<Snapshot> VersionReader::GetLoadedSnapshot() const {
  const MutexLock lock(mutex_);
  return loaded_.snapshot;
}

bool VersionReader::IsLatestLoaded() const {
  const MutexLock lock(mutex_);
  return loaded_.stored && loaded_.stored->etag == tracker_->GetLatest()->etag;
}

void VersionReader::ReleaseSnapshot() {
  std::shared_ptr<Snapshot> released;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  released.swap(loaded_.snapshot);
}

std::optional<DatabaseVersion> VersionReader::RestoreAndReadUnderLease(
    const FetchContext& context) {
  if (std::optional<DatabaseVersion> version = ReadUnderLease()) return version;
  MutexLock lock(mutex_);
  const ManifestPointer stored = loaded_.snapshot ? nullptr : loaded_.stored;
  lock.unlock();
  const bool is_restored = stored && loader_->HasCachedSegments(stored->manifest.content()) &&
                           LoadSnapshot(stored, context).ok();
  return is_restored ? ReadUnderLease() : std::nullopt;
}

void VersionReader::InstallVersion(const ManifestPointer& stored,
                                   std::shared_ptr<Snapshot> snapshot) {
  LoadedVersion replaced;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  tracker_->Install(stored);
  if (!ContinuesOrigin(tracker_->GetLatest()->manifest, stored->manifest)) return;
  const uint64_t min_version =
      loaded_.stored && ContinuesOrigin(loaded_.stored->manifest, stored->manifest)
          ? loaded_.stored->manifest.version() + (loaded_.snapshot ? 1 : 0)
          : 0;
  if (snapshot && stored->manifest.version() >= min_version) {
    replaced = std::exchange(loaded_, {stored, std::move(snapshot)});
  }
}

bool VersionReader::WithdrawUnpublishedStop(const Manifest& latest) {
  const MutexLock lock(mutex_);
  const auto released = released_epochs_.find(latest.origin_id());
  if (released == released_epochs_.end() || released->second < latest.epoch()) return false;
  released->second = latest.epoch();
  return true;
}

void VersionReader::StopLeaseReads(uint64_t origin_id, uint64_t epoch) {
  const MutexLock lock(mutex_);
  uint64_t& released_epoch = released_epochs_[origin_id];
  released_epoch = std::max(released_epoch, epoch);
}

}  // namespace coldpage
