#include "db/manifest/manifest_ancestry.h"

#include <algorithm>
#include <set>

#include "db/manifest/history_identity.h"
#include "db/manifest/manifest_store.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// More than a label for each hour of the default restore window.
constexpr int kMaxRemovedLabelCount = 256;

uint32_t HashLabel(const RetainedVersion& labelled) {
  return static_cast<uint32_t>(ComputeChecksum(
      fmt::format("{} {} {}", labelled.label(), labelled.version(), labelled.label_nonce())));
}

std::set<uint32_t> HashLabels(const Manifest& manifest) {
  std::set<uint32_t> hashes;
  for (const RetainedVersion& retained : manifest.retained()) {
    if (!retained.label().empty()) hashes.insert(HashLabel(retained));
  }
  return hashes;
}

void RecordRemovedLabels(const Manifest& base, Manifest& next) {
  std::set<uint32_t> removed_hashes = HashLabels(base);
  for (const uint32_t hash : HashLabels(next)) removed_hashes.erase(hash);
  auto& hashes = *next.mutable_removed_labels();
  hashes.Add(removed_hashes.begin(), removed_hashes.end());
  hashes.erase(hashes.begin(), hashes.end() - std::min(hashes.size(), kMaxRemovedLabelCount));
}

// Returns the version that created the live database of `manifest`, or zero if that is unknown.
void RecordCreationVersions(const Manifest& base, Manifest& next) {
  for (DeletedDatabase& deleted : *next.mutable_deleted_databases()) {
    if (deleted.version() > base.version()) deleted.set_creation_version(GetCreationVersion(base));
  }
  if (next.state() != Manifest::LIVE) return;
  next.set_creation_lineage_id(next.lineage_id());
  next.set_creation_version(base.state() == Manifest::LIVE ? GetCreationVersion(base)
                                                           : next.version());
  for (const DeletedDatabase& deleted : base.deleted_databases()) {
    if (std::ranges::count(next.deleted_databases(), deleted.version(),
                           &DeletedDatabase::version) == 0) {
      next.set_creation_version(deleted.creation_version());
    }
  }
}

// Returns the commit_id that ended `epoch`, if `manifest` records it.
std::optional<uint64_t> FindLastCommitId(const Manifest& manifest, uint64_t epoch) {
  // A creation ends the first epoch.
  if (epoch == 1 && manifest.epoch() == 1 && manifest.state() == Manifest::LIVE) {
    return manifest.commit_id();
  }
  if (epoch == 0 || epoch >= manifest.epoch()) return std::nullopt;
  if (epoch == manifest.first_recorded_epoch()) return manifest.first_recorded_commit_id();
  const uint64_t history_index = manifest.epoch() - epoch - 1;
  if (history_index >= static_cast<uint64_t>(manifest.history_size())) return std::nullopt;
  return manifest.history(static_cast<int>(history_index));
}

std::optional<uint32_t> FindEpochStartId(const Manifest& manifest, uint64_t epoch) {
  const uint64_t distance = manifest.epoch() - epoch;
  if (distance >= static_cast<uint64_t>(manifest.epoch_starts_size())) return std::nullopt;
  return manifest.epoch_starts().rbegin()[static_cast<int>(distance)].id();
}

// The first write after a rollback starts an epoch, with the number of the first lost version.
// Barriers can have raised that number, but they change no page.
bool HasOtherEpochStart(const Manifest& earlier, const Manifest& later) {
  return std::ranges::any_of(later.epoch_starts(), [&](const EpochStart& start) {
    return (start.version() <= earlier.version() ||
            start.version() - start.unchanged_version_count() <= earlier.state_version()) &&
           std::ranges::count(earlier.epoch_starts(), start.id(), &EpochStart::id) == 0;
  });
}

}  // namespace

uint64_t GetCreationVersion(const Manifest& manifest) {
  return manifest.creation_lineage_id() == manifest.lineage_id() ? manifest.creation_version() : 0;
}

