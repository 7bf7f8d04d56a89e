#include "join_index/builder/term_section_builder.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "join_index/builder/full_text_segments.h"
#include "join_index/builder/leaf_batch.h"
#include "join_index/format/term_section.h"
#include "join_index/reader/section_catalog.h"
#include "util/text.h"

namespace coldpage {
namespace {

// The content of a smaller index is cheap to fetch whole.
constexpr uint64_t kMinFullTextIndexBytes = 128 * kKiB;
constexpr uint64_t kMaxFullTextIndexBytes = 512 * kMiB;
// An index with very short rows needs more memory than this multiple of its size.
constexpr uint64_t kBuildBytesPerIndexByte = 32;
constexpr uint64_t kMaxTermBuildBytes = 192 * kMiB;
// A part is about an eighth of the doclists that it describes.
constexpr uint64_t kIndexBytesPerTermPart = 256 * kKiB;
constexpr size_t kSampledLeafCount = 16;
// A build reads the whole index, so it waits until this fraction of the leaves has changed.
constexpr uint64_t kChangedLeafDivisor = 16;

// Round 1 requests a part for each count that tenants of one size have, so there are few counts.
PartLayout ChooseTermLayout(uint64_t index_bytes, std::string_view table_name) {
  size_t count = 4;
  while (count < kMaxTermPartCount - 1 && count * kIndexBytesPerTermPart < index_bytes) count *= 4;
  return {static_cast<uint8_t>(count + 1), PartLayout::kTermKeyBitCount, ComputeNameId(table_name)};
}

// Most of an index is on overflow pages if the database has small pages. Returns zero after an
// error.
uint64_t EstimatePayloadBytes(PageSource& pages, const DatabaseHeader& header,
                              std::span<const TreeLeaf> leaves) {
  std::vector<PageNumber> sample_pages(std::min(leaves.size(), kSampledLeafCount));
  for (size_t index = 0; index < sample_pages.size(); ++index) {
    sample_pages[index] = leaves[index * leaves.size() / sample_pages.size()].page_number;
  }
  LeafBatch batch(pages, header.usable_size, true);
  if (sample_pages.empty() || !batch.ReadLeaves(sample_pages).ok()) return 0;
  uint64_t byte_count = 0;
  for (size_t count = sample_pages.size(); count > 0; --count) {
    const Result<LeafCells> leaf = batch.TakeNextLeaf();
    if (!leaf.ok()) return 0;
    for (const Cell& cell : leaf->cells) byte_count += cell.payload_size;
  }
  return byte_count / sample_pages.size() * leaves.size();
}

// Divides the memory of one build.
struct TermBuildLimits {
  // For one document, one doclist of a part and one entry of a term, with their encoded forms.
  static constexpr uint64_t kItemBytes = 128;

  explicit TermBuildLimits(uint64_t memory_bytes)
      : max_record_bytes(memory_bytes / 8),
        max_collected_bytes(memory_bytes / 3),
        max_item_count(
            std::min<uint64_t>(memory_bytes / 3 * 2 / kItemBytes, kMaxTermSectionDocumentCount)) {}

  uint64_t max_record_bytes;
  uint64_t max_collected_bytes;
  size_t max_item_count;  // Of each kind.
};

struct DoclistEntry {
  int64_t rowid = 0;
  uint32_t age = 0;
  uint32_t column = 0;
  uint32_t token_count = 0;  // Zero for a deleted row.
};

// Keeps the doclists of all segments by part. A doclist is its term, its age, its entries and a
// zero. An entry is `2 * (token count + 1) + has column`, its column unless that is the previous
// entry's, and the difference of its rowid.
class DoclistCollector final : public DoclistConsumer {
 public:
  DoclistCollector(const PartLayout& layout, const TermBuildLimits& limits)
      : layout_(layout), limits_(limits), parts_(layout.part_count) {}

  void StartTerm(std::string_view term, uint32_t age) override {
    part_ = nullptr;
    if (IsFull()) return;
    part_ = &parts_[layout_.GetTermPartIndex(term)];
    AppendLengthPrefixed(*part_, term);
    AppendVarint(*part_, age);
    part_->push_back(0);
    byte_count_ += term.size() + 3;
    previous_rowid_ = 0;
    previous_column_ = 0;
  }

  void AddRow(int64_t rowid, std::span<const uint32_t> columns) override {
    if (part_ == nullptr || IsFull()) return;
    byte_count_ -= part_->size();
    part_->pop_back();
    do {
      const uint32_t column = columns.empty() ? 0 : columns[0];
      size_t count = 0;
      while (count < columns.size() && columns[count] == column) ++count;
      columns = columns.subspan(count);
      const bool has_column = std::exchange(previous_column_, column) != column;
      AppendVarint(*part_, 2 * (count + 1) + has_column);
      if (has_column) AppendVarint(*part_, column);
      AppendVarint(*part_, EncodeZigzag(static_cast<int64_t>(rowid - previous_rowid_)));
      previous_rowid_ = rowid;
    } while (!columns.empty());
    part_->push_back(0);
    byte_count_ += part_->size();
  }

