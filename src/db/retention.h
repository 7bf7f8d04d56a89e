#pragma once

// Maintains the retained list and the grace periods of a manifest. No I/O. `now` is in
// milliseconds since the Unix epoch.
//
// Invariants:
//  1. A retained version without a manifest copy is a prefix of the manifest's own log. A write
//     that shortens or replaces the log first attaches a copy to those versions.
//  2. A write that drops objects leaves a grace period that covers them for at least the reader
//     grace period.
//  3. Time decides only when an entry leaves the lists.

#include "db/engine.h"
#include "format/manifest.h"

namespace coldpage {

inline uint64_t ToWholeMilliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

// Returns the entry that describes the current pages of `manifest`.
RetainedVersion DescribeCurrentVersion(const Manifest& manifest);

// Adds the pages of `previous` to the retained list of `next`, which replaces them.
void RetainReplacedVersion(const Manifest& previous, Manifest& next, uint64_t now);

// Records a flush or compaction of the manifest `copy`, whose log ends at `commit_number`.
void RetainRewrittenContent(Manifest& next, const ObjectName& copy, uint64_t commit_number,
                            const RetentionOptions& options, uint64_t now);
// Records that unrelated content, from a restore or import, replaces that of the manifest `copy`.
void RetainReplacedContent(Manifest& next, const ObjectName& copy, uint64_t now);

// Removes expired entries, and thins the restore points so that gaps grow with age.
void ExpireRetainedVersions(Manifest& manifest, const RetentionOptions& options, uint64_t now);

// Returns the time at which the expiry of entries next frees objects of an idle database.
std::optional<uint64_t> GetNextExpiryTime(const Manifest& manifest,
                                          const RetentionOptions& options);

}  // namespace coldpage
