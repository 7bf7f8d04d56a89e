#include "snapshot/preload_builder.h"

#include <map>

#include "snapshot/database_access.h"
#include "snapshot/section_bundle.h"

namespace coldpage {
namespace {

// Bounds the sections that one builder has in flight and in memory.
constexpr uint64_t kPreloadBatchBytes = 2 * kMiB;

class EmptySectionSource final : public SectionSource {
 public:
  Bytes FindSection(const SectionInfo& /*section*/) override { return {}; }
};

// A section or a bundle is a hint: it can be missing, or belong to another version.
bool IsMissingHint(const Status& status) {
  return status.code() == StatusCode::kNotFound || status.code() == StatusCode::kOutOfRange;
}

}  // namespace

PreloadBuilder::PreloadBuilder(FetchScheduler& scheduler, PreloadStore& store,
                               std::string database_name, Priority priority)
    : scheduler_(scheduler),
      store_(store),
      database_name_(std::move(database_name)),
      database_id_(ComputeChecksum(database_name_)),
      priority_(priority),
      previous_index_(store.ReadIndex(database_id_)),
      writer_(store, database_id_) {}

Status PreloadBuilder::LoadSegments(const Content& content,
                                    const std::set<std::string>& used_section_names) {
  const std::vector<SegmentRef> references = ListSegments(content);
  for (const SegmentRef& reference : references) {
    ASSIGN_OR_RETURN(const ObjectName name, FindObjectName(content, reference.object_identity()));
    blobs_.push_back({.checksum = reference.checksum(),
                      .read = {.key = GetObjectKey(database_name_, name),
                               .range = {reference.offset(), reference.length()},
                               .expected_bytes = reference.length()}});
  }
  RETURN_IF_ERROR(LoadBlobs(blobs_));
  std::vector<std::shared_ptr<const Segment>> segments(references.size());
  for (size_t index = 0; index < references.size(); ++index) {
    ASSIGN_OR_RETURN(segments[index], DecodeSegment(references[index], blobs_[index].bytes));
  }
  ASSIGN_OR_RETURN(const auto view, ContentView::Create(content, std::move(segments), nullptr));
  if (const BootParts* parts = view->GetBootParts())
    RETURN_IF_ERROR(LoadBootParts(content, *parts));
  EmptySectionSource no_sections;
  const auto join_index = JoinIndexReader::Create(
      std::make_shared<const std::vector<TreeEntry>>(DecodeInstalledDirectory(*view)), {},
      no_sections);
  bundled_sections_ = ListBundledSections(*view, join_index->ListSections());
  for (const SectionInfo& section : join_index->DescribeSections()) {
    if (section.is_embedded) continue;
    for (const SectionInfo& object : ListSectionObjects(section)) {
      blobs_.push_back({.checksum = object.checksum,
                        .read = {.key = GetSectionKey(database_name_, object.name),
                                 .expected_bytes = object.size},
                        .is_required = used_section_names.contains(section.name)});
    }
  }
  return {};
}

Status PreloadBuilder::LoadBootParts(const Content& content, const BootParts& parts) {
  const std::vector<SegmentRef>& references = parts.GetReferences();
  std::vector<Bytes> part_bytes(references.size());
  std::vector<ObjectRange> ranges;
  for (size_t index = 0; index < references.size(); ++index) {
    const SegmentRef& reference = references[index];
    if (reference.length() > 0 && previous_index_) {
      part_bytes[index] = store_.ReadBlob(database_id_, *previous_index_, reference.checksum());
    }
    if (part_bytes[index].size() == reference.length()) continue;
    ranges.push_back({reference.object_identity(), {reference.offset(), reference.length()}});
  }
  for (const auto& [identity, range] : scheduler_.MergeRanges(std::move(ranges), priority_)) {
    ASSIGN_OR_RETURN(const ObjectName name, FindObjectName(content, identity));
    const Future<Result<Bytes>> reply = StartRead({GetObjectKey(database_name_, name), range});
    ASSIGN_OR_RETURN(const Bytes bytes, Result<Bytes>(reply.WaitForValue()));
    for (size_t index = 0; index < references.size(); ++index) {
      const uint64_t start = references[index].offset() - range.offset;
      if (references[index].object_identity() != identity || start >= bytes.size()) continue;
      part_bytes[index] = bytes.Slice(bytes.view().substr(start, references[index].length()));
    }
  }
  for (size_t index = 0; index < references.size(); ++index) {
    if (references[index].length() == 0) continue;
    RETURN_IF_ERROR(parts.InstallPart(index, part_bytes[index]));
    blobs_.push_back({.checksum = references[index].checksum(),
                      .read = {.expected_bytes = references[index].length()},
                      .bytes = std::move(part_bytes[index])});
  }
  return {};
}

Status PreloadBuilder::LoadBundledBlobs() {
  std::map<uint64_t, Blob*> blobs_by_offset;
  uint64_t offset = 0;
  for (const SectionInfo& section : bundled_sections_) {
    const auto blob = std::ranges::find(blobs_, section.checksum, &Blob::checksum);
    if (blob != blobs_.end() && blob->bytes.empty() &&
        !(previous_index_ && previous_index_->blobs.contains(section.checksum))) {
      blobs_by_offset[offset] = &*blob;
    }
    offset += section.size;
  }
  if (blobs_by_offset.empty()) return {};
  const uint64_t start_offset = blobs_by_offset.begin()->first;
  const auto [last_offset, last_blob] = *blobs_by_offset.rbegin();
  const uint64_t length = last_offset + last_blob->read.expected_bytes - start_offset;
  if (GetStripeCount(length) >= blobs_by_offset.size()) return {};
  const Future<Result<Bytes>> reply = StartRead(
      {GetSectionKey(database_name_, kBundleSectionName), {start_offset, length}, length});
  const Result<Bytes>& bundle = reply.WaitForValue();
  if (IsMissingHint(bundle.status())) return {};
  RETURN_IF_ERROR(bundle);
  for (const auto& [blob_offset, blob] : blobs_by_offset) {
    if (blob_offset - start_offset >= bundle->size()) break;
    const std::string_view bytes =
        bundle->view().substr(blob_offset - start_offset, blob->read.expected_bytes);
    if (ComputeChecksum(bytes) == blob->checksum) blob->bytes = bundle->Slice(bytes);
  }
  return {};
}

Future<Result<Bytes>> PreloadBuilder::StartRead(const StripedRead& read) {
  Future<Result<Bytes>> reply(scheduler_.GetRuntime());
  StartStripedRead(scheduler_, read,
                   {.context = {.priority = priority_, .reason = "index preload"},
                    .tenant = std::string(kPreloadTenant)},
                   [reply](Result<Bytes> bytes) { reply.SetValue(std::move(bytes)); });
  return reply;
}

uint64_t PreloadBuilder::EstimateFileBytes(bool is_complete, uint64_t manifest_size) const {
  uint64_t blob_bytes = manifest_size;
  for (const Blob& blob : blobs_) {
    if (blob.is_required || is_complete) blob_bytes += blob.read.expected_bytes;
  }
  return PreloadStore::EstimateFileBytes(blobs_.size() + 1, blob_bytes);
}

Status PreloadBuilder::WriteFile(PreloadIndex index, std::string_view manifest_bytes) {
  std::erase_if(blobs_,
                [&](const Blob& blob) { return !blob.is_required && !index.summary.is_complete; });
  std::set<uint64_t> checksums;
  for (const Blob& blob : blobs_) checksums.insert(blob.checksum);
  const auto is_stored = [&](uint64_t checksum) {
    return previous_index_->blobs.contains(checksum);
  };
  if (previous_index_ && previous_index_->blobs.size() == checksums.size() + 1 &&
      std::ranges::all_of(checksums, is_stored)) {
    RETURN_IF_ERROR(writer_.KeepBlobs(*previous_index_));
    blobs_.clear();
  }
  RETURN_IF_ERROR(LoadBundledBlobs());
  for (size_t start = 0, end = 0; start < blobs_.size(); start = end) {
    for (uint64_t byte_count = 0; end < blobs_.size() && byte_count < kPreloadBatchBytes; ++end) {
      byte_count += blobs_[end].read.expected_bytes;
    }
    const std::span<Blob> batch = std::span(blobs_).subspan(start, end - start);
    RETURN_IF_ERROR(LoadBlobs(batch));
    for (Blob& blob : batch) {
      const Bytes bytes = std::exchange(blob.bytes, {});
      if (!bytes.empty()) RETURN_IF_ERROR(writer_.AppendBlob(blob.checksum, bytes.view()));
    }
  }
  return writer_.Commit(std::move(index), manifest_bytes);
}

Status PreloadBuilder::LoadBlobs(std::span<Blob> blobs) {
  std::vector<std::pair<Blob*, Future<Result<Bytes>>>> replies;
  for (Blob& blob : blobs) {
    if (blob.bytes.empty() && previous_index_) {
      blob.bytes = store_.ReadBlob(database_id_, *previous_index_, blob.checksum);
    }
    if (blob.bytes.empty()) replies.emplace_back(&blob, StartRead(blob.read));
  }
  for (const auto& [blob, reply] : replies) {
    const Result<Bytes>& bytes = reply.WaitForValue();
    if (IsMissingHint(bytes.status())) continue;
    RETURN_IF_ERROR(bytes);
    if (ComputeChecksum(bytes->view()) == blob->checksum) blob->bytes = *bytes;
  }
  return {};
}

}  // namespace coldpage