  bool IsFull() const override { return byte_count_ > limits_.max_collected_bytes; }

  // Calls `visit` with each term of a part in order, and with its current entries by rowid.
  // Returns the most doclists or entries that it has held, and stops if that exceeds the limit.
  size_t VisitTerms(size_t part_index, const auto& visit) const {
    std::vector<std::pair<std::string_view, std::string_view>> doclists;
    for (ByteReader reader(parts_[part_index]); !reader.IsAtEnd();) {
      if (doclists.size() > limits_.max_item_count) return doclists.size();
      const std::string_view term = reader.ReadLengthPrefixed();
      doclists.emplace_back(term, reader.GetRemaining());
      ReadDoclist(reader, [](const DoclistEntry&) {});
    }
    std::ranges::sort(doclists, {}, [](const auto& doclist) { return doclist.first; });
    std::vector<DoclistEntry> entries;
    size_t item_count = doclists.size();
    for (size_t index = 0; index < doclists.size(); ++index) {
      const auto& [term, bytes] = doclists[index];
      ByteReader reader(bytes);
      ReadDoclist(reader, [&](const DoclistEntry& entry) {
        if (entries.size() <= limits_.max_item_count) entries.push_back(entry);
      });
      item_count = std::max(item_count, entries.size());
      if (item_count > limits_.max_item_count) break;
      if (index + 1 < doclists.size() && doclists[index + 1].first == term) continue;
      RemoveReplacedEntries(entries);
      visit(term, entries);
      entries.clear();
    }
    return item_count;
  }

 private:
  static void ReadDoclist(ByteReader& reader, const auto& consume_entry) {
    const auto age = static_cast<uint32_t>(reader.ReadVarint());
    uint64_t rowid = 0;
    uint32_t column = 0;
    while (const uint64_t header = reader.ReadVarint()) {
      if (header % 2 != 0) column = static_cast<uint32_t>(reader.ReadVarint());
      rowid += static_cast<uint64_t>(DecodeZigzag(reader.ReadVarint()));
      consume_entry(
          {static_cast<int64_t>(rowid), age, column, static_cast<uint32_t>(header / 2 - 1)});
    }
  }

  static void RemoveReplacedEntries(std::vector<DoclistEntry>& entries) {
    std::ranges::sort(entries, {}, [](const DoclistEntry& entry) {
      return std::tuple(entry.rowid, entry.age, entry.column);
    });
    size_t kept_count = 0;
    std::optional<DoclistEntry> newest;
    for (const DoclistEntry& entry : entries) {
      // Terms that were cut to the same text can repeat a column.
      const bool is_same_row = newest && newest->rowid == entry.rowid;
      if (is_same_row && (entry.age != newest->age || entry.column == newest->column)) continue;
      newest = entry;
      if (entry.token_count != 0) entries[kept_count++] = entry;
    }
    entries.resize(kept_count);
  }

