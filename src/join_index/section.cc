#include "join_index/section.h"

#include <algorithm>

#include "join_index/integer_stream.h"

namespace coldpage {
namespace {

// A header of a few bytes can declare these counts, so they bound its decoded size.
constexpr uint64_t kMaxChunkCount = 1 << 20;
constexpr uint64_t kMaxLeafCount = 1 << 22;

// Reads `count` sizes and returns their prefix sums, from zero to the total.
std::vector<int64_t> ReadOffsets(ByteReader& reader, size_t count, int64_t min_size,
                                 int64_t max_size) {
  std::vector<int64_t> offsets(count + 1);
  size_t index = 0;
  for (const int64_t size : ReadIntegerStream(reader, count)) {
    if (size < min_size || size > max_size) {
      reader.SetFailed();
      break;
    }
    offsets[index + 1] = offsets[index] + size;
    ++index;
  }
  return offsets;
}

}  // namespace

void SectionPart::AddLeaf(PageNumber leaf_page, size_t row_count) {
  leaf_pages_.push_back(leaf_page);
  leaf_row_counts_.push_back(static_cast<int64_t>(row_count));
}

void SectionPart::AddChunk(size_t row_count, std::span<const int64_t> rowids,
                           std::span<const std::vector<Value>> columns) {
  const size_t offset = chunks_.size();
  if (!rowids.empty()) {
    const uint64_t absent_count =
        static_cast<uint64_t>(rowids.back()) - rowids[0] - (row_count - 1);
    first_rowids_.push_back(rowids[0]);
    absent_rowid_counts_.push_back(static_cast<int64_t>(absent_count));
    if (absent_count != 0) AppendIntegerStream(chunks_, rowids);
  }
  for (const std::vector<Value>& column : columns)
    AppendLengthPrefixed(chunks_, EncodeColumnChunk(std::span(column).first(row_count)));
  row_counts_.push_back(static_cast<int64_t>(row_count));
  chunk_sizes_.push_back(static_cast<int64_t>(chunks_.size() - offset));
}

void SectionPart::AppendPart(const SectionPart& part) {
  for (const auto stream : {&SectionPart::row_counts_, &SectionPart::chunk_sizes_,
                            &SectionPart::first_rowids_, &SectionPart::absent_rowid_counts_,
                            &SectionPart::leaf_pages_, &SectionPart::leaf_row_counts_}) {
    (this->*stream).insert((this->*stream).end(), (part.*stream).begin(), (part.*stream).end());
  }
  chunks_.append(part.chunks_);
}

std::string SectionPart::EncodeSection() const {
  std::string output;
  AppendVarint(output, row_counts_.size());
  AppendVarint(output, leaf_pages_.size());
  for (const auto* stream : {&row_counts_, &chunk_sizes_, &first_rowids_, &absent_rowid_counts_,
                             &leaf_pages_, &leaf_row_counts_}) {
    AppendIntegerStream(output, *stream);
  }
  output.append(chunks_);
  return output;
}

std::shared_ptr<const Section> Section::Parse(Bytes bytes, bool is_table) {
  ByteReader reader(bytes.view());
  const uint64_t chunk_count = reader.ReadVarint();
  const uint64_t leaf_count = reader.ReadVarint();
  if (chunk_count > kMaxChunkCount || leaf_count > kMaxLeafCount) return nullptr;
  auto section = std::make_shared<Section>();
  section->chunk_first_rows = ReadOffsets(reader, chunk_count, 1, kMaxChunkRowCount);
  section->chunk_offsets = ReadOffsets(reader, chunk_count, 0, std::ssize(bytes));
  section->first_rowids = ReadIntegerStream(reader, is_table ? chunk_count : 0);
  section->absent_rowid_counts = ReadIntegerStream(reader, is_table ? chunk_count : 0);
  const std::vector<int64_t> leaf_pages = ReadIntegerStream(reader, leaf_count);
  section->leaf_pages.assign(leaf_pages.begin(), leaf_pages.end());
  section->leaf_first_rows = ReadOffsets(reader, leaf_count, 0, kMaxLeafCellCount);
  if (!reader.ok() || section->chunk_offsets.back() != std::ssize(reader.GetRemaining()))
    return nullptr;
  section->chunks = bytes.Slice(reader.GetRemaining());
  return section;
}

SectionCursor::SectionCursor(std::shared_ptr<const Section> section)
    : section_(std::move(section)), chunks_(section_->chunk_offsets.size() - 1) {}

SectionCursor::Chunk& SectionCursor::LoadChunk(size_t chunk_index) {
  std::unique_ptr<Chunk>& chunk = chunks_[chunk_index];
  if (chunk) return *chunk;
  chunk = std::make_unique<Chunk>();
  const Section& section = *section_;
  ByteReader reader({section.chunks.data() + section.chunk_offsets[chunk_index],
                     section.chunks.data() + section.chunk_offsets[chunk_index + 1]});
  if (!section.first_rowids.empty() && section.absent_rowid_counts[chunk_index] != 0) {
    chunk->rowids = ReadIntegerStream(
        reader, section.chunk_first_rows[chunk_index + 1] - section.chunk_first_rows[chunk_index]);
  }
  while (!reader.IsAtEnd() && chunk->encoded_columns.size() < kMaxSectionColumnCount) {
    chunk->encoded_columns.push_back(reader.ReadLengthPrefixed());
  }
  chunk->columns.resize(chunk->encoded_columns.size());
  return *chunk;
}

bool SectionCursor::SeekRow(uint64_t row) {
  const std::vector<int64_t>& first_rows = section_->chunk_first_rows;
  if (row >= static_cast<uint64_t>(first_rows.back())) return false;
  const auto target = static_cast<int64_t>(row);
  if (target < first_rows[chunk_index_] || target >= first_rows[chunk_index_ + 1]) {
    chunk_index_ = std::ranges::upper_bound(first_rows, target) - first_rows.begin() - 1;
  }
  return true;
}

uint64_t SectionCursor::CountRowsUpTo(int64_t max_rowid) {
  const Section& section = *section_;
  const size_t chunk_count =
      std::ranges::upper_bound(section.first_rowids, max_rowid) - section.first_rowids.begin();
  if (chunk_count == 0) return 0;
  const size_t index = chunk_count - 1;
  const uint64_t first_row = section.chunk_first_rows[index];
  if (section.absent_rowid_counts[index] == 0) {
    const uint64_t distance = static_cast<uint64_t>(max_rowid) - section.first_rowids[index];
    return first_row + 1 + std::min(distance, section.chunk_first_rows[index + 1] - first_row - 1);
  }
  const std::vector<int64_t>& rowids = LoadChunk(index).rowids;
  return first_row + (std::ranges::upper_bound(rowids, max_rowid) - rowids.begin());
}

RowRange SectionCursor::FindRowidRange(int64_t min_rowid, int64_t max_rowid) {
  const uint64_t begin = min_rowid == INT64_MIN ? 0 : CountRowsUpTo(min_rowid - 1);
  return {begin, std::max(begin, CountRowsUpTo(max_rowid))};
}

Value SectionCursor::GetRowid(uint64_t row) {
  if (section_->first_rowids.empty() || !SeekRow(row)) return {};
  const uint64_t offset = row - section_->chunk_first_rows[chunk_index_];
  return Value::CreateInteger(
      section_->absent_rowid_counts[chunk_index_] == 0
          ? static_cast<int64_t>(section_->first_rowids[chunk_index_] + offset)
          : LoadChunk(chunk_index_).rowids[offset]);
}

std::optional<RowRange> SectionCursor::FindLeafRows(PageNumber leaf_page) {
  const std::vector<PageNumber>& pages = section_->leaf_pages;
  const auto start = pages.begin() + static_cast<ptrdiff_t>(leaf_index_ - (leaf_index_ != 0));
  auto position = std::find(start, pages.end(), leaf_page);
  if (position == pages.end()) {
    position = std::find(pages.begin(), start, leaf_page);
    if (position == start) return std::nullopt;
  }
  leaf_index_ = position - pages.begin();
  return RowRange{static_cast<uint64_t>(section_->leaf_first_rows[leaf_index_]),
                  static_cast<uint64_t>(section_->leaf_first_rows[leaf_index_ + 1])};
}

const ColumnChunk* SectionCursor::LoadColumn(uint64_t row, size_t slot) {
  if (!SeekRow(row)) return nullptr;
  Chunk& chunk = LoadChunk(chunk_index_);
  if (slot >= chunk.columns.size()) return nullptr;
  const int64_t first_row = section_->chunk_first_rows[chunk_index_];
  if (!chunk.columns[slot]) {
    chunk.columns[slot] = std::make_unique<ColumnChunk>(
        chunk.encoded_columns[slot], section_->chunk_first_rows[chunk_index_ + 1] - first_row);
  }
  return chunk.columns[slot].get();
}

Value SectionCursor::GetValue(uint64_t row, size_t slot) {
  const ColumnChunk* column = LoadColumn(row, slot);
  return column != nullptr ? column->GetValue(row - section_->chunk_first_rows[chunk_index_])
                           : Value{};
}

bool SectionCursor::HasInteger(RowRange rows, size_t slot, int64_t integer) {
  for (uint64_t row = rows.begin; row < rows.end;
       row = section_->chunk_first_rows[chunk_index_ + 1]) {
    const ColumnChunk* column = LoadColumn(row, slot);
    if (column == nullptr) return false;
    const uint64_t first_row = section_->chunk_first_rows[chunk_index_];
    if (column->HasInteger(row - first_row, rows.end - first_row, integer)) return true;
  }
  return false;
}

}  // namespace coldpage
