#include "pack/layer_writer.h"

#include <algorithm>
#include <atomic>

#include "format/page_codec.h"
#include "pack/boot_partition.h"
#include "pack/kept_parts.h"
#include "pack/page_reader.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// Bounds the object bodies in memory.
constexpr size_t kMaxConcurrentGroupCount = 12;
// Before compression. Index groups come first, and their pages are the likeliest to be read again.
constexpr uint64_t kMaxCachedLayerBytes = 128 * kMiB;
// The join index builder needs about 60 bytes a page. For a larger layer it runs after the groups,
// so that their memory does not add up.
constexpr uint64_t kMaxOverlappedPageCount = 1'000'000;
// The unit of parallel compression when there are fewer groups than tasks.
constexpr size_t kMinFramesPerTask = 128;
constexpr size_t kPartUploadConcurrency = 64;

struct Group {
  ObjectRef object;
  std::vector<PageNumber> page_numbers;
  std::vector<uint32_t> frame_starts = {0};   // Indexes into `page_numbers`, and then its size.
  std::vector<uint32_t> frame_offsets = {0};  // In the object, and then the end of the last frame.

  FrameLocation GetFrame(size_t index) const {
    return {object.identity(), frame_offsets[index],
            frame_offsets[index + 1] - frame_offsets[index]};
  }
  size_t GetFrameCount() const { return frame_starts.size() - 1; }
  std::span<const PageNumber> GetPages(size_t first_frame, size_t end_frame) const {
    return {page_numbers.data() + frame_starts[first_frame],
            page_numbers.data() + frame_starts[end_frame]};
  }
};

