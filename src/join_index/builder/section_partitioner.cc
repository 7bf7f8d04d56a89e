#include "join_index/builder/section_partitioner.h"

#include <algorithm>
#include <numeric>

namespace coldpage {
namespace {

// With coarse steps, databases of one size have few distinct layouts. Round 1 requests the part of
// each layout that the fleet has seen at the database's size.
constexpr int kKeyBitStep = 2;
// The search ends at a layout whose largest part has at most this many times an equal share.
constexpr double kBalancedPartRatio = 1.5;
// A layout must at least halve the bytes that one key needs.
constexpr double kMaxPartShare = 0.5;
// A chunk at the boundary of two buckets is stored twice, so small buckets cost storage.
constexpr double kMaxStoredRatio = 1.25;
// On average, the entries of one chunk of a clustered index refer to at most this many of its
// table.
constexpr size_t kMaxChunkFanOut = 4;
// What a further part must save the read of one key, to pay for its request in the reads of the
// whole section. Most statements reach the rows of a table through an index or a join, and then
// need all parts by rowid (journal/section-parts.md).
constexpr double kIndexKeyPartCostBytes = 2 * kKiB;
constexpr double kRowidPartCostBytes = 64 * kKiB;

uint64_t GetMaxLeafRowCount(const Section& section) {
  int64_t row_count = 0;
  for (size_t index = 0; index < section.leaf_pages.size(); ++index) {
    row_count =
        std::max(row_count, section.leaf_first_rows[index + 1] - section.leaf_first_rows[index]);
  }
  return row_count;
}

}  // namespace

SectionPartitioner::SectionPartitioner(const TreeEntry& tree,
                                       const std::shared_ptr<const Section>& section)
    : key_tree_id_(ComputeNameId(tree.name)),
      has_rowid_keys_(tree.is_table),
      chunk_count_(section->chunks.size()) {
  // A seek in an index searches the whole leaf.
  const uint64_t margin = kPartMarginRowCount + GetMaxLeafRowCount(*section);
  const std::vector<int64_t>& first_rows = section->chunk_first_rows;
  const uint64_t row_count = first_rows.back();
  SectionCursor cursor(section);
  const auto read_key = [&](uint64_t row) {
    return EncodePartKey(tree.is_table ? cursor.GetRowid(row) : cursor.GetValue(row, 0));
  };
  for (size_t index = 0; index < chunk_count_; ++index) {
    const uint64_t begin = first_rows[index];
    const uint64_t end = first_rows[index + 1];
    // A seek with any key below or above those of the tree arrives at one of its ends.
    const bool is_at_end = begin <= margin || end + margin >= row_count;
    key_ranges_.push_back(
        is_at_end ? KeyRange{"", "\xff", {index}}
                  : KeyRange{read_key(begin - margin), read_key(end + margin), {index}});
    cursor.ReleaseChunksBefore(index);
  }
}

std::optional<SectionPartitioner> SectionPartitioner::CreateForClusteredIndex(
    const TreeEntry& index, const std::shared_ptr<const Section>& index_section, size_t rowid_slot,
    const Section& table_section) {
  const std::vector<int64_t>& first_rows = index_section->chunk_first_rows;
  const std::vector<int64_t>& first_rowids = table_section.first_rowids;
  // A partial index leads to few rows. Any index lacks the entries that are on its interior pages.
  if (first_rowids.empty() || 2 * first_rows.back() < table_section.chunk_first_rows.back()) {
    return std::nullopt;
  }
  std::vector<std::vector<size_t>> table_chunks(index_section->chunks.size());
  size_t remaining_count = kMaxChunkFanOut * first_rowids.size();
  SectionCursor cursor(index_section);
  for (size_t chunk = 0; chunk < table_chunks.size(); ++chunk) {
    for (int64_t row = first_rows[chunk]; row < first_rows[chunk + 1]; ++row) {
      const int64_t rowid = cursor.GetValue(row, rowid_slot).integer;
      const size_t target = std::upper_bound(first_rowids.begin() + 1, first_rowids.end(), rowid) -
                            (first_rowids.begin() + 1);
      if (std::ranges::count(table_chunks[chunk], target) != 0) continue;
      if (remaining_count-- == 0) return std::nullopt;
      table_chunks[chunk].push_back(target);
    }
    cursor.ReleaseChunksBefore(chunk);
  }
  SectionPartitioner partitioner(index, index_section);
  partitioner.chunk_count_ = first_rowids.size();
  for (size_t chunk = 0; chunk < table_chunks.size(); ++chunk) {
    partitioner.key_ranges_[chunk].chunk_indexes = std::move(table_chunks[chunk]);
  }
  return partitioner;
}

std::vector<uint32_t> SectionPartitioner::AssignChunks(const PartLayout& layout) const {
  std::vector<uint32_t> part_masks(chunk_count_);
  for (const KeyRange& range : key_ranges_) {
    const uint32_t mask = layout.GetPartMask(range.first_key, range.last_key);
    for (const size_t chunk_index : range.chunk_indexes) part_masks[chunk_index] |= mask;
  }
  // No leaf of an index refers to a chunk whose rows all have their entries on interior pages.
  std::ranges::replace(part_masks, 0U, 1U);
  return part_masks;
}

std::optional<SectionPartition> SectionPartitioner::ChoosePartition(const Section& section,
                                                                    size_t max_part_count) const {
  if (section.chunks.size() != chunk_count_) return std::nullopt;
  const auto compute_cost = [&](const SectionPartition& partition) {
    return partition.max_part_bytes +
           partition.layout.part_count *
               (has_rowid_keys_ ? kRowidPartCostBytes : kIndexKeyPartCostBytes);
  };
  std::optional<SectionPartition> best_partition;
  // More parts store more chunks twice, so their buckets can be too coarse to divide the keys
  // evenly.
  for (size_t part_count = max_part_count; part_count >= kMinPartCount; part_count /= 2) {
    std::optional<SectionPartition> partition = ChooseKeyBitCount(section, part_count);
    if (partition &&
        (!best_partition || compute_cost(*partition) < compute_cost(*best_partition))) {
      best_partition = std::move(partition);
    }
  }
  return best_partition;
}

std::optional<SectionPartition> SectionPartitioner::ChooseKeyBitCount(const Section& section,
                                                                      size_t part_count) const {
  std::optional<SectionPartition> best_partition;
  double best_share = kMaxPartShare;
  for (int bit_count = kKeyBitStep; bit_count <= UINT8_MAX; bit_count += kKeyBitStep) {
    const PartLayout layout{static_cast<uint8_t>(part_count), static_cast<uint8_t>(bit_count),
                            key_tree_id_};
    std::vector<uint32_t> part_masks = AssignChunks(layout);
    std::vector<double> part_bytes(part_count);
    double section_bytes = 0;
    for (size_t chunk = 0; chunk < chunk_count_; ++chunk) {
      const auto chunk_bytes = static_cast<double>(section.chunks[chunk].size());
      section_bytes += chunk_bytes;
      for (size_t part = 0; part < part_count; ++part) {
        part_bytes[part] += (part_masks[chunk] >> part & 1) * chunk_bytes;
      }
    }
    if (std::reduce(part_bytes.begin(), part_bytes.end()) > kMaxStoredRatio * section_bytes) break;
    const double share = std::ranges::max(part_bytes) / section_bytes;
    if (share < best_share) {
      best_share = share;
      best_partition = {layout, std::move(part_masks), share * section_bytes};
    }
    if (share * layout.part_count < kBalancedPartRatio) break;
  }
  return best_partition;
}

}  // namespace coldpage
