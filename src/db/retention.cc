#include "db/retention.h"

#include <algorithm>

namespace coldpage {
namespace {

// The newest restore points are not thinned.
constexpr int kDenseRestorePointCount = 8;
constexpr uint64_t kMinGapMilliseconds = 1000;

uint64_t GetElapsedTime(uint64_t start_time, uint64_t end_time) {
  return end_time > start_time ? end_time - start_time : 0;
}

// The extra half lets the rewrites that follow the first share its entry.
uint64_t GetEndTime(const GracePeriod& period, const RetentionOptions& options) {
  return period.start_time() + ToWholeMilliseconds(options.reader_grace_period) * 3 / 2;
}

uint64_t GetRestoreWindow(const Manifest& manifest, const RetentionOptions& options) {
  const uint64_t window = ToWholeMilliseconds(options.restore_window);
  return options.can_shorten_restore_window ? window
                                            : std::max(window, manifest.extended_restore_window());
}

void AttachCopy(Manifest& manifest, const ObjectName& copy, uint64_t first_kept_commit_number) {
  for (RetainedVersion& retained : *manifest.mutable_retained()) {
    if (!retained.has_manifest_copy() && retained.commit_number() < first_kept_commit_number) {
      *retained.mutable_manifest_copy() = copy;
    }
  }
}

void AddGracePeriod(Manifest& manifest, const ObjectName& copy, uint64_t start_time,
                    bool covers_later_versions) {
  GracePeriod& period = *manifest.add_grace_periods();
  *period.mutable_manifest_copy() = copy;
  period.set_start_time(start_time);
  period.set_covers_later_versions(covers_later_versions);
}

// Removes each restore point whose absence leaves a gap of less than its age / `age_divisor`.
// The gap includes the point's own lifetime, so the state before a burst of commits stays.
// Returns the number of restore points that remain.
int ThinRestorePoints(Manifest& manifest, double age_divisor, uint64_t now) {
  auto& entries = *manifest.mutable_retained();
  const auto is_restore_point = [](const RetainedVersion& entry) { return entry.label().empty(); };
  auto newer_count = std::count_if(entries.begin(), entries.end(), is_restore_point);
  int kept_count = 0;
  uint64_t gap_start_time = 0;
  for (auto entry = entries.begin(); entry != entries.end();) {
    if (is_restore_point(*entry)) {
      --newer_count;
      const uint64_t age =
          std::max(GetElapsedTime(entry->replaced_time(), now), kMinGapMilliseconds);
      if (kept_count > 0 && newer_count >= kDenseRestorePointCount &&
          GetElapsedTime(gap_start_time, std::next(entry)->time()) < age / age_divisor) {
        entry = entries.erase(entry);
        continue;
      }
      ++kept_count;
      gap_start_time = entry->replaced_time();
    }
    ++entry;
  }
  return kept_count;
}

}  // namespace

RetainedVersion DescribeCurrentVersion(const Manifest& manifest) {
  RetainedVersion retained;
  retained.set_version(manifest.state_version());
  retained.set_time(manifest.state_time());
  retained.set_commit_number(manifest.content().commit_number());
  retained.set_page_size(manifest.content().page_size());
  retained.set_page_count(manifest.content().page_count());
  return retained;
}

void RetainReplacedVersion(const Manifest& previous, Manifest& next, uint64_t now) {
  *next.add_retained() = DescribeCurrentVersion(previous);
  for (RetainedVersion& retained : *next.mutable_retained()) {
    if (retained.last_version() != 0) continue;
    retained.set_last_version(previous.version());
    retained.set_replaced_time(now);
  }
}

void RetainRewrittenContent(Manifest& next, const ObjectName& copy, uint64_t commit_number,
                            const RetentionOptions& options, uint64_t now) {
  AttachCopy(next, copy, commit_number);
  const uint64_t grace = ToWholeMilliseconds(options.reader_grace_period);
  if (!next.grace_periods().empty()) {
    const GracePeriod& last = *next.grace_periods().rbegin();
    if (last.covers_later_versions() && GetEndTime(last, options) >= now + grace) return;
  }
  AddGracePeriod(next, copy, now, true);
}

void RetainReplacedContent(Manifest& next, const ObjectName& copy, uint64_t now) {
  AttachCopy(next, copy, UINT64_MAX);
  AddGracePeriod(next, copy, now, false);
}

void ExpireRetainedVersions(Manifest& manifest, const RetentionOptions& options, uint64_t now) {
  const uint64_t window = GetRestoreWindow(manifest, options);
  const bool is_extended = window > ToWholeMilliseconds(RetentionOptions().restore_window);
  manifest.set_extended_restore_window(is_extended ? window : 0);
  const auto erase_if = [](auto& entries, const auto& is_expired) {
    entries.erase(std::remove_if(entries.begin(), entries.end(), is_expired), entries.end());
  };
  erase_if(*manifest.mutable_grace_periods(),
           [&](const GracePeriod& period) { return GetEndTime(period, options) <= now; });
  erase_if(*manifest.mutable_retained(), [&](const RetainedVersion& retained) {
    return retained.label().empty() && GetElapsedTime(retained.replaced_time(), now) >= window;
  });
  double age_divisor = 2;
  while (ThinRestorePoints(manifest, age_divisor, now) > kMaxRestorePointCount) age_divisor /= 2;
}

std::optional<uint64_t> GetNextExpiryTime(const Manifest& manifest,
                                          const RetentionOptions& options) {
  if (!manifest.grace_periods().empty()) {
    return GetEndTime(*manifest.grace_periods().rbegin(), options);
  }
  // All restore points of an idle database expire in one write, after the newest has.
  std::optional<uint64_t> expiry_time;
  for (const RetainedVersion& retained : manifest.retained()) {
    if (retained.has_manifest_copy() && retained.label().empty()) {
      expiry_time = retained.replaced_time() + GetRestoreWindow(manifest, options);
    }
  }
  return expiry_time;
}

}  // namespace coldpage
