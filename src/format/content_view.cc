// A version is a stack of segments (boot, overlay, large commits) under an index of inline pages.
//
// Invariants:
//  1. The newest layer that holds a page at or below its `valid_page_count` supplies it. A page
//     that no layer supplies reads as zeros.
//  2. A truncation or page size change lowers `valid_page_count` of every existing layer and
//     removes the inline pages above it, so regrowth never exposes old bytes.
//  3. A large commit removes the inline pages that it replaces. The stack therefore supplies the
//     base of every remaining chain of diffs.

#include "format/content_view.h"

#include <algorithm>

#include "format/commit_log.h"
#include "format/segment.h"
#include "format/shared_content.h"

namespace coldpage {
namespace {

// Compares contents too, because a refused commit and its replacement have one commit number.
bool IsSameRecord(const CommitRecord& left, const CommitRecord& right) {
  return left.page_size() == right.page_size() && left.page_count() == right.page_count() &&
         left.page_diffs() == right.page_diffs() && IsSameSegment(left.segment(), right.segment());
}

bool IsExtensionOf(const Content& content, const Content& earlier) {
  return IsSameSegment(content.boot(), earlier.boot()) &&
         IsSameSegment(content.overlay(), earlier.overlay()) &&
         earlier.log_size() <= content.log_size() &&
         std::equal(earlier.log().begin(), earlier.log().end(), content.log().begin(),
                    IsSameRecord);
}

void SortAndDeduplicate(std::vector<PageNumber>& page_numbers) {
  std::ranges::sort(page_numbers);
  page_numbers.erase(std::unique(page_numbers.begin(), page_numbers.end()), page_numbers.end());
}

class LayeredView final : public ContentView {
 public:
  explicit LayeredView(std::shared_ptr<const SharedContent> content)
      : content_owner_(std::move(content)) {}

  Status Initialize(const std::vector<std::shared_ptr<const Segment>>& segments,
                    const LayeredView* previous) {
    int record_index = 0;
    if (previous != nullptr && IsExtensionOf(content_, previous->content_)) {
      state_ = previous->state_;
      record_index = previous->content_.log_size();
    } else {
      if (content_.has_boot()) RETURN_IF_ERROR(AddLayer(segments[0]));
      if (content_.has_overlay()) RETURN_IF_ERROR(AddLayer(segments[state_.layers.size()]));
    }
    return ApplyRecords(record_index, std::span(segments).subspan(state_.layers.size()), nullptr);
  }

  Result<std::shared_ptr<const ContentView>> Extend(
      Content commit, const std::vector<std::shared_ptr<const Segment>>& segments,
      PageSource* changed_pages) const override {
    COLDPAGE_CHECK(commit.commit_number() == content_.commit_number() + commit.log_size());
    COLDPAGE_CHECK(segments.size() == ListSegments(commit).size());
    auto view = std::make_shared<LayeredView>(
        std::make_shared<SharedContent>(*content_owner_, std::move(commit)));
    view->state_ = state_;
    RETURN_IF_ERROR(view->ApplyRecords(content_.log_size(), segments, changed_pages));
    return view;
  }

  // Applies the log from `record_index` on. `segments` are those of these records.
  Status ApplyRecords(int record_index, std::span<const std::shared_ptr<const Segment>> segments,
                      PageSource* changed_pages) {
    for (auto segment = segments.begin(); record_index < content_.log_size(); ++record_index) {
      const CommitRecord& record = content_.log(record_index);
      if (record.has_segment()) RETURN_IF_ERROR(AddLayer(*segment++));
      SetPageSize(record.page_size());
      Truncate(record.page_count());
      RETURN_IF_ERROR(state_.log.AddPageDiffs(record.page_diffs(), record.page_count()));
      state_.max_page_number = record.page_count();
      state_.log_size.AddRecord(record);
    }
    state_.log.MergeQueuedPages(changed_pages);
    if (content_.page_count() > 0 &&
        (!IsValidPageSize(content_.page_size()) || content_.page_size() != state_.page_size)) {
      return MakeError(StatusCode::kCorrupt, "content has page_size={}, but its pages have {}",
                       content_.page_size(), state_.page_size);
    }
    return {};
  }

