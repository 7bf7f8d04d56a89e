#include "vfs/checks/fts5_scan.h"

#include <algorithm>
#include <deque>

#include "btree/record.h"
#include "btree/sqlite_coding.h"
#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Returns false for detail=none. FTS5 accepts any prefix of the option's name and value.
bool HasPositionLists(std::string_view table_sql) {
  bool has_position_lists = true;
  SqlTokenizer tokenizer(table_sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (std::string_view("detail").starts_with(ConvertToLowerCase(token.GetUnquotedText())) &&
        tokenizer.SkipToken("=")) {
      has_position_lists =
          !ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText()).starts_with('n');
    }
  }
  return has_position_lists;
}

// Consumes all of `bytes` if the varint is truncated.
uint64_t ConsumeLeafVarint(std::string_view& bytes) {
  const char* position = bytes.data();
  uint64_t value = 0;
  const bool is_complete = ReadSqliteVarint(position, position + bytes.size(), value);
  bytes.remove_prefix(is_complete ? position - bytes.data() : bytes.size());
  return value;
}

std::string_view ConsumeLeafBytes(std::string_view& bytes, uint64_t max_size) {
  const std::string_view prefix = bytes.substr(0, max_size);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

bool ConsumeZeroByte(std::string_view& bytes) {
  return bytes.starts_with('\0') && !ConsumeLeafBytes(bytes, 1).empty();
}

struct DoclistEntry {
  std::pair<std::string, int64_t> key;  // The term and the rowid.
  bool has_delete_flag = false;
  bool is_live = false;  // False for a delete marker.
};

// Decodes the leaves of one segment in order. A malformed leaf gives arbitrary entries.
struct SegmentDecoder {
  void DecodeDoclist(std::string_view bytes) {
    for (uint64_t rowid = 0; !bytes.empty();) {
      rowid += ConsumeLeafVarint(bytes);
      DoclistEntry entry{.key = {term, static_cast<int64_t>(rowid)}};
      if (has_position_lists) {
        const uint64_t size_and_flag = ConsumeLeafVarint(bytes);
        entry.has_delete_flag = size_and_flag % 2 != 0;
        entry.is_live = size_and_flag > 1;
        ConsumeLeafBytes(bytes, size_and_flag / 2);  // The list can continue on the next leaf.
      } else {
        entry.has_delete_flag = ConsumeZeroByte(bytes);
        entry.is_live = !entry.has_delete_flag || ConsumeZeroByte(bytes);
      }
      entries.push_back(std::move(entry));
    }
  }

  // The header has the offsets of a rowid that precedes the first term, or zero, and of the footer.
  // The footer has the offset of each term, as the difference from the previous one.
  void DecodeLeaf(std::string_view leaf) {
    if (leaf.size() < sizeof(uint32_t)) return;
    const uint32_t header = LoadBigEndian32(&leaf.front());
    const size_t rowid_offset = header >> 16;
    std::string_view footer = leaf;
    std::string_view body = ConsumeLeafBytes(footer, header & 0xffff);
    for (size_t term_count = 0; !body.empty(); ++term_count) {
      std::string_view bytes =
          ConsumeLeafBytes(body, footer.empty() ? body.size() : ConsumeLeafVarint(footer));
      if (term_count == 0) {
        ConsumeLeafBytes(bytes, rowid_offset == 0 ? bytes.size() : rowid_offset);
      } else {
        const uint64_t prefix_size = term_count == 1 ? 0 : ConsumeLeafVarint(bytes);
        term.resize(std::min<uint64_t>(prefix_size, term.size()));
        term += ConsumeLeafBytes(bytes, ConsumeLeafVarint(bytes));
      }
      DecodeDoclist(bytes);
    }
  }

  Fts5Segment segment;  // Its `first_leaf` is the next one to decode.
  bool has_position_lists = true;
  std::string term;
  std::deque<DoclistEntry> entries;
};

}  // namespace

Result<std::string> ReadFts5Record(PageSource& pages, uint32_t usable_size, PageNumber root_page,
                                   int64_t rowid) {
  PageNumber page_number = root_page;
  for (size_t depth = 0;
       depth < kMaxTreeDepth && page_number != 0 && page_number <= pages.GetPageCount(); ++depth) {
    ASSIGN_OR_RETURN(const Bytes image, pages.ReadPage(page_number));
    const auto page = BtreePage::Parse(image.view(), page_number, usable_size);
    if (!page || !page->IsTable()) break;
    const size_t cell_index = page->FindRowidLowerBound(rowid);
    page_number = page->GetChild(cell_index);
    const std::optional<Cell> cell = page->GetCell(cell_index);
    if (!page->IsLeaf() || !cell || cell->rowid != rowid) continue;
    ASSIGN_OR_RETURN(const std::string row, ReadPayload(pages, usable_size, *cell));
    return std::string(ReadLastRecordColumn(row).bytes);
  }
  return std::string();
}

Result<bool> HasUnflaggedFts5Replacement(PageSource& pages, PageNumber root_page,
                                         std::string_view table_sql,
                                         const Fts5Structure& structure) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const TreePages tree, ListTreePages(pages, header.usable_size, root_page));
  std::vector<PageNumber> page_numbers(tree.leaves.size());
  std::ranges::transform(tree.leaves, page_numbers.begin(), &TreeLeaf::page_number);
  pages.PrefetchPages(page_numbers);

  const bool has_position_lists = HasPositionLists(table_sql);
  std::vector<SegmentDecoder> decoders;  // From the oldest segment to the newest.
  for (size_t level_count = structure.levels.size(); level_count > 0; --level_count) {
    for (const Fts5Segment& segment : structure.levels[level_count - 1].segments) {
      // A table with contentless_delete has tombstones instead of delete markers.
      if (segment.tombstone_page_count > 0) return false;
      decoders.push_back({.segment = segment, .has_position_lists = has_position_lists});
    }
  }
  for (DoclistEntry previous;;) {
    std::deque<DoclistEntry>* next_entries = nullptr;
    for (SegmentDecoder& decoder : decoders) {
      while (decoder.entries.empty() && decoder.segment.GetLeafCount() > 0) {
        const int64_t rowid = decoder.segment.GetLeafRowid(decoder.segment.first_leaf++);
        ASSIGN_OR_RETURN(const std::string leaf,
                         ReadFts5Record(pages, header.usable_size, root_page, rowid));
        // An unfinished merge gives an exhausted segment the leaf range 0 to 0.
        if (leaf.empty() && decoder.segment.last_leaf != 0) {
          return MakeError(StatusCode::kCorrupt, "the FTS5 leaf with rowid {} is missing", rowid);
        }
        decoder.DecodeLeaf(leaf);
      }
      if (decoder.entries.empty()) continue;
      if (next_entries == nullptr || decoder.entries.front().key < next_entries->front().key) {
        next_entries = &decoder.entries;
      }
    }
    if (next_entries == nullptr) return false;
    DoclistEntry& entry = next_entries->front();
    if (previous.is_live && !entry.has_delete_flag && entry.key == previous.key) return true;
    previous = std::move(entry);
    next_entries->pop_front();
  }
}

}  // namespace coldpage
