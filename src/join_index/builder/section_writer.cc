#include "join_index/builder/section_writer.h"

#include <algorithm>
#include <bit>

#include "join_index/reader/section_catalog.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// An embedded section needs no request of its own, but every statement that reads its part of the
// boot segment downloads it. The smallest sections are embedded up to this total, and beyond it
// those that are smaller than what a request costs in a herd. See journal/format-4.md.
constexpr uint64_t kMinEmbeddedTotalBytes = 64 * kKiB;
constexpr uint64_t kMaxEmbeddedSectionBytes = 8 * kKiB;

// Returns the section of an index that starts with its leading column, or null.
const SectionEntry* FindKeySection(const TreeEntry& index) {
  const auto section = std::ranges::find_if(index.sections, [](const SectionEntry& entry) {
    return !entry.columns.empty() && entry.columns[0].position == 0;
  });
  return section != index.sections.end() ? &*section : nullptr;
}

uint32_t ComputeColumnId(const TreeSchema& schema, const SectionEntry& section) {
  if (section.columns.empty() || section.columns[0].position >= std::ssize(schema.columns))
    return 0;
  return MakeColumnId(ComputeNameId(schema.table_name),
                      ComputeNameId(schema.columns[section.columns[0].position].name));
}

}  // namespace

SectionWriter::SectionWriter(Runtime& runtime, const JoinIndexBuildOptions& options)
    : runtime_(runtime), options_(options) {
  if (options.previous == nullptr) return;
  for (const SectionInfo& object : options.previous->ListSections()) {
    if (!object.is_embedded) stored_checksums_[object.name] = object.checksum;
  }
}

Status SectionWriter::WriteSections(std::span<const SourceTree> sources,
                                    std::span<TreeEntry> trees) {
  std::vector<ExternalSection> sections = SelectExternalSections(trees);
  // Partitioning a table reads the sections of its indexes, so it precedes the release of any.
  RETURN_IF_ERROR(RunInParallel(runtime_, trees.size(), options_.concurrency, [&](size_t index) {
    std::vector<SectionPartitioner> partitioners;
    for (ExternalSection& section : sections) {
      const size_t part_count = section.tree_index == index ? GetMaxPartCount(*section.entry) : 0;
      const auto parsed = part_count != 0 ? LoadSection(trees[index], *section.entry) : nullptr;
      if (!parsed) continue;
      if (partitioners.empty()) partitioners = ListPartitioners(sources, trees, index, parsed);
      for (const SectionPartitioner& partitioner : partitioners) {
        if (!section.partition)
          section.partition = partitioner.ChoosePartition(*parsed, part_count);
      }
    }
    return Status();
  }));
  // The largest sections take longest, so they start first.
  std::ranges::reverse(sections);
  return RunInParallel(runtime_, sections.size(), options_.concurrency, [&](size_t index) {
    const ExternalSection& section = sections[index];
    section.entry->column_id = ComputeColumnId(sources[section.tree_index].schema, *section.entry);
    return StoreSection(trees[section.tree_index], section);
  });
}

// The smallest sections stay embedded, so a growing database loses them one at a time.
std::vector<SectionWriter::ExternalSection> SectionWriter::SelectExternalSections(
    std::span<TreeEntry> trees) {
  std::vector<ExternalSection> candidates;
  for (size_t index = 0; index < trees.size(); ++index) {
    for (SectionEntry& section : trees[index].sections) {
      if (!section.IsOverflow() && !section.bytes.empty()) candidates.push_back({index, &section});
    }
  }
  std::ranges::stable_sort(candidates, {}, [](const auto& section) { return section.entry->size; });
  std::vector<ExternalSection> sections;
  for (const ExternalSection& section : candidates) {
    const uint64_t max_total_bytes = section.entry->size <= kMaxEmbeddedSectionBytes
                                         ? options_.max_embedded_bytes
                                         : kMinEmbeddedTotalBytes;
    if (embedded_bytes_ + section.entry->size <= max_total_bytes) {
      embedded_bytes_ += section.entry->size;
    } else {
      sections.push_back(section);
    }
  }
  return sections;
}

size_t SectionWriter::GetMaxPartCount(const SectionEntry& section) const {
  // A part marks an absent chunk by a size of zero, which a chunk without columns can have too.
  if (section.size <= options_.max_object_bytes || section.columns.empty()) return 0;
  return std::clamp<uint64_t>(std::bit_ceil(section.size / options_.max_object_bytes + 1),
                              kMinPartCount, kMaxPartCount);
}

std::shared_ptr<const Section> SectionWriter::LoadSection(const TreeEntry& tree,
                                                          const SectionEntry& section) const {
  if (!section.bytes.empty()) return Section::Parse({&section.bytes, 1}, tree.is_table);
  return options_.previous->GetCatalog().LoadSection(tree, section);
}

std::vector<SectionPartitioner> SectionWriter::ListPartitioners(
    std::span<const SourceTree> sources, std::span<const TreeEntry> trees, size_t tree_index,
    const std::shared_ptr<const Section>& section) const {
  const TreeEntry& tree = trees[tree_index];
  std::vector<SectionPartitioner> partitioners;
  for (size_t index = 0; index < trees.size(); ++index) {
    const bool has_key =
        tree.is_table ? sources[index].schema.table_name == sources[tree_index].schema.table_name
                      : index == tree_index;
    const SectionEntry* entry =
        has_key && !trees[index].is_table ? FindKeySection(trees[index]) : nullptr;
    const auto key_section = entry != nullptr ? LoadSection(trees[index], *entry) : nullptr;
    if (!key_section) continue;
    if (!tree.is_table) return {SectionPartitioner(tree, key_section)};
    const auto rowid =
        std::ranges::find(entry->columns, trees[index].rowid_position, &SectionColumn::position);
    if (rowid == entry->columns.end()) continue;
    if (auto partitioner = SectionPartitioner::CreateForClusteredIndex(
            trees[index], key_section, rowid - entry->columns.begin(), *section)) {
      partitioners.push_back(*std::move(partitioner));
    }
  }
  if (tree.is_table) partitioners.emplace_back(tree, section);
  return partitioners;
}

Status SectionWriter::StoreSection(const TreeEntry& tree, const ExternalSection& section) const {
  SectionEntry& entry = *section.entry;
  std::vector<Bytes> bodies = {std::exchange(entry.bytes, {})};
  if (section.partition) {
    const std::shared_ptr<const Section> parsed = Section::Parse(bodies, tree.is_table);
    entry.layout = section.partition->layout;
    bodies.clear();
    for (size_t index = 0; index < entry.layout.part_count; ++index) {
      bodies.emplace_back(parsed->EncodePart(section.partition->part_masks, index));
    }
  }
  return StoreObjects(tree, entry, std::move(bodies));
}

Status SectionWriter::StoreObjects(const TreeEntry& tree, SectionEntry& section,
                                   std::vector<Bytes> bodies) const {
  for (const Bytes& body : bodies) {
    section.objects.push_back({body.size(), ComputeChecksum(body.view())});
  }
  const std::vector<SectionInfo> objects = ListSectionObjects(DescribeSection(tree, section));
  return RunInParallel(runtime_, objects.size(), kMinPartCount, [&](size_t index) {
    const auto stored = stored_checksums_.find(objects[index].name);
    if (stored != stored_checksums_.end() && stored->second == objects[index].checksum) {
      return Status();
    }
    return options_.store_section(objects[index], std::move(bodies[index]));
  });
}

}  // namespace coldpage
