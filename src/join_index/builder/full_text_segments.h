#pragma once

// Decodes the segments of an FTS3, FTS4 or FTS5 index. Malformed segments give arbitrary entries.

#include <span>

#include "btree/virtual_table_definition.h"
#include "join_index/builder/source_tree.h"

namespace coldpage {

struct FullTextSource {
  VirtualTableDefinition definition;
  const SourceTree* blocks = nullptr;             // %_data or %_segments.
  const SourceTree* segment_directory = nullptr;  // %_segdir. Null for FTS5.
  uint64_t max_record_bytes = UINT64_MAX;
};

// Receives the doclists of the main index, one segment after another in any order.
class DoclistConsumer {
 public:
  virtual ~DoclistConsumer() = default;
  // For one term and row, the entry of the segment with the lowest `age` replaces the others.
  virtual void StartTerm(std::string_view term, uint32_t age) = 0;
  // `columns` has the column of each token, in ascending order. It is empty for a deleted row.
  virtual void AddRow(int64_t rowid, std::span<const uint32_t> columns) = 0;
  // Whether the remaining segments need not be read.
  virtual bool IsFull() const { return false; }
};

// Returns the error of a failed read, or kCorrupt for a malformed B-tree and for a row above
// `max_record_bytes`.
Status ReadFullTextSegments(PageSource& pages, uint32_t usable_size, const FullTextSource& source,
                            DoclistConsumer& consumer);

}  // namespace coldpage
