#include "join_index/format/directory.h"

#include "join_index/format/section.h"
#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

// Version 1 has no column ids and no parts.
constexpr uint64_t kFormatVersion = 2;
constexpr size_t kMaxReadableNameBytes = 24;
constexpr uint64_t kMaxColumnPosition = 32767;                // As in SQLite.
constexpr uint64_t kJsonColumnFlag = kMaxColumnPosition + 1;  // A mask of members follows.

void AppendSection(std::string& output, const SectionEntry& section) {
  AppendFixed(output, section.priority);
  AppendVarint(output, section.columns.size());
  for (const SectionColumn& column : section.columns) {
    AppendVarint(output, column.position + (column.json_member_mask != 0 ? kJsonColumnFlag : 0));
    if (column.json_member_mask != 0) AppendFixed(output, column.json_member_mask);
    AppendVarint(output, 2 * column.prefix_bytes + column.is_key);
  }
  AppendLengthPrefixed(output, section.bytes.view());
  if (!section.bytes.empty()) return;
  AppendVarint(output, section.size);
  AppendFixed(output, section.column_id);
  section.layout.Encode(output);
  for (const ObjectDigest& object : section.objects) {
    if (section.layout.part_count != 0) AppendVarint(output, object.size);
    AppendFixed(output, object.checksum);
  }
  if (section.priority == SectionPriority::kTerms) AppendVarint(output, section.changed_leaf_count);
}

uint64_t ReadBounded(ByteReader& reader, uint64_t max_value) {
  const uint64_t value = reader.ReadVarint();
  if (value <= max_value) return value;
  reader.SetFailed();
  return 0;
}

SectionEntry ReadSection(ByteReader& reader, const Bytes& directory, uint64_t version) {
  SectionEntry section;
  section.priority = static_cast<SectionPriority>(
      ReadBounded(reader, static_cast<uint64_t>(SectionPriority::kTerms)));
  section.columns.resize(ReadBounded(reader, kMaxSectionColumnCount));
  for (SectionColumn& column : section.columns) {
    const uint64_t position = ReadBounded(reader, kJsonColumnFlag + kMaxColumnPosition);
    column.position = static_cast<int>(position % kJsonColumnFlag);
    if (position >= kJsonColumnFlag) column.json_member_mask = reader.ReadFixed<uint64_t>();
    const uint64_t truncation = ReadBounded(reader, 2 * kMaxSummaryValueBytes + 1);
    column.prefix_bytes = truncation / 2;
    column.is_key = truncation % 2 == 1;
  }
  section.bytes = directory.Slice(reader.ReadLengthPrefixed());
  section.size = section.bytes.size();
  if (!section.bytes.empty()) return section;
  section.size = ReadBounded(reader, UINT32_MAX);
  if (version > 1) {
    section.column_id = reader.ReadFixed<uint32_t>();
    section.layout = PartLayout::Decode(reader);
  }
  section.objects.resize(std::max<size_t>(section.layout.part_count, 1));
  for (ObjectDigest& object : section.objects) {
    object.size = section.layout.part_count != 0 ? ReadBounded(reader, UINT32_MAX) : section.size;
    object.checksum = reader.ReadFixed<uint64_t>();
  }
  if (section.priority == SectionPriority::kTerms) {
    section.changed_leaf_count = ReadBounded(reader, UINT32_MAX);
  }
  return section;
}

}  // namespace

std::string EncodeDirectory(const std::vector<TreeEntry>& trees) {
  std::string output;
  AppendVarint(output, kFormatVersion);
  for (const TreeEntry& tree : trees) {
    AppendLengthPrefixed(output, tree.name);
    AppendVarint(output, tree.root_page);
    AppendVarint(output, tree.is_table);
    AppendVarint(output, tree.rowid_position + 1);
    AppendFixed(output, tree.schema_checksum);
    AppendVarint(output, tree.planned_leaf_count);
    AppendFixed(output, tree.leaf_checksum);
    AppendVarint(output, tree.sections.size() + tree.term_section.has_value());
    for (const SectionEntry& section : tree.sections) AppendSection(output, section);
    if (tree.term_section) AppendSection(output, *tree.term_section);
  }
  return output;
}

std::vector<TreeEntry> DecodeDirectory(const Bytes& directory) {
  ByteReader reader(directory.view());
  const uint64_t version = reader.ReadVarint();
  if (version == 0 || version > kFormatVersion) return {};
  std::vector<TreeEntry> trees;
  for (PageNumber previous_root = 0; !reader.IsAtEnd(); previous_root = trees.back().root_page) {
    TreeEntry& tree = trees.emplace_back();
    tree.name = reader.ReadLengthPrefixed();
    tree.root_page = ReadBounded(reader, UINT32_MAX);
    tree.is_table = ReadBounded(reader, 1) == 1;
    tree.rowid_position = static_cast<int>(ReadBounded(reader, kMaxColumnPosition)) - 1;
    tree.schema_checksum = reader.ReadFixed<uint32_t>();
    tree.planned_leaf_count = ReadBounded(reader, UINT32_MAX);
    tree.leaf_checksum = reader.ReadFixed<uint64_t>();
    for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
      SectionEntry section = ReadSection(reader, directory, version);
      if (section.layout.HasTermKeys() != (section.priority == SectionPriority::kTerms)) return {};
      (section.layout.HasTermKeys() ? tree.term_section.emplace() : tree.sections.emplace_back()) =
          std::move(section);
    }
    if (!reader.ok() || tree.root_page <= previous_root) return {};
  }
  return trees;
}

std::string GetSectionName(std::string_view tree_name, int column) {
  std::string name(tree_name.substr(0, kMaxReadableNameBytes));
  for (char& character : name) {
    const bool is_letter = (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
    if (!is_letter && (character < '0' || character > '9')) character = '_';
  }
  if (name != tree_name) name += fmt::format("-{:016x}", ComputeChecksum(tree_name));
  if (column >= 0) return fmt::format("{}-{}", name, column);
  if (column == kTermsColumn) return name + "-terms";
  return name + (column == kOverflowColumn ? "-overflow" : "-rowid");
}

SectionInfo DescribeSection(const TreeEntry& tree, const SectionEntry& section) {
  int column = section.IsOverflow() ? kOverflowColumn : kRowidColumn;
  if (!section.columns.empty()) column = section.columns[0].position;
  if (section.priority == SectionPriority::kTerms) column = kTermsColumn;
  SectionInfo info{.name = GetSectionName(tree.name, column),
                   .size = section.size,
                   .is_embedded = !section.bytes.empty(),
                   .is_essential = IsEssential(section.priority),
                   .is_of_table = tree.is_table,
                   .column_id = section.column_id,
                   .layout = section.layout};
  if (section.layout.part_count != 0) {
    info.parts = section.objects;
  } else if (!section.objects.empty()) {
    info.checksum = section.objects[0].checksum;
  }
  return info;
}

std::vector<SectionInfo> ListSectionObjects(const SectionInfo& section) {
  if (section.parts.empty()) return {section};
  std::vector<SectionInfo> objects;
  objects.reserve(section.parts.size());
  for (const ObjectDigest& part : section.parts) {
    objects.push_back({.name = GetPartName(section.name, objects.size()),
                       .size = part.size,
                       .checksum = part.checksum,
                       .is_essential = section.is_essential});
  }
  return objects;
}

}  // namespace coldpage
