#include "snapshot/cached_snapshot.h"

#include <algorithm>
#include <tuple>

#include "snapshot/copied_blocks.h"
#include "snapshot/striped_read.h"

namespace coldpage {
namespace {

constexpr uint64_t kMaxBatchFrameBytes = 2 * kPageBatchBytes;

class SnapshotPageSource final : public PageSource {
 public:
  SnapshotPageSource(std::shared_ptr<Snapshot> snapshot, FetchContext context)
      : snapshot_(std::move(snapshot)), context_(std::move(context)) {}

  uint32_t GetPageSize() const override { return snapshot_->GetPageSize(); }
  uint32_t GetPageCount() const override { return snapshot_->GetPageCount(); }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    return snapshot_->ReadPage(page_number, context_);
  }
  void PrefetchPages(std::span<const PageNumber> page_numbers) override {
    snapshot_->FetchPages(page_numbers, context_);
  }

  Status ReadPages(std::span<const PageNumber> page_numbers,
                   const PageConsumer& consume_page) override {
    auto* const cached_snapshot = dynamic_cast<CachedSnapshot*>(snapshot_.get());
    if (cached_snapshot == nullptr) return PageSource::ReadPages(page_numbers, consume_page);
    const auto get_next_batch = [&] {
      auto batch =
          page_numbers.first(std::min(page_numbers.size(), kPageBatchBytes / GetPageSize()));
      // Each of a set of scattered pages needs its whole frame.
      while (batch.size() > 1 && cached_snapshot->SumFrameBytes(batch) > kMaxBatchFrameBytes) {
        batch = batch.first(batch.size() / 2);
      }
      return batch;
    };
    while (!page_numbers.empty()) {
      const std::span<const PageNumber> batch = get_next_batch();
      page_numbers = page_numbers.subspan(batch.size());
      if (!page_numbers.empty()) PrefetchPages(get_next_batch());
      RETURN_IF_ERROR(cached_snapshot->ReadPages(batch, context_, consume_page));
    }
    return {};
  }

  std::span<const PageNumber> ListAdjacentPages(PageNumber page_number, size_t preceding_count,
                                                size_t following_count) override {
    if (!snapshot_->LoadBootParts(context_).ok()) return {};
    const MutexLock lock(mutex_);
    if (storage_indexes_.empty()) ComputeStorageOrder();
    if (page_number >= storage_indexes_.size()) return {};
    const size_t index = storage_indexes_[page_number];
    if (index >= storage_order_.size()) return {};
    return std::span(storage_order_)
        .first(std::min(storage_order_.size(), index + 1 + following_count))
        .subspan(index - std::min(index, preceding_count));
  }

 private:
  void ComputeStorageOrder() REQUIRES(mutex_) {
    std::vector<std::tuple<uint64_t, uint32_t, PageNumber>> positions;
    for (PageNumber page_number = GetPageCount(); page_number > 0; --page_number) {
      const Result<PagePlacement> placement = snapshot_->GetView().GetPlacement(page_number);
      if (!placement.ok() || placement->is_in_log) continue;
      if (const std::optional<FrameLocation> frame = placement->frame) {
        positions.emplace_back(frame->object_identity, frame->offset, page_number);
      }
    }
    std::ranges::sort(positions);
    storage_indexes_.assign(size_t{GetPageCount()} + 1, UINT32_MAX);
    for (const auto& [object_identity, offset, page_number] : positions) {
      storage_indexes_[page_number] = storage_order_.size();
      storage_order_.push_back(page_number);
    }
  }

  const std::shared_ptr<Snapshot> snapshot_;
  const FetchContext context_;
  Mutex mutex_;
  // The pages that are in frames, and by page number their indexes. Constant once computed.
  std::vector<PageNumber> storage_order_ GUARDED_BY(mutex_);
  std::vector<uint32_t> storage_indexes_ GUARDED_BY(mutex_);
};

}  // namespace

std::unique_ptr<PageSource> CreatePageSource(std::shared_ptr<Snapshot> snapshot,
                                             FetchContext context) {
  return std::make_unique<SnapshotPageSource>(std::move(snapshot), std::move(context));
}

SizeClass GetSizeClass(Snapshot& snapshot) {
  std::vector<SectionInfo> sections = snapshot.OpenJoinIndex()->DescribeSections();
  std::erase_if(sections, [](const SectionInfo& section) { return section.is_embedded; });
  // Round 1 needs the size of a part only to read it in stripes.
  std::ranges::copy_if(ListBootParts(snapshot.GetView()), std::back_inserter(sections),
                       [](const SectionInfo& part) { return GetStripeCount(part.size) > 1; });
  const BootParts* parts = snapshot.GetView().GetBootParts();
  return {.database_bytes = uint64_t{snapshot.GetPageSize()} * snapshot.GetPageCount(),
          .boot_segment_bytes = snapshot.GetContent().boot().length(),
          .external_sections = std::move(sections),
          .copy_stripe_count = CountCopyStripes(snapshot.GetContent()),
          .boot_part_count =
              parts != nullptr ? std::optional(parts->GetReferences().size()) : std::nullopt};
}