size_t DivideRoundingUp(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Returns groups of about equal size, and one empty group if there are no pages.
std::vector<Group> SplitIntoGroups(const std::vector<PageSequence>& sequences, uint32_t page_size,
                                   const LayoutOptions& layout) {
  size_t page_count = 0;
  for (const PageSequence& sequence : sequences) page_count += sequence.page_numbers.size();
  const size_t group_count = DivideRoundingUp(page_count * page_size, layout.group_bytes);
  const size_t group_page_count = DivideRoundingUp(page_count, std::max<size_t>(group_count, 1));
  std::vector<Group> groups(1);
  for (const auto& [role, page_numbers, min_frame_page_count] : sequences) {
    const size_t frame_page_count =
        std::clamp<size_t>(std::max<size_t>(layout.frame_bytes / page_size, min_frame_page_count),
                           1, kMaxFramePageCount);
    for (size_t start = 0; start < page_numbers.size(); start += frame_page_count) {
      if (groups.back().page_numbers.size() >= group_page_count) groups.emplace_back();
      Group& group = groups.back();
      const bool has_one_role = group.page_numbers.empty() || group.object.role() == role;
      group.object.set_role(has_one_role ? role : GROUP_ROLE_MIXED);
      const size_t end = std::min(start + frame_page_count, page_numbers.size());
      group.page_numbers.insert(group.page_numbers.end(), page_numbers.begin() + start,
                                page_numbers.begin() + end);
      group.frame_starts.push_back(group.page_numbers.size());
    }
  }
  return groups;
}

class LayerWriter {
 public:
  LayerWriter(PageSource& source, const LayoutPlan& plan, SegmentBuilder segment,
              const LayerOptions& options, const PackContext& context)
      : source_(source),
        plan_(plan),
        segment_(std::move(segment)),
        options_(options),
        context_(context) {}

  Result<WrittenLayer> Write() && {
    groups_ = SplitIntoGroups(plan_.sequences, source_.GetPageSize(), context_.layout);
    const bool has_large_part =
        options_.previous != nullptr && HasLargeBootPart(*options_.previous, context_.layout);
    if (groups_.size() > 1 || (has_large_part && !groups_[0].page_numbers.empty()))
      groups_.emplace_back();
    for (Group& group : groups_) {
      group.object.set_identity(context_.runtime.GenerateRandom());
      group.object.set_page_count(group.page_numbers.size());
      if (options_.is_delta) group.object.set_role(GROUP_ROLE_DELTA);
      total_page_count_ += group.page_numbers.size();
    }
    remaining_part_count_ = groups_.size() + 1;
    const size_t concurrency = total_page_count_ > kMaxOverlappedPageCount ? 1 : 2;
    RETURN_IF_ERROR(RunInParallel(context_.runtime, 2, concurrency, [&](size_t index) {
      return index == 0 ? WriteGroups() : EncodeMetadata(plan_.embedded_pages);
    }));
    WrittenLayer layer{.objects = std::move(kept_objects_), .segment = segment_reference_};
    for (Group& group : groups_) layer.objects.push_back(std::move(group.object));
    return layer;
  }

 private:
  Result<std::string> EncodeEmbeddedPage(PageNumber page_number, std::string_view page) const {
    if (options_.previous != nullptr) {
      ASSIGN_OR_RETURN(const PagePlacement stored, options_.previous->GetPlacement(page_number));
      if (!stored.is_in_log && !stored.encoded_page.empty() && !IsPageDiff(stored.encoded_page)) {
        return std::string(stored.encoded_page);
      }
    }
    std::string encoded = EncodePage(page);
    if (options_.diff_base == nullptr) return encoded;
    Result<Bytes> boot_page = options_.diff_base->ReadBootPage(page_number);
    // A page that was added to the file is in no part.
    if (IsMissingPartError(boot_page.status())) return encoded;
    ASSIGN_OR_RETURN(const Bytes base_page, std::move(boot_page));
    if (base_page.empty()) return encoded;
    std::string diff = EncodePageDiff(page, base_page.view());
    return diff.size() < encoded.size() ? diff : encoded;
  }

  Status AddEmbeddedPages(std::span<const PageNumber> page_numbers) {
    Mutex mutex;
    const auto add_page = [&](PageNumber page_number, std::string_view page) -> Status {
      ASSIGN_OR_RETURN(std::string encoded, EncodeEmbeddedPage(page_number, page));
      const MutexLock lock(mutex);
      segment_.AddEmbeddedPage(page_number, std::move(encoded));
      return {};
    };
    const size_t task_count = std::min(context_.concurrency, page_numbers.size());
    return RunInParallel(context_.runtime, task_count, task_count, [&](size_t index) {
      const size_t begin = page_numbers.size() * index / task_count;
      const size_t end = page_numbers.size() * (index + 1) / task_count;
      return VisitPages(source_, page_numbers.subspan(begin, end - begin), add_page);
    });
  }

  // Passes the payloads of a range of frames to `consume_payload`, in order.
  Status EncodeFrames(const Group& group, size_t first_frame, size_t end_frame,
                      const std::function<void(std::string)>& consume_payload) const {
    size_t frame_index = first_frame;
    std::string pages;
    const auto add_page = [&](PageNumber page_number, std::string_view page) {
      pages += page;
      const std::span<const PageNumber> frame_pages = group.GetPages(frame_index, frame_index + 1);
      if (page_number == frame_pages.back()) {
        consume_payload(EncodeFramePayload(frame_pages, pages, context_.layout.compression_level));
        pages.clear();
        ++frame_index;
      }
      return Status();
    };
    return VisitPages(source_, group.GetPages(first_frame, end_frame), add_page);
  }

  // Returns the frames of `group`, and sets their locations.
  Result<std::string> EncodeGroup(Group& group, size_t concurrency) const {
    std::string body;
    // Address space only: memory that is never written is not resident.
    body.reserve(group.page_numbers.size() * source_.GetPageSize());
    const auto append_frame = [&](const std::string& payload) {
      AppendFrame(body, group.object.identity(), payload);
      group.frame_offsets.push_back(body.size());
    };
    const size_t frame_count = group.GetFrameCount();
    const size_t task_count = std::min(concurrency, frame_count / kMinFramesPerTask);
    if (task_count <= 1) {
      RETURN_IF_ERROR(EncodeFrames(group, 0, frame_count, append_frame));
      return body;
    }
    std::vector<std::vector<std::string>> payloads(task_count);
    RETURN_IF_ERROR(RunInParallel(context_.runtime, task_count, task_count, [&](size_t index) {
      return EncodeFrames(
          group, frame_count * index / task_count, frame_count * (index + 1) / task_count,
          [&](std::string payload) { payloads[index].push_back(std::move(payload)); });
    }));
    for (auto& task_payloads : payloads) {
      std::ranges::for_each(std::exchange(task_payloads, {}), append_frame);
    }
    return body;
  }

  Status UploadGroup(Group& group, const Bytes& body) {
    group.object.set_size(body.size());
    group.object.set_checksum(ComputeChecksum(body.view()));
    ASSIGN_OR_RETURN(*group.object.mutable_name(), context_.uploader.UploadObject(body));
    const uint64_t group_index = &group - groups_.data();
    if (options_.should_cache_frames &&
        group_index * context_.layout.group_bytes < kMaxCachedLayerBytes) {
      for (size_t index = 0; index < group.GetFrameCount(); ++index) {
        const FrameLocation frame = group.GetFrame(index);
        context_.loader.CacheFrame(frame, body.Slice(frame.offset, frame.length));
      }
    }
    if (!context_.report_progress) return {};
    const MutexLock lock(progress_mutex_);
    finished_page_count_ += group.page_numbers.size();
    context_.report_progress(finished_page_count_ * source_.GetPageSize(),
                             total_page_count_ * source_.GetPageSize());
    return {};
  }

  Status WriteGroups() {
    const size_t last_index = groups_.size() - 1;
    const size_t frame_concurrency = context_.concurrency / std::max<size_t>(last_index, 1);
    const auto write_group = [&](size_t index) -> Status {
      ASSIGN_OR_RETURN(std::string body, EncodeGroup(groups_[index], frame_concurrency));
      if (index == last_index) {
        last_group_frames_ = std::move(body);
        return FinishPart();
      }
      const Bytes bytes(std::move(body));
      return RunInParallel(context_.runtime, 2, 2, [&](size_t step) {
        return step == 0 ? UploadGroup(groups_[index], bytes) : FinishPart();
      });
    };
    return RunInParallel(context_.runtime, groups_.size(),
                         std::min(context_.concurrency, kMaxConcurrentGroupCount), write_group);
  }

  Status EncodeMetadata(const std::vector<PageNumber>& embedded_pages) {
    RETURN_IF_ERROR(AddEmbeddedPages(embedded_pages));
    if (options_.build_join_index) {
      ASSIGN_OR_RETURN(Bytes data, options_.build_join_index());
      segment_.SetJoinIndexData(std::move(data));
    }
    return FinishPart();
  }

  // The segment needs every group encoded but none uploaded, so it adds no round trip.
  Status FinishPart() {
    return --remaining_part_count_ == 0 ? UploadLastGroupAndSegment() : Status();
  }

  Status UploadLastGroupAndSegment() {
    Group& last_group = groups_.back();
    size_t frame_count = 0;
    for (const Group& group : groups_) frame_count += group.GetFrameCount();
    segment_.ReserveFrames(frame_count, total_page_count_);
    for (const Group& group : groups_) {
      for (size_t index = 0; index < group.GetFrameCount(); ++index) {
        segment_.AddFrame(group.GetFrame(index), group.GetPages(index, index + 1));
      }
    }
    const uint64_t identity = last_group.object.identity();
    const uint64_t frame_bytes = last_group_frames_.size();
    std::string body = std::move(last_group_frames_);
    std::vector<BootPart> parts;
    if (options_.store_boot_part) {
      ASSIGN_OR_RETURN(BootPartition partition,
                       SplitBootSegment(segment_, plan_, options_.previous, context_.layout,
                                        identity, frame_bytes));
      parts = std::move(partition.parts);
      kept_objects_ = std::move(partition.kept_objects);
    }
    for (const BootPart& part : parts) body += part.bytes.view();
    ASSIGN_OR_RETURN(std::string segment, std::move(segment_).Build());
    segment_reference_ = DescribeSegment(identity, body.size(), segment);
    body += segment;
    last_group.object.set_segment_bytes(body.size() - frame_bytes);
    const Bytes bytes(std::move(body));
    RETURN_IF_ERROR(RunInParallel(
        context_.runtime, 1 + parts.size(), kPartUploadConcurrency, [&](size_t index) {
          if (index == 0) return UploadGroup(last_group, bytes);
          const BootPart& part = parts[index - 1];
          if (part.bytes.empty()) return Status();
          return options_.store_boot_part(DescribeBootPart(part.reference, parts.size(), index - 1),
                                          part.bytes);
        }));
    context_.loader.CacheSegment(segment_reference_, Bytes(std::move(segment)));
    return {};
  }

  PageSource& source_;
  const LayoutPlan& plan_;
  SegmentBuilder segment_;
  const LayerOptions& options_;
  const PackContext& context_;
  std::vector<Group> groups_;  // The last one holds the segment.
  std::string last_group_frames_;
  SegmentRef segment_reference_;
  std::vector<ObjectRef> kept_objects_;
  std::atomic<size_t> remaining_part_count_ = 0;  // The groups and the metadata, until encoded.
  uint64_t total_page_count_ = 0;
  Mutex progress_mutex_;
  uint64_t finished_page_count_ GUARDED_BY(progress_mutex_) = 0;
};

}  // namespace

Result<WrittenLayer> WriteLayer(PageSource& source, const LayoutPlan& plan, SegmentBuilder segment,
                                const LayerOptions& options, const PackContext& context) {
  return LayerWriter(source, plan, std::move(segment), options, context).Write();
}

}  // namespace coldpage
