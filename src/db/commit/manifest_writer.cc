#include "db/commit/manifest_writer.h"

#include <algorithm>
#include <deque>

#include "db/commit/cleanup_markers.h"
#include "db/commit/time_barrier.h"
#include "db/manifest/catalog_markers.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/manifest_transition.h"
#include "fetch/retry_policy.h"
#include "format/keys.h"
#include "keys/key_ring_cache.h"
#include "util/backoff.h"
#include "util/exceptions.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr Backoff kManifestWriteBackoff{std::chrono::milliseconds(25), std::chrono::seconds(1)};
// The timeout of an attempt grows to this multiple, so that a slow store still makes progress.
constexpr int kMaxTimeoutFactor = 8;
// After this multiple of the first timeout without a result, the next attempt starts.
constexpr int kMaxAttemptIntervalFactor = 2;

// The attempts of one manifest write. They can overlap, so an attempt that gets no reply does not
// delay the write for its whole timeout, and one that gets a late reply still ends it. The
// destructor cancels those in flight. Not thread-safe.
class ManifestAttempts {
 public:
  ManifestAttempts(FetchScheduler& scheduler, const StoreRequest& request, Duration max_interval)
      : scheduler_(scheduler),
        request_(request),
        max_interval_(max_interval + ComputeTimeoutExtension(request.body.size())) {
    results_->condition = scheduler.GetRuntime().CreateCondition();
  }
  ManifestAttempts(const ManifestAttempts&) = delete;
  ManifestAttempts& operator=(const ManifestAttempts&) = delete;
  ~ManifestAttempts() {
    if (result_count_ == fetch_ids_.size()) return;
    for (const FetchId fetch_id : fetch_ids_) scheduler_.Cancel(fetch_id);
  }

  // Starts an attempt, and returns the next result of any attempt. Returns kUnavailable if none
  // arrives within `max_interval`.
  Result<StoreResponse> SendAttempt(const FetchOptions& options) {
    fetch_ids_.push_back(
        scheduler_.Submit(request_, options, [results = results_](Result<StoreResponse> result) {
          const MutexLock lock(results->mutex);
          results->queue.push_back(std::move(result));
          results->condition->NotifyAll();
        }));
    Results& results = *results_;
    MutexLock lock(results.mutex);
    if (!results.condition->WaitUntil(
            lock, scheduler_.GetRuntime().GetTime() + max_interval_,
            [&]() REQUIRES(results.mutex) { return !results.queue.empty(); })) {
      return MakeError(StatusCode::kUnavailable, "the store gave no reply within {:.0f} ms",
                       ToMilliseconds(max_interval_));
    }
    Result<StoreResponse> result = std::move(results.queue.front());
    results.queue.pop_front();
    ++result_count_;
    return result;
  }

 private:
  struct Results {
    Mutex mutex;
    std::unique_ptr<Condition> condition;
    std::deque<Result<StoreResponse>> queue GUARDED_BY(mutex);
  };

  FetchScheduler& scheduler_;
  const StoreRequest& request_;
  const Duration max_interval_;
  const std::shared_ptr<Results> results_ = std::make_shared<Results>();
  std::vector<FetchId> fetch_ids_;
  size_t result_count_ = 0;
};

bool MayStillApply(const Status& status) {
  switch (status.code()) {
    case StatusCode::kPreconditionFailed:
    case StatusCode::kPermissionDenied:
    case StatusCode::kInvalidArgument:
    case StatusCode::kNotFound:
    case StatusCode::kOverloaded:
      return false;
    default:
      return true;
  }
}

// Such a write was not sent. Its code proves nothing, since a reply with status 501 has the same.
bool IsLostRingError(const Status& status, std::string_view database_name) {
  return status.message().ends_with(MakeLostRingError(database_name).message());
}

Status MakeUnknownError(const Manifest& sent, std::string_view cause) {
  return MakeError(StatusCode::kCommitUnknown,
                   "version {} of database {:?} may or may not be saved: {}", sent.version(),
                   sent.database_name(), cause);
}

