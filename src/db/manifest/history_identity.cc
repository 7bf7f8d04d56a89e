#include "db/manifest/history_identity.h"

#include <algorithm>

#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/manifest_store.h"
#include "db/manifest/manifest_times.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr int kMaxEndedIdentityCount = 32;
constexpr int kMaxLostRangeCount = 32;
// More than a database can commit. Version numbers stay below 2^53 until the year 2255.
constexpr uint64_t kVersionsPerMillisecond = 1000;
// The least size of a skipped range, for a clock that is behind that of the previous recovery.
constexpr uint64_t kMinSkippedVersionCount = uint64_t{1} << 32;

void ChangeIdentity(Manifest& manifest, uint64_t seed) {
  const uint32_t offset = manifest.identity_offset();
  const auto distance = static_cast<uint32_t>(ComputeChecksum(std::to_string(offset), seed));
  manifest.set_identity_offset(offset + (distance | 1));
}

void AddEndedIdentity(Manifest& manifest, uint64_t identity) {
  auto& identities = *manifest.mutable_ended_identities();
  identities.erase(std::remove(identities.begin(), identities.end(), identity), identities.end());
  identities.Add(identity);
  if (identities.size() > kMaxEndedIdentityCount) identities.erase(identities.begin());
}

void ChooseUnusedTag(Manifest& manifest) {
  if (manifest.state() != Manifest::LIVE) return;
  const auto has_current_tag = [&](uint64_t identity) {
    return identity % kIdentityTagCount == ComputeHistoryIdentity(manifest) % kIdentityTagCount;
  };
  const auto& ended_identities = manifest.ended_identities();
  while (std::ranges::any_of(ended_identities, has_current_tag)) {
    ChangeIdentity(manifest, manifest.commit_id());
  }
}

void SkipVersions(Manifest& manifest, uint64_t time, uint64_t random_value) {
  // The time only orders the histories, for readers that compare versions. Without it, the random
  // part would still keep the ranges of two recoveries apart.
  uint64_t last_version = time * kVersionsPerMillisecond + random_value % kVersionsPerMillisecond;
  if (last_version <= manifest.version()) {
    last_version =
        manifest.version() + kMinSkippedVersionCount + random_value % kMinSkippedVersionCount;
  }
  auto& ranges = *manifest.mutable_lost_versions();
  LostVersionRange& range = *ranges.Add();
  range.set_first_version(manifest.version() + 1);
  range.set_last_version(last_version);
  manifest.set_version(last_version);
  if (ranges.size() <= kMaxLostRangeCount) return;
  ranges[1].set_first_version(ranges[0].first_version());
  ranges.DeleteSubrange(0, 1);
}

}  // namespace

// Release 0.4.0 computes the same value unless `replica_start_version` is set. It ignores that
// field when it numbers frames, so it must then refuse the replicas.
uint64_t ComputeHistoryIdentity(const Manifest& manifest) {
  return ComputeChecksum(manifest.database_name(), manifest.origin_id()) / 2 +
         GetCreationVersion(manifest) + manifest.identity_offset() +
         (manifest.owner().id() == kBackupOwnerId ? 1 : 0) + manifest.replica_start_version();
}

bool IsLostVersion(const Manifest& manifest, uint64_t version) {
  return std::ranges::any_of(manifest.lost_versions(), [&](const LostVersionRange& range) {
    return range.first_version() <= version && version <= range.last_version();
  });
}

bool MayBeReplacedSince(const Manifest& manifest, uint64_t version) {
  const auto& starts = manifest.epoch_starts();
  if (starts.empty()) return true;
  // A replacement starts an epoch. One that is not listed precedes the first that is.
  const auto later_count = static_cast<int>(
      std::min<uint64_t>(manifest.epoch() - manifest.lineage_id(), starts.size() - 1));
  return manifest.state_version() > version && starts.rbegin()[later_count].version() > version;
}

void StartRecovery(Manifest& manifest, uint64_t time, uint64_t random_value) {
  SkipVersions(manifest, time, random_value);
  // Release 0.4.0 gives the identity of a copy to each recovery from it.
  if (manifest.state() == Manifest::LIVE) {
    AddEndedIdentity(manifest, ComputeHistoryIdentity(manifest));
  }
  manifest.clear_replica_start_version();
  manifest.clear_owner();
  if (manifest.state() == Manifest::LIVE) {
    AddEndedIdentity(manifest, ComputeHistoryIdentity(manifest));
  }
  ChangeIdentity(manifest, random_value);
  ChooseUnusedTag(manifest);
  manifest.set_replica_start_time(time);
}

void RecordTimeCorrection(const Manifest& base, Manifest& next) {
  if (GetClosedTimestamp(next) / kReplicaIntervalMilliseconds <
      GetClosedTimestamp(base) / kReplicaIntervalMilliseconds) {
    ChangeIdentity(next, base.commit_id());
  }
}

void RestartReplicaHistory(Manifest& manifest) {
  manifest.set_replica_start_version(manifest.version());
  manifest.set_replica_start_time(GetClosedTimestamp(manifest));
}

void RecordHistoryIdentity(const Manifest& base, Manifest& next) {
  if (next.state() == Manifest::DELETED && next.deleted_databases().empty()) {
    next.clear_push_records();
  }
  if (next.creation_version() != base.creation_version()) next.clear_replica_start_version();
  // A later time, which a wrong clock has set, would refuse every replica.
  next.set_replica_start_time(std::min(next.replica_start_time(), GetClosedTimestamp(next)));
  const uint64_t identity = ComputeHistoryIdentity(next);
  if (base.state() == Manifest::LIVE) {
    const uint64_t base_identity = ComputeHistoryIdentity(base);
    if (next.state() == Manifest::LIVE && identity == base_identity) return;
    AddEndedIdentity(next, base_identity);
  }
  const bool is_undelete = next.creation_version() != next.version() &&
                           std::ranges::count(base.ended_identities(), identity) != 0;
  if (!is_undelete) ChooseUnusedTag(next);
}

}  // namespace coldpage
