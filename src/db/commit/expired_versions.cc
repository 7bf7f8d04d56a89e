#include "db/commit/expired_versions.h"

#include "db/manifest/manifest_times.h"

namespace coldpage {

bool MayHaveExpired(const EngineContext& engine, const Manifest& manifest, uint64_t replaced_time) {
  Manifest recorded;
  recorded.set_extended_restore_window(manifest.extended_restore_window());
  engine.store_format.ExtendRestoreWindow(recorded);
  const uint64_t window = GetRestoreWindow(recorded, engine.options.retention);
  return manifest.owner().id() != kBackupOwnerId &&
         replaced_time <=
             GetExpiryCutoff(manifest, window, ReadClocks(engine.scheduler).GetEarliest());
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
  if (!MayHaveExpired(engine, manifest, oldest_time)) return stored;

  // The nodes can have got a longer window since the last write, which can have been saved late.
  if (!engine.IsNode()) RETURN_IF_ERROR(engine.store_format.RefreshRestoreWindow());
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
