#include "db/manifest/retention.h"

#include <algorithm>

#include "db/manifest/manifest_times.h"

namespace coldpage {
namespace {

// The extra half lets the rewrites that follow the first share its entry.
uint64_t GetGraceDuration(const RetentionOptions& options) {
  return ToWholeMilliseconds(options.reader_grace_period) * 3 / 2;
}

uint64_t GetEndTime(const GracePeriod& period, const RetentionOptions& options) {
  return period.start_time() + GetGraceDuration(options);
}

// A rewrite that shares the entry can have been saved late too.
uint64_t GetSharedExpiryTime(const Manifest& manifest, const GracePeriod& period,
                             const RetentionOptions& options) {
  const uint64_t duration = ToWholeMilliseconds(options.reader_grace_period);
  return GetExpiryTime(manifest, duration, GetEndTime(period, options) - duration);
}

void AttachCopyToLabels(Manifest& manifest, const ObjectName& copy,
                        uint64_t first_kept_commit_number) {
  for (RetainedVersion& retained : *manifest.mutable_retained()) {
    if (!retained.label().empty() && !retained.has_manifest_copy() &&
        retained.commit_number() < first_kept_commit_number) {
      *retained.mutable_manifest_copy() = copy;
    }
  }
}

void AddGracePeriod(Manifest& manifest, const ObjectName& copy, bool covers_later_versions) {
  GracePeriod& period = *manifest.add_grace_periods();
  *period.mutable_manifest_copy() = copy;
  period.set_start_time(manifest.write_time());
  period.set_covers_later_versions(covers_later_versions);
}

uint64_t ChooseRestoreWindow(uint64_t recorded_window, const RetentionOptions& options) {
  const uint64_t window = ToWholeMilliseconds(options.restore_window);
  return options.can_shorten_restore_window ? window : std::max(window, recorded_window);
}

}  // namespace

uint64_t GetRestoreWindow(const Manifest& manifest, const RetentionOptions& options) {
  return ChooseRestoreWindow(manifest.extended_restore_window(), options);
}

uint64_t GetExtendedRestoreWindow(uint64_t recorded_window, const RetentionOptions& options) {
  const uint64_t window = ChooseRestoreWindow(recorded_window, options);
  return window > ToWholeMilliseconds(RetentionOptions().restore_window) ? window : 0;
}

RetainedVersion DescribeDimensions(const Content& content) {
  RetainedVersion retained;
  retained.set_commit_number(content.commit_number());
  retained.set_page_size(content.page_size());
  retained.set_page_count(content.page_count());
  return retained;
}

RetainedVersion DescribeCurrentVersion(const Manifest& manifest) {
  RetainedVersion retained = DescribeDimensions(manifest.content());
  retained.set_version(manifest.state_version());
  retained.set_time(manifest.state_time());
  return retained;
}

RetainedVersion FindCommit(const Manifest& manifest, uint64_t commit_number) {
  const uint64_t later_count = manifest.content().commit_number() - commit_number;
  RetainedVersion commit = DescribeCurrentVersion(manifest);
  commit.set_version(manifest.state_version() - later_count);
  const auto& entries = manifest.retained();
  const auto entry =
      std::ranges::lower_bound(entries, commit.version(), {}, &RetainedVersion::version);
  // With a restore window of zero, a commit that the same write replaces has no entry.
  return entry != entries.end() && entry->version() == commit.version() ? *entry : commit;
}

void EndCurrentVersions(Manifest& manifest, uint64_t last_version, uint64_t replaced_time) {
  for (RetainedVersion& retained : *manifest.mutable_retained()) {
    if (retained.last_version() != 0) continue;
    retained.set_last_version(last_version);
    retained.set_replaced_time(replaced_time);
  }
}

void RecordChanges(const Manifest& previous, std::span<const RetainedVersion> changes,
                   Manifest& next) {
  if (previous.state() == Manifest::LIVE) *next.add_retained() = DescribeCurrentVersion(next);
  EndCurrentVersions(next, previous.version(), changes.front().time());
  for (size_t index = 1; index < changes.size(); ++index) {
    RetainedVersion& retained = *next.add_retained() = changes[index - 1];
    retained.set_version(previous.version() + index);
    retained.set_last_version(retained.version());
    retained.set_replaced_time(changes[index].time());
  }
  next.set_version(previous.version() + changes.size());
  next.set_state_version(next.version());
  next.set_state_time(changes.back().time());
}

void RetainRewrittenContent(const Manifest& source, const ArchiveUploads& uploads,
                            const EngineOptions& options, Manifest& next) {
  AttachCopyToLabels(next, uploads.copy, source.content().commit_number());
  ArchiveRewrittenLog(source, uploads, options, next);
  const uint64_t end_time =
      next.write_time() + ToWholeMilliseconds(options.retention.reader_grace_period);
  if (!next.grace_periods().empty()) {
    GracePeriod& last = *next.mutable_grace_periods()->rbegin();
    // While one clock is behind, no entry expires.
    if (next.grace_periods_size() >= kMaxGracePeriodCount / 4) {
      last.set_start_time(std::max(last.start_time(), next.write_time()));
    }
    if (last.covers_later_versions() && GetEndTime(last, options.retention) >= end_time) return;
  }
  AddGracePeriod(next, uploads.copy, true);
}

void RetainReplacedContent(const Manifest& source, const ArchiveUploads& uploads,
                           const EngineOptions& options, Manifest& next) {
  AttachCopyToLabels(next, uploads.copy, UINT64_MAX);
  ArchiveReplacedLog(source, uploads, options, next);
  AddGracePeriod(next, uploads.copy, false);
}

void ExpireVersionsThrough(Manifest& manifest, uint64_t cutoff) {
  EraseIf(*manifest.mutable_retained(), [&](const RetainedVersion& retained) {
    return retained.label().empty() && retained.replaced_time() <= cutoff;
  });
  manifest.set_expired_through_time(std::max(manifest.expired_through_time(), cutoff));
}

void ExpireRetainedVersions(Manifest& manifest, const RetentionOptions& options, uint64_t now) {
  const uint64_t window = GetRestoreWindow(manifest, options);
  manifest.set_extended_restore_window(GetExtendedRestoreWindow(window, options));
  const uint64_t grace_duration = GetGraceDuration(options);
  const uint64_t grace_cutoff = GetExpiryCutoff(manifest, grace_duration, now);
  const uint64_t version_cutoff = GetExpiryCutoff(manifest, window, now);
  EraseIf(*manifest.mutable_grace_periods(), [&](const GracePeriod& period) {
    return period.start_time() <= grace_cutoff &&
           GetSharedExpiryTime(manifest, period, options) <= now;
  });
  ExpireVersionsThrough(manifest, version_cutoff);
  if (window == 0) {
    EraseIf(*manifest.mutable_retained(), [](const auto& entry) { return entry.label().empty(); });
  }
  EraseIf(*manifest.mutable_deleted_databases(), [&](const DeletedDatabase& deleted) {
    return window == 0 || deleted.time() <= version_cutoff;
  });
  EraseIf(*manifest.mutable_delayed_writes(), [&](const DelayedWrite& entry) {
    return entry.save_time() + std::max(window, grace_duration) <= now;
  });
}

std::optional<uint64_t> GetNextExpiryTime(const Manifest& manifest,
                                          const RetentionOptions& options) {
  if (!manifest.grace_periods().empty()) {
    const GracePeriod& last = *manifest.grace_periods().rbegin();
    return std::max(GetExpiryTime(manifest, GetGraceDuration(options), last.start_time()),
                    GetSharedExpiryTime(manifest, last, options));
  }
  // All past versions of an idle database expire in one write, after the newest has.
  std::optional<uint64_t> replaced_time;
  for (const RetainedVersion& retained : manifest.retained()) {
    if (retained.has_manifest_copy() && retained.label().empty()) {
      replaced_time = retained.replaced_time();
    }
  }
  if (!manifest.archive().empty()) replaced_time = manifest.archive().rbegin()->replaced_time();
  for (const DeletedDatabase& deleted : manifest.deleted_databases()) {
    replaced_time = std::min(replaced_time.value_or(UINT64_MAX), deleted.time());
  }
  if (!replaced_time) return std::nullopt;
  return GetExpiryTime(manifest, GetRestoreWindow(manifest, options), *replaced_time);
}

}  // namespace coldpage
