#include "pack/verify_content.h"

#include <algorithm>
#include <map>

#include "format/boot_parts.h"
#include "format/keys.h"
#include "pack/page_reader.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kMaxConcurrentFrameCount = 64;
// Of one request for the frames against which a log has diffs, with the gaps between them.
constexpr uint64_t kMaxVerifiedRangeBytes = 256 * kKiB;
constexpr int kMaxAttemptCount = 8;

Result<Bytes> ReadObject(FetchScheduler& scheduler, const std::string& database_name,
                         const ObjectRef& object, std::optional<ByteRange> range) {
  const std::string key = GetObjectKey(database_name, object.name());
  const Result<StoreResponse> response =
      scheduler.Execute({.key = key, .range = range},
                        {.context = {.priority = Priority::kBackground, .reason = "verify"},
                         .tenant = database_name,
                         .expected_bytes = object.size(),
                         .timeout = std::chrono::minutes(5)});
  if (!response.ok()) return response.status().AddContext(key);
  if (!range && (response->body.size() != object.size() ||
                 ComputeChecksum(response->body.view()) != object.checksum())) {
    return MakeError(StatusCode::kCorrupt, "{} does not match its size and checksum", key);
  }
  return response->body;
}

// Repeats `verify` while it finds damage, which can be in a reply and not in the stored object.
Status VerifyWithRefetch(const std::function<Status()>& verify) {
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = verify();
    if (status.code() != StatusCode::kCorrupt || attempt_count == kMaxAttemptCount) return status;
  }
}

std::string_view GetRoleName(GroupRole role) {
  constexpr std::array<std::string_view, GroupRole_ARRAYSIZE> kNames = {
      "metadata", "index", "table", "other", "mixed", "delta"};
  return GroupRole_IsValid(role) ? kNames[role] : "other";
}

}  // namespace

Status ContentVerifier::VerifyContent(const Content& content, size_t concurrency) {
  RETURN_IF_ERROR(VerifyObjects(content, concurrency));
  // A damaged object is reported once, and not again for each version that needs it.
  if (!problems_.empty()) return {};
  Status status = VerifyPages(content);
  if (status.ok()) return status;
  return RecordProblem(status.AddContext(fmt::format("commit {}", content.commit_number())));
}

Status ContentVerifier::RecordProblem(const Status& status) {
  if (status.code() != StatusCode::kCorrupt && status.code() != StatusCode::kNotFound) {
    return status;
  }
  problems_.push_back(status.ToString());
  return {};
}

Status ContentVerifier::VerifyObjects(const Content& content, size_t concurrency) {
  std::vector<const ObjectRef*> objects;
  for (const ObjectRef& object : content.objects()) {
    if (checked_keys_.insert(GetObjectKey(database_name_, object.name())).second) {
      objects.push_back(&object);
    }
  }
  Mutex mutex;
  const auto verify_object = [&](size_t index) {
    const ObjectRef& object = *objects[index];
    const Status status = VerifyWithRefetch(
        [&] { return ReadObject(scheduler_, database_name_, object, {}).status(); });
    const MutexLock lock(mutex);
    checked_bytes_ += status.ok() ? object.size() : 0;
    return RecordProblem(status);
  };
  return RunInParallel(scheduler_.GetRuntime(), objects.size(), concurrency, verify_object);
}

Result<Bytes> ContentVerifier::ReadRange(const Content& content, uint64_t object_identity,
                                         ByteRange range) const {
  const auto object = std::ranges::find(content.objects(), object_identity, &ObjectRef::identity);
  if (object == content.objects().end() || range.offset >= object->size()) {
    return MakeError(StatusCode::kCorrupt, "offset {} of object {:016x} is in no listed object",
                     range.offset, object_identity);
  }
  return ReadObject(scheduler_, database_name_, *object, range);
}

