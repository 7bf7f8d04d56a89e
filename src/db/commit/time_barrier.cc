#include "db/commit/time_barrier.h"

#include "db/base/store_id.h"
#include "db/commit/expired_versions.h"
#include "db/commit/manifest_writer.h"
#include "db/manifest/history_identity.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/version_selector.h"
#include "fetch/retry_policy.h"

namespace coldpage {
namespace {

// A client's clock can be slightly ahead, so such a time is awaited. A later one is refused.
constexpr uint64_t kMaxFutureMilliseconds = 1000;
// No barrier replaces a younger manifest, so a writer has this long to repeat its refused write.
constexpr uint64_t kMinManifestAgeMilliseconds = 1000;
constexpr Duration kSettlementPollInterval = std::chrono::milliseconds(100);

}  // namespace

Result<ManifestPointer> RecoverBackupCopy(EngineContext& engine, const StoredManifest& stored) {
  bool is_recovery = stored.manifest.owner().id() == kBackupOwnerId;
  // The source of a backup can have created the name after the last run.
  if (stored.manifest.state() == Manifest::ABSENT && stored.manifest.version() == 0) {
    ASSIGN_OR_RETURN(is_recovery, HasBeenBackup(engine.scheduler, engine.options.store));
  }
  if (!is_recovery) return nullptr;
  auto recovered = std::make_shared<StoredManifest>(stored);
  StartRecovery(recovered->manifest, ReadClocks(engine.scheduler).store_time,
                engine.runtime.GenerateRandom());
  return recovered;
}

Result<ManifestPointer> WriteBarrier(EngineContext& engine, const StoredManifest& base,
                                     bool restarts_replicas) {
  ASSIGN_OR_RETURN(const bool is_backup, IsUnservedBackupCopy(engine, base.manifest));
  if (is_backup) {
    return Status(StatusCode::kNotFound,
                  "the store is a backup, whose source can have later commits");
  }
  RETURN_IF_ERROR(engine.probe.WaitForResult());
  RETURN_IF_ERROR(engine.clock_calibrator.CalibrateIfNeeded());
  ASSIGN_OR_RETURN(const ManifestPointer recovered, RecoverBackupCopy(engine, base));
  const Manifest& previous = recovered ? recovered->manifest : base.manifest;
  const ClockReadings clocks = ReadClocks(engine.scheduler);
  Manifest next = previous;
  CorrectTimes(next, base.save_time, clocks);
  RecordTimeCorrection(previous, next);
  next.set_version(next.version() + 1);
  next.set_write_time(
      std::max(GetClosedTimestamp(next), clocks.ChooseTime(GetClosedTimestamp(next))));
  if (restarts_replicas) RestartReplicaHistory(next);
  RecordHistoryIdentity(previous, next);
  ASSIGN_OR_RETURN(const StoreRequest request,
                   CreateManifestRequest(base, next, engine.store_format.GetFeatures()));
  ASSIGN_OR_RETURN(const StoreResponse response,
                   engine.scheduler.Execute(
                       request, {.context = {.priority = Priority::kControl, .reason = "barrier"},
                                 .tenant = next.database_name(),
                                 .should_retry = false}));
  return DescribeSavedManifest(engine, std::move(next), request, response);
}

Result<ManifestPointer> ReadSettledManifest(EngineContext& engine, ManifestTracker& tracker,
                                            const std::string& selector,
                                            const FetchContext& context) {
  ASSIGN_OR_RETURN(ManifestPointer stored, tracker.Refresh(context));
  const int64_t parsed_time = ParseTime(selector).value_or(0);
  if (parsed_time <= 0) return OmitExpiredVersions(engine, stored);
  const auto time = static_cast<uint64_t>(parsed_time);
  const TimePoint deadline = engine.runtime.GetTime() + engine.options.limits.commit_timeout;
  for (bool is_calibrated = false;;) {
    const Manifest& manifest = stored->manifest;
    RETURN_IF_ERROR(CheckIsLive(manifest));
    const ClockReadings clocks = ReadClocks(engine.scheduler);
    const uint64_t settled_time =
        clocks.IsImplausible(GetClosedTimestamp(manifest)) ? 0 : GetClosedTimestamp(manifest);
    if (time <= settled_time) return OmitExpiredVersions(engine, stored);
    if (!std::exchange(is_calibrated, true) && engine.scheduler.GetClock().NeedsCalibration()) {
      RETURN_IF_ERROR(engine.clock_calibrator.CalibrateIfNeeded());
      // A write during the calibration can have settled the time.
      ASSIGN_OR_RETURN(stored, tracker.Refresh(context));
      continue;
    }
    const uint64_t now = ReadClocks(engine.scheduler).ChooseTime(settled_time);
    if (time > now + kMaxFutureMilliseconds) {
      return MakeError(StatusCode::kNotFound, "{:?} is in the future; the time is {}", selector,
                       FormatWallTime(ToWallTime(now)));
    }
    if (engine.runtime.GetTime() >= deadline) {
      return MakeError(StatusCode::kUnavailable,
                       "timeout while writing the manifest of database {:?} to select {:?}",
                       manifest.database_name(), selector);
    }
    if (now >= std::max(time, settled_time + kMinManifestAgeMilliseconds)) {
      Result<ManifestPointer> barrier = WriteBarrier(engine, *stored);
      if (barrier.ok()) {
        stored = *std::move(barrier);
        tracker.Install(stored);
        continue;
      }
      const Status& error = barrier.status();
      if (error.code() != StatusCode::kPreconditionFailed && !IsTransientError(error.code())) {
        return MakeError(error.code(),
                         "selecting {:?} needs a manifest write, because it is after the last one; "
                         "the number of the newest version, {}, needs none: {}",
                         selector, manifest.state_version(), error.message());
      }
    }
    engine.runtime.SleepFor(kSettlementPollInterval);
    ASSIGN_OR_RETURN(stored, tracker.Refresh(context));
  }
}

}  // namespace coldpage
