#include "db/manifest/manifest_ancestry.h"

#include <algorithm>

#include "db/manifest/manifest_store.h"

namespace coldpage {
namespace {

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
      earlier.version() > later.version() || HasOtherEpochStart(earlier, later)) {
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

}  // namespace coldpage