Result<Bytes> ReadObjectRange(Snapshot& snapshot, uint64_t object_identity, ByteRange range,
                              const FetchContext& context) {
  const DatabaseAccess& access = dynamic_cast<CachedSnapshot&>(snapshot).GetAccess();
  ASSIGN_OR_RETURN(const ObjectName name, FindObjectName(snapshot.GetContent(), object_identity));
  Result<StoreResponse> response =
      access.scheduler.Execute({.key = GetObjectKey(access.database_name, name), .range = range},
                               access.MakeRoundOptions(context, 1, range.length, true));
  if (!response.ok()) return access.ExplainFailedRead(name, response.status());
  return std::move(response->body);
}

bool CachedSnapshot::HasMissingParts() const {
  const BootParts* parts = view_->GetBootParts();
  return parts != nullptr && parts->ListMissingParts().any();
}

bool CachedSnapshot::NeedsPartRequest(PageNumber page_number) const {
  return HasMissingParts() && IsMissingPartError(LocatePage(page_number).status());
}

Status CachedSnapshot::LoadMoreParts(const FetchContext& context) {
  return stores_.boot_parts->LoadMoreParts(*view_, context);
}

void CachedSnapshot::StartHydration(bool is_transaction_end) {
  stores_.frames->StartHydration({view_, stores_.sections, stores_.boot_parts}, is_transaction_end);
}

void CachedSnapshot::DecodePages(std::span<const PageNumber> page_numbers) {
  std::vector<OrderedFrame> frames = ListFrames(page_numbers);
  std::ranges::sort(frames, {}, &OrderedFrame::position);
  stores_.frames->DecodeHydratedFrames(frames);
}

Result<std::optional<FrameLocation>> CachedSnapshot::LocatePage(PageNumber page_number) const {
  const auto find_frame = [&]() -> Result<std::optional<FrameLocation>> {
    Result<std::optional<FrameLocation>> location = view_->FindFrame(page_number);
    if (!location.ok() || *location || !HasMissingParts()) return location;
    // An embedded page can be a diff against one in a part.
    const Status status = view_->ReadPage(page_number, nullptr).status();
    if (IsMissingPartError(status)) return status;
    return location;
  };
  Result<std::optional<FrameLocation>> location = find_frame();
  if (!IsMissingPartError(location.status())) return location;
  stores_.boot_parts->InstallCachedParts(*view_, TableBucketSet().set());
  return find_frame();
}

Bytes CachedSnapshot::FindResidentPage(PageNumber page_number) {
  const Result<std::optional<FrameLocation>> location = LocatePage(page_number);
  if (!location.ok()) return {};
  std::shared_ptr<const Frame> frame;
  if (*location) {
    frame = stores_.frames->FindFrame(**location);
    if (!frame) return {};
    stores_.hot_pages->RecordRead(page_number);
  }
  Result<Bytes> page = view_->ReadPage(page_number, frame.get());
  return page.ok() ? *std::move(page) : Bytes();
}

bool CachedSnapshot::IsPageRequested(PageNumber page_number) {
  const Result<std::optional<FrameLocation>> location = LocatePage(page_number);
  if (!location.ok()) return !IsMissingPartError(location.status());
  return !*location || stores_.frames->IsFrameRequested(**location);
}

Result<Bytes> CachedSnapshot::ReadPage(PageNumber page_number, const FetchContext& context) {
  while (NeedsPartRequest(page_number)) RETURN_IF_ERROR(LoadMoreParts(context));
  ASSIGN_OR_RETURN(const std::optional<FrameLocation> location, view_->FindFrame(page_number));
  std::shared_ptr<const Frame> frame;
  if (location) {
    ASSIGN_OR_RETURN(frame, stores_.frames->ReadFrame(GetContent(), *location, context));
    if (context.priority != Priority::kBackground) stores_.hot_pages->RecordRead(page_number);
  }
  return view_->ReadPage(page_number, frame.get());
}

