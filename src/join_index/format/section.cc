#include "join_index/format/section.h"

#include <algorithm>

#include "join_index/format/integer_stream.h"

namespace coldpage {
namespace {

// A header of a few bytes can declare these counts, so they bound its decoded size.
constexpr uint64_t kMaxChunkCount = 1 << 20;
constexpr uint64_t kMaxLeafCount = 1 << 22;
// Building a hash table of the leaves takes about as long as this many linear searches of them all.
constexpr size_t kMaxLinearPassCount = 32;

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

// Sets all members of `section` but the contents of its chunks.
bool ReadSectionHeader(std::string_view bytes, bool is_table, Section& section) {
  ByteReader reader(bytes);
  const auto get_offset = [&] { return bytes.size() - reader.GetRemaining().size(); };
  const uint64_t chunk_count = reader.ReadVarint();
  const uint64_t leaf_count = reader.ReadVarint();
  if (chunk_count > kMaxChunkCount || leaf_count > kMaxLeafCount) return false;
  section.chunks.resize(chunk_count);
  section.chunk_first_rows = ReadOffsets(reader, chunk_count, 1, kMaxChunkRowCount);
  section.header_prefix = bytes.substr(0, get_offset());
  ReadIntegerStream(reader, chunk_count);
  const size_t suffix_offset = get_offset();
  section.first_rowids = ReadIntegerStream(reader, is_table ? chunk_count : 0);
  section.absent_rowid_counts = ReadIntegerStream(reader, is_table ? chunk_count : 0);
  const std::vector<int64_t> leaf_pages = ReadIntegerStream(reader, leaf_count);
  section.leaf_pages.assign(leaf_pages.begin(), leaf_pages.end());
  section.leaf_first_rows = ReadOffsets(reader, leaf_count, 0, kMaxLeafCellCount);
  section.header_suffix = bytes.substr(suffix_offset, get_offset() - suffix_offset);
  return reader.ok();
}

// Adds the chunks of one object to `section`, whose header it must have.
bool ReadSectionChunks(std::string_view bytes, Section& section) {
  ByteReader reader(bytes);
  if (reader.ReadBytes(section.header_prefix.size()) != section.header_prefix) return false;
  const std::vector<int64_t> chunk_sizes = ReadIntegerStream(reader, section.chunks.size());
  if (reader.ReadBytes(section.header_suffix.size()) != section.header_suffix) return false;
  for (size_t index = 0; index < chunk_sizes.size(); ++index) {
    if (chunk_sizes[index] != 0) section.chunks[index] = reader.ReadBytes(chunk_sizes[index]);
  }
  return reader.ok() && reader.IsAtEnd();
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

std::shared_ptr<const Section> Section::Parse(std::span<const Bytes> objects, bool is_table,
                                              bool is_partial) {
  if (objects.empty()) return nullptr;
  auto section = std::make_shared<Section>();
  section->is_partial = is_partial;
  section->buffers.assign(objects.begin(), objects.end());
  if (!ReadSectionHeader(objects[0].view(), is_table, *section)) return nullptr;
  for (const Bytes& object : objects) {
    if (!ReadSectionChunks(object.view(), *section)) return nullptr;
  }
  return section;
}

std::string Section::EncodePart(std::span<const uint32_t> part_masks, size_t part_index) const {
  std::vector<int64_t> chunk_sizes(chunks.size());
  std::string chunk_bytes;
  for (size_t index = 0; index < chunks.size(); ++index) {
    if ((part_masks[index] >> part_index & 1) == 0) continue;
    chunk_sizes[index] = std::ssize(chunks[index]);
    chunk_bytes.append(chunks[index]);
  }
  std::string output(header_prefix);
  AppendIntegerStream(output, chunk_sizes);
  output.append(header_suffix).append(chunk_bytes);
  return output;
}

SectionCursor::SectionCursor(std::shared_ptr<const Section> section, size_t* decoded_bytes)
    : section_(std::move(section)),
      chunks_(section_->chunks.size()),
      decoded_bytes_(decoded_bytes) {}

void SectionCursor::ReleaseChunksBefore(size_t chunk_index) {
  for (; released_chunk_count_ < chunk_index; ++released_chunk_count_) {
    chunks_[released_chunk_count_].reset();
  }
}

SectionCursor::Chunk& SectionCursor::LoadChunk(size_t chunk_index) {
  std::unique_ptr<Chunk>& chunk = chunks_[chunk_index];
  if (chunk) return *chunk;
  chunk = std::make_unique<Chunk>();
  const Section& section = *section_;
  ByteReader reader(section.chunks[chunk_index]);
  if (!section.first_rowids.empty() && section.absent_rowid_counts[chunk_index] != 0) {
    chunk->rowids = ReadIntegerStream(
        reader, section.chunk_first_rows[chunk_index + 1] - section.chunk_first_rows[chunk_index]);
  }
  while (!reader.IsAtEnd() && chunk->encoded_columns.size() < kMaxSectionColumnCount) {
    chunk->encoded_columns.push_back(reader.ReadLengthPrefixed());
  }
  chunk->columns.resize(chunk->encoded_columns.size());
  if (decoded_bytes_ != nullptr)
    *decoded_bytes_ += sizeof(Chunk) + chunk->rowids.size() * sizeof(int64_t);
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

uint64_t SectionCursor::CountRowsUpTo(int64_t max_rowid, bool counts_absent_chunk) {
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
  if (section.chunks[index].empty()) return section.chunk_first_rows[index + counts_absent_chunk];
  const std::vector<int64_t>& rowids = LoadChunk(index).rowids;
  return first_row + (std::ranges::upper_bound(rowids, max_rowid) - rowids.begin());
}

RowRange SectionCursor::FindRowidRange(int64_t min_rowid, int64_t max_rowid) {
  const uint64_t begin = min_rowid == INT64_MIN ? 0 : CountRowsUpTo(min_rowid - 1, true);
  return {begin, std::max(begin, CountRowsUpTo(max_rowid, false))};
}

Value SectionCursor::GetRowid(uint64_t row) {
  if (section_->first_rowids.empty() || !SeekRow(row)) return {};
  const uint64_t offset = row - section_->chunk_first_rows[chunk_index_];
  if (section_->absent_rowid_counts[chunk_index_] == 0) {
    return Value::CreateInteger(
        static_cast<int64_t>(section_->first_rowids[chunk_index_] + offset));
  }
  return HasValues(row) ? Value::CreateInteger(LoadChunk(chunk_index_).rowids[offset]) : Value{};
}

std::optional<size_t> SectionCursor::FindLeafIndex(PageNumber leaf_page) {
  const std::vector<PageNumber>& pages = section_->leaf_pages;
  if (compared_leaf_count_ > kMaxLinearPassCount * pages.size()) {
    if (leaf_indexes_.empty()) {
      leaf_indexes_.reserve(pages.size());
      for (uint32_t index = 0; index < pages.size(); ++index)
        leaf_indexes_.emplace(pages[index], index);
      if (decoded_bytes_ != nullptr)
        *decoded_bytes_ += leaf_indexes_.bucket_count() * sizeof(uint64_t);
    }
    const auto entry = leaf_indexes_.find(leaf_page);
    return entry == leaf_indexes_.end() ? std::nullopt : std::optional<size_t>(entry->second);
  }
  const auto start = pages.begin() + static_cast<ptrdiff_t>(leaf_index_ - (leaf_index_ != 0));
  for (const auto& [begin, end] : {std::pair(start, pages.end()), {pages.begin(), start}}) {
    const auto position = std::find(begin, end, leaf_page);
    compared_leaf_count_ += position - begin;
    if (position != end) return position - pages.begin();
  }
  return std::nullopt;
}

std::optional<RowRange> SectionCursor::FindLeafRows(PageNumber leaf_page) {
  const std::optional<size_t> leaf_index = FindLeafIndex(leaf_page);
  if (!leaf_index) return std::nullopt;
  leaf_index_ = *leaf_index;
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
    if (decoded_bytes_ != nullptr) *decoded_bytes_ += chunk.columns[slot]->GetMemoryBytes();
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