  const Content& GetContent() const override { return content_; }
  LogSize GetLogSize() const override { return state_.log_size; }
  size_t GetLoggedPageCount() const override { return state_.log.GetEntries().size(); }

  Result<std::optional<FrameLocation>> FindFrame(PageNumber page_number) const override {
    RETURN_IF_ERROR(CheckPageNumber(page_number));
    const LoggedPage* logged_page = state_.log.FindPage(page_number);
    if (logged_page != nullptr && !logged_page->NeedsStoredPage()) return std::nullopt;
    ASSIGN_OR_RETURN(const StoredPage stored, FindStoredPage(page_number));
    return stored.placement.frame;
  }

  Result<Bytes> ReadPage(PageNumber page_number, const Frame* frame) const override {
    RETURN_IF_ERROR(CheckPageNumber(page_number));
    const LoggedPage* logged_page = state_.log.FindPage(page_number);
    if (logged_page == nullptr) return ReadStoredPage(page_number, frame);
    return logged_page->Materialize(content_.page_size(),
                                    [&] { return ReadStoredPage(page_number, frame); });
  }

  const BootParts* GetBootParts() const override {
    return content_.has_boot() ? GetBoot()->GetBootParts() : nullptr;
  }

  Bytes GetJoinIndexDirectory() const override {
    return content_.has_boot() ? GetBoot()->GetJoinIndexData() : Bytes();
  }

  std::vector<Bytes> GetJoinIndexPatches() const override {
    std::vector<Bytes> patches;
    size_t layer_index = content_.has_boot() ? 1 : 0;
    const auto add_segment_patch = [&] {
      patches.push_back(state_.layers[layer_index++].segment->GetJoinIndexData());
    };
    if (content_.has_overlay()) add_segment_patch();
    for (const CommitRecord& record : content_.log()) {
      if (record.has_segment()) add_segment_patch();
      patches.emplace_back(content_owner_, record.join_index_patch());
    }
    std::erase_if(patches, [](const Bytes& patch) { return patch.empty(); });
    return patches;
  }

  size_t GetMemoryBytes(std::unordered_set<const void*>* counted_parts) const override {
    const auto is_uncounted = [&](const void* part) {
      return counted_parts == nullptr || counted_parts->insert(part).second;
    };
    if (!is_uncounted(this)) return 0;
    // The Content, and the copy of its diffs in the log index.
    size_t byte_count = 2 * content_.ByteSizeLong();
    for (const Layer& layer : state_.layers) {
      if (is_uncounted(layer.segment.get())) byte_count += layer.segment->GetMemoryBytes();
    }
    for (const auto& entry : state_.log.GetEntries()) {
      if (is_uncounted(entry.page.get())) byte_count += entry.page->GetMemoryBytes();
    }
    return byte_count;
  }

  Result<PagePlacement> GetPlacement(PageNumber page_number) const override {
    RETURN_IF_ERROR(CheckPageNumber(page_number));
    ASSIGN_OR_RETURN(StoredPage stored, FindStoredPage(page_number));
    stored.placement.is_in_log = state_.log.FindPage(page_number) != nullptr;
    return stored.placement;
  }

  Result<bool> DependsOnFrame(PageNumber page_number) const override {
    const LoggedPage* logged_page = state_.log.FindPage(page_number);
    if (logged_page != nullptr && !logged_page->IsBasedOnSegments()) return false;
    const Result<StoredPage> stored = FindStoredPage(page_number);
    if (IsMissingPartError(stored.status())) return true;
    RETURN_IF_ERROR(stored);
    return stored->placement.frame.has_value();
  }

  Result<std::vector<PageNumber>> ListPagesChangedSinceBoot() const override {
    std::vector<PageNumber> page_numbers;
    for (const auto& entry : state_.log.GetEntries()) page_numbers.push_back(entry.page_number);
    for (const Layer& layer : std::span(state_.layers).subspan(content_.has_boot() ? 1 : 0)) {
      ASSIGN_OR_RETURN(const std::vector<PageNumber> layer_pages, layer.segment->ListPages());
      std::ranges::copy_if(layer_pages, std::back_inserter(page_numbers),
                           [&](PageNumber number) { return number <= layer.valid_page_count; });
    }
    SortAndDeduplicate(page_numbers);
    return page_numbers;
  }

