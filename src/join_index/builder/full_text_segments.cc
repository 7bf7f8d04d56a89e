#include "join_index/builder/full_text_segments.h"

#include <algorithm>
#include <utility>

#include "btree/fts5_structure.h"
#include "btree/record.h"
#include "btree/sqlite_coding.h"
#include "join_index/builder/leaf_batch.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr uint64_t kSegmentBatchBytes = 4 * kMiB;
constexpr uint64_t kColumnMarker = 1;  // In a position list, a column number follows it.
// Both modules store longer terms, which no query is expected to have. Front coding would make
// their total size quadratic in that of a leaf.
constexpr size_t kMaxTermBytes = 64;
// These bound the memory for a malformed index. Further tokens of one term in one row, and further
// segments, are ignored. FTS5 allows 2,000 segments.
constexpr size_t kMaxRowTokenCount = 65'536;
constexpr size_t kMaxFts3SegmentCount = 4096;
constexpr size_t kMaxFts5StructureBytes = 64 * kKiB;

using RecordConsumer = std::function<void(int64_t rowid, std::string_view record)>;

// Passes the rows of `tree` to `consume_record` in rowid order, until `consumer` is full.
Status VisitRecords(PageSource& pages, uint32_t usable_size, const SourceTree& tree,
                    uint64_t max_record_bytes, const DoclistConsumer& consumer,
                    const RecordConsumer& consume_record) {
  const size_t batch_leaf_count = kSegmentBatchBytes / pages.GetPageSize();
  for (size_t begin = 0; begin < tree.leaves.size(); begin += batch_leaf_count) {
    std::vector<PageNumber> leaf_pages;
    for (size_t index = begin; index < std::min(begin + batch_leaf_count, tree.leaves.size());) {
      leaf_pages.push_back(tree.leaves[index++].page_number);
    }
    LeafBatch batch(pages, usable_size, true);
    RETURN_IF_ERROR(batch.ReadLeaves(leaf_pages));
    RETURN_IF_ERROR(batch.ReadOverflow(-1));
    std::vector<LeafCells> leaves(leaf_pages.size());
    std::vector<PageNumber> last_overflow_pages;  // Listing a chain reads the others.
    for (LeafCells& leaf : leaves) {
      ASSIGN_OR_RETURN(leaf, batch.TakeNextLeaf());
      for (const auto& [index, chain] : leaf.overflow_chains) {
        last_overflow_pages.push_back(chain.back());
      }
    }
    pages.PrefetchPages(last_overflow_pages);
    for (const LeafCells& leaf : leaves) {
      for (const Cell& cell : leaf.cells) {
        if (consumer.IsFull()) return {};
        if (cell.payload_size > max_record_bytes) {
          return MakeError(StatusCode::kCorrupt, "row {} exceeds max_record_bytes={}", cell.rowid,
                           max_record_bytes);
        }
        ASSIGN_OR_RETURN(const std::string record, ReadPayload(pages, usable_size, cell));
        consume_record(cell.rowid, record);
      }
    }
  }
  return {};
}

Value ReadColumnValue(std::string_view record, size_t column) {
  return ReadRecordColumn(record, column).value_or(Value());
}

void ReplaceTermSuffix(std::string& term, uint64_t shared_size, std::string_view suffix) {
  term.resize(std::min<uint64_t>(shared_size, term.size()));
  term += suffix.substr(0, kMaxTermBytes - term.size());
}

void AddToken(std::vector<uint32_t>& columns, uint32_t column) {
  if (columns.size() < kMaxRowTokenCount) columns.push_back(column);
}

uint64_t ConsumeSqliteVarint(std::string_view& bytes) {
  const char* position = bytes.data();
  uint64_t value = 0;
  ReadSqliteVarint(position, bytes.data() + bytes.size(), value);
  bytes.remove_prefix(position - bytes.data());
  return value;
}

std::string_view ConsumeBytes(std::string_view& bytes, uint64_t size) {
  const std::string_view result = bytes.substr(0, size);
  bytes.remove_prefix(result.size());
  return result;
}

// A leaf has the offsets of its first rowid and of its footer, then terms with their doclists. The
// footer has the offset of each term. A doclist and a position list can continue on the next leaf.
class Fts5SegmentDecoder {
 public:
  Fts5SegmentDecoder(const VirtualTableDefinition& definition, DoclistConsumer& consumer)
      : consumer_(consumer) {
    // FTS5 accepts any prefix of "full", "columns" and "none".
    const std::string detail = ConvertToLowerCase(definition.FindOption("detail").value_or("full"));
    has_columns_ = !detail.starts_with('n');
    has_positions_ = has_columns_ && !detail.starts_with('c');
  }

