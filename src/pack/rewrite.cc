// Import, flush and compaction. An import is a compaction that has no groups to keep.

#include <algorithm>
#include <set>

#include "format/page_codec.h"
#include "format/shared_content.h"
#include "join_index/patches/patch.h"
#include "pack/layer_writer.h"
#include "pack/page_reader.h"
#include "pack/rewrite_policy.h"

namespace coldpage {
namespace {

FetchContext CreateFetchContext(const PackContext& context, std::string reason) {
  return {.priority = context.priority, .reason = std::move(reason)};
}

// Returns a Content with the dimensions of `content`, and no pages.
Content CreateEmptyContent(const Content& content) {
  Content result;
  CopyDimensions(content, result);
  return result;
}

void AddObjects(const std::vector<ObjectRef>& objects, Content& content) {
  for (const ObjectRef& object : objects) *content.add_objects() = object;
}

// Makes `segment` refer to `frame_pages` where they are.
Status AddExistingFrames(const ContentView& view, std::span<const FramePage> frame_pages,
                         SegmentBuilder& segment) {
  // An upper bound. Memory that is never written is not resident.
  segment.ReserveFrames(frame_pages.size(), frame_pages.size());
  return VisitFrames(view, frame_pages,
                     [&](const FrameLocation& location, std::span<const PageNumber> page_numbers) {
                       segment.AddFrame(location, page_numbers);
                       return Status();
                     });
}

// Queues join index sections, so that their round trips overlap and block no task of the builder.
class SectionUploader {
 public:
  explicit SectionUploader(const PackContext& context) : context_(context) {}

  // Thread-safe. Uploads the section at once if the queue is full.
  Status AddSection(const SectionInfo& section, Bytes bytes) {
    MutexLock lock(mutex_);
    if (queued_bytes_ + bytes.size() > kMaxQueuedBytes) {
      lock.unlock();
      return context_.loader.StoreSection(section, std::move(bytes));
    }
    queued_bytes_ += bytes.size();
    queue_.emplace_back(section, std::move(bytes));
    return {};
  }

  Status UploadQueuedSections() {
    MutexLock lock(mutex_);
    auto sections = std::exchange(queue_, {});
    lock.unlock();
    return RunInParallel(context_.runtime, sections.size(), kConcurrency, [&](size_t index) {
      return context_.loader.StoreSection(sections[index].first, std::move(sections[index].second));
    });
  }

 private:
  static constexpr uint64_t kMaxQueuedBytes = 32 * kMiB;
  static constexpr size_t kConcurrency = 32;