  Result<ChangeSummary> SummarizeLog(int record_count, uint32_t page_size) const override {
    COLDPAGE_CHECK(record_count <= content_.log_size());
    ChangeSummary summary{.inherited_page_count = UINT32_MAX};
    LogIndex inline_pages;
    auto layer = state_.layers.rbegin();
    for (auto record = content_.log().rbegin(); record_count-- > 0; ++record) {
      summary.inherited_page_count =
          std::min(summary.inherited_page_count,
                   record->page_size() == page_size ? record->page_count() : 0);
      RETURN_IF_ERROR(inline_pages.AddPageDiffs(record->page_diffs(), record->page_count()));
      summary.join_index_patches.emplace_back(content_owner_, record->join_index_patch());
      if (!record->has_segment()) continue;
      const Segment& segment = *(layer++)->segment;
      ASSIGN_OR_RETURN(const std::vector<PageNumber> layer_pages, segment.ListPages());
      std::ranges::copy(layer_pages, std::back_inserter(summary.page_numbers));
      summary.join_index_patches.push_back(segment.GetJoinIndexData());
    }
    std::ranges::reverse(summary.join_index_patches);
    inline_pages.MergeQueuedPages(nullptr);
    for (const auto& entry : inline_pages.GetEntries()) {
      summary.page_numbers.push_back(entry.page_number);
    }
    SortAndDeduplicate(summary.page_numbers);
    return summary;
  }

  uint32_t GetValidBootPageCount() const override {
    if (!content_.has_boot()) return 0;
    return std::min(state_.layers.front().valid_page_count, content_.page_count());
  }

  Result<Bytes> ReadBootPage(PageNumber page_number) const override {
    if (!content_.has_boot()) return Bytes();
    return GetBoot()->ReadEmbeddedPage(page_number, nullptr);
  }

 private:
  struct Layer {
    std::shared_ptr<const Segment> segment;
    uint32_t valid_page_count = UINT32_MAX;
  };

  struct State {
    std::vector<Layer> layers;  // Oldest first.
    LogIndex log;
    LogSize log_size;
    uint32_t page_size = 0;
    uint32_t max_page_number = 0;  // No layer or inline page supplies a higher page.
  };

  struct StoredPage {
    const Segment* segment = nullptr;  // Null for a hole.
    PagePlacement placement;
  };

  void Truncate(uint32_t page_count) {
    if (page_count >= state_.max_page_number) return;
    for (Layer& layer : state_.layers) {
      layer.valid_page_count = std::min(layer.valid_page_count, page_count);
    }
    state_.log.RemovePages([&](PageNumber page_number) { return page_number > page_count; });
    state_.max_page_number = page_count;
  }

  void SetPageSize(uint32_t page_size) {
    if (page_size != state_.page_size) Truncate(0);
    state_.page_size = page_size;
  }

  Status AddLayer(const std::shared_ptr<const Segment>& segment) {
    SetPageSize(segment->GetPageSize());
    Truncate(segment->GetInheritedPageCount());
    Status status;
    state_.log.RemovePages([&](PageNumber page_number) {
      const Result<PagePlacement> placement = segment->GetPlacement(page_number);
      if (!placement.ok()) status = placement.status();
      return placement.ok() && !placement->IsHole();
    });
    state_.layers.push_back({segment});
    state_.max_page_number = UINT32_MAX;
    return status;
  }

  const Segment* GetBoot() const {
    return content_.has_boot() ? state_.layers.front().segment.get() : nullptr;
  }

  Status CheckPageNumber(PageNumber page_number) const {
    if (page_number >= 1 && page_number <= content_.page_count()) return {};
    return MakeError(StatusCode::kInvalidArgument, "page_number={} is outside 1 to page_count={}",
                     page_number, content_.page_count());
  }

  Result<StoredPage> FindStoredPage(PageNumber page_number) const {
    for (auto layer = state_.layers.rbegin(); layer != state_.layers.rend(); ++layer) {
      if (page_number > layer->valid_page_count) continue;
      ASSIGN_OR_RETURN(const PagePlacement placement, layer->segment->GetPlacement(page_number));
      if (!placement.IsHole()) return StoredPage{layer->segment.get(), placement};
    }
    return StoredPage{};
  }

