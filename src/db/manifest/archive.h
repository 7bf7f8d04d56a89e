#pragma once

// Maintains the archive of a manifest: the versions whose commits have left its log. No I/O.
//
// A leaf is the manifest copy that a flush, compaction or replacement stored, with its log and the
// versions in that log. A base is a leaf whose objects are all kept. Any other leaf keeps only the
// uploads of its large commits, and is read by appending the logs since the last base to that base.
// Index nodes group the entries, so that a manifest lists a logarithmic number of them.
//
// Invariants:
//  1. Entries are ordered by version, and their levels never increase along a list.
//  2. The log of a leaf that is not a base continues the log of the leaf before it.
//  3. `archive_start_version` never decreases in a lineage, and is at a base or past the last leaf.
//     An entry below it is not referenced, even if an index node lists it.

#include "db/base/engine_options.h"
#include "format/manifest.h"

namespace coldpage {

// The objects that are stored before the log of a manifest is folded or replaced.
struct ArchiveUploads {
  ObjectName copy;
  std::optional<ArchiveEntry> index_entry;  // Set if an index node was due.
};

inline bool IsBase(const ArchiveEntry& leaf) { return leaf.base_version() == leaf.first_version(); }

// `entry` is an ArchiveEntry or a version of a leaf. An expired version cannot be selected, but
// stays stored until all versions of its replay chain have expired.
template <typename Entry>
bool HasExpired(const Manifest& manifest, const Entry& entry) {
  return entry.replaced_time() <= manifest.expired_through_time();
}

// Returns the index node that is due for the archive of `manifest`, if there is one.
std::optional<Manifest> BuildIndexNode(const Manifest& manifest, int entry_count);
ArchiveEntry DescribeIndexNode(const Manifest& node, const ObjectName& name);

// Moves the versions that `next` has replaced in the log of `source` to its archive.
void ArchiveRewrittenLog(const Manifest& source, const ArchiveUploads& uploads,
                         const EngineOptions& options, Manifest& next);
// As ArchiveRewrittenLog, if the pages of `next` do not continue those of `source`.
void ArchiveReplacedLog(const Manifest& source, const ArchiveUploads& uploads,
                        const EngineOptions& options, Manifest& next);

// Returns the versions of `leaf`, oldest first. `copy` is its stored object.
std::vector<RetainedVersion> ListLeafVersions(const ArchiveEntry& leaf, const Manifest& copy);
// Returns the objects of `copy` that `leaf` keeps.
std::vector<ObjectRef> ListLeafObjects(const ArchiveEntry& leaf, const Manifest& copy);

// Raises `archive_start_version`, and removes the entries below it.
void DropArchivePrefix(Manifest& manifest, uint64_t start_version);

}  // namespace coldpage
