#include "fleet/section_table.h"

#include "fleet/eviction.h"

namespace coldpage {
namespace {

constexpr size_t kMaxSectionEntryCount = 8192;
constexpr std::string_view kKeySectionSuffix = "-0";  // See GetSectionName.

// The bits cover the sizes from 1 MiB to 64 GiB.
uint64_t GetSizeCodeBit(SizeCode size) {
  return uint64_t{1} << std::clamp(size - EncodeSize(kMiB), 0, 63);
}

// Returns the id of an index from its key section. If that has no parts and a shortened name, the
// result matches no layout, and the sections of the index's table are requested whole.
uint16_t GetIndexId(std::string_view section_name, const PartLayout& layout) {
  section_name.remove_suffix(kKeySectionSuffix.size());
  return layout.part_count != 0 ? layout.key_tree_id : ComputeNameId(section_name);
}

}  // namespace

SectionTable SectionTable::Decode(std::string_view bytes) {
  SectionTable table;
  ByteReader reader(bytes);
  while (!reader.IsAtEnd() && table.entries_.size() < kMaxSectionEntryCount) {
    const Key key{reader.ReadLengthPrefixed(), PartLayout::Decode(reader)};
    table.MergeEntry(key, {reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint32_t>(),
                           reader.ReadFixed<uint32_t>(), reader.ReadFixed<uint8_t>() != 0,
                           reader.ReadFixed<uint8_t>()});
  }
  return reader.ok() ? table : SectionTable();
}

std::string SectionTable::Encode() const {
  std::string bytes;
  for (const auto& [key, entry] : entries_) {
    AppendLengthPrefixed(bytes, key.first);
    key.second.Encode(bytes);
    AppendFixed(bytes, entry.database_sizes);
    AppendFixed(bytes, entry.last_use_day);
    AppendFixed(bytes, entry.column_id);
    AppendFixed<uint8_t>(bytes, entry.is_of_table);
    AppendFixed(bytes, entry.size_difference);
  }
  return bytes;
}

bool SectionTable::RecordSections(std::span<const SectionInfo> sections, SizeCode database_size,
                                  uint32_t day) {
  bool has_changed = false;
  for (const SectionInfo& section : sections) {
    if (section.is_embedded || section.size == 0) continue;
    const int size_difference = std::max(database_size - EncodeSize(section.size), 0);
    has_changed |= MergeEntry({section.name, section.layout},
                              {GetSizeCodeBit(database_size), RoundUseDay(day), section.column_id,
                               section.is_of_table, static_cast<uint8_t>(size_difference)});
  }
  EvictOldSections();
  return has_changed;
}

bool SectionTable::Merge(const SectionTable& other) {
  bool has_changed = false;
  for (const auto& [key, entry] : other.entries_) has_changed |= MergeEntry(key, entry);
  EvictOldSections();
  return has_changed;
}

void SectionTable::PredictObjects(const std::string& section_name, SizeCode database_size,
                                  uint16_t key_tree_id, std::span<const std::string> keys,
                                  ObjectSizes& objects, bool includes_other_keys) const {
  bool has_keyed_layout = false;
  ObjectSizes other_parts;
  for (auto found = entries_.lower_bound({section_name, {}});
       found != entries_.end() && found->first.first == section_name; ++found) {
    const PartLayout& layout = found->first.second;
    const Entry& entry = found->second;
    if ((entry.database_sizes & GetSizeCodeBit(database_size)) == 0) continue;
    const uint64_t size = DecodeSize(std::max(database_size - entry.size_difference, 0));
    if (layout.part_count == 0) {
      objects[section_name] = size;
    } else if (layout.key_tree_id == key_tree_id && !keys.empty()) {
      has_keyed_layout = true;
      for (const std::string& key : keys) {
        for (const size_t index : layout.ListPartIndexes(key)) {
          objects[GetPartName(section_name, index)] = size / layout.part_count;
        }
      }
    } else if (!layout.HasTermKeys()) {
      for (size_t index = 0; index < layout.part_count; ++index) {
        other_parts[GetPartName(section_name, index)] = size / layout.part_count;
      }
    }
  }
  if (includes_other_keys || !has_keyed_layout) objects.merge(other_parts);
}

std::map<std::string, KeyAccess> SectionTable::GuessSections(const ColumnReferences& references,
                                                             SizeCode database_size) const {
  const uint64_t size_bit = GetSizeCodeBit(database_size);
  std::map<std::string, KeyAccess> sections;
  std::map<uint16_t, uint32_t> value_masks;  // By the id of an index.
  std::set<uint32_t> indexed_column_ids;
  for (const bool is_of_table : {false, true}) {
    for (const auto& [key, entry] : entries_) {
      if (entry.is_of_table != is_of_table || (entry.database_sizes & size_bit) == 0 ||
          !references.column_ids.contains(entry.column_id)) {
        continue;
      }
      if (key.second.HasTermKeys()) value_masks[key.second.key_tree_id] = references.search_mask;
      if (!is_of_table) indexed_column_ids.insert(entry.column_id);
      const auto value = references.value_indexes.find(entry.column_id);
      if (!is_of_table && key.first.ends_with(kKeySectionSuffix) &&
          value != references.value_indexes.end()) {
        value_masks[GetIndexId(key.first, key.second)] = 1U << value->second;
      }
      // A statement on one table that names one indexed column reads that column from the index.
      const bool is_read_from_index =
          is_of_table && !references.has_join && indexed_column_ids == std::set{entry.column_id};
      if (!is_read_from_index) sections[key.first].key_tree_id = key.second.key_tree_id;
    }
  }
  for (auto& [name, access] : sections) access.value_mask = value_masks[access.key_tree_id];
  return sections;
}

bool SectionTable::MergeEntry(const Key& key, const Entry& entry) {
  Entry& stored = entries_[key];
  const Entry merged{stored.database_sizes | entry.database_sizes,
                     std::max(stored.last_use_day, entry.last_use_day),
                     std::max(stored.column_id, entry.column_id),
                     stored.is_of_table || entry.is_of_table,
                     std::min(stored.size_difference, entry.size_difference)};
  return std::exchange(stored, merged) != merged;
}

void SectionTable::EvictOldSections() {
  if (entries_.size() <= kMaxSectionEntryCount) return;
  EvictOldEntries(entries_, kMaxSectionEntryCount, [](const auto&) { return 1; });
}

}  // namespace coldpage
