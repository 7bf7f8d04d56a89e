#pragma once

#include <cstddef>
#include <cstdint>
#include <unordered_set>

namespace coldpage {

enum class EntryKind : uint64_t {
  kFrame,
  kSegment,
  kSection,
  kBootHint,
  kDecodedFrame,
  kDecodedDirectory,
  kObjectBlock,  // `position` is the index of the block in its object.
  kBlockBuffer,
  kArchiveNode  // Only in memory. `identity` and `position` are its nonce and sequence.
};

// Every key but that of a boot hint names immutable bytes. Stored as is in disk cache files.
struct CacheKey {
  uint64_t database_id = 0;  // ComputeChecksum of the database name.
  EntryKind kind = EntryKind::kFrame;
  uint64_t identity = 0;  // Of the object. For a section, its checksum.
  uint64_t position = 0;  // The offset of a frame, or the checksum of a segment.

  bool operator==(const CacheKey&) const = default;
};

using DatabaseIdSet = std::unordered_set<uint64_t>;

struct CacheKeyHash {
  size_t operator()(const CacheKey& key) const noexcept {
    constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
    return key.database_id ^ key.identity ^ (key.position * kOddMultiplier);
  }
};

}  // namespace coldpage