  Result<Bytes> ReadStoredPage(PageNumber page_number, const Frame* frame) const {
    if (frame != nullptr) {
      Bytes page = frame->FindPage(page_number);
      if (page.size() == content_.page_size()) return page;
      return MakeError(StatusCode::kCorrupt, "the frame of page {} does not hold it", page_number);
    }
    ASSIGN_OR_RETURN(const StoredPage stored, FindStoredPage(page_number));
    if (stored.placement.frame) {
      return MakeError(StatusCode::kInvalidArgument, "page {} needs its frame", page_number);
    }
    if (stored.segment != nullptr) return stored.segment->ReadEmbeddedPage(page_number, GetBoot());
    static const char zeros[kMaxPageSize] = {};
    return Bytes(nullptr, {zeros, content_.page_size()});
  }

  const std::shared_ptr<const SharedContent> content_owner_;
  const Content& content_ = content_owner_->GetContent();
  State state_;
};

}  // namespace

void LogSize::AddRecord(const CommitRecord& record) {
  // An estimate. ByteSizeLong writes to the record, which is slow for a log that threads share.
  constexpr uint64_t kRecordOverheadBytes = 24;
  // A view keeps the pages of the log in memory, so a very compressible record counts as larger.
  constexpr uint64_t kMaxExpansionFactor = 128;
  byte_count +=
      std::max(kRecordOverheadBytes + record.page_diffs().size() + record.join_index_patch().size(),
               uint64_t{record.inline_page_count()} * record.page_size() / kMaxExpansionFactor);
  segment_count += record.has_segment() ? 1 : 0;
}

bool IsSameSegment(const SegmentRef& left, const SegmentRef& right) {
  return left.object_identity() == right.object_identity() && left.offset() == right.offset() &&
         left.length() == right.length() && left.checksum() == right.checksum();
}

uint64_t GetBootBytes(const Content& content) {
  uint64_t byte_count = 0;
  for (const ObjectRef& object : content.objects()) {
    // A compaction can have kept parts in the objects of earlier boot segments.
    if (object.identity() == content.boot().object_identity() ||
        object.role() == GROUP_ROLE_METADATA) {
      byte_count += object.segment_bytes();
    }
  }
  return std::max(content.boot().length(), byte_count);
}

uint64_t GetObjectBytes(const Content& content) {
  uint64_t byte_count = 0;
  for (const ObjectRef& object : content.objects()) byte_count += object.size();
  return byte_count;
}

std::vector<SegmentRef> ListSegments(const Content& content) {
  std::vector<SegmentRef> references;
  if (content.has_boot()) references.push_back(content.boot());
  if (content.has_overlay()) references.push_back(content.overlay());
  for (const CommitRecord& record : content.log()) {
    if (record.has_segment()) references.push_back(record.segment());
  }
  return references;
}

uint64_t ContentView::EstimateStoredBytes(std::span<const PageNumber> page_numbers,
                                          size_t max_lookup_count) const {
  const size_t lookup_count = std::min(page_numbers.size(), max_lookup_count);
  if (lookup_count == 0) return 0;
  double byte_count = 0;
  for (size_t index = 0; index < lookup_count; ++index) {
    const Result<PagePlacement> placement =
        GetPlacement(page_numbers[(2 * index + 1) * page_numbers.size() / (2 * lookup_count)]);
    if (placement.ok()) byte_count += placement->stored_bytes;
  }
  return static_cast<uint64_t>(byte_count * page_numbers.size() / lookup_count);
}

Result<std::shared_ptr<const ContentView>> ContentView::Create(
    Content content, std::vector<std::shared_ptr<const Segment>> segments,
    const ContentView* previous) {
  COLDPAGE_CHECK(segments.size() == ListSegments(content).size());
  auto view = std::make_shared<LayeredView>(std::make_shared<SharedContent>(std::move(content)));
  RETURN_IF_ERROR(view->Initialize(segments, dynamic_cast<const LayeredView*>(previous)));
  return view;
}

}  // namespace coldpage
