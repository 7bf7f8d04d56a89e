// A block covers 256 page numbers. The trees of a database interleave in its file, but the leaves
// of an appended tree ascend, so the entries of a block form a few runs of consecutive positions.
// Each long run is a level: its first position, and a bitmap of its members among the entries that
// no earlier level took. A position is the first position plus the rank in that bitmap. Entries in
// no level are stored as literals.

#include "format/page_map.h"

#include <algorithm>
#include <numeric>

#include "format/bit_packing.h"

namespace coldpage {
namespace {

constexpr uint32_t kBlockPageCount = kPageMapBlockPageCount;
constexpr size_t kPresenceBitmapBytes = kBlockPageCount / 8;

// A run of entries with consecutive positions, as indexes into its block in ascending order.
using Run = std::span<const uint8_t>;

// Which pages of a block have an entry: all, those in a bitmap, or those in a short list.
class Presence {
 public:
  explicit Presence(ByteReader& reader) : entry_count_(reader.ReadFixed<uint8_t>() + 1) {
    if (entry_count_ < kBlockPageCount) {
      bytes_ = reader.ReadBytes(std::min(entry_count_, kPresenceBitmapBytes));
    }
  }

  static void Append(std::string& output, std::span<const PageMapEntry> entries) {
    output.push_back(static_cast<char>(entries.size() - 1));
    if (entries.size() == kBlockPageCount) return;
    if (entries.size() < kPresenceBitmapBytes) {
      for (const PageMapEntry& entry : entries) {
        output.push_back(static_cast<char>(entry.page_number % kBlockPageCount));
      }
      return;
    }
    std::vector<uint64_t> bits(kBlockPageCount);
    for (const PageMapEntry& entry : entries) bits[entry.page_number % kBlockPageCount] = 1;
    AppendPacked(output, bits, 1);
  }

  size_t GetEntryCount() const { return entry_count_; }

  std::optional<size_t> FindEntryIndex(uint32_t page_index) const {
    if (entry_count_ == kBlockPageCount) return page_index;
    if (entry_count_ < kPresenceBitmapBytes) {
      const size_t index = bytes_.find(static_cast<char>(page_index));
      return index == std::string_view::npos ? std::nullopt : std::optional(index);
    }
    if (ReadPacked(bytes_, page_index, 1) == 0) return std::nullopt;
    return CountSetBits(bytes_, page_index);
  }

  // Appends the block's pages in ascending order.
  void AppendPages(PageNumber first_page, std::vector<PageNumber>& page_numbers) const {
    if (entry_count_ < kPresenceBitmapBytes) {
      for (const uint8_t page_index : bytes_) page_numbers.push_back(first_page + page_index);
      return;
    }
    for (size_t offset = 0; offset < kPresenceBitmapBytes; offset += sizeof(uint64_t)) {
      uint64_t bits = entry_count_ == kBlockPageCount ? UINT64_MAX : LoadWord(bytes_, offset);
      for (; bits != 0; bits &= bits - 1) {
        page_numbers.push_back(first_page + 8 * offset + std::countr_zero(bits));
      }
    }
  }

