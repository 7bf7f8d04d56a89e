#pragma once

#include "snapshot/boot_hint.h"
#include "snapshot/boot_part_store.h"
#include "snapshot/frame_store.h"
#include "snapshot/hot_page_recorder.h"
#include "snapshot/section_store.h"

namespace coldpage {

// What all snapshots of one database share.
struct PageStores {
  std::shared_ptr<const DatabaseAccess> access;
  std::shared_ptr<FrameStore> frames;
  std::shared_ptr<SectionStore> sections;
  std::shared_ptr<HotPageRecorder> hot_pages;
  std::shared_ptr<BootPartStore> boot_parts = std::make_shared<BootPartStore>(access, sections);
};

struct LoadedSegment {
  StoredSegment stored;
  std::shared_ptr<const Segment> decoded;
};

// The implementation of Snapshot.
class CachedSnapshot final : public Snapshot {
 public:
  CachedSnapshot(PageStores stores, std::vector<LoadedSegment> segments,
                 std::shared_ptr<const ContentView> view)
      : stores_(std::move(stores)), segments_(std::move(segments)), view_(std::move(view)) {}

  const std::string& GetDatabaseName() const override { return stores_.access->database_name; }
  const ContentView& GetView() const override { return *view_; }

  Bytes FindResidentPage(PageNumber page_number) override;
  bool IsPageRequested(PageNumber page_number) override;
  Result<Bytes> ReadPage(PageNumber page_number, const FetchContext& context) override;
  // Reads the pages in one round, and holds their stored frames until it returns.
  Status ReadPages(std::span<const PageNumber> page_numbers, const FetchContext& context,
                   const PageConsumer& consume_page);
  // Returns the stored size of the frames that ReadPages would hold, as far as they are known.
  uint64_t SumFrameBytes(std::span<const PageNumber> page_numbers);
  Future<Status> FetchPages(std::span<const PageNumber> page_numbers, const FetchContext& context,
                            bool is_last_round) override;
  void FetchBlocks(std::span<const ObjectRange> blocks, const FetchContext& context) override {
    stores_.frames->FetchBlocks(GetContent(), blocks, context);
  }
  uint64_t EstimateFetchBytes(std::span<const PageNumber> page_numbers) override;
  FetchSize EstimateFetchSize(std::span<const PageNumber> page_numbers) override;
  uint64_t GetMaxPrefetchBytes() const override { return stores_.frames->GetMaxPrefetchBytes(); }
  void StartHydration(bool is_transaction_end) override;
  uint64_t GetScatteredDecodeCount() const override {
    return stores_.frames->GetScatteredDecodeCount();
  }
  void DecodePages(std::span<const PageNumber> page_numbers) override;
  Status LoadTableParts(const TableBucketSet& buckets, const FetchContext& context) override {
    return stores_.boot_parts->LoadParts(*view_, buckets, context);
  }

  std::unique_ptr<JoinIndexReader> OpenJoinIndex() override;
  bool IsSectionRequested(const SectionInfo& section) override;
  Future<Status> FetchSections(std::span<const SectionInfo> sections,
                               const FetchContext& context) override;

  // Corresponds to ListSegments(GetContent()).
  const std::vector<LoadedSegment>& GetSegments() const { return segments_; }
  // Returns nullopt if the page needs no frame or does not exist, or if its part is missing.
  std::optional<FrameLocation> FindFrameLocation(PageNumber page_number) const;
  const DatabaseAccess& GetAccess() const { return *stores_.access; }

 private:
  bool HasMissingParts() const;
  // As ContentView::FindFrame, but first installs the cached parts if the page needs one.
  Result<std::optional<FrameLocation>> LocatePage(PageNumber page_number) const;
  // Returns whether the page's part is missing, and no cache has it.
  bool NeedsPartRequest(PageNumber page_number) const;
  // Loads the parts in flight if there are any, and otherwise all. Blocks.
  Status LoadMoreParts(const FetchContext& context);
  // Returns the frames of the pages, sorted by location and without duplicates. Sets the optional
  // `needs_part_request` if NeedsPartRequest is true of some page.
  std::vector<OrderedFrame> ListFrames(std::span<const PageNumber> page_numbers,
                                       bool* needs_part_request = nullptr) const;
  std::vector<ObjectRange> ListUnrequestedFrames(std::span<const PageNumber> page_numbers) const;

  const PageStores stores_;
  const std::vector<LoadedSegment> segments_;
  const std::shared_ptr<const ContentView> view_;
};

}  // namespace coldpage
