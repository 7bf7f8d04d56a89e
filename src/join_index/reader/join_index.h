#pragma once

// The join index describes the cells of B-tree leaves that are not resident: keys, rowids, join
// columns and overflow pages. It is a hint. An error in it costs time, never correctness.

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "join_index/format/section_info.h"

namespace coldpage {

// What a reader has been asked about one tree.
struct TreeUsage {
  // The rows of the summarized leaves, without two leaves that a scan may have read only in part.
  uint64_t min_scanned_row_count = 0;
  bool has_absent_rows = false;  // A row was only in parts that are not loaded.
};

struct LeafAddress {
  PageNumber root_page = 0;
  PageNumber leaf_page = 0;
  // Table b-trees: the inclusive bounds that the interior pages put on the leaf's rowids.
  int64_t min_rowid = INT64_MIN;
  int64_t max_rowid = INT64_MAX;
};

// The cells of one leaf, in key order. Columns are decoded on demand. Not thread-safe.
class LeafSummary {
 public:
  virtual ~LeafSummary() = default;
  virtual size_t GetCellCount() const = 0;
  // Returns kUnknown if no loaded section has `column`. Text and blobs can be prefixes. The value
  // is valid as long as the JoinIndexReader.
  virtual Value GetColumn(size_t cell_index, int column) = 0;
  // Returns whether an entry of this index leaf is known to have `rowid`. Much faster than a call
  // of GetColumn for each.
  virtual bool HasRowid(int64_t rowid) = 0;
};

// Supplies the sections that are not embedded.
class SectionSource {
 public:
  virtual ~SectionSource() = default;
  // Returns the verified bytes of `section`, or an empty range if they are not available.
  virtual Bytes FindSection(const SectionInfo& section) = 0;
};

class SectionCatalog;
struct TreeEntry;

using DecodedDirectory = std::shared_ptr<const std::vector<TreeEntry>>;

// Reads the join index of one version, and keeps what it decoded. Cheap to create. Not thread-safe.
class JoinIndexReader {
 public:
  // A malformed `directory` or patch gives a reader that knows less. `sections` outlives it.
  static std::unique_ptr<JoinIndexReader> Create(const Bytes& directory, std::vector<Bytes> patches,
                                                 SectionSource& sections);
  static std::unique_ptr<JoinIndexReader> Create(DecodedDirectory directory,
                                                 std::vector<Bytes> patches,
                                                 SectionSource& sections);
  virtual ~JoinIndexReader() = default;

  virtual std::vector<SectionInfo> DescribeSections() const = 0;
  // Returns ListSectionObjects of every section.
  std::vector<SectionInfo> ListSections() const;
  // Returns the section that holds `column` of the tree. One section can hold several columns.
  virtual std::optional<SectionInfo> FindSectionInfo(PageNumber root_page, int column) const = 0;
  // Returns the part of the tree's term section that has `term`, or without one the documents.
  // Returns an empty range if that part is not available.
  virtual Bytes FindTermPart(PageNumber root_page, std::optional<std::string_view> term) = 0;
  // Returns null if no available section describes the leaf. The reader owns the result.
  virtual LeafSummary* FindLeafSummary(const LeafAddress& leaf) = 0;
  // Returns the overflow chains of a leaf, resident or not: all of them, or only that of the
  // table row `rowid`.
  virtual std::vector<OverflowChain> FindOverflowChains(const LeafAddress& leaf,
                                                        std::optional<int64_t> rowid) = 0;
  // Returns false only if FindOverflowChains returns none for the leaf. Decodes nothing.
  virtual bool MayHaveOverflowChains(const LeafAddress& leaf) = 0;

  virtual TreeUsage GetTreeUsage(PageNumber root_page) const = 0;
  // Returns the size of the decoded chunks and the summaries, in constant time.
  virtual size_t GetMemoryBytes() const = 0;

  // For BuildJoinIndex, and to find the objects that this reader has missed.
  virtual SectionCatalog& GetCatalog() = 0;
};

}  // namespace coldpage
