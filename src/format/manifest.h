#pragma once

// The stored form of a manifest: "CPMF", the format version (4 bytes), the checksum of the rest
// seeded with the format version (8 bytes), and a Manifest message.

#include <string>
#include <string_view>

#include "format/manifest.pb.h"
#include "util/bytes.h"
#include "util/status.h"

namespace coldpage {

inline constexpr std::string_view kManifestMagic = "CPMF";
// The oldest version that this build writes. Release 0.1.0 refuses it, and 0.3.0 reads it.
inline constexpr uint32_t kManifestFormatVersion = 3;
// See StoreFeatures::fences_old_releases.
inline constexpr uint32_t kNewestManifestFormatVersion = 4;
// Stands in place of the version in an encrypted object, so that every release without encryption
// refuses its manifest. No plain manifest may have it. See keys/block_codec.h.
inline constexpr uint32_t kEncryptedFormatVersion = 1001;
inline constexpr int kMaxDeletedDatabaseCount = 64;
inline constexpr uint64_t kMaxManifestBytes = 64 * kMiB;
inline constexpr int kMaxHistoryEpochCount = 256;
inline constexpr int kMaxLabelCount = 256;
inline constexpr int kMaxGracePeriodCount = 256;

// Returns kLimitExceeded for a manifest that DecodeManifest would refuse as too large.
Result<std::string> EncodeManifest(const Manifest& manifest,
                                   uint32_t format_version = kManifestFormatVersion);

// Returns kUnsupported for a newer format, and kCorrupt for damaged bytes or for the manifest of a
// database other than `database_name`.
Result<Manifest> DecodeManifest(std::string_view bytes, std::string_view database_name);
// Returns whether `bytes` are a manifest of a known format, except for a changed format version.
bool HasDamagedFormatVersion(std::string_view bytes);
// Requires that DecodeManifest accepts `bytes`.
uint32_t GetManifestFormatVersion(std::string_view bytes);

// Returns whether `retained` is kept only as a prefix of the enclosing manifest's log.
inline bool IsLoggedVersion(const RetainedVersion& retained) {
  return retained.label().empty() && !retained.has_manifest_copy();
}

}  // namespace coldpage
