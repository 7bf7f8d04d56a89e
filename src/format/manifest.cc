#include "format/manifest.h"

#include <algorithm>

#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr size_t kChecksumOffset = 8;
constexpr size_t kHeaderBytes = 16;
constexpr int kMaxFormat1RestorePointCount = 64;
constexpr uint32_t kMaxArchiveLevel = 16;
constexpr int kMaxArchiveEntryCount = 512;

bool AreListsWithinLimits(const Manifest& manifest) {
  return manifest.history_size() <= kMaxHistoryEpochCount &&
         manifest.retained_size() <=
             manifest.content().log_size() + kMaxFormat1RestorePointCount + kMaxLabelCount &&
         manifest.archive_size() <= kMaxArchiveEntryCount &&
         std::ranges::all_of(
             manifest.archive(),
             [](const ArchiveEntry& entry) { return entry.level() <= kMaxArchiveLevel; }) &&
         manifest.deleted_databases_size() <= kMaxDeletedDatabaseCount &&
         manifest.grace_periods_size() <= kMaxGracePeriodCount;
}

// Writers add to the counters, and tell new log records from old ones by their commit numbers.
bool AreCountersValid(const Manifest& manifest) {
  constexpr uint64_t kMaxCounter = INT64_MAX;
  const Content& content = manifest.content();
  return manifest.version() > 0 && manifest.epoch() > 0 &&
         std::max({manifest.version(), manifest.epoch(), manifest.sealed_sequence(),
                   content.commit_number()}) <= kMaxCounter &&
         std::ranges::all_of(content.log(),
                             [&](const CommitRecord& record) {
                               return record.commit_number() <= content.commit_number();
                             }) &&
         std::ranges::all_of(manifest.retained(), [](const RetainedVersion& retained) {
           return retained.commit_number() <= kMaxCounter;
         });
}

Status MakeCorruptError(std::string_view database_name, std::string_view cause) {
  return MakeError(StatusCode::kCorrupt, "manifest of database {:?} {}", database_name, cause);
}

}  // namespace

Result<std::string> EncodeManifest(const Manifest& manifest, uint32_t format_version) {
  std::string bytes(kManifestMagic);
  AppendFixed(bytes, format_version);
  bytes.resize(kHeaderBytes);
  if (!manifest.AppendToString(&bytes) || bytes.size() > kMaxManifestBytes ||
      !AreListsWithinLimits(manifest)) {
    return MakeError(StatusCode::kLimitExceeded,
                     "manifest of database {:?} exceeds its limits: {} bytes, {} retained "
                     "versions, {} grace periods",
                     manifest.database_name(), bytes.size(), manifest.retained_size(),
                     manifest.grace_periods_size());
  }
  const uint64_t checksum =
      ComputeChecksum(std::string_view(bytes).substr(kHeaderBytes), format_version);
  std::memcpy(bytes.data() + kChecksumOffset, &checksum, sizeof(checksum));
  return bytes;
}

Result<Manifest> DecodeManifest(std::string_view bytes, std::string_view database_name) {
  ByteReader reader(bytes);
  const std::string_view magic = reader.ReadBytes(kManifestMagic.size());
  const auto format_version = reader.ReadFixed<uint32_t>();
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (!reader.ok() || magic != kManifestMagic || bytes.size() > kMaxManifestBytes) {
    return MakeCorruptError(database_name, "has an invalid header or size");
  }
  if (format_version == kEncryptedFormatVersion) {
    return MakeError(
        StatusCode::kUnsupported,
        "database {:?} is encrypted; set COLDPAGE_MASTER_KEY to the store's master key",
        database_name);
  }
  if (format_version > kNewestManifestFormatVersion) {
    return MakeError(StatusCode::kUnsupported,
                     "database {:?} has format version {}, but this build reads up to version {}",
                     database_name, format_version, kNewestManifestFormatVersion);
  }
  const std::string_view payload = reader.GetRemaining();
  if (ComputeChecksum(payload, format_version) != checksum) {
    return MakeCorruptError(database_name, "has a checksum mismatch");
  }
  Manifest manifest;
  if (!manifest.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      manifest.state() == Manifest::ABSENT || !Manifest::State_IsValid(manifest.state()) ||
      !AreCountersValid(manifest) || !AreListsWithinLimits(manifest)) {
    return MakeCorruptError(database_name, "has invalid fields");
  }
  if (manifest.database_name() != database_name) {
    return MakeCorruptError(database_name, "names another database");
  }
  return manifest;
}

bool HasDamagedFormatVersion(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.ReadBytes(kManifestMagic.size());
  const auto stored_version = reader.ReadFixed<uint32_t>();
  const auto checksum = reader.ReadFixed<uint64_t>();
  for (uint32_t version = 1; reader.ok() && version <= kNewestManifestFormatVersion; ++version) {
    if (ComputeChecksum(reader.GetRemaining(), version) == checksum)
      return version != stored_version;
  }
  return false;
}

uint32_t GetManifestFormatVersion(std::string_view bytes) {
  return ByteReader(bytes.substr(kManifestMagic.size())).ReadFixed<uint32_t>();
}

}  // namespace coldpage
