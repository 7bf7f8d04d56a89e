#include "db/engine/settings.h"

#include "db/commit/size_limit.h"
#include "db/engine/exclusive_write.h"
#include "db/manifest/manifest_times.h"

namespace coldpage {

Result<DatabaseSettings> ChangeSettings(Engine& engine, const std::string& database_name,
                                        const SettingsChange& change) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  ASSIGN_OR_RETURN(ManifestPointer stored, database->GetReader().GetTracker().Refresh());
  RETURN_IF_ERROR(CheckIsLive(stored->manifest));
  if (change.IsEmpty()) return stored->manifest.settings();
  if (change.max_request_rate.value_or(0) != 0 || change.max_query_milliseconds.value_or(0) != 0) {
    RETURN_IF_ERROR(engine.GetContext().store_format.PrepareForWrites());
    RETURN_IF_ERROR(engine.GetContext().store_format.RefreshFormat());
    RETURN_IF_ERROR(RequireFencedStore(engine, "a limit on the request rate or the query time"));
  }
  EngineContext& context = database->GetEngine();
  const auto apply_change = [change, &context](Manifest& next) {
    DatabaseSettings& settings = *next.mutable_settings();
    if (change.max_bytes) settings.set_max_bytes(*change.max_bytes);
    if (change.blocks_writes) settings.set_blocks_writes(*change.blocks_writes);
    if (change.max_request_rate) settings.set_max_request_rate(*change.max_request_rate);
    if (change.max_query_milliseconds) {
      settings.set_max_query_milliseconds(*change.max_query_milliseconds);
    }
    if (!change.revokes_tokens) return;
    // An "iat" usually has whole seconds, so the revocation includes all of this second.
    settings.set_token_revocation_time(
        std::max(next.write_time(), ReadClocks(context.scheduler).store_time) / 1000 * 1000 + 999 +
        kMaxIssuerClockLead.count());
  };
  RETURN_IF_ERROR(RunValidatedExclusiveWrite(
      *database, /*starts_new_epoch=*/true, CheckIsLive, [&](WriteAccess& access) -> Status {
        ASSIGN_OR_RETURN(stored, access.queue->Publish({.edit = apply_change, .is_final = true}));
        return {};
      }));
  if (change.revokes_tokens) {
    // A token that is issued after this call is valid.
    const Duration delay = ToWallTime(stored->manifest.settings().token_revocation_time() + 1) -
                           context.scheduler.GetClock().GetTime();
    context.runtime.SleepFor(std::clamp<Duration>(delay, Duration::zero(),
                                                  kMaxIssuerClockLead + std::chrono::seconds(1)));
  }
  return stored->manifest.settings();
}

Status RequireFencedStore(const Engine& engine, std::string_view feature) {
  if (engine.GetStoreFeatures().fences_old_releases) return {};
  return MakeError(StatusCode::kUnsupported,
                   "{} needs a store that 0.3.0 cannot use; run `coldpage upgrade --finalize`",
                   feature);
}

Status CheckWritesAreNotBlocked(const Manifest& manifest) {
  if (manifest.settings().blocks_writes()) {
    return MakeError(StatusCode::kPermissionDenied,
                     "an operator has blocked writes to database {:?}", manifest.database_name());
  }
  return {};
}

Status CheckSettingsAllowCommit(const Manifest& manifest, PageSource& base, PageChanges& changes) {
  RETURN_IF_ERROR(CheckWritesAreNotBlocked(manifest));
  return CheckSizeLimit(manifest.database_name(), manifest.settings().max_bytes(), base, changes);
}

Status CheckTokenIssueTime(const std::string& database_name, uint64_t revocation_time,
                           std::optional<uint64_t> issue_time) {
  if (revocation_time == 0 || issue_time.value_or(UINT64_MAX) > revocation_time) return {};
  return MakeError(
      StatusCode::kTokenRevoked,
      R"(database {:?} was deleted earlier or had its tokens revoked, so a token needs an "iat" above {}.{:03})",
      database_name, revocation_time / 1000, revocation_time % 1000);
}

}  // namespace coldpage