void RecordEpochStart(const Manifest& base, int history_epoch_count, Manifest& next) {
  next.clear_history();
  if (base.state() != Manifest::ABSENT) next.add_history(base.commit_id());
  next.mutable_history()->MergeFrom(base.history());
  if (next.origin_id() == 0 && next.first_recorded_epoch() == 0) {
    next.set_first_recorded_epoch(next.epoch() - next.history_size());
    next.set_first_recorded_commit_id(*next.history().rbegin());
  }
  next.mutable_history()->Truncate(std::min(next.history_size(), history_epoch_count));

  EpochStart& start = *next.add_epoch_starts();
  start.set_version(base.version() + 1);
  start.set_unchanged_version_count(base.version() - base.state_version());
  start.set_id(static_cast<uint32_t>(next.commit_id() >> 32));
  const int excess_count = std::max(next.epoch_starts_size() - history_epoch_count, 0);
  next.mutable_epoch_starts()->DeleteSubrange(0, excess_count);
}

bool HasDiverged(const Manifest& earlier, const Manifest& later) {
  // A barrier raises the version of either one, and keeps its commit_id.
  if (FindLastCommitId(later, earlier.epoch()).value_or(later.commit_id()) == earlier.commit_id()) {
    return false;
  }
  if (!ContinuesOrigin(earlier, later) || earlier.epoch() > later.epoch() ||
      earlier.version() > later.version() || IsLostVersion(later, earlier.version()) ||
      HasOtherEpochStart(earlier, later)) {
    return true;
  }
  for (const uint64_t epoch : {earlier.epoch(), earlier.epoch() - 1, earlier.first_recorded_epoch(),
                               later.first_recorded_epoch()}) {
    const std::optional<uint64_t> earlier_id = FindLastCommitId(earlier, epoch);
    const std::optional<uint64_t> later_id = FindLastCommitId(later, epoch);
    if (earlier_id && later_id && earlier_id != later_id) return true;
  }
  // A lineage that has ended never continues.
  return later.state() == Manifest::LIVE && later.lineage_id() < earlier.epoch() &&
         (earlier.state() != Manifest::LIVE || earlier.lineage_id() != later.lineage_id());
}

bool RecordsEpochsSince(const Manifest& earlier, const Manifest& later) {
  const uint64_t epoch_count = later.epoch() - earlier.epoch();
  return epoch_count < static_cast<uint64_t>(later.epoch_starts_size()) &&
         !earlier.epoch_starts().empty() &&
         later.epoch_starts().rbegin()[static_cast<int>(epoch_count)].id() ==
             earlier.epoch_starts().rbegin()->id();
}

bool HasDivergedAtEpoch(const Manifest& manifest, const Manifest& other, uint64_t epoch) {
  if (!ContinuesOrigin(other, manifest)) return true;
  const std::optional<uint32_t> id = FindEpochStartId(manifest, epoch);
  return id && FindEpochStartId(other, epoch) &&
         std::ranges::count(other.epoch_starts(), *id, &EpochStart::id) == 0;
}

void RecordCreationsAndRemovals(const Manifest& base, Manifest& next) {
  RecordCreationVersions(base, next);
  RecordRemovedLabels(base, next);
}

bool RecordsIrreversibleDelete(const Manifest& earlier, const Manifest& later) {
  return later.deletion_time() > earlier.deletion_time() &&
         (later.state() != Manifest::LIVE || GetCreationVersion(later) > earlier.version()) &&
         std::ranges::all_of(later.deleted_databases(), [&](const DeletedDatabase& deleted) {
           return deleted.creation_version() > earlier.version();
         });
}

bool RecordsLabel(const Manifest& manifest, const RetainedVersion& labelled) {
  const uint32_t hash = HashLabel(labelled);
  return HashLabels(manifest).contains(hash) ||
         std::ranges::count(manifest.removed_labels(), hash) != 0;
}

}  // namespace coldpage
