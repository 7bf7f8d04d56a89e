#include "join_index/format/overflow_section.h"

#include <algorithm>

#include "util/coding.h"

namespace coldpage {
namespace {

enum Slot : uint8_t { kFirstColumnSlot, kFirstPageSlot, kTailSlot, kCellIndexSlot };

constexpr size_t kMaxRunBytes = 10;
// Decoding stops at these page counts, since a run of any length takes a few bytes.
constexpr size_t kMaxChainPageCount = 1 << 18;
constexpr size_t kMaxLeafOverflowPageCount = 1 << 20;

void AddOverflowChunk(std::span<const OverflowRow> rows, bool is_table, SectionPart& part) {
  std::vector<std::string> tails;
  for (const OverflowRow& row : rows) tails.push_back(EncodeChainTail(row.chain.pages));
  std::vector<int64_t> rowids;
  std::vector<std::vector<Value>> columns(is_table ? kCellIndexSlot : kCellIndexSlot + 1);
  for (size_t index = 0; index < rows.size(); ++index) {
    const OverflowRow& row = rows[index];
    columns[kFirstColumnSlot].push_back(Value::CreateInteger(row.chain.first_column));
    columns[kFirstPageSlot].push_back(Value::CreateInteger(row.chain.pages[0]));
    columns[kTailSlot].push_back(Value::CreateBlob(tails[index]));
    if (is_table) {
      rowids.push_back(row.key);
    } else {
      columns[kCellIndexSlot].push_back(Value::CreateInteger(row.key));
    }
  }
  part.AddChunk(rows.size(), rowids, columns);
}

}  // namespace

std::string EncodeChainTail(std::span<const PageNumber> pages) {
  std::string tail;
  for (size_t begin = 1, end = 0; begin < pages.size(); begin = end) {
    if (tail.size() + kMaxRunBytes > kMaxSummaryValueBytes) break;
    for (end = begin + 1; end < pages.size() && pages[end] == pages[end - 1] + 1;) ++end;
    AppendVarint(tail, EncodeZigzag(int64_t{pages[begin]} - pages[begin - 1]));
    AppendVarint(tail, end - begin);
  }
  return tail;
}

std::vector<PageNumber> DecodeChain(PageNumber first_page, std::string_view tail) {
  std::vector<PageNumber> pages = {first_page};
  for (ByteReader reader(tail); !reader.IsAtEnd();) {
    PageNumber page_number =
        pages.back() + static_cast<PageNumber>(DecodeZigzag(reader.ReadVarint()));
    uint64_t count = std::min(reader.ReadVarint(), kMaxChainPageCount - pages.size());
    for (; count > 0; --count) pages.push_back(page_number++);
  }
  return pages;
}

std::string EncodeOverflowSection(std::span<const OverflowRow> rows, bool is_table) {
  SectionPart part;
  for (size_t begin = 0, end = 0; !is_table && begin < rows.size(); begin = end) {
    while (end < rows.size() && rows[end].leaf_page == rows[begin].leaf_page) ++end;
    part.AddLeaf(rows[begin].leaf_page, end - begin);
  }
  for (size_t begin = 0; begin < rows.size(); begin += kMaxChunkRowCount) {
    AddOverflowChunk(rows.subspan(begin, std::min(kMaxChunkRowCount, rows.size() - begin)),
                     is_table, part);
  }
  return part.EncodeSection();
}

std::vector<PageNumber> ListOverflowPages(const Bytes& section, bool is_table, size_t max_count) {
  const std::shared_ptr<const Section> parsed = Section::Parse({&section, 1}, is_table);
  if (!parsed) return {};
  SectionCursor cursor(parsed);
  std::vector<PageNumber> pages;
  for (size_t chunk = 0; chunk < parsed->chunks.size(); ++chunk) {
    for (int64_t row = parsed->chunk_first_rows[chunk];
         row < parsed->chunk_first_rows[chunk + 1] && pages.size() < max_count; ++row) {
      const auto first_page = static_cast<PageNumber>(cursor.GetValue(row, kFirstPageSlot).integer);
      std::ranges::copy(DecodeChain(first_page, cursor.GetValue(row, kTailSlot).bytes),
                        std::back_inserter(pages));
    }
    cursor.ReleaseChunksBefore(chunk);
  }
  return pages;
}

std::vector<OverflowRow> FindOverflowRows(SectionCursor& cursor, bool is_table,
                                          PageNumber leaf_page, int64_t min_key, int64_t max_key) {
  const RowRange range = is_table ? cursor.FindRowidRange(min_key, max_key)
                                  : cursor.FindLeafRows(leaf_page).value_or(RowRange{});
  std::vector<OverflowRow> rows;
  size_t page_count = 0;
  for (uint64_t row = range.begin; row < range.begin + std::min(range.size(), kMaxLeafCellCount) &&
                                   page_count < kMaxLeafOverflowPageCount;
       ++row) {
    const int64_t key =
        (is_table ? cursor.GetRowid(row) : cursor.GetValue(row, kCellIndexSlot)).integer;
    const auto first_page = static_cast<PageNumber>(cursor.GetValue(row, kFirstPageSlot).integer);
    if (key < min_key || key > max_key || first_page == 0) continue;
    rows.push_back({leaf_page,
                    key,
                    {static_cast<int>(cursor.GetValue(row, kFirstColumnSlot).integer),
                     DecodeChain(first_page, cursor.GetValue(row, kTailSlot).bytes)}});
    page_count += rows.back().chain.pages.size();
  }
  return rows;
}

}  // namespace coldpage
