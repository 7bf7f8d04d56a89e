#pragma once

#include <cstdint>
#include <string>

namespace coldpage {

// The version of all objects of a store, taken together. See docs/guides/upgrades.md.
using StoreFormat = uint32_t;

// The format of a store that has leases or manifests, but no object `format`.
inline constexpr StoreFormat kUnrecordedStoreFormat = 2;
// The first writer gives it to a store of an earlier format.
inline constexpr StoreFormat kOldestWritableStoreFormat = 3;
inline constexpr StoreFormat kNewestStoreFormat = 4;

// What a format adds to kOldestWritableStoreFormat. Code tests a member, never a format number, so
// that a new format disables nothing in the stores of an earlier one.
struct StoreFeatures {
  // Each manifest write has format version 4, which releases up to 0.3.0 cannot parse.
  bool fences_old_releases = false;
  bool has_boot_parts = false;       // Imports and compactions can split a boot segment by table.
  bool has_term_sections = false;    // They also store a term section for each full-text index.
  bool has_change_feed = false;      // Writers store records for the fleet's change feed.
  bool has_encryption = false;       // A process with a master key encrypts new databases.
  bool has_restore_records = false;  // A manifest lists its restores by `restore --all`.
};

constexpr StoreFeatures GetStoreFeatures(StoreFormat format) {
  return {.fences_old_releases = format >= 4,
          .has_boot_parts = format >= 4,
          .has_term_sections = format >= 4,
          .has_change_feed = format >= 4,
          .has_encryption = format >= 4,
          .has_restore_records = format >= 4};
}

// Bits in the object `format` that depend on a store's history, and not only on its format.
using StoreFlags = uint32_t;
// See db/manifest/catalog_markers.h. Set in a new store, and at the end of a finalization.
inline constexpr StoreFlags kHasCatalogMarkers = 1;
// See NameShard. Set only in a new store, so that all shards of a job use one definition.
inline constexpr StoreFlags kHasRangeShards = 2;
// Excludes the builds that store no records for the change feed. Set as kHasCatalogMarkers is.
inline constexpr StoreFlags kHasChangeFeed = 4;
inline constexpr StoreFlags kKnownStoreFlags =
    kHasCatalogMarkers | kHasRangeShards | kHasChangeFeed;

// What a process announces about its build. The defaults describe a build that announces nothing.
struct BuildInfo {
  std::string version = "0.1.0";
  StoreFormat max_format = kUnrecordedStoreFormat;  // It reads this format and all earlier ones.

  bool operator==(const BuildInfo&) const = default;
};

}  // namespace coldpage
