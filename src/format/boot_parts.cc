#include "format/boot_parts.h"

#include "format/segment.h"

namespace coldpage {

bool IsMissingPartError(const Status& status) { return status.code() == StatusCode::kUnavailable; }

void BootParts::Encode(std::span<const SegmentRef> references, std::string& output) {
  AppendVarint(output, references.size());
  const SegmentRef* previous = nullptr;
  for (const SegmentRef& reference : references) {
    const bool has_location = previous == nullptr ||
                              reference.object_identity() != previous->object_identity() ||
                              reference.offset() != previous->offset() + previous->length();
    AppendVarint(output, reference.length() == 0 ? 0 : 2 * reference.length() + has_location);
    if (reference.length() == 0) continue;
    AppendFixed(output, reference.checksum());
    if (has_location) {
      AppendFixed(output, reference.object_identity());
      AppendVarint(output, reference.offset());
    }
    previous = &reference;
  }
}

std::unique_ptr<BootParts> BootParts::Decode(ByteReader& reader, uint32_t page_size) {
  auto parts = std::make_unique<BootParts>();
  parts->page_size_ = page_size;
  const uint64_t part_count = reader.ReadVarint();
  if (part_count > kTableBucketCount) reader.SetFailed();
  const MutexLock lock(parts->mutex_);
  parts->references_.resize(reader.ok() ? part_count : 0);
  parts->parts_.resize(parts->references_.size());
  uint64_t object_identity = 0;
  uint64_t offset = 0;
  for (size_t index = 0; index < parts->references_.size(); ++index) {
    const uint64_t tag = reader.ReadVarint();
    if (tag == 0) continue;
    SegmentRef& reference = parts->references_[index];
    reference.set_length(tag / 2);
    reference.set_checksum(reader.ReadFixed<uint64_t>());
    if (tag % 2 == 1) {
      object_identity = reader.ReadFixed<uint64_t>();
      offset = reader.ReadVarint();
    }
    // Frames have 32-bit offsets too.
    if (tag == 1 || offset > UINT32_MAX || reference.length() > UINT32_MAX) reader.SetFailed();
    reference.set_object_identity(object_identity);
    reference.set_offset(offset);
    offset += reference.length();
    parts->missing_parts_.set(index);
  }
  return parts;
}

BootPartSet BootParts::ListMissingParts(const TableBucketSet& buckets) const {
  MutexLock lock(mutex_);
  const BootPartSet missing_parts = missing_parts_;
  lock.unlock();
  if (missing_parts.none() || buckets.all()) return missing_parts;
  BootPartSet selected_parts;
  for (size_t bucket = 0; bucket < kTableBucketCount; ++bucket) {
    if (buckets[bucket]) selected_parts.set(bucket % references_.size());
  }
  return missing_parts & selected_parts;
}

Status BootParts::InstallPart(size_t part_index, Bytes bytes) const {
  ASSIGN_OR_RETURN(auto part, DecodeSegment(references_[part_index], std::move(bytes)));
  if (part->GetBootParts() != nullptr || part->GetPageSize() != page_size_) {
    return MakeError(StatusCode::kCorrupt, "part {} of the boot segment is malformed", part_index);
  }
  const size_t byte_count = part->GetMemoryBytes();
  const MutexLock lock(mutex_);
  if (!missing_parts_[part_index]) return {};
  installed_indexes_.push_back(part_index);
  parts_[part_index] = std::move(part);
  missing_parts_.reset(part_index);
  installed_bytes_ += byte_count;
  return {};
}

std::shared_ptr<const Segment> BootParts::GetPart(size_t part_index) const {
  const MutexLock lock(mutex_);
  return parts_[part_index];
}

Result<const Segment*> BootParts::FindPart(PageNumber page_number) const {
  if (installed_indexes_.empty()) return static_cast<const Segment*>(nullptr);
  PartIndexBlock& block = part_indexes_[page_number / kPageMapBlockPageCount];
  std::vector<PageNumber> page_numbers;
  for (; block.known_part_count < installed_indexes_.size(); ++block.known_part_count) {
    const uint8_t part_index = installed_indexes_[block.known_part_count];
    page_numbers.clear();
    RETURN_IF_ERROR(parts_[part_index]->GetPageMap().AppendBlockPages(page_number, page_numbers));
    for (const PageNumber number : page_numbers) {
      block.part_indexes[number % kPageMapBlockPageCount] = part_index;
    }
  }
  return parts_[block.part_indexes[page_number % kPageMapBlockPageCount]].get();
}

Result<PagePlacement> BootParts::GetPlacement(PageNumber page_number) const {
  MutexLock lock(mutex_);
  ASSIGN_OR_RETURN(const Segment* const part, FindPart(page_number));
  const bool has_missing_parts = missing_parts_.any();
  lock.unlock();
  if (part != nullptr) {
    ASSIGN_OR_RETURN(const PagePlacement placement, part->GetPlacement(page_number));
    if (!placement.IsHole()) return placement;
  }
  if (!has_missing_parts) return PagePlacement();
  return MakeError(StatusCode::kUnavailable, "the boot segment's part with page {} is not loaded",
                   page_number);
}

std::vector<Bytes> BootParts::ListJoinIndexDirectories() const {
  std::vector<Bytes> directories;
  const MutexLock lock(mutex_);
  for (const std::shared_ptr<const Segment>& part : parts_) {
    if (part && !part->GetJoinIndexData().empty()) directories.push_back(part->GetJoinIndexData());
  }
  return directories;
}

size_t BootParts::GetMemoryBytes() const {
  const MutexLock lock(mutex_);
  return installed_bytes_ + references_.size() * sizeof(SegmentRef) +
         part_indexes_.bucket_count() * sizeof(PartIndexBlock);
}

}  // namespace coldpage
