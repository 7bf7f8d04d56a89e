#pragma once

// Distributes the chunks of a large section over its parts.

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "join_index/format/directory.h"
#include "join_index/format/section.h"

namespace coldpage {

// Fewer parts save too few bytes for the requests that they add to a read of the whole section.
inline constexpr size_t kMinPartCount = 4;

struct SectionPartition {
  PartLayout layout;
  std::vector<uint32_t> part_masks;  // For each chunk, one bit for each part that has it.
  double max_part_bytes = 0;
};

// For each chunk of a tree's sections, the keys whose seeks read that chunk. Immutable.
class SectionPartitioner {
 public:
  // Uses the tree's own key. For an index, `section` has the leading column in its first slot.
  SectionPartitioner(const TreeEntry& tree, const std::shared_ptr<const Section>& section);

  // Returns a partitioner for the sections of a table, by the key of its index `index`. Returns
  // nullopt unless neighboring entries of the index refer to neighboring rows, as in an index on
  // the time of insertion.
  static std::optional<SectionPartitioner> CreateForClusteredIndex(
      const TreeEntry& index, const std::shared_ptr<const Section>& index_section,
      size_t rowid_slot, const Section& table_section);

  // Weighs the bytes of a read of one part against the requests of a read of all. Returns nullopt
  // if no layout makes the parts much smaller than `section`, as with keys that have few distinct
  // values.
  std::optional<SectionPartition> ChoosePartition(const Section& section,
                                                  size_t max_part_count) const;

 private:
  struct KeyRange {
    std::string first_key;
    std::string last_key;
    std::vector<size_t> chunk_indexes;
  };

  std::vector<uint32_t> AssignChunks(const PartLayout& layout) const;
  std::optional<SectionPartition> ChooseKeyBitCount(const Section& section,
                                                    size_t part_count) const;

  uint16_t key_tree_id_;
  bool has_rowid_keys_;
  size_t chunk_count_;
  std::vector<KeyRange> key_ranges_;
};

}  // namespace coldpage