  PartLayout layout_;
  TermBuildLimits limits_;
  std::vector<std::string> parts_;
  std::string* part_ = nullptr;  // Of the current term.
  uint64_t previous_rowid_ = 0;
  uint32_t previous_column_ = 0;
  uint64_t byte_count_ = 0;
};

// Returns no parts if the index has no document, or exceeds `max_item_count`.
Result<std::vector<Bytes>> EncodeTermParts(Runtime& runtime, size_t concurrency,
                                           const DoclistCollector& doclists, size_t part_count,
                                           size_t max_item_count) {
  // Each value is first a token count, and then a document index.
  boost::unordered_flat_map<int64_t, int64_t> values_by_rowid;
  const auto count_tokens = [&](std::string_view, std::span<const DoclistEntry> entries) {
    for (const DoclistEntry& entry : entries) {
      if (values_by_rowid.size() > max_item_count) return;
      values_by_rowid[entry.rowid] += entry.token_count;
    }
  };
  size_t task_item_count = 1;
  for (size_t index = 1; index < part_count; ++index) {
    task_item_count = std::max(task_item_count, doclists.VisitTerms(index, count_tokens));
    if (std::max(task_item_count, values_by_rowid.size()) > max_item_count) {
      return std::vector<Bytes>();
    }
  }
  if (values_by_rowid.empty()) return std::vector<Bytes>();
  concurrency = std::min(concurrency, max_item_count / task_item_count);
  DocumentList documents;
  for (const auto& [rowid, token_count] : values_by_rowid) documents.rowids.push_back(rowid);
  std::ranges::sort(documents.rowids);
  for (const int64_t rowid : documents.rowids) {
    documents.token_counts.push_back(
        std::exchange(values_by_rowid[rowid], std::ssize(documents.token_counts)));
  }
  std::vector<Bytes> parts(part_count);
  parts[0] = Bytes(EncodeDocumentPart(documents));
  RETURN_IF_ERROR(RunInParallel(runtime, part_count - 1, concurrency, [&](size_t index) {
    TermPartEncoder encoder;
    std::vector<Posting> postings;
    doclists.VisitTerms(
        index + 1, [&](std::string_view term, std::span<const DoclistEntry> entries) {
          postings.clear();
          for (const DoclistEntry& entry : entries) {
            postings.push_back({static_cast<uint32_t>(values_by_rowid.find(entry.rowid)->second),
                                entry.column, entry.token_count});
          }
          std::ranges::stable_sort(postings, {}, &Posting::column);
          encoder.AddTerm(term, postings);
        });
    parts[index + 1] = Bytes(std::move(encoder).Finish());
    return Status();
  }));
  return parts;
}

// Returns nullopt if the tree had no term section, or if that is due to be built again.
std::optional<SectionEntry> ReusePreviousTermSection(JoinIndexReader* previous_index,
                                                     const SourceTree& source, bool keeps_patch) {
  if (previous_index == nullptr) return std::nullopt;
  const SectionCatalog& catalog = previous_index->GetCatalog();
  const TreeEntry* tree = catalog.FindTree(source.schema.root_page);
  if (tree == nullptr || tree->name != source.schema.name || !tree->term_section) {
    return std::nullopt;
  }
  SectionEntry section = *tree->term_section;
  section.changed_leaf_count += std::ranges::count_if(source.leaves, [&](const TreeLeaf& leaf) {
    return catalog.GetPatches().IsChanged(leaf.page_number);
  });
  if (section.changed_leaf_count * kChangedLeafDivisor >= source.leaves.size()) return std::nullopt;
  // Otherwise each compaction would count the leaves of a kept patch again.
  return keeps_patch ? tree->term_section : section;
}

}  // namespace

Status BuildTermSections(Runtime& runtime, PageSource& pages, const DatabaseHeader& header,
                         const JoinIndexBuildOptions& options, const SectionWriter& writer,
                         std::span<const SourceTree> sources,
                         const std::set<size_t>& kept_tree_indexes, std::span<TreeEntry> trees) {
  std::map<std::string, const SourceTree*> shadow_tables;  // By lower-case name.
  for (const SourceTree& source : sources) {
    if (source.schema.is_shadow_table && source.schema.is_table) {
      shadow_tables[ConvertToLowerCase(source.schema.name)] = &source;
    }
  }
  if (shadow_tables.empty()) return {};
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  for (const SchemaEntry& entry : schema) {
    if (!IsVirtualTable(entry)) continue;
    FullTextSource source{VirtualTableDefinition(entry)};
    if (!source.definition.IsFullText()) continue;
    const std::string name = ConvertToLowerCase(entry.name);
    source.blocks = shadow_tables[name + (source.definition.IsFts5() ? "_data" : "_segments")];
    if (source.definition.IsFts3()) source.segment_directory = shadow_tables[name + "_segdir"];
    if (source.blocks == nullptr ||
        (source.definition.IsFts3() && source.segment_directory == nullptr)) {
      continue;
    }
    const size_t tree_index = source.blocks - sources.data();
    TreeEntry& tree = trees[tree_index];
    tree.term_section = ReusePreviousTermSection(options.previous, *source.blocks,
                                                 kept_tree_indexes.contains(tree_index));
    if (tree.term_section) continue;
    const uint64_t index_bytes = EstimatePayloadBytes(pages, header, source.blocks->leaves);
    if (index_bytes < kMinFullTextIndexBytes || index_bytes > kMaxFullTextIndexBytes) continue;

    TermBuildMemory memory{std::min(kBuildBytesPerIndexByte * index_bytes, kMaxTermBuildBytes)};
    if (options.reserve_term_memory) {
      ASSIGN_OR_RETURN(memory, options.reserve_term_memory(memory.byte_count));
    }
    const TermBuildLimits limits(memory.byte_count);
    source.max_record_bytes = limits.max_record_bytes;
    PartLayout layout = ChooseTermLayout(index_bytes, entry.name);
    DoclistCollector doclists(layout, limits);
    std::vector<Bytes> parts;
    // `pages` keeps the error of a failed read.
    if (ReadFullTextSegments(pages, header.usable_size, source, doclists).ok() &&
        !doclists.IsFull()) {
      ASSIGN_OR_RETURN(parts, EncodeTermParts(runtime, options.concurrency, doclists,
                                              layout.part_count, limits.max_item_count));
    }
    if (parts.empty()) {
      layout = ChooseTermLayout(0, entry.name);
      parts.assign(layout.part_count, Bytes(TermPartEncoder().Finish()));
      parts[0] = Bytes(EncodeDocumentPart({}));
    }
    SectionEntry& section = tree.term_section.emplace(
        SectionEntry{.priority = SectionPriority::kTerms,
                     .column_id = MakeColumnId(layout.key_tree_id, kTermsNameId),
                     .layout = layout});
    for (const Bytes& part : parts) section.size += part.size();
    RETURN_IF_ERROR(writer.StoreObjects(tree, section, std::move(parts)));
  }
  return {};
}

}  // namespace coldpage
