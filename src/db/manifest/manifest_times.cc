#include "db/manifest/manifest_times.h"

#include "db/manifest/retention.h"

namespace coldpage {
namespace {

constexpr int kMaxDelayedWriteCount = 32;
constexpr uint64_t kExpiryMargin = kMaxBackdating + kMaxUnrecordedDelay;

uint64_t SubtractSaturating(uint64_t time, uint64_t duration) {
  return time - std::min(time, duration);
}

// Merging postpones the expiry of the changes between two entries, so this takes the pair whose
// span is the smallest part of its age.
void MergeClosestEntries(Manifest& manifest, uint64_t now) {
  auto& entries = *manifest.mutable_delayed_writes();
  const auto get_relative_span = [&](int index) {
    const auto start_time = static_cast<double>(entries[index].start_time());
    return (static_cast<double>(entries[index + 1].save_time()) - start_time) /
           std::max(static_cast<double>(now) - start_time, 1.0);
  };
  int best_index = 0;
  for (int index = 1; index + 1 < entries.size(); ++index) {
    if (get_relative_span(index) < get_relative_span(best_index)) best_index = index;
  }
  DelayedWrite& merged = entries[best_index + 1];
  merged.set_start_time(std::min(merged.start_time(), entries[best_index].start_time()));
  merged.set_save_time(std::max(merged.save_time(), entries[best_index].save_time()));
  entries.DeleteSubrange(best_index, 1);
}

}  // namespace

ClockReadings ReadClocks(const FetchScheduler& scheduler) {
  return {ToWholeMilliseconds(scheduler.GetClock().GetTime().time_since_epoch()),
          ToWholeMilliseconds(scheduler.GetRuntime().GetWallTime().time_since_epoch())};
}

void RecordSaveTime(Manifest& manifest, uint64_t save_time) {
  if (save_time <= manifest.write_time() + kMaxUnrecordedDelay) return;
  // Tokens were valid until the delete was saved.
  if (manifest.state() == Manifest::DELETED && manifest.version() == manifest.state_version()) {
    manifest.set_deletion_time(std::max(manifest.deletion_time(), save_time));
  }
  if (manifest.state() != Manifest::LIVE && manifest.deleted_databases().empty()) return;
  DelayedWrite& entry = *manifest.add_delayed_writes();
  entry.set_start_time(SubtractSaturating(manifest.write_time(), kMaxBackdating));
  entry.set_save_time(save_time);
  if (manifest.delayed_writes_size() > kMaxDelayedWriteCount) {
    MergeClosestEntries(manifest, save_time);
  }
}

void CorrectTimes(Manifest& manifest, uint64_t save_time, const ClockReadings& clocks) {
  save_time = std::min(save_time == 0 ? manifest.write_time() : save_time, clocks.GetLatest());
  const auto correct_time = [&](uint64_t time) {
    return clocks.IsImplausible(time) ? save_time : time;
  };
  manifest.set_write_time(correct_time(manifest.write_time()));
  manifest.set_state_time(correct_time(manifest.state_time()));
  manifest.set_deletion_time(correct_time(manifest.deletion_time()));
  for (RetainedVersion& retained : *manifest.mutable_retained()) {
    retained.set_time(correct_time(retained.time()));
    retained.set_replaced_time(correct_time(retained.replaced_time()));
  }
  for (GracePeriod& period : *manifest.mutable_grace_periods()) {
    period.set_start_time(correct_time(period.start_time()));
  }
  for (DeletedDatabase& deleted : *manifest.mutable_deleted_databases()) {
    deleted.set_time(correct_time(deleted.time()));
  }
  for (DelayedWrite& entry : *manifest.mutable_delayed_writes()) {
    entry.set_save_time(correct_time(entry.save_time()));
  }
  // It would hide new versions.
  if (manifest.expired_through_time() > clocks.GetLatest()) manifest.set_expired_through_time(0);
  RecordSaveTime(manifest, save_time);
}

uint64_t GetExpiryCutoff(const Manifest& manifest, uint64_t period, uint64_t now) {
  if (period == 0) return now;
  uint64_t cutoff = SubtractSaturating(now, period + kExpiryMargin);
  for (const DelayedWrite& entry : manifest.delayed_writes()) {
    if (entry.save_time() + period <= now) continue;
    cutoff = std::min(cutoff, SubtractSaturating(entry.start_time(), 1));
  }
  return cutoff;
}

uint64_t GetExpiryTime(const Manifest& manifest, uint64_t period, uint64_t change_time) {
  if (period == 0) return change_time;
  uint64_t save_time = change_time + kExpiryMargin;
  for (const DelayedWrite& entry : manifest.delayed_writes()) {
    if (entry.start_time() <= change_time) save_time = std::max(save_time, entry.save_time());
  }
  return save_time + period;
}

}  // namespace coldpage