  const PackContext& context_;
  Mutex mutex_;
  std::vector<std::pair<SectionInfo, Bytes>> queue_ GUARDED_BY(mutex_);
  uint64_t queued_bytes_ GUARDED_BY(mutex_) = 0;
};

struct BaseLayerInput {
  SegmentBuilder segment;               // With the frames that are kept.
  std::vector<PageNumber> moved_pages;  // In the order that is cheapest to read.
  JoinIndexReader* previous_join_index = nullptr;
  const ContentView* previous_view = nullptr;  // See LayerOptions::previous.
  bool should_cache_frames = false;
};

// Writes role groups, the join index and a boot segment, and adds them to `content`. The patch of
// the sections that are kept although they are outdated becomes an overlay without pages.
Status WriteBaseLayer(PageSource& source, BaseLayerInput input, const PackContext& context,
                      Content& content) {
  ASSIGN_OR_RETURN(PageInventory inventory,
                   PageInventory::Scan(context.runtime, source, std::move(input.moved_pages),
                                       context.concurrency));
  ASSIGN_OR_RETURN(const LayoutPlan plan,
                   PlanBaseLayout(source, std::move(inventory), context.layout));
  SectionUploader sections(context);
  std::string kept_patch;
  const auto build_join_index = [&]() -> Result<Bytes> {
    ASSIGN_OR_RETURN(
        Bytes directory,
        BuildJoinIndex(
            context.runtime, source,
            {.previous = input.previous_join_index,
             .kept_patch = context.layout.erases_garbage ? nullptr : &kept_patch,
             .kept_tree_limits = {4 * context.layout.min_kept_part_bytes,
                                  context.layout.max_kept_patch_bytes},
             .observed_columns = context.observed_join_columns,
             .concurrency = context.concurrency,
             .store_section = std::bind_front(&SectionUploader::AddSection, &sections),
             .resident_roots = plan.embedded_roots,
             .max_embedded_bytes =
                 context.layout.allows_boot_parts ? UINT64_MAX : kMaxEmbeddedJoinIndexBytes,
             .builds_term_sections = context.layout.allows_term_sections,
             .reserve_term_memory = context.reserve_term_memory}));
    RETURN_IF_ERROR(sections.UploadQueuedSections());
    return directory;
  };
  LayerOptions options{.should_cache_frames = input.should_cache_frames,
                       .build_join_index = build_join_index};
  std::set<std::pair<std::string, uint64_t>> stored_parts;  // Names and checksums.
  if (input.previous_view != nullptr) {
    for (const SectionInfo& part : ListBootParts(*input.previous_view)) {
      stored_parts.emplace(part.name, part.checksum);
    }
  }
  if (context.layout.allows_boot_parts) {
    options.previous = input.previous_view;
    options.store_boot_part = [&](const SectionInfo& part, Bytes bytes) {
      if (stored_parts.contains({part.name, part.checksum})) return Status();
      return context.loader.StoreSection(part, std::move(bytes));
    };
  }
  ASSIGN_OR_RETURN(const WrittenLayer layer,
                   WriteLayer(source, plan, std::move(input.segment), options, context));
  AddObjects(layer.objects, content);
  *content.mutable_boot() = layer.segment;
  if (kept_patch.empty()) return {};
  SegmentBuilder segment(content.page_size(), content.page_count());
  segment.SetJoinIndexData(Bytes(std::move(kept_patch)));
  ASSIGN_OR_RETURN(const WrittenLayer overlay,
                   WriteLayer(source, {}, std::move(segment), {.is_delta = true}, context));
  AddObjects(overlay.objects, content);
  *content.mutable_overlay() = overlay.segment;
  return {};
}

// Adds the groups that a compaction keeps to `result`, and returns the remaining work.
Result<BaseLayerInput> KeepGroups(const ContentView& view, const LayoutOptions& layout,
                                  Content& result) {
  const Content& content = view.GetContent();
  ASSIGN_OR_RETURN(StoredPages stored, LocateAllPages(view));
  std::vector<uint32_t> live_page_counts(content.objects_size());
  std::vector<uint64_t> live_frame_bytes(content.objects_size());
  uint32_t previous_offset = 0;
  for (const FramePage& page : stored.frame_pages) {
    if (++live_page_counts[page.object_index] > 1 && page.frame_offset == previous_offset) continue;
    previous_offset = page.frame_offset;
    ASSIGN_OR_RETURN(const std::optional<FrameLocation> frame, view.FindFrame(page.page_number));
    if (frame) live_frame_bytes[page.object_index] += frame->length;
  }
  std::vector<bool> is_kept =
      ChooseObjectsToKeep(content, live_page_counts, layout, live_frame_bytes);
  for (int index = 0; index < content.objects_size(); ++index) {
    const ObjectRef& object = content.objects(index);
    const bool has_garbage =
        live_page_counts[index] < object.page_count() || object.segment_bytes() > 0;
    if (layout.erases_garbage && has_garbage) is_kept[index] = false;
    if (is_kept[index]) *result.add_objects() = object;
  }
  BaseLayerInput input{.segment = SegmentBuilder(content.page_size(), 0),
                       .moved_pages = std::move(stored.other_pages),
                       .should_cache_frames = true};
  const auto is_moved = [&](const FramePage& page) { return !is_kept[page.object_index]; };
  for (const FramePage& page : stored.frame_pages) {
    if (is_moved(page)) input.moved_pages.push_back(page.page_number);
  }
  std::erase_if(stored.frame_pages, is_moved);
  RETURN_IF_ERROR(AddExistingFrames(view, stored.frame_pages, input.segment));
  return input;
}

Result<Content> CompactContent(const std::shared_ptr<Snapshot>& snapshot,
                               const PackContext& context) {
  RETURN_IF_ERROR(snapshot->LoadBootParts(CreateFetchContext(context, "compaction")));
  Content result = CreateEmptyContent(snapshot->GetContent());
  ASSIGN_OR_RETURN(BaseLayerInput input, KeepGroups(snapshot->GetView(), context.layout, result));
  const FetchContext section_context = CreateFetchContext(context, "compaction: join index");
  IntactHints hints;
  if (snapshot->GetView().GetValidBootPageCount() > 0) {
    ASSIGN_OR_RETURN(hints, context.loader.FindIntactHints(*snapshot, section_context));
  }
  input.previous_join_index = hints.join_index.get();
  if (hints.has_boot_parts && !context.layout.erases_garbage) {
    input.previous_view = &snapshot->GetView();
  }
  const auto source = CreatePageSource(snapshot, CreateFetchContext(context, "compaction"));
  RETURN_IF_ERROR(WriteBaseLayer(*source, std::move(input), context, result));
  return result;
}

struct UnwrittenPages {
  std::vector<PageNumber> logged_pages;
  std::vector<PageNumber> rebased_pages;  // Embedded as diffs against another boot segment.
};

// Adds the `changed_pages` that earlier flushes and large commits stored to `segment`, and their
// objects to `result`, which has its boot segment. Returns the other pages.
Result<UnwrittenPages> KeepFlushedPages(const ContentView& view,
                                        std::span<const PageNumber> changed_pages,
                                        SegmentBuilder& segment, Content& result) {
  const Content& content = view.GetContent();
  ASSIGN_OR_RETURN(const StoredPages stored, LocatePages(view, changed_pages));
  RETURN_IF_ERROR(AddExistingFrames(view, stored.frame_pages, segment));
  std::vector<bool> has_live_pages(content.objects_size());
  for (const FramePage& page : stored.frame_pages) has_live_pages[page.object_index] = true;
  for (int index = 0; index < content.objects_size(); ++index) {
    const ObjectRef& object = content.objects(index);
    if (has_live_pages[index] && object.role() == GROUP_ROLE_DELTA) *result.add_objects() = object;
  }
  UnwrittenPages unwritten;
  for (const PageNumber page_number : stored.other_pages) {
    ASSIGN_OR_RETURN(const PagePlacement placement, view.GetPlacement(page_number));
    if (placement.is_in_log) {
      unwritten.logged_pages.push_back(page_number);
    } else if (IsPageDiff(placement.encoded_page) &&
               !IsSameSegment(content.boot(), result.boot())) {
      unwritten.rebased_pages.push_back(page_number);
    } else {
      segment.AddEmbeddedPage(page_number, std::string(placement.encoded_page));
    }
  }
  return unwritten;
}

Result<Content> FlushContent(const std::shared_ptr<Snapshot>& snapshot,
                             const PackContext& context) {
  const ContentView& view = snapshot->GetView();
  ChangeSummary changes{.inherited_page_count = view.GetValidBootPageCount(),
                        .join_index_patches = view.GetJoinIndexPatches()};
  ASSIGN_OR_RETURN(changes.page_numbers, view.ListPagesChangedSinceBoot());
  ASSIGN_OR_RETURN(const ChangeSummary log,
                   view.SummarizeLog(view.GetContent().log_size(), snapshot->GetPageSize()));
  // Only the commits of an earlier wake can have changed a table whose part is not installed.
  if (std::ranges::any_of(log.page_numbers, [&](PageNumber page_number) {
        return page_number <= changes.inherited_page_count &&
               IsMissingPartError(view.ReadBootPage(page_number).status());
      })) {
    RETURN_IF_ERROR(snapshot->LoadBootParts(CreateFetchContext(context, "flush")));
  }
  return WriteOverlay(snapshot, view, changes, context);
}

}  // namespace

Result<Content> WriteOverlay(const std::shared_ptr<Snapshot>& snapshot, const ContentView& base,
                             const ChangeSummary& changes, const PackContext& context) {
  COLDPAGE_CHECK(changes.inherited_page_count > 0);
  const ContentView& view = snapshot->GetView();
  Content result = CreateEmptyContent(view.GetContent());
  *result.mutable_boot() = base.GetContent().boot();
  for (const ObjectRef& object : base.GetContent().objects()) {
    // The boot segment refers to every object that is not a delta, and to no other.
    if (object.role() != GROUP_ROLE_DELTA) *result.add_objects() = object;
  }
  SegmentBuilder segment(result.page_size(), changes.inherited_page_count);
  ASSIGN_OR_RETURN(UnwrittenPages unwritten,
                   KeepFlushedPages(view, changes.page_numbers, segment, result));
  const auto source = CreatePageSource(snapshot, CreateFetchContext(context, "flush"));
  ASSIGN_OR_RETURN(PageInventory inventory,
                   PageInventory::Scan(context.runtime, *source, std::move(unwritten.logged_pages),
                                       context.concurrency));
  ASSIGN_OR_RETURN(LayoutPlan plan, PlanDeltaLayout(*source, std::move(inventory), view));
  std::ranges::copy(unwritten.rebased_pages, std::back_inserter(plan.embedded_pages));
  const auto compose_patches = [&] {
    return Bytes(ComposeJoinIndexPatches(changes.join_index_patches));
  };
  ASSIGN_OR_RETURN(
      const WrittenLayer layer,
      WriteLayer(*source, plan, std::move(segment),
                 {.is_delta = true, .diff_base = &base, .build_join_index = compose_patches},
                 context));
  AddObjects(layer.objects, result);
  *result.mutable_overlay() = layer.segment;
  return result;
}

Result<Content> PackDatabase(PageSource& pages, const PackContext& context) {
  Content content;
  content.set_page_size(pages.GetPageSize());
  content.set_page_count(pages.GetPageCount());
  if (content.page_count() == 0) return content;
  if (!IsValidPageSize(content.page_size())) {
    return MakeError(StatusCode::kInvalidArgument, "invalid page_size={}", content.page_size());
  }
  RETURN_IF_ERROR(WriteBaseLayer(pages,
                                 {.segment = SegmentBuilder(content.page_size(), 0),
                                  .moved_pages = ListAllPages(content.page_count())},
                                 context, content));
  return content;
}

Result<Content> RewriteContent(const std::shared_ptr<Snapshot>& snapshot, RewriteKind kind,
                               const PackContext& context) {
  const Content& content = snapshot->GetContent();
  if (content.page_count() == 0) return CreateEmptyContent(content);
  if (kind != RewriteKind::kCompaction && content.log().empty()) return content;
  const bool is_compaction = kind == RewriteKind::kCompaction || !content.has_boot() ||
                             snapshot->GetView().GetValidBootPageCount() == 0;
  ASSIGN_OR_RETURN(Content result, is_compaction ? CompactContent(snapshot, context)
                                                 : FlushContent(snapshot, context));
  COLDPAGE_CHECK(result.log().empty() && result.commit_number() == content.commit_number());
  COLDPAGE_CHECK(result.page_size() == content.page_size() &&
                 result.page_count() == content.page_count());
  return result;
}

void AppendLaterCommits(const Content& later, Content& content) {
  std::set<uint64_t> later_objects;
  for (const CommitRecord& record : later.log()) {
    if (record.commit_number() <= content.commit_number()) continue;
    *content.add_log() = record;
    later_objects.insert(record.object_identities().begin(), record.object_identities().end());
  }
  for (const ObjectRef& object : later.objects()) {
    if (later_objects.contains(object.identity())) *content.add_objects() = object;
  }
  CopyDimensions(later, content);
}

Content RebaseContent(const Content& rewritten, const Content& current) {
  Content result = rewritten;
  AppendLaterCommits(current, result);
  COLDPAGE_CHECK(rewritten.commit_number() + result.log_size() == current.commit_number());
  return result;
}

}  // namespace coldpage