Status ContentVerifier::VerifyPages(const Content& content) {
  const std::vector<SegmentRef> references = ListSegments(content);
  std::vector<std::shared_ptr<const Segment>> segments(references.size());
  const auto read_segment = [&](size_t index) -> Status {
    const SegmentRef& reference = references[index];
    ASSIGN_OR_RETURN(Bytes bytes, ReadRange(content, reference.object_identity(),
                                            {reference.offset(), reference.length()}));
    ASSIGN_OR_RETURN(segments[index], DecodeSegment(reference, std::move(bytes)));
    return {};
  };
  RETURN_IF_ERROR(RunInParallel(
      scheduler_.GetRuntime(), segments.size(), kMaxConcurrentFrameCount,
      [&](size_t index) { return VerifyWithRefetch(std::bind_front(read_segment, index)); }));
  ASSIGN_OR_RETURN(const auto view, ContentView::Create(content, std::move(segments), nullptr));
  if (const BootParts* parts = view->GetBootParts()) {
    const auto read_part = [&](size_t index) -> Status {
      const SegmentRef& reference = parts->GetReferences()[index];
      if (reference.length() == 0) return {};
      ASSIGN_OR_RETURN(Bytes bytes, ReadRange(content, reference.object_identity(),
                                              {reference.offset(), reference.length()}));
      return parts->InstallPart(index, std::move(bytes));
    };
    RETURN_IF_ERROR(RunInParallel(
        scheduler_.GetRuntime(), parts->GetReferences().size(), kMaxConcurrentFrameCount,
        [&](size_t index) { return VerifyWithRefetch(std::bind_front(read_part, index)); }));
  }
  ASSIGN_OR_RETURN(const StoredPages stored, LocateAllPages(*view));
  // Each page is a diff against its frame.
  std::vector<std::pair<FrameLocation, PageNumber>> pages;
  for (const PageNumber page_number : stored.other_pages) {
    ASSIGN_OR_RETURN(const std::optional<FrameLocation> location, view->FindFrame(page_number));
    if (location) {
      pages.emplace_back(*location, page_number);
    } else {
      RETURN_IF_ERROR(view->ReadPage(page_number, nullptr));
    }
  }
  std::ranges::sort(pages);
  std::vector<std::span<const std::pair<FrameLocation, PageNumber>>> batches;
  for (auto first = pages.begin(), end = first; first != pages.end(); first = end) {
    end = std::find_if(first, pages.end(), [&](const auto& page) {
      return page.first.object_identity != first->first.object_identity ||
             page.first.offset - first->first.offset > kMaxVerifiedRangeBytes;
    });
    batches.emplace_back(first, end);
  }
  const auto verify_batch = [&](size_t index) -> Status {
    const FrameLocation& first = batches[index].front().first;
    const FrameLocation& last = batches[index].back().first;
    ASSIGN_OR_RETURN(const Bytes bytes,
                     ReadRange(content, first.object_identity,
                               {first.offset, uint64_t{last.offset} - first.offset + last.length}));
    for (const auto& [location, page_number] : batches[index]) {
      const size_t offset = std::min<size_t>(location.offset - first.offset, bytes.size());
      ASSIGN_OR_RETURN(const Frame frame,
                       DecodeFrame(bytes.view().substr(offset, location.length), location));
      RETURN_IF_ERROR(view->ReadPage(page_number, &frame));
    }
    return {};
  };
  return RunInParallel(
      scheduler_.GetRuntime(), batches.size(), kMaxConcurrentFrameCount,
      [&](size_t index) { return VerifyWithRefetch(std::bind_front(verify_batch, index)); });
}

std::vector<GroupSummary> SummarizeGroups(const Content& content) {
  std::map<GroupRole, GroupSummary> summaries_by_role;
  for (const ObjectRef& object : content.objects()) {
    GroupSummary& summary = summaries_by_role[object.role()];
    summary.role = GetRoleName(object.role());
    ++summary.object_count;
    summary.stored_bytes += object.size();
  }
  std::vector<GroupSummary> summaries;
  summaries.reserve(summaries_by_role.size());
  for (auto& [role, summary] : summaries_by_role) summaries.push_back(std::move(summary));
  return summaries;
}

}  // namespace coldpage