Status CachedSnapshot::ReadPages(std::span<const PageNumber> page_numbers,
                                 const FetchContext& context, const PageConsumer& consume_page) {
  for (const PageNumber page_number : page_numbers) {
    while (NeedsPartRequest(page_number)) RETURN_IF_ERROR(LoadMoreParts(context));
  }
  ASSIGN_OR_RETURN(auto stored_frames, stores_.frames->ReadStoredFrames(
                                           GetContent(), ListFrames(page_numbers), context));
  const auto read_page = [&](PageNumber page_number) -> Result<Bytes> {
    if (const std::optional<FrameLocation> location = FindFrameLocation(page_number)) {
      if (const auto cached_frame = stores_.frames->FindFrame(*location)) {
        return view_->ReadPage(page_number, cached_frame.get());
      }
      const Result<Frame> frame = DecodeFrame(stored_frames[*location].view(), *location);
      if (frame.ok()) return view_->ReadPage(page_number, &*frame);
    }
    return ReadPage(page_number, context);  // It fetches a damaged frame again.
  };
  for (const PageNumber page_number : page_numbers) {
    ASSIGN_OR_RETURN(const Bytes page, read_page(page_number));
    RETURN_IF_ERROR(consume_page(page_number, page));
  }
  return {};
}

Future<Status> CachedSnapshot::FetchPages(std::span<const PageNumber> page_numbers,
                                          const FetchContext& context, bool is_last_round) {
  bool needs_part_request = false;
  const std::vector<OrderedFrame> frames = ListFrames(page_numbers, &needs_part_request);
  if (needs_part_request && stores_.boot_parts->ListBucketsInFlight(*view_).none()) {
    stores_.boot_parts->PrefetchParts(*view_, context);
  }
  return stores_.frames->FetchFrames(GetContent(), frames, context, is_last_round);
}

uint64_t CachedSnapshot::SumFrameBytes(std::span<const PageNumber> page_numbers) {
  bool needs_part_request = false;
  uint64_t byte_count = 0;
  for (const OrderedFrame& frame : ListFrames(page_numbers, &needs_part_request)) {
    byte_count += frame.location.length;
  }
  return byte_count;
}

uint64_t CachedSnapshot::EstimateFetchBytes(std::span<const PageNumber> page_numbers) {
  return GetFetchSize(ListUnrequestedFrames(page_numbers)).byte_count;
}

FetchSize CachedSnapshot::EstimateFetchSize(std::span<const PageNumber> page_numbers) {
  return GetFetchSize(
      stores_.access->scheduler.MergeRanges(ListUnrequestedFrames(page_numbers), Priority::kLarge));
}

std::unique_ptr<JoinIndexReader> CachedSnapshot::OpenJoinIndex() {
  return JoinIndexReader::Create(stores_.sections->LoadDirectory(*view_),
                                 view_->GetJoinIndexPatches(), *stores_.sections);
}

bool CachedSnapshot::IsSectionRequested(const SectionInfo& section) {
  return stores_.sections->IsSectionRequested(section);
}

Future<Status> CachedSnapshot::FetchSections(std::span<const SectionInfo> sections,
                                             const FetchContext& context) {
  return stores_.sections->FetchMissingSections(sections, context);
}

std::optional<FrameLocation> CachedSnapshot::FindFrameLocation(PageNumber page_number) const {
  const Result<std::optional<FrameLocation>> location = view_->FindFrame(page_number);
  return location.ok() ? *location : std::nullopt;
}

std::vector<OrderedFrame> CachedSnapshot::ListFrames(std::span<const PageNumber> page_numbers,
                                                     bool* needs_part_request) const {
  std::vector<OrderedFrame> frames;
  const uint64_t page_size = GetPageSize();
  for (size_t index = 0; index < page_numbers.size(); ++index) {
    const Result<std::optional<FrameLocation>> location =
        needs_part_request != nullptr ? LocatePage(page_numbers[index])
                                      : view_->FindFrame(page_numbers[index]);
    if (!location.ok()) {
      if (needs_part_request != nullptr)
        *needs_part_request |= IsMissingPartError(location.status());
    } else if (*location && (frames.empty() || frames.back().location != **location)) {
      frames.push_back({**location, index * page_size});
    }
  }
  if (!std::ranges::is_sorted(frames, {}, &OrderedFrame::location)) {
    std::ranges::stable_sort(frames, {}, &OrderedFrame::location);
  }
  const auto is_same_frame = [](const OrderedFrame& left, const OrderedFrame& right) {
    return left.location == right.location;
  };
  frames.erase(std::unique(frames.begin(), frames.end(), is_same_frame), frames.end());
  return frames;
}

std::vector<ObjectRange> CachedSnapshot::ListUnrequestedFrames(
    std::span<const PageNumber> page_numbers) const {
  std::vector<ObjectRange> ranges;
  for (const auto& [location, position] : ListFrames(page_numbers)) {
    if (stores_.frames->IsFrameRequested(location)) continue;
    ranges.push_back({location.object_identity, {location.offset, location.length}});
  }
  return ranges;
}

}  // namespace coldpage
