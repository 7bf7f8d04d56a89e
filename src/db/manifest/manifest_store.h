#pragma once

// Reads manifests and retained manifest copies. Damaged bytes are fetched again before an error.

#include <set>
#include <tuple>

#include "fetch/fetch_scheduler.h"
#include "format/manifest.h"
#include "util/future.h"

namespace coldpage {

// The owner of every manifest that a backup has copied. Any other writer replaces it.
inline constexpr uint64_t kBackupOwnerId = 2;

// A published manifest. A missing one has the state ABSENT, version zero and an empty ETag.
struct StoredManifest {
  Manifest manifest;
  std::string etag;
  uint64_t size = 0;
  uint32_t format_version = kManifestFormatVersion;
  uint64_t save_time = 0;  // An upper bound in Unix milliseconds, or zero if it is unknown.
};

using ManifestPointer = std::shared_ptr<const StoredManifest>;
using ManifestCallback = std::function<void(Result<ManifestPointer>)>;

// Sends a request after this call began. `known` is optional, and is the result if it is still
// current. `callback` must not block.
void FetchManifest(FetchScheduler& scheduler, const std::string& database_name,
                   const ManifestPointer& known, FetchOptions options, ManifestCallback callback);
// The blocking form of FetchManifest.
Result<ManifestPointer> ReadManifest(FetchScheduler& scheduler, const std::string& database_name,
                                     Priority priority, Duration timeout = FetchOptions().timeout);

// As ReadManifest, for a caller that replaces the manifest. One that is damaged in the store, and
// not only in replies, or whose key is destroyed, reads as ABSENT with its ETag.
Result<ManifestPointer> ReadReplaceableManifest(FetchScheduler& scheduler,
                                                const std::string& database_name);

// The form of a manifest in a preload file.
Result<std::string> EncodeStoredManifest(const StoredManifest& stored);
Result<ManifestPointer> DecodeStoredManifest(std::string_view bytes,
                                             std::string_view database_name);

// Returns kNoSuchDatabase unless the state is LIVE.
Status CheckIsLive(const Manifest& manifest);

// Returns whether the version, epoch and lineage_id of `later` can be compared with `earlier`'s.
inline bool ContinuesOrigin(const Manifest& earlier, const Manifest& later) {
  return earlier.state() == Manifest::ABSENT ||
         (later.state() != Manifest::ABSENT && earlier.origin_id() == later.origin_id());
}

// Returns a value that changes whenever all pages are replaced, also by a database of another
// origin.
inline uint64_t GetUniqueLineageId(const Manifest& manifest) {
  return manifest.lineage_id() ^ manifest.origin_id();
}

// Returns the time up to which tokens are revoked, or zero.
inline uint64_t GetTokenRevocationTime(const Manifest& manifest) {
  return std::max(manifest.deletion_time(), manifest.settings().token_revocation_time());
}

// Returns the stored form of `manifest` as the copy `name`, which lists only the versions in its
// log unless `keeps_labels`.
Result<std::string> EncodeManifestCopy(Manifest manifest, const ObjectName& name,
                                       bool keeps_labels = false);
Result<Manifest> DecodeManifestCopy(std::string_view bytes, std::string_view database_name);
// Returns the distinct copies that the retained versions, grace periods and deleted databases name.
std::vector<ObjectName> ListManifestCopies(const Manifest& manifest);
// For a missing copy, returns kCorrupt if the current manifest references it, or else
// kSnapshotExpired. `archived_version` is the last version of the copy's ArchiveEntry, or zero.
Result<Manifest> ReadManifestCopy(FetchScheduler& scheduler, const std::string& database_name,
                                  const ObjectName& name, const FetchContext& context,
                                  uint64_t archived_version = 0);
using CopyReader =
    std::function<Result<Manifest>(const ObjectName& name, uint64_t archived_version)>;

// Epoch, sequence and nonce.
using ObjectId = std::tuple<uint64_t, uint64_t, uint64_t>;

inline ObjectId GetObjectId(const ObjectName& name) {
  return {name.epoch(), name.sequence(), name.nonce()};
}

}  // namespace coldpage
