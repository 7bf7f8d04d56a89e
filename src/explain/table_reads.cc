#include "explain/table_reads.h"

#include <algorithm>
#include <map>

#include "util/text.h"

namespace coldpage {
namespace {

// Enough to tell whether a filter excludes most leaves, and few enough for one round.
constexpr size_t kMaxSampleLeafCount = 32;
constexpr uint32_t kMaxGuessedChainPageCount = 64;

std::vector<TreeLeaf> SampleLeaves(const std::vector<TreeLeaf>& leaves) {
  std::vector<TreeLeaf> sample(std::min(leaves.size(), kMaxSampleLeafCount));
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = leaves[index * leaves.size() / sample.size()];
  }
  return sample;
}

struct LeafAverages {
  double row_count = 0;
  double page_count = 1;  // With the overflow chains that were read.
};

class TableReadsCounter {
 public:
  TableReadsCounter(PageSource& pages, uint32_t usable_size, const std::set<PageNumber>& read_pages)
      : pages_(pages), usable_size_(usable_size), read_pages_(read_pages) {}

  // `entries` are a table and its indexes.
  Result<TableReads> CountReads(const std::vector<SchemaEntry>& entries, double min_page_count) {
    TableReads reads;
    double max_tree_page_count = 0;
    std::vector<TreeLeaf> table_leaves;
    for (const SchemaEntry& entry : entries) {
      ASSIGN_OR_RETURN(TreePages tree, ListTreePages(pages_, usable_size_, entry.root_page));
      if (entry.type == "table") table_leaves = tree.leaves;
      std::erase_if(tree.leaves,
                    [&](const TreeLeaf& leaf) { return !read_pages_.contains(leaf.page_number); });
      std::vector<TreeLeaf> sample = SampleLeaves(tree.leaves);
      ASSIGN_OR_RETURN(const LeafAverages averages, MeasureLeaves(sample));
      const double page_count = averages.page_count * tree.leaves.size();
      reads.page_count += page_count;
      if (entry.type == "table") {
        reads.table_name = entry.name;
        reads.has_rowid = tree.is_table;
        reads.pages_per_leaf = averages.page_count;
      }
      if (page_count <= max_tree_page_count) continue;
      max_tree_page_count = page_count;
      reads.row_count = averages.row_count * tree.leaves.size();
      reads.was_sample_read = tree.is_table;
      reads.sample_leaves = std::move(sample);
    }
    if (reads.page_count < min_page_count) return reads;
    if (!reads.has_rowid) table_leaves.resize(std::min(table_leaves.size(), kMaxSampleLeafCount));
    if (!reads.was_sample_read) reads.sample_leaves = SampleLeaves(table_leaves);
    std::vector<PageNumber> overflow_pages;
    ASSIGN_OR_RETURN(const LeafAverages averages,
                     MeasureLeaves(reads.sample_leaves, &overflow_pages));
    reads.rows_per_leaf = std::max(averages.row_count, 1.0);
    // Queries on the sample would otherwise wait for one overflow page after another.
    pages_.PrefetchPages(overflow_pages);
    return reads;
  }

 private:
  // `overflow_pages` is optional. It receives a guess, which assumes that chains are contiguous.
  Result<LeafAverages> MeasureLeaves(const std::vector<TreeLeaf>& leaves,
                                     std::vector<PageNumber>* overflow_pages = nullptr) {
    std::vector<PageNumber> page_numbers(leaves.size());
    std::ranges::transform(leaves, page_numbers.begin(), &TreeLeaf::page_number);
    pages_.PrefetchPages(page_numbers);
    LeafAverages averages;
    const auto leaf_count = static_cast<double>(leaves.size());
    for (const PageNumber page_number : page_numbers) {
      ASSIGN_OR_RETURN(const Bytes image, pages_.ReadPage(page_number));
      const auto page = BtreePage::Parse(image.view(), page_number, usable_size_);
      for (size_t index = 0; page && index < page->GetCellCount(); ++index) {
        const Cell cell = page->GetCell(index).value_or(Cell());
        averages.row_count += 1 / leaf_count;
        if (read_pages_.contains(cell.first_overflow_page)) {
          averages.page_count += cell.overflow_page_count / leaf_count;
        }
        const uint32_t guess_count = std::min(cell.overflow_page_count, kMaxGuessedChainPageCount);
        for (uint32_t offset = 0; overflow_pages != nullptr && offset < guess_count; ++offset) {
          overflow_pages->push_back(cell.first_overflow_page + offset);
        }
      }
    }
    return averages;
  }

  PageSource& pages_;
  const uint32_t usable_size_;
  const std::set<PageNumber>& read_pages_;
};

}  // namespace

Result<std::vector<TableReads>> ListTableReads(PageSource& pages,
                                               const std::set<PageNumber>& read_pages,
                                               double min_page_count) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  std::map<std::string, std::vector<SchemaEntry>> entries_by_table;
  const auto was_read = [&](const SchemaEntry& entry) {
    return read_pages.contains(entry.root_page);
  };
  for (const SchemaEntry& entry : schema) {
    if (entry.type == "table" || was_read(entry)) {
      entries_by_table[ConvertToLowerCase(entry.table_name)].push_back(entry);
    }
  }
  TableReadsCounter counter(pages, header.usable_size, read_pages);
  std::vector<TableReads> tables;
  for (const auto& [name, entries] : entries_by_table) {
    if (std::ranges::none_of(entries, was_read)) continue;
    ASSIGN_OR_RETURN(TableReads reads, counter.CountReads(entries, min_page_count));
    if (reads.page_count >= min_page_count) tables.push_back(std::move(reads));
  }
  std::ranges::stable_sort(tables, std::greater(), &TableReads::page_count);
  return tables;
}

}  // namespace coldpage
