#pragma once

// In format 4, a boot segment can be a head and parts, so that a cold query reads only the parts of
// its tables. A part is an ordinary segment. docs/internals/storage-format.md has the encoding.
//
// Invariants:
//  1. The head supplies each page that it has. Any other is in at most one part. Which one is only
//  a
//     hint, so a lookup that finds no page is conclusive only if every part is installed.
//  2. An installed part matches its checksum in the head, and stays installed.

#include <array>
#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>

#include "format/content_view.h"
#include "format/page_map.h"
#include "util/coding.h"
#include "util/mutex.h"

namespace coldpage {

// A table and its indexes belong to the bucket that the hash of the table's name selects. The part
// of a bucket is the bucket modulo the number of parts.
inline constexpr size_t kTableBucketCount = 256;
using TableBucketSet = std::bitset<kTableBucketCount>;
using BootPartSet = std::bitset<kTableBucketCount>;

// `table_name_id` is a result of ComputeNameId.
inline uint16_t GetTableBucket(uint16_t table_name_id) { return table_name_id % kTableBucketCount; }

// Returns whether `status` is the error of a lookup that needs a part that is not installed.
bool IsMissingPartError(const Status& status);

// The parts of one boot segment. Thread-safe.
class BootParts {
 public:
  // A part without pages has a reference of length zero.
  static void Encode(std::span<const SegmentRef> references, std::string& output);
  // Makes `reader` fail if the list is malformed.
  static std::unique_ptr<BootParts> Decode(ByteReader& reader, uint32_t page_size);

  const std::vector<SegmentRef>& GetReferences() const { return references_; }
  // Returns the parts of `buckets` that are not installed.
  BootPartSet ListMissingParts(const TableBucketSet& buckets = TableBucketSet().set()) const;
  // Returns kCorrupt unless `bytes` are those of the part.
  Status InstallPart(size_t part_index, Bytes bytes) const;

  // Returns null unless the part is installed.
  std::shared_ptr<const Segment> GetPart(size_t part_index) const;
  // Returns a hole only if no part has the page. See IsMissingPartError.
  Result<PagePlacement> GetPlacement(PageNumber page_number) const;
  // Those of the installed parts.
  std::vector<Bytes> ListJoinIndexDirectories() const;
  size_t GetMemoryBytes() const;

 private:
  struct PartIndexBlock {
    // The part of each page, if it is among the first `known_part_count` of `installed_indexes_`.
    // Other elements are zero.
    std::array<uint8_t, kPageMapBlockPageCount> part_indexes{};
    uint16_t known_part_count = 0;
  };

  // Returns the only installed part that can have the page, or null.
  Result<const Segment*> FindPart(PageNumber page_number) const REQUIRES(mutex_);

  uint32_t page_size_ = 0;
  std::vector<SegmentRef> references_;

  mutable Mutex mutex_;
  mutable std::vector<std::shared_ptr<const Segment>> parts_ GUARDED_BY(mutex_);
  mutable BootPartSet missing_parts_ GUARDED_BY(mutex_);
  mutable std::vector<uint8_t> installed_indexes_ GUARDED_BY(mutex_);  // In order of installation.
  // By block number. Lookups fill it, because a cold query reads few of a large table's pages.
  mutable boost::unordered_flat_map<uint32_t, PartIndexBlock> part_indexes_ GUARDED_BY(mutex_);
  mutable size_t installed_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
