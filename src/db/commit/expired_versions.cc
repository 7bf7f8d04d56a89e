#include "db/commit/expired_versions.h"

#include "db/lease/lease_store.h"
#include "db/manifest/manifest_times.h"

namespace coldpage {
namespace {

bool IsBeforeRestoreWindow(const EngineContext& engine, const Manifest& manifest, uint64_t time) {
  Manifest recorded;
  recorded.set_extended_restore_window(manifest.extended_restore_window());
  engine.store_format.ExtendRestoreWindow(recorded);
  const uint64_t window = GetRestoreWindow(recorded, engine.options.retention);
  return time <= GetExpiryCutoff(manifest, window, ReadClocks(engine.scheduler).GetEarliest());
}

bool MayBeUnservedBackupCopy(const EngineContext& engine, const Manifest& manifest) {
  return manifest.owner().id() == kBackupOwnerId && !engine.IsNode();
}

}  // namespace

Result<bool> IsUnservedBackupCopy(EngineContext& engine, const Manifest& manifest) {
  if (!MayBeUnservedBackupCopy(engine, manifest)) return false;
  ASSIGN_OR_RETURN(const auto objects, ListLeases(engine.scheduler, Priority::kControl));
  // Nothing revokes the lease of a killed node in a backup, so its age must count.
  const WallTime min_write_time =
      ToWallTime(ReadClocks(engine.scheduler).GetEarliest() - kMaxClockDifference) -
      kMaxLeaseDuration;
  for (const ListedObject& object : objects) {
    if (object.last_modified < min_write_time) continue;
    ASSIGN_OR_RETURN(const ObservedLease lease,
                     ReadLease(engine.scheduler, object.key.substr(kLeasePrefix.size())));
    if (lease.record ? lease.record->state == LeaseState::kLive : !lease.etag.empty()) return false;
  }
  return true;
}

bool MayHaveExpired(const EngineContext& engine, const Manifest& manifest, uint64_t replaced_time) {
  return !MayBeUnservedBackupCopy(engine, manifest) &&
         IsBeforeRestoreWindow(engine, manifest, replaced_time);
}

Result<ManifestPointer> OmitExpiredVersions(EngineContext& engine, ManifestPointer stored) {
  const Manifest& manifest = stored->manifest;
  uint64_t oldest_time = UINT64_MAX;
  for (const RetainedVersion& retained : manifest.retained()) {
    if (retained.label().empty()) oldest_time = std::min(oldest_time, retained.replaced_time());
  }
  for (const ArchiveEntry& entry : manifest.archive()) {
    if (!HasExpired(manifest, entry)) oldest_time = std::min(oldest_time, entry.min_time());
  }
  if (!IsBeforeRestoreWindow(engine, manifest, oldest_time)) return stored;
  ASSIGN_OR_RETURN(const bool is_backup, IsUnservedBackupCopy(engine, manifest));
  if (is_backup) return stored;

  // The nodes can have got a longer window since the last write, which can have been saved late.
  if (engine.IsNode()) {
    engine.store_format.PollRestoreWindow();
  } else {
    RETURN_IF_ERROR(engine.store_format.RefreshRestoreWindow());
  }
  const ClockReadings clocks = ReadClocks(engine.scheduler);
  Manifest corrected = manifest;
  engine.store_format.ExtendRestoreWindow(corrected);
  CorrectTimes(corrected, stored->save_time, clocks);
  const uint64_t window = GetRestoreWindow(corrected, engine.options.retention);
  auto result = std::make_shared<StoredManifest>(*stored);
  ExpireVersionsThrough(result->manifest, GetExpiryCutoff(corrected, window, clocks.GetEarliest()));
  return result;
}

}  // namespace coldpage