// Returns nullopt if the write can still apply, or if the manifest could not be read.
std::optional<WriteOutcome> ResolveRefusal(EngineContext& engine, const StoredManifest& base,
                                           const Manifest& sent, bool may_have_applied) {
  const Result<ManifestPointer> current =
      ReadManifest(engine.scheduler, sent.database_name(), Priority::kControl);
  if (!current.ok()) {
    const StatusCode code = current.status().code();
    if (code != StatusCode::kCorrupt && code != StatusCode::kUnsupported) return std::nullopt;
    return WriteOutcome{MakeUnknownError(sent, current.status().message())};
  }
  if ((*current)->etag == base.etag) return std::nullopt;
  if (!ContinuesOrigin(base.manifest, (*current)->manifest) ||
      (*current)->manifest.version() <= base.manifest.version()) {
    return WriteOutcome{
        may_have_applied
            ? MakeUnknownError(sent, "the store lost the manifest")
            : MakeError(StatusCode::kFenced,
                        "the store lost the manifest of database {:?}; the commit was refused",
                        sent.database_name()),
        *current};
  }
  if ((*current)->manifest.commit_id() == sent.commit_id()) return WriteOutcome{*current};
  const Status status = ResolveOutcome(sent, (*current)->manifest);
  if (!status.ok()) return WriteOutcome{status, *current};
  return WriteOutcome{std::make_shared<StoredManifest>(StoredManifest{sent}), *current};
}

// Returns nullopt if the feed does not report this write.
std::optional<DatabaseChange> DescribeChange(const Manifest& base, const Manifest& next,
                                             ChangeKind kind) {
  if (next.state_id() == base.state_id()) return std::nullopt;
  return DatabaseChange{next.database_name(), next.state_version(),
                        next.state() == Manifest::LIVE ? kind : ChangeKind::kDelete,
                        next.state_time()};
}

// Like a manifest write, it continues until the store has given a definite reply.
Status WaitUntilOpen(EngineContext& engine, ChangeRecorder::PendingChange& change) {
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = change.WaitUntilOpen(engine.options.limits.write_attempt_timeout);
    if (status.ok()) return status;
    if (engine.lease) engine.lease->ReportFailedWrite();
    const Duration delay =
        kManifestWriteBackoff.ComputeDelay(attempt_count, engine.runtime.GenerateRandom());
    if (!IsTransientError(status.code()) || !engine.destruction.SleepFor(delay)) return status;
  }
}

// Reports and fences `created` if a finalization has started while it was in flight, since the
// listing of that finalization can lack it.
Status FinalizeCreatedManifest(EngineContext& engine, const StoredManifest& created,
                               const std::optional<DatabaseChange>& description) {
  RETURN_IF_ERROR(engine.store_format.RefreshFormat());
  if (!engine.store_format.GetFeatures().has_change_feed) return {};
  if (description) {
    ChangeRecorder::PendingChange change(engine.change_recorder, *description,
                                         created.manifest.write_time());
    RETURN_IF_ERROR(WaitUntilOpen(engine, change));
    change.Finish(/*is_saved=*/true);
  }
  const Status status = WriteBarrier(engine, created).status();
  return status.code() == StatusCode::kPreconditionFailed ? Status() : status;
}

WriteOutcome SendManifest(EngineContext& engine, const StoredManifest& base, Manifest next,
                          const StoreRequest& request, const std::shared_ptr<QueryTrace>& trace) {
  const Duration first_timeout = engine.options.limits.write_attempt_timeout;
  FetchOptions options{.context = {Priority::kControl, trace, "commit"},
                       .tenant = next.database_name(),
                       .should_retry = false,
                       .timeout = first_timeout};
  ManifestAttempts attempts(engine.scheduler, request, kMaxAttemptIntervalFactor * first_timeout);
  bool may_have_applied = false;
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<StoreResponse> response = attempts.SendAttempt(options);
    if (response.ok()) {
      if (engine.lease) engine.lease->ReportSavedWrite();
      if (auto key = FindUnneededCatalogMarker(base.manifest.state(), next)) {
        StartMarkerDeletion(engine, *std::move(key));
      }
      return {DescribeSavedManifest(engine, std::move(next), request, *response)};
    }
    const bool is_ring_lost = IsLostRingError(response.status(), next.database_name());
    if (is_ring_lost && !may_have_applied) return {response.status()};
    // The lost key ring of one database is no failure of the node's writes.
    if (engine.lease && response.status().code() != StatusCode::kPreconditionFailed &&
        !is_ring_lost) {
      engine.lease->ReportFailedWrite();
    }
    if (response.status().code() == StatusCode::kPreconditionFailed) {
      if (auto outcome = ResolveRefusal(engine, base, next, may_have_applied)) return *outcome;
      may_have_applied = true;
    } else if (MayStillApply(response.status())) {
      may_have_applied = true;
    } else if (!may_have_applied) {
      return {response.status()};
    }
    const Duration delay =
        kManifestWriteBackoff.ComputeDelay(attempt_count, engine.runtime.GenerateRandom());
    if (!engine.destruction.SleepFor(delay)) {
      return {MakeUnknownError(next, response.status().message())};
    }
    // An outage is no sign of a slow store, and a longer timeout would outlast it.
    if (engine.lease && engine.lease->IsStoreUnreachable() && !engine.lease->IsStoreReplying())
      continue;
    options.timeout = std::min(2 * options.timeout, kMaxTimeoutFactor * first_timeout);
  }
}

}  // namespace

