#include "format/segment.h"

#include <algorithm>

#include "format/bit_packing.h"
#include "format/page_codec.h"
#include "util/checksum.h"
#include "util/compression.h"

namespace coldpage {
namespace {

constexpr unsigned kOffsetBitWidth = 32;
constexpr uint64_t kPageMapEntryBytes = 2;  // Typical, with its share of the frame table.
constexpr int kJoinIndexCompressionLevel = 3;
constexpr uint64_t kMaxCompressedJoinIndexBytes = 64 * kMiB;  // Before compression.

Status MakeMalformedError() { return {StatusCode::kCorrupt, "malformed segment"}; }

// Patches compress to about 60%. Most directories are already entropy coded, and are stored as they
// are so that a cold query does not decompress them.
void AppendJoinIndexData(std::string& output, std::string_view data) {
  const std::string compressed = Compress(data, kJoinIndexCompressionLevel);
  const bool is_compressed =
      data.size() <= kMaxCompressedJoinIndexBytes && compressed.size() < data.size() * 3 / 4;
  AppendLengthPrefixed(output, is_compressed ? compressed : data);
  AppendFixed<uint8_t>(output, is_compressed ? 1 : 0);
}

}  // namespace

void SegmentBuilder::AddEmbeddedPage(PageNumber page_number, std::string encoded_page) {
  embedded_pages_.emplace_back(page_number, std::move(encoded_page));
}

void SegmentBuilder::ReserveFrames(size_t frame_count, size_t page_count) {
  frames_.reserve(frames_.size() + frame_count);
  frame_pages_.reserve(frame_pages_.size() + page_count + embedded_pages_.size());
}

void SegmentBuilder::AddFrame(const FrameLocation& location,
                              std::span<const PageNumber> page_numbers) {
  COLDPAGE_CHECK(page_numbers.size() <= kMaxFramePageCount);
  for (const PageNumber page_number : page_numbers) {
    frame_pages_.push_back({page_number, static_cast<uint32_t>(frames_.size())});
  }
  frames_.push_back(location);
  frame_page_counts_.push_back(page_numbers.size());
}

void SegmentBuilder::VisitPages(
    const std::function<void(PageNumber, const PagePlacement&)>& visit) const {
  for (const auto& [page_number, encoded_page] : embedded_pages_) {
    visit(page_number, {.encoded_page = encoded_page});
  }
  for (const PageMapEntry& page : frame_pages_) {
    visit(page.page_number, {.frame = frames_[page.position]});
  }
}

uint64_t SegmentBuilder::EstimatePageBytes(const PagePlacement& placement) {
  return kPageMapEntryBytes +
         (placement.frame ? 0 : kOffsetBitWidth / 8 + placement.encoded_page.size());
}

std::vector<SegmentBuilder> SegmentBuilder::Split(
    size_t builder_count, const std::function<size_t(PageNumber)>& get_builder_index) && {
  std::vector<SegmentBuilder> builders(builder_count, {page_size_, inherited_page_count_});
  for (auto& [page_number, encoded_page] : embedded_pages_) {
    builders[get_builder_index(page_number)].AddEmbeddedPage(page_number, std::move(encoded_page));
  }
  // The pages of a frame are consecutive. Each builder that gets one of them lists the frame.
  for (const PageMapEntry& page : frame_pages_) {
    SegmentBuilder& builder = builders[get_builder_index(page.page_number)];
    const FrameLocation& frame = frames_[page.position];
    if (builder.frames_.empty() || builder.frames_.back() != frame) builder.AddFrame(frame, {});
    builder.frame_pages_.push_back(
        {page.page_number, static_cast<uint32_t>(builder.frames_.size() - 1)});
    ++builder.frame_page_counts_.back();
  }
  *this = {page_size_, inherited_page_count_};
  return builders;
}

// Any value is correct. With the median, few frames take several entries, and few leave unused
// positions, which break the runs of the page map.
uint8_t SegmentBuilder::ChoosePositionsPerEntry() const {
  std::vector<uint8_t> page_counts = frame_page_counts_;
  if (page_counts.empty()) return 1;
  const auto median = page_counts.begin() + page_counts.size() / 2;
  std::ranges::nth_element(page_counts, median);
  return std::max<uint8_t>(*median, 1);
}

std::vector<FrameLocation> SegmentBuilder::AssignFramePositions(size_t positions_per_entry) {
  std::vector<FrameLocation> entries;
  entries.reserve(frames_.size());
  std::vector<uint32_t> next_positions(frames_.size());
  for (size_t index = 0; index < frames_.size(); ++index) {
    next_positions[index] = embedded_pages_.size() + entries.size() * positions_per_entry;
    for (size_t count = 0; count < frame_page_counts_[index]; count += positions_per_entry) {
      entries.push_back(frames_[index]);
    }
  }
  frames_ = std::vector<FrameLocation>();
  // A frame lists its own pages, so its positions can follow page number order, which gives the
  // page map the longest runs.
  std::ranges::sort(frame_pages_, {}, &PageMapEntry::page_number);
  for (PageMapEntry& page : frame_pages_) page.position = next_positions[page.position]++;
  return entries;
}

Result<std::string> SegmentBuilder::Build() && {
  std::sort(embedded_pages_.begin(), embedded_pages_.end());
  const uint8_t positions_per_entry = ChoosePositionsPerEntry();
  const std::vector<FrameLocation> frame_entries = AssignFramePositions(positions_per_entry);
  std::vector<PageMapEntry> entries = std::move(frame_pages_);
  entries.reserve(entries.size() + embedded_pages_.size());
  const size_t frame_page_count = entries.size();
  std::string end_offsets;
  std::string embedded_data;
  for (const auto& [page_number, encoded_page] : embedded_pages_) {
    entries.push_back({page_number, static_cast<uint32_t>(entries.size() - frame_page_count)});
    embedded_data += encoded_page;
    AppendFixed(end_offsets, static_cast<uint32_t>(embedded_data.size()));
  }
  if (embedded_pages_.size() + frame_entries.size() * positions_per_entry > UINT32_MAX ||
      embedded_data.size() > UINT32_MAX) {
    return MakeError(StatusCode::kLimitExceeded, "a segment cannot map {} pages", entries.size());
  }
  std::ranges::inplace_merge(entries, entries.begin() + frame_page_count, {},
                             &PageMapEntry::page_number);
  COLDPAGE_CHECK(std::ranges::adjacent_find(entries, {}, &PageMapEntry::page_number) ==
                 entries.end());
  std::string encoded;
  AppendFixed(encoded, page_size_);
  AppendFixed(encoded, inherited_page_count_);
  AppendFixed(encoded, positions_per_entry);
  AppendLengthPrefixed(encoded, EncodePageMap(entries));
  AppendLengthPrefixed(encoded, EncodeFrameTable(frame_entries));
  AppendLengthPrefixed(encoded, end_offsets);
  AppendLengthPrefixed(encoded, embedded_data);
  AppendJoinIndexData(encoded, join_index_data_.view());
  if (boot_parts_) BootParts::Encode(*boot_parts_, encoded);
  return encoded;
}

SegmentRef DescribeSegment(uint64_t object_identity, uint64_t offset, std::string_view segment) {
  SegmentRef reference;
  reference.set_object_identity(object_identity);
  reference.set_offset(offset);
  reference.set_length(segment.size());
  reference.set_checksum(ComputeChecksum(segment));
  return reference;
}

Result<std::shared_ptr<const Segment>> DecodeSegment(const SegmentRef& reference, Bytes bytes) {
  if (bytes.size() != reference.length() || ComputeChecksum(bytes.view()) != reference.checksum()) {
    return MakeError(StatusCode::kCorrupt,
                     "segment at offset {} of object {:016x} does not match its checksum",
                     reference.offset(), reference.object_identity());
  }
  return Segment::Parse(std::move(bytes));
}

Result<std::shared_ptr<const Segment>> Segment::Parse(Bytes bytes) {
  auto segment = std::make_shared<Segment>();
  ByteReader reader(bytes.view());
  segment->page_size_ = reader.ReadFixed<uint32_t>();
  segment->inherited_page_count_ = reader.ReadFixed<uint32_t>();
  segment->positions_per_entry_ = reader.ReadFixed<uint8_t>();
  ASSIGN_OR_RETURN(segment->page_map_, PageMap::Parse(reader.ReadLengthPrefixed()));
  ASSIGN_OR_RETURN(segment->frame_table_, FrameTable::Parse(reader.ReadLengthPrefixed()));
  segment->embedded_end_offsets_ = reader.ReadLengthPrefixed();
  segment->embedded_data_ = reader.ReadLengthPrefixed();
  segment->join_index_data_ = bytes.Slice(reader.ReadLengthPrefixed());
  segment->is_join_index_compressed_ = reader.ReadFixed<uint8_t>() != 0;
  if (reader.ok() && !reader.IsAtEnd()) {
    segment->boot_parts_ = BootParts::Decode(reader, segment->page_size_);
  }
  if (!reader.ok() || !reader.IsAtEnd() || !IsValidPageSize(segment->page_size_) ||
      segment->positions_per_entry_ == 0) {
    return MakeMalformedError();
  }
  if (segment->is_join_index_compressed_) {
    ASSIGN_OR_RETURN(std::string data,
                     Decompress(segment->join_index_data_.view(), kMaxCompressedJoinIndexBytes));
    segment->join_index_data_ = Bytes(std::move(data));
  }
  segment->bytes_ = std::move(bytes);
  return segment;
}

size_t Segment::GetMemoryBytes() const {
  const size_t part_bytes = boot_parts_ ? boot_parts_->GetMemoryBytes() : 0;
  const MutexLock lock(mutex_);
  return bytes_.size() + part_bytes + (is_join_index_compressed_ ? join_index_data_.size() : 0) +
         page_map_.GetMemoryBytes() + frame_table_.GetMemoryBytes() +
         decoded_pages_.size() * page_size_;
}

Result<PagePlacement> Segment::GetPlacement(PageNumber page_number) const {
  ASSIGN_OR_RETURN(const std::optional<uint64_t> position, page_map_.FindPosition(page_number));
  PagePlacement placement;
  if (!position) return boot_parts_ ? boot_parts_->GetPlacement(page_number) : placement;
  const size_t embedded_page_count = embedded_end_offsets_.size() * 8 / kOffsetBitWidth;
  if (*position >= embedded_page_count) {
    ASSIGN_OR_RETURN(
        const FrameTable::Entry entry,
        frame_table_.GetEntry((*position - embedded_page_count) / positions_per_entry_));
    placement.frame = entry.frame;
    placement.stored_bytes = entry.frame.length / (entry.repeat_count * positions_per_entry_);
    return placement;
  }
  const uint64_t start =
      *position == 0 ? 0 : ReadPacked(embedded_end_offsets_, *position - 1, kOffsetBitWidth);
  const uint64_t end = ReadPacked(embedded_end_offsets_, *position, kOffsetBitWidth);
  if (start >= end || end > embedded_data_.size()) return MakeMalformedError();
  placement.encoded_page = embedded_data_.substr(start, end - start);
  return placement;
}

Bytes Segment::FindDecodedPage(PageNumber page_number) const {
  const MutexLock lock(mutex_);
  const auto found = decoded_pages_.find(page_number);
  return found == decoded_pages_.end() ? Bytes() : found->second;
}

Result<Bytes> Segment::ReadEmbeddedPage(PageNumber page_number, const Segment* boot) const {
  if (Bytes page = FindDecodedPage(page_number); !page.empty()) return page;
  ASSIGN_OR_RETURN(const PagePlacement placement, GetPlacement(page_number));
  if (placement.encoded_page.empty()) return Bytes();
  Bytes base_page;
  if (IsPageDiff(placement.encoded_page) && boot != nullptr) {
    ASSIGN_OR_RETURN(base_page, boot->ReadEmbeddedPage(page_number, nullptr));
  }
  ASSIGN_OR_RETURN(std::string page,
                   DecodePage(placement.encoded_page, page_size_, base_page.view()));
  const MutexLock lock(mutex_);
  return decoded_pages_.try_emplace(page_number, std::move(page)).first->second;
}

}  // namespace coldpage
