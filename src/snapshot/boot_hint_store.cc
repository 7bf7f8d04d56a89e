#include "snapshot/boot_hint_store.h"

#include <algorithm>

#include "fetch/object_copy.h"
#include "snapshot/section_bundle.h"
#include "snapshot/striped_read.h"
#include "util/cancellable_wait.h"

namespace coldpage {
namespace {

constexpr uint64_t kExpectedHintBytes = 128 * kKiB;
// Every wake downloads the learned frames. Queries that read more are scans, and are not learned.
constexpr uint64_t kMaxHotFrameBytes = 2 * kMiB;
// Replaced pages and learned frames together may add this much to a database's live bytes.
constexpr double kMaxStorageOverheadRatio = 0.2;
constexpr size_t kMaxWrittenSegmentCount = 8;
constexpr size_t kCopyConcurrency = 32;

bool HasBootSection(const Content& content) {
  return content.boot().length() > kMaxHintedBootSegmentBytes;
}

uint64_t ComputeContentChecksum(const Content& content) {
  return ComputeChecksum(content.SerializeAsString());
}

uint64_t GetHotFrameBudgetBytes(const Content& content) {
  double frame_bytes = 0;
  double stored_bytes = content.overlay().length();  // The hint holds a copy of it.
  double stored_page_count = 1;
  for (const ObjectRef& object : content.objects()) {
    frame_bytes += object.size() - object.segment_bytes();
    stored_bytes += object.size();
    stored_page_count += object.page_count();
  }
  const double live_bytes =
      frame_bytes * std::min(1.0, content.page_count() / stored_page_count) + GetBootBytes(content);
  return std::clamp<double>((1 + kMaxStorageOverheadRatio) * live_bytes - stored_bytes, 0,
                            kMaxHotFrameBytes);
}

BootHint BuildHint(const CachedSnapshot& snapshot, const Content& content) {
  BootHint hint{.content = content};
  const auto& segments = snapshot.GetSegments();
  for (size_t index = HasBootSection(content) ? 1 : 0; index < segments.size(); ++index) {
    hint.segments.push_back(segments[index].stored);
  }
  return hint;
}

// A slice keeps its whole buffer in memory, so a small part is copied.
Bytes DetachSlice(const Bytes& slice, const Bytes& buffer) {
  return slice.size() > buffer.size() * 7 / 8 ? slice : Bytes(std::string(slice.view()));
}

FetchOptions MakeFirstRoundOptions(const DatabaseAccess& access,
                                   const std::vector<SectionEstimate>& sections,
                                   const ColdStartHint& hint, const FetchContext& context) {
  size_t request_count = 1;
  uint64_t byte_count = kExpectedHintBytes;
  for (const SectionEstimate& section : sections) {
    request_count += GetStripeCount(section.size);
    byte_count += section.size;
  }
  return access.MakeRoundOptions(context, request_count, byte_count, false,
                                 {.has_long_statement = hint.has_long_statement});
}

}  // namespace

SectionInfo GetBootSection(const SegmentRef& reference) {
  return {.name = std::string(kBootSectionName),
          .size = reference.length(),
          .checksum = reference.checksum()};
}

Result<std::vector<std::string>> ListSectionNames(Snapshot& snapshot) {
  RETURN_IF_ERROR(snapshot.LoadBootParts({.priority = Priority::kBackground}));
  std::vector<std::string> names;
  for (const auto& sections :
       {ListBootParts(snapshot.GetView()), snapshot.OpenJoinIndex()->ListSections()}) {
    for (const SectionInfo& section : sections) {
      if (!section.is_embedded) names.push_back(section.name);
    }
  }
  if (HasBootSection(snapshot.GetContent())) names.emplace_back(kBootSectionName);
  if (!ListBundledSections(snapshot).empty()) names.emplace_back(kBundleSectionName);
  return names;
}

bool BootHintStore::StartColdLoad(const ColdStartHint& hint, const FetchContext& context,
                                  std::function<void(std::optional<Content>)> on_content) {
  const DatabaseAccess& access = *stores_.access;
  if (access.cache->GetOptions().learns_hot_frames && access.scheduler.AllowsOptionalWork())
    stores_.hot_pages->StartRecording();
  StoreRequest request{.key = GetBootHintKey(access.database_name)};
  std::optional<Content> cached_content;
  if (const std::optional<Bytes> etag = access.cache->FindOnDisk(GetEtagKey())) {
    const std::optional<Bytes> bytes = access.cache->FindOnDisk(GetBytesKey(etag->view()));
    if (bytes) cached_content = InstallHint(*bytes, std::string(etag->view()));
    if (cached_content) request.if_none_match = etag->view();
  }

  // With a cached hint, the plan is made at once and requests the sections that it lacks.
  std::vector<SectionEstimate> sections;
  if (hint.boot_segment_bytes > kMaxHintedBootSegmentBytes && !cached_content) {
    sections.push_back({std::string(kBootSectionName), hint.boot_segment_bytes});
  }
  // Those beside the bundle are guesses, which must not cost the boot hint its duplicates.
  if (!cached_content && !hint.reads_section_bundle)
    sections.insert(sections.end(), hint.sections.begin(), hint.sections.end());
  const FetchOptions round_options = MakeFirstRoundOptions(access, sections, hint, context);
  FetchOptions options = round_options;
  options.context.reason = "boot hint";
  options.expected_bytes = kExpectedHintBytes;
  options.timeout = kHintTimeout;
  if (cached_content) options.copy_count = 1;

  const Future<Status> cold_load(access.GetRuntime());
  {
    const MutexLock lock(mutex_);
    cold_load_ = cold_load;
  }
  access.scheduler.Submit(
      std::move(request), std::move(options),
      [self = shared_from_this(), cold_load,
       on_content = cached_content ? nullptr : on_content](Result<StoreResponse> response) {
        std::optional<Content> content = self->InstallResponse(response);
        cold_load.SetValue(response.status());
        if (on_content) on_content(std::move(content));
      });
  if (!sections.empty()) stores_.sections->FetchSections(sections, round_options);
  if (!cached_content && hint.reads_section_bundle) ExtendColdLoad(hint, context);
  if (!cached_content) return false;
  on_content(std::move(cached_content));
  return true;
}

void BootHintStore::ExtendColdLoad(const ColdStartHint& hint, const FetchContext& context) {
  if (hint.sections.empty()) return;
  stores_.sections->FetchSections(
      hint.sections, MakeFirstRoundOptions(*stores_.access, hint.sections, hint, context));
}

void BootHintStore::WaitForColdLoad() {
  MutexLock lock(mutex_);
  const std::optional<Future<Status>> cold_load = cold_load_;
  lock.unlock();
  if (cold_load) std::ignore = WaitUnlessCancelled(stores_.access->GetRuntime(), *cold_load);
}

std::optional<Content> BootHintStore::InstallResponse(const Result<StoreResponse>& response) {
  if (response.ok() && !response->is_not_modified) {
    SaveOnDisk(response->etag, response->body);
    return InstallHint(response->body, response->etag);
  }
  if (response.status().code() == StatusCode::kNotFound) {
    stores_.access->cache->Erase(GetEtagKey());
    const MutexLock lock(mutex_);
    stored_hint_ = StoredHint();
  }
  return std::nullopt;
}

std::optional<Content> BootHintStore::InstallHint(const Bytes& bytes, std::string etag) {
  Result<BootHint> hint = DecodeBootHint(bytes);
  bool is_intact = hint.ok();
  if (hint.ok()) {
    for (const StoredSegment& segment : hint->segments) {
      if (ComputeChecksum(segment.bytes.view()) != segment.reference.checksum()) {
        is_intact = false;
        continue;
      }
      stores_.access->cache->InsertMetadataInMemory(stores_.access->MakeKey(segment.reference),
                                                    DetachSlice(segment.bytes, bytes));
    }
    for (const auto& [location, stored_bytes] : hint->frames) {
      stores_.frames->InsertFrame(location, DetachSlice(stored_bytes, bytes),
                                  RetentionClass::kData);
    }
  }
  const MutexLock lock(mutex_);
  // A damaged hint matches no snapshot, so the next StoreBootHint replaces it.
  stored_hint_ =
      is_intact ? DescribeHint(*hint, std::move(etag)) : StoredHint{.etag = std::move(etag)};
  return is_intact ? std::optional(std::move(hint->content)) : std::nullopt;
}

BootHintStore::StoredHint BootHintStore::DescribeHint(const BootHint& hint, std::string etag) {
  const std::vector<SegmentRef> segments = ListSegments(hint.content);
  StoredHint stored{.etag = std::move(etag),
                    .content_checksum = ComputeContentChecksum(hint.content),
                    .boot_checksum = hint.content.boot().checksum(),
                    .newest_segment_checksum = segments.empty() ? 0 : segments.back().checksum()};
  for (const auto& [location, bytes] : hint.frames) stored.frames.insert(location);
  return stored;
}

void BootHintStore::SaveOnDisk(const std::string& etag, const Bytes& bytes) {
  stores_.access->cache->InsertOnDisk(GetBytesKey(etag), bytes);
  stores_.access->cache->InsertOnDisk(GetEtagKey(), Bytes(etag));
}

std::map<FrameLocation, Bytes> BootHintStore::CollectHotFrames(
    const CachedSnapshot& snapshot, const std::set<FrameLocation>& earlier_frames) const {
  std::set<FrameLocation> locations;
  uint64_t byte_count = 0;
  for (const PageNumber page_number : stores_.hot_pages->GetPages()) {
    const std::optional<FrameLocation> location = snapshot.FindFrameLocation(page_number);
    if (location && locations.insert(*location).second) byte_count += location->length;
  }
  uint64_t budget_bytes = GetHotFrameBudgetBytes(snapshot.GetContent());
  if (locations.empty() || byte_count > budget_bytes) locations = earlier_frames;
  std::map<FrameLocation, Bytes> frames;
  for (const FrameLocation& location : locations) {
    Bytes bytes = stores_.frames->FindStoredBytes(location);
    if (bytes.size() > budget_bytes || !VerifyFrame(bytes.view(), location).ok()) continue;
    budget_bytes -= bytes.size();
    frames.emplace(location, std::move(bytes));
  }
  return frames;
}

Status BootHintStore::StoreBootHint(const CachedSnapshot& snapshot) {
  const DatabaseAccess& access = *stores_.access;
  const Content& content = snapshot.GetContent();
  BootHint hint = BuildHint(snapshot, content);
  const StoredHint current = DescribeHint(hint, "");
  MutexLock lock(mutex_);
  const std::optional<StoredHint> stored = stored_hint_;
  const std::optional<uint64_t> stored_boot_checksum =
      stored ? stored->boot_checksum : preloaded_boot_checksum_;
  const bool is_writer =
      std::count(written_segment_checksums_.begin(), written_segment_checksums_.end(),
                 current.newest_segment_checksum) > 0;
  if (preloaded_boot_checksum_ && !is_writer) return {};
  lock.unlock();

  if (HasBootSection(content)) {
    const SectionInfo section = GetBootSection(content.boot());
    if (stored_boot_checksum != section.checksum || stores_.sections->IsSectionDamaged(section)) {
      RETURN_IF_ERROR(
          stores_.sections->StoreSection(section, snapshot.GetSegments().front().stored.bytes));
    }
  }
  // A flush rewrites the hint of a database that is still being written, so it omits the frames.
  if (stored && stored->newest_segment_checksum == current.newest_segment_checksum) {
    hint.frames = CollectHotFrames(snapshot, stored->frames);
  }
  if (stored && stored->content_checksum == current.content_checksum &&
      (!access.scheduler.AllowsOptionalWork() ||
       std::ranges::all_of(
           hint.frames, [&](const auto& frame) { return stored->frames.contains(frame.first); }))) {
    return {};
  }

  StoreRequest request{.method = StoreMethod::kPut,
                       .key = GetBootHintKey(access.database_name),
                       .body = EncodeBootHint(hint)};
  // A reader must not replace the hint of a newer version, which the writer stored meanwhile.
  if (stored && !is_writer) {
    request.if_match = stored->etag;
    if (stored->etag.empty()) request.if_none_match = "*";
  }
  const Result<StoreResponse> response =
      access.scheduler.Execute(request, access.MakeBackgroundOptions("store boot hint"));
  if (response.ok()) SaveOnDisk(response->etag, request.body);
  lock.lock();
  stored_hint_ = response.ok() ? std::optional(DescribeHint(hint, response->etag)) : std::nullopt;
  return response.status().code() == StatusCode::kPreconditionFailed ? Status() : response.status();
}

Status BootHintStore::CopyHints(CachedSnapshot& snapshot, const std::string& destination_name,
                                const Content& destination_content) {
  const DatabaseAccess& access = *stores_.access;
  ASSIGN_OR_RETURN(const std::vector<std::string> section_names, ListSectionNames(snapshot));
  WaitForColdLoad();
  MutexLock lock(mutex_);
  const bool is_hint_equal =
      stored_hint_ && stored_hint_->content_checksum == ComputeContentChecksum(destination_content);
  lock.unlock();
  FetchOptions options = access.MakeBackgroundOptions("copy hint");
  options.tenant = destination_name;
  const auto copy_hint = [&](size_t index) {
    if (index < section_names.size()) {
      return CopyHintObject(access.scheduler,
                            GetSectionKey(access.database_name, section_names[index]),
                            GetSectionKey(destination_name, section_names[index]), options);
    }
    const std::string key = GetBootHintKey(destination_name);
    if (is_hint_equal) {
      return CopyHintObject(access.scheduler, GetBootHintKey(access.database_name), key, options);
    }
    Bytes body = EncodeBootHint(BuildHint(snapshot, destination_content));
    return access.scheduler
        .Execute({.method = StoreMethod::kPut, .key = key, .body = std::move(body)}, options)
        .status();
  };
  const size_t hint_count = section_names.size() + 1;
  return RunInParallel(access.GetRuntime(), hint_count, kCopyConcurrency, [&](size_t index) {
    const Status status = copy_hint(index);
    return status.code() == StatusCode::kNotFound ? Status() : status;
  });
}

void BootHintStore::RecordPreloadedContent(const Content& content) {
  const MutexLock lock(mutex_);
  preloaded_boot_checksum_ = content.boot().checksum();
}

void BootHintStore::RecordWrittenSegment(const SegmentRef& reference) {
  const MutexLock lock(mutex_);
  if (written_segment_checksums_.size() == kMaxWrittenSegmentCount)
    written_segment_checksums_.pop_front();
  written_segment_checksums_.push_back(reference.checksum());
}

}  // namespace coldpage