 private:
  size_t entry_count_;
  std::string_view bytes_;
};

// Returns the runs, longest first. They point into `order`.
std::vector<Run> FindRuns(std::span<const PageMapEntry> entries, std::vector<uint8_t>& order) {
  order.resize(entries.size());
  std::iota(order.begin(), order.end(), 0);
  std::sort(order.begin(), order.end(), [&](uint8_t left, uint8_t right) {
    return entries[left].position < entries[right].position;
  });
  std::vector<Run> runs;
  for (size_t start = 0, end = 1; end <= order.size(); ++end) {
    if (end == order.size() || order[end] < order[end - 1] ||
        entries[order[end]].position != entries[order[end - 1]].position + 1) {
      runs.emplace_back(order.data() + start, end - start);
      start = end;
    }
  }
  std::stable_sort(runs.begin(), runs.end(),
                   [](Run left, Run right) { return left.size() > right.size(); });
  return runs;
}

void AppendBlock(std::string& output, std::span<const PageMapEntry> entries) {
  Presence::Append(output, entries);
  uint32_t max_position = 0;
  for (const PageMapEntry& entry : entries) max_position = std::max(max_position, entry.position);
  const unsigned bit_width = std::bit_width(max_position);
  std::vector<uint8_t> remaining(entries.size());
  std::iota(remaining.begin(), remaining.end(), 0);
  std::vector<uint8_t> order;
  std::vector<uint64_t> values;
  const size_t level_count_offset = output.size();
  output.push_back(0);
  for (const Run run : FindRuns(entries, order)) {
    constexpr size_t kLevelPaddingBits = 8;
    if ((run.size() - 1) * bit_width <= remaining.size() + kLevelPaddingBits) break;
    const auto is_member = [&](uint8_t index) {
      return std::binary_search(run.begin(), run.end(), index);
    };
    values.resize(remaining.size());
    std::transform(remaining.begin(), remaining.end(), values.begin(), is_member);
    AppendVarint(output, entries[run.front()].position);
    AppendPacked(output, values, 1);
    std::erase_if(remaining, is_member);
    ++output[level_count_offset];
  }
  values.clear();
  for (const uint8_t index : remaining) values.push_back(entries[index].position);
  output.push_back(static_cast<char>(bit_width));
  AppendPacked(output, values, bit_width);
}

uint64_t ReadPosition(ByteReader& reader, size_t entry_count, size_t entry_index) {
  if (entry_index >= entry_count) reader.SetFailed();
  for (int level_count = reader.ReadFixed<uint8_t>(); level_count > 0; --level_count) {
    const uint64_t first_position = reader.ReadVarint();
    // The bytes after the bitmap let every word be loaded whole. No result depends on them.
    const std::string_view bitmap = reader.GetRemaining();
    reader.ReadBytes(GetPackedSize(entry_count, 1));
    const size_t rank = CountSetBits(bitmap, entry_index);
    if (ReadPacked(bitmap, entry_index, 1) != 0) return first_position + rank;
    entry_count -= CountSetBits(bitmap, entry_count);
    entry_index -= rank;
  }
  const unsigned bit_width = reader.ReadFixed<uint8_t>();
  const std::string_view literals = reader.ReadBytes(GetPackedSize(entry_count, bit_width));
  if (bit_width <= kMaxBitWidth) return ReadPacked(literals, entry_index, bit_width);
  reader.SetFailed();
  return 0;
}

Status MakeMalformedMapError() { return {StatusCode::kCorrupt, "malformed page map"}; }

}  // namespace

std::string EncodePageMap(std::span<const PageMapEntry> entries) {
  std::string directory;
  std::string data;
  uint32_t next_block_number = 0;
  while (!entries.empty()) {
    const uint32_t block_number = entries.front().page_number / kBlockPageCount;
    size_t entry_count = 1;
    while (entry_count < entries.size() &&
           entries[entry_count].page_number / kBlockPageCount == block_number) {
      ++entry_count;
    }
    const size_t offset = data.size();
    AppendBlock(data, entries.first(entry_count));
    AppendVarint(directory, block_number - next_block_number);
    AppendVarint(directory, data.size() - offset);
    next_block_number = block_number + 1;
    entries = entries.subspan(entry_count);
  }
  std::string encoded;
  AppendLengthPrefixed(encoded, directory);
  return encoded + data;
}

Result<PageMap> PageMap::Parse(std::string_view encoded) {
  constexpr uint64_t kBlockNumberLimit = (uint64_t{1} << 32) / kBlockPageCount;
  ByteReader reader(encoded);
  ByteReader directory(reader.ReadLengthPrefixed());
  PageMap map;
  map.data_ = reader.GetRemaining();
  if (map.data_.size() > UINT32_MAX) return MakeMalformedMapError();
  map.blocks_.reserve(directory.GetRemaining().size() / 2);
  for (uint64_t block_number = 0; !directory.IsAtEnd() && reader.ok(); ++block_number) {
    block_number += std::min(directory.ReadVarint(), kBlockNumberLimit);
    if (block_number >= kBlockNumberLimit) return MakeMalformedMapError();
    map.blocks_.push_back({static_cast<uint32_t>(block_number),
                           static_cast<uint32_t>(map.data_.size() - reader.GetRemaining().size())});
    reader.ReadBytes(directory.ReadVarint());
  }
  if (!directory.ok() || !reader.ok()) return MakeMalformedMapError();
  return map;
}

const PageMap::Block* PageMap::FindBlock(PageNumber page_number) const {
  const uint32_t block_number = page_number / kBlockPageCount;
  // A map without gaps, as most boot segments have, needs no search.
  const auto block =
      block_number < blocks_.size() && blocks_[block_number].number == block_number
          ? blocks_.begin() + block_number
          : std::partition_point(blocks_.begin(), blocks_.end(),
                                 [&](const Block& other) { return other.number < block_number; });
  return block != blocks_.end() && block->number == block_number ? &*block : nullptr;
}

Result<std::optional<uint64_t>> PageMap::FindPosition(PageNumber page_number) const {
  const Block* block = FindBlock(page_number);
  if (block == nullptr) return std::nullopt;
  ByteReader reader(data_.substr(block->offset));
  const Presence presence(reader);
  std::optional<uint64_t> position;
  if (const auto entry_index = presence.FindEntryIndex(page_number % kBlockPageCount)) {
    position = ReadPosition(reader, presence.GetEntryCount(), *entry_index);
  }
  if (!reader.ok()) return MakeMalformedMapError();
  return position;
}

Status PageMap::AppendPages(const Block& block, std::vector<PageNumber>& page_numbers) const {
  ByteReader reader(data_.substr(block.offset));
  const Presence presence(reader);
  if (!reader.ok()) return MakeMalformedMapError();
  presence.AppendPages(block.number * kBlockPageCount, page_numbers);
  return {};
}

Status PageMap::AppendBlockPages(PageNumber page_number,
                                 std::vector<PageNumber>& page_numbers) const {
  const Block* block = FindBlock(page_number);
  return block != nullptr ? AppendPages(*block, page_numbers) : Status();
}

Result<std::vector<PageNumber>> PageMap::ListPages() const {
  std::vector<PageNumber> page_numbers;
  for (const Block& block : blocks_) RETURN_IF_ERROR(AppendPages(block, page_numbers));
  if (std::ranges::adjacent_find(page_numbers, std::greater_equal()) != page_numbers.end()) {
    return MakeMalformedMapError();
  }
  return page_numbers;
}

}  // namespace coldpage
