#pragma once

// Maintains the retained list and the grace periods of a manifest. No I/O. `now` is in
// milliseconds since the Unix epoch.
//
// Invariants:
//  1. A retained version without a manifest copy is a prefix of the manifest's own log. A write
//     that shortens or replaces the log attaches a copy to the labels among them, and moves the
//     others to the archive.
//  2. A write that drops objects leaves a grace period that covers them for at least the reader
//     grace period.
//  3. Time decides only when an entry leaves the lists. It counts from the save of the write that
//     replaced the entry.

#include <algorithm>
#include <span>

#include "db/manifest/archive.h"
#include "format/manifest.h"

namespace coldpage {

inline uint64_t ToWholeMilliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

inline WallTime ToWallTime(uint64_t unix_milliseconds) {
  // A stored time can exceed the range of WallTime.
  return WallTime(
      std::chrono::milliseconds(std::min(unix_milliseconds, ToWholeMilliseconds(Duration::max()))));
}

// As std::erase_if, for a repeated field.
template <typename Entries, typename Predicate>
void EraseIf(Entries& entries, const Predicate& should_erase) {
  entries.erase(std::remove_if(entries.begin(), entries.end(), should_erase), entries.end());
}

// Returns the window in milliseconds that a writer with `options` applies to the database.
uint64_t GetRestoreWindow(const Manifest& manifest, const RetentionOptions& options);

// Returns the `extended_restore_window` that a writer with `options` records after
// `recorded_window`.
uint64_t GetExtendedRestoreWindow(uint64_t recorded_window, const RetentionOptions& options);

// Returns an entry with the commit number, page size and page count of `content`.
RetainedVersion DescribeDimensions(const Content& content);
// Returns the entry that describes the current pages of `manifest`.
RetainedVersion DescribeCurrentVersion(const Manifest& manifest);
// Returns the version of a commit that the write of `manifest` has published.
RetainedVersion FindCommit(const Manifest& manifest, uint64_t commit_number);

// Records when the retained versions that are still current were replaced.
void EndCurrentVersions(Manifest& manifest, uint64_t last_version, uint64_t replaced_time);
// Numbers the changes of the pages that `next` publishes, and retains every version that they
// replace. `changes` has the time of each, and the dimensions of all but the last. Requires that
// `next` still has the pages of `previous`.
void RecordChanges(const Manifest& previous, std::span<const RetainedVersion> changes,
                   Manifest& next);

// Records a flush or compaction of the manifest `source`.
void RetainRewrittenContent(const Manifest& source, const ArchiveUploads& uploads,
                            const EngineOptions& options, Manifest& next);
// Records that unrelated content, from a restore or import, replaces that of the manifest `source`.
void RetainReplacedContent(const Manifest& source, const ArchiveUploads& uploads,
                           const EngineOptions& options, Manifest& next);

// Expires the unlabelled versions that were replaced at or before `cutoff`.
void ExpireVersionsThrough(Manifest& manifest, uint64_t cutoff);
// Removes the expired versions, grace periods and deleted databases. Only cleanup removes entries
// from the archive.
void ExpireRetainedVersions(Manifest& manifest, const RetentionOptions& options, uint64_t now);

// Returns the time at which the expiry of entries next frees objects of an idle database.
std::optional<uint64_t> GetNextExpiryTime(const Manifest& manifest,
                                          const RetentionOptions& options);

}  // namespace coldpage