  // The structure record precedes the leaves, and those of one segment are consecutive.
  void AddRecord(int64_t rowid, std::string_view record) {
    const std::string_view block = ReadColumnValue(record, 1).bytes;
    if (rowid == Fts5Structure::kRowid) {
      return ListSegments(ParseFts5Structure(block.substr(0, kMaxFts5StructureBytes)));
    }
    const auto entry = segments_.lower_bound(rowid);
    if (entry == segments_.end() || rowid < entry->second.first_rowid) return;
    if (rowid == entry->second.first_rowid) {
      is_main_term_ = false;
      remaining_position_bytes_ = 0;
    }
    DecodeLeaf(block, entry->second.age);
  }

 private:
  static constexpr size_t kLeafHeaderBytes = 4;

  struct SegmentRange {
    int64_t first_rowid = 0;
    uint32_t age = 0;
  };

  void ListSegments(const Fts5Structure& structure) {
    uint32_t age = 0;
    for (const Fts5Level& level : structure.levels) {
      for (auto segment = level.segments.rbegin(); segment != level.segments.rend(); ++segment) {
        segments_[segment->GetLeafRowid(segment->last_leaf)] = {
            segment->GetLeafRowid(segment->first_leaf), age++};
      }
    }
  }

  void DecodeLeaf(std::string_view leaf, uint32_t age) {
    if (leaf.size() < kLeafHeaderBytes) return;
    const size_t body_size =
        std::clamp<size_t>(LoadBigEndian16(leaf.data() + 2), kLeafHeaderBytes, leaf.size());
    std::string_view footer = leaf.substr(body_size);
    uint64_t end = 0;
    // Returns the bytes from `begin` to the next term.
    const auto read_until_term = [&](uint64_t begin) {
      end = footer.empty() ? body_size : end + ConsumeSqliteVarint(footer);
      end = std::clamp<uint64_t>(end, begin, body_size);
      return leaf.substr(begin, end - begin);
    };
    std::string_view continuation = read_until_term(kLeafHeaderBytes);
    DecodePositions(continuation);
    DecodeRows(continuation);
    bool is_first = true;
    while (end < body_size) {
      std::string_view entry = read_until_term(end);
      const uint64_t shared_size = std::exchange(is_first, false) ? 0 : ConsumeSqliteVarint(entry);
      ReplaceTermSuffix(term_, shared_size, ConsumeBytes(entry, ConsumeSqliteVarint(entry)));
      // The first byte is the number of the index.
      is_main_term_ = term_.starts_with('0');
      if (is_main_term_) consumer_.StartTerm(std::string_view(term_).substr(1), age);
      remaining_position_bytes_ = 0;
      DecodeRows(entry);
    }
  }

  // The first rowid of a doclist and of a leaf is stored whole.
  void DecodeRows(std::string_view bytes) {
    for (uint64_t rowid = 0; is_main_term_ && !bytes.empty();) {
      rowid_ = static_cast<int64_t>(rowid += ConsumeSqliteVarint(bytes));
      columns_.clear();
      column_ = 0;
      expects_column_ = false;
      if (has_columns_) {
        remaining_position_bytes_ = ConsumeSqliteVarint(bytes) / 2;
      } else {
        // One zero marks a deletion, and a second one a new version of the row.
        const size_t zero_count =
            std::min(bytes.substr(0, 2).find_first_not_of('\0'), std::min<size_t>(bytes.size(), 2));
        bytes.remove_prefix(zero_count);
        if (zero_count != 1) columns_.push_back(0);
      }
      if (remaining_position_bytes_ == 0) consumer_.AddRow(rowid_, columns_);
      DecodePositions(bytes);
    }
  }

  void DecodePositions(std::string_view& bytes) {
    if (remaining_position_bytes_ == 0) return;
    std::string_view positions = ConsumeBytes(bytes, remaining_position_bytes_);
    remaining_position_bytes_ -= positions.size();
    while (!positions.empty()) {
      const uint64_t value = ConsumeSqliteVarint(positions);
      if (!has_positions_) {
        AddToken(columns_, column_ += static_cast<uint32_t>(value - 2));
      } else if (std::exchange(expects_column_, false)) {
        column_ = static_cast<uint32_t>(value);
      } else if (value == kColumnMarker) {
        expects_column_ = true;
      } else {
        AddToken(columns_, column_);
      }
    }
    if (remaining_position_bytes_ == 0) consumer_.AddRow(rowid_, columns_);
  }