Status ResolveOutcome(const Manifest& sent, const Manifest& current) {
  uint64_t last_commit_id = current.commit_id();
  if (current.epoch() > sent.epoch()) {
    const uint64_t history_index = current.epoch() - sent.epoch() - 1;
    if (history_index >= static_cast<uint64_t>(current.history_size())) {
      return MakeUnknownError(sent, "the manifest's history no longer includes its epoch");
    }
    last_commit_id = current.history(static_cast<int>(history_index));
  }
  if (last_commit_id == sent.commit_id()) return {};
  return MakeError(StatusCode::kFenced,
                   "another writer changed database {:?} (now epoch {}); the commit was refused",
                   sent.database_name(), current.epoch());
}

Result<StoreRequest> CreateManifestRequest(const StoredManifest& base, const Manifest& next,
                                           StoreFeatures features) {
  const uint32_t format_version =
      std::max(base.format_version, GetRequiredManifestVersion(features));
  ASSIGN_OR_RETURN(std::string bytes, EncodeManifest(next, format_version));
  return StoreRequest{.method = StoreMethod::kPut,
                      .key = GetManifestKey(next.database_name()),
                      .if_match = base.etag,
                      .if_none_match = base.etag.empty() ? "*" : "",
                      .body = Bytes(std::move(bytes))};
}

ManifestPointer DescribeSavedManifest(const EngineContext& engine, Manifest saved,
                                      const StoreRequest& request, const StoreResponse& response) {
  return std::make_shared<StoredManifest>(
      StoredManifest{.manifest = std::move(saved),
                     .etag = response.etag,
                     .size = request.body.size(),
                     .format_version = GetManifestFormatVersion(request.body.view()),
                     .save_time = ReadClocks(engine.scheduler).store_time});
}

WriteOutcome WriteManifest(EngineContext& engine, const StoredManifest& base, Manifest next,
                           ChangeKind kind, const std::shared_ptr<QueryTrace>& trace) {
  std::optional<StoreRequest> request;
  std::optional<ChangeRecorder::PendingChange> change;
  std::optional<DatabaseChange> description;
  bool is_finalized = false;
  // A finalization fences every manifest that it lists, so only a creation can miss it.
  const bool is_creation = base.manifest.state() == Manifest::ABSENT;
  // The caller must assume that an exception has followed the send.
  Status preparation = CatchExceptions([&]() -> Status {
    if (Status status = ValidateTransition(base.manifest, next, kind); !status.ok()) {
      GetLogger().error("{}", status.message());
      return status;
    }
    if (is_creation) RETURN_IF_ERROR(engine.store_format.RefreshFormat());
    ASSIGN_OR_RETURN(request, CreateManifestRequest(base, next, engine.store_format.GetFeatures()));
    // A process can learn of a finalization from the manifest, before it reads the store's format.
    is_finalized = GetManifestFormatVersion(request->body.view()) >= kNewestManifestFormatVersion;
    description = DescribeChange(base.manifest, next, kind);
    if (description && is_finalized) {
      change.emplace(engine.change_recorder, *description, next.write_time());
      RETURN_IF_ERROR(WaitUntilOpen(engine, *change));
    }
    return WriteCatalogMarker(engine.scheduler, base.manifest.state(), next,
                              {.context = {Priority::kControl, trace, "catalog marker"}});
  });
  WriteOutcome outcome = preparation.ok()
                             ? SendManifest(engine, base, std::move(next), *request, trace)
                             : WriteOutcome{std::move(preparation)};
  if (change && outcome.saved.status().code() != StatusCode::kCommitUnknown) {
    change->Finish(outcome.saved.ok());
  }
  if (is_creation && !is_finalized && outcome.saved.ok()) {
    const Status status = FinalizeCreatedManifest(engine, **outcome.saved, description);
    if (!status.ok()) {
      GetLogger().warn("if the store was finalized during the creation of {:?}, finalize again: {}",
                       (*outcome.saved)->manifest.database_name(), status.ToString());
    }
  }
  return outcome;
}

}  // namespace coldpage
