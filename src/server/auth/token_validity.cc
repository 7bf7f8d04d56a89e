#include "server/auth/token_validity.h"

#include "db/engine/engine.h"
#include "db/engine/settings.h"

namespace coldpage {
namespace {

constexpr Duration kMaxRecentManifestAge = std::chrono::seconds(2);
static_assert(kTokenCheckInterval + kMaxRecentManifestAge < kMaxIssuerClockLead);

// Returns the issue time of a database token.
Result<std::optional<uint64_t>> VerifyTokenAgain(const TokenCheck& check) {
  const Result<Access> access = check.authenticator->Authenticate(check.authorization);
  if (!access.ok()) return Status(StatusCode::kTokenRevoked, access.status().message());
  RETURN_IF_ERROR(CheckTokenExpiry(*access, GetSystemRuntime().GetWallTime()));
  if (access->is_admin || access->grant.kind != GrantKind::kDatabase) return std::nullopt;
  return std::optional(access->grant.issue_milliseconds);
}

}  // namespace

Status CheckTokenExpiry(const Access& access, WallTime now) {
  if (access.is_admin || std::chrono::system_clock::to_time_t(now) < access.grant.expiry_seconds) {
    return {};
  }
  return {StatusCode::kTokenRevoked, "the token has expired"};
}

Status CheckTokenValidity(Engine& engine, const TokenCheck& check) {
  std::optional<uint64_t> issue_time = check.issue_time;
  if (check.authenticator != nullptr) {
    ASSIGN_OR_RETURN(issue_time, VerifyTokenAgain(check));
  }
  if (check.database_name.empty() || (!issue_time && !check.needs_live_database)) return {};
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(check.database_name));
  ManifestTracker& tracker = database->GetReader().GetTracker();
  const auto check_latest_manifest = [&]() -> Status {
    const ManifestPointer latest = tracker.GetLatest();
    if (!latest) return {};
    RETURN_IF_ERROR(CheckTokenIssueTime(check.database_name,
                                        GetTokenRevocationTime(latest->manifest), issue_time));
    return check.needs_live_database ? CheckIsLive(latest->manifest) : Status();
  };
  const bool accepts_latest_manifest =
      check.manifest_age == ManifestAge::kAny ||
      (check.manifest_age == ManifestAge::kRecent &&
       tracker.GetValidationTime() > engine.GetRuntime().GetTime() - kMaxRecentManifestAge);
  // An undelete makes tokens valid again, so every refusal needs the current manifest.
  if (accepts_latest_manifest && check_latest_manifest().ok()) return {};
  if (!database->CanReadUnderLease()) RETURN_IF_ERROR(tracker.Refresh());
  return check_latest_manifest();
}

}  // namespace coldpage