  DoclistConsumer& consumer_;
  bool has_columns_ = true;
  bool has_positions_ = true;
  std::map<int64_t, SegmentRange> segments_;  // By the rowid of the last leaf.
  std::string term_;
  bool is_main_term_ = false;
  int64_t rowid_ = 0;
  std::vector<uint32_t> columns_;
  uint32_t column_ = 0;
  bool expects_column_ = false;
  uint64_t remaining_position_bytes_ = 0;
};

// A leaf has a height of zero, and then front-coded terms, each with its whole doclist.
class Fts3SegmentDecoder {
 public:
  Fts3SegmentDecoder(const VirtualTableDefinition& definition, DoclistConsumer& consumer)
      : consumer_(consumer),
        is_descending_(ConvertToLowerCase(definition.FindOption("order").value_or("")) == "desc") {}

  // The columns of %_segdir are the level, the index in it, the first and the last leaf, the last
  // block and the root.
  void AddSegment(std::string_view record) {
    const auto read_integer = [&](size_t column) {
      return ReadColumnValue(record, column).integer;
    };
    const int64_t level = read_integer(0);
    if (level < 0 || level >= kFts3LevelsPerIndex) return;
    const auto age = static_cast<uint32_t>(level << 16 | (0xffff - (read_integer(1) & 0xffff)));
    if (read_integer(2) == 0) return DecodeLeaf(ReadColumnValue(record, 5).bytes, age);
    if (segments_.size() == kMaxFts3SegmentCount) return;
    segments_[read_integer(3)] = {read_integer(2), age};
  }

  void AddBlock(int64_t block_id, std::string_view record) {
    const auto entry = segments_.lower_bound(block_id);
    if (entry == segments_.end() || block_id < entry->second.first_block_id) return;
    DecodeLeaf(ReadColumnValue(record, 1).bytes, entry->second.age);
  }

 private:
  // The higher levels are those of the prefix indexes and of other languages.
  static constexpr int64_t kFts3LevelsPerIndex = 1024;

  struct SegmentRange {
    int64_t first_block_id = 0;
    uint32_t age = 0;
  };

  void DecodeLeaf(std::string_view leaf, uint32_t age) {
    std::string term;
    // The height takes the place of the first term's shared size.
    for (ByteReader reader(leaf); !reader.IsAtEnd();) {
      const uint64_t shared_size = reader.ReadVarint();
      ReplaceTermSuffix(term, shared_size, reader.ReadLengthPrefixed());
      consumer_.StartTerm(term, age);
      DecodeDoclist(ByteReader(reader.ReadLengthPrefixed()));
    }
  }

  void DecodeDoclist(ByteReader reader) {
    uint64_t rowid = 0;
    for (bool is_first = true; !reader.IsAtEnd(); is_first = false) {
      const uint64_t delta = reader.ReadVarint();
      rowid += is_descending_ && !is_first ? 0 - delta : delta;
      columns_.clear();
      uint32_t column = 0;
      while (const uint64_t value = reader.ReadVarint()) {
        if (value == kColumnMarker) {
          column = static_cast<uint32_t>(reader.ReadVarint());
        } else {
          AddToken(columns_, column);
        }
      }
      consumer_.AddRow(static_cast<int64_t>(rowid), columns_);
    }
  }

  DoclistConsumer& consumer_;
  bool is_descending_;
  std::map<int64_t, SegmentRange> segments_;  // By the id of the last leaf.
  std::vector<uint32_t> columns_;
};

}  // namespace

Status ReadFullTextSegments(PageSource& pages, uint32_t usable_size, const FullTextSource& source,
                            DoclistConsumer& consumer) {
  const auto visit_records = [&](const SourceTree& tree, const RecordConsumer& consume_record) {
    return VisitRecords(pages, usable_size, tree, source.max_record_bytes, consumer,
                        consume_record);
  };
  if (source.segment_directory == nullptr) {
    Fts5SegmentDecoder decoder(source.definition, consumer);
    return visit_records(*source.blocks, std::bind_front(&Fts5SegmentDecoder::AddRecord, &decoder));
  }
  Fts3SegmentDecoder decoder(source.definition, consumer);
  RETURN_IF_ERROR(visit_records(
      *source.segment_directory,
      [&](int64_t /*rowid*/, std::string_view record) { decoder.AddSegment(record); }));
  return visit_records(*source.blocks, std::bind_front(&Fts3SegmentDecoder::AddBlock, &decoder));
}

}  // namespace coldpage
