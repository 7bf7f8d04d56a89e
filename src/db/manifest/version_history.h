#pragma once

// The versions of a database, wherever they are described: in the manifest's retained list, in its
// archive, or as its current pages. Every function blocks.

#include "db/manifest/archive_reader.h"

namespace coldpage {

struct FoundVersion {
  RetainedVersion retained;
  std::optional<ArchiveEntry> leaf;  // Set for an archived version.
};

// Returns the version that `selector` names: for a time, the one that was current then. If that one
// is not retained, the result is kNotFound and names the nearest ones that are. Requires a
// manifest from ReadSettledManifest, or a later one.
Result<FoundVersion> FindVersion(ArchiveReader& reader, const Manifest& manifest,
                                 const std::string& selector);

// Returns the pages of `found`, which is a version of `manifest`.
Result<Content> ReadVersionContent(ArchiveReader& reader, const Manifest& manifest,
                                   const FoundVersion& found);

// Calls `visit` with at most `max_count` versions, oldest first and once for each label, from the
// first that `start` selects or that follows it. `start` is a version number, a time or empty.
Status VisitVersions(ArchiveReader& reader, const Manifest& manifest, const std::string& start,
                     uint64_t max_count,
                     const std::function<Status(const RetainedVersion&)>& visit);

// Returns the number of retained versions, without the current one. Reads one leaf at most.
Result<uint64_t> CountPastVersions(ArchiveReader& reader, const Manifest& manifest);

}  // namespace coldpage
