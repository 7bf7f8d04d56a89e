#include "snapshot/snapshot_loader.h"

#include <algorithm>

#include "snapshot/boot_hint_store.h"
#include "snapshot/hint_check.h"
#include "snapshot/section_bundle.h"
#include "snapshot/striped_read.h"
#include "util/cancellable_wait.h"

namespace coldpage {
namespace {

constexpr size_t kSegmentReadConcurrency = 16;
constexpr uint64_t kExpectedManyPartsBootBytes = 2 * kMiB;
// A process that reads the section bundle has no connection pool. The leaves of a large database
// are too far apart for a few ranges, so it opens connections while the sections are in flight.
constexpr uint64_t kMinWideRoundDatabaseBytes = 64 * kMiB;
constexpr uint64_t kDatabaseBytesPerConnection = 6 * kMiB;
constexpr uint64_t kMinWideRoundConnectionCount = 32;
constexpr uint64_t kMaxWideRoundConnectionCount = 96;

class CachingSnapshotLoader final : public SnapshotLoader,
                                    public std::enable_shared_from_this<CachingSnapshotLoader> {
 public:
  explicit CachingSnapshotLoader(const std::shared_ptr<const DatabaseAccess>& access)
      : access_(*access),
        stores_{access, std::make_shared<FrameStore>(access),
                std::make_shared<SectionStore>(access),
                std::make_shared<HotPageRecorder>(access->GetRuntime())},
        hints_(std::make_shared<BootHintStore>(stores_)) {}

  void StartColdLoad(const ColdStartHint& hint, const FetchContext& context,
                     std::function<void(std::optional<Content>)> on_content) override {
    // A disk cache that has the boot hint also has the sections of an earlier bundle.
    if (hints_->StartColdLoad(hint, context, std::move(on_content))) {
      const MutexLock lock(mutex_);
      unrequested_sections_ = hint.sections;
      return;
    }
    if (hint.reads_section_bundle)
      return StartBundleRead(context, /*has_sections=*/true, UINT64_MAX);
    if (hint.copy_stripe_count == 0) return;
    // A node that has the bandwidth for the copy also reads the parts that later statements need.
    Task read_parts;
    if (hint.boot_part_count > 0) {
      read_parts = [loader = weak_from_this(), part_count = hint.boot_part_count] {
        if (const auto self = loader.lock()) {
          self->StartBundleRead({}, /*has_sections=*/false,
                                part_count == kFewBootPartCount ? kMaxFewPartsBootBytes
                                                                : kExpectedManyPartsBootBytes);
        }
      };
    }
    stores_.frames->GetHydrator().RequestAttempt(hint.copy_stripe_count, std::move(read_parts));
  }

  void ExtendColdLoad(const ColdStartHint& hint, const FetchContext& context) override {
    hints_->ExtendColdLoad(hint, context);
  }

  void UsePreloadFile(std::shared_ptr<PreloadStore> store, PreloadIndex index,
                      const Content& content, const ColdStartHint& hint) override {
    stores_.sections->UsePreloadFile(std::move(store), std::move(index));
    hints_->RecordPreloadedContent(content);
    const MutexLock lock(mutex_);
    predicted_preload_sections_ = hint.sections;
  }

  Result<std::shared_ptr<Snapshot>> LoadSnapshot(const Content& content,
                                                 const FetchContext& context) override {
    const std::shared_ptr<CachedSnapshot> previous = GetLastSnapshot();
    const std::optional<BundleRead> bundle = TakeBundleRead();
    if (bundle && bundle->has_sections) {
      bundle->requests.DeliverBootSegment(content, stores_);
      const uint64_t database_bytes = uint64_t{content.page_count()} * content.page_size();
      if (database_bytes >= kMinWideRoundDatabaseBytes) {
        access_.scheduler.OpenConnections(std::clamp(database_bytes / kDatabaseBytesPerConnection,
                                                     kMinWideRoundConnectionCount,
                                                     kMaxWideRoundConnectionCount));
      }
    }
    ASSIGN_OR_RETURN(std::vector<LoadedSegment> segments,
                     LoadSegments(content, previous.get(), context));
    ASSIGN_OR_RETURN(auto view, ContentView::Create(content, ListDecodedSegments(segments),
                                                    previous ? &previous->GetView() : nullptr));
    std::shared_ptr<Snapshot> snapshot = CreateSnapshot(std::move(segments), std::move(view));
    SelectPreloadedParts(*snapshot);
    RequestSectionsOfMissingParts(*snapshot, context);
    if (bundle) DeliverBundle(*bundle, *snapshot, context);
    return snapshot;
  }

  Result<std::shared_ptr<Snapshot>> ExtendSnapshot(Snapshot& base, Content commit,
                                                   PageSource* changed_pages,
                                                   const FetchContext& context) override {
    ASSIGN_OR_RETURN(const std::vector<LoadedSegment> new_segments,
                     LoadSegments(commit, nullptr, context));
    ASSIGN_OR_RETURN(
        auto view,
        base.GetView().Extend(std::move(commit), ListDecodedSegments(new_segments), changed_pages));
    std::vector<LoadedSegment> segments = dynamic_cast<CachedSnapshot&>(base).GetSegments();
    segments.insert(segments.end(), new_segments.begin(), new_segments.end());
    return CreateSnapshot(std::move(segments), std::move(view));
  }

  void PrefetchSegments(std::span<const Content> commits, const FetchContext& context) override {
    std::ignore = RunInParallel(
        access_.GetRuntime(), commits.size(), kSegmentReadConcurrency,
        [&](size_t index) { return LoadSegments(commits[index], nullptr, context).status(); });
  }

  void CacheSegment(const SegmentRef& reference, Bytes bytes) override {
    hints_->RecordWrittenSegment(reference);
    // `bytes` can be a slice of a whole object, which the cache must not keep in memory.
    access_.cache->InsertMetadataInMemory(access_.MakeKey(reference),
                                          Bytes(std::string(bytes.view())));
  }

  void CacheFrame(const FrameLocation& location, Bytes stored_bytes) override {
    stores_.frames->InsertFrame(location, Bytes(std::string(stored_bytes.view())),
                                RetentionClass::kData);
  }

  Status StoreSection(const SectionInfo& section, Bytes bytes) override {
    return stores_.sections->StoreSection(section, std::move(bytes));
  }

  Status StoreBootHint(Snapshot& snapshot) override {
    return hints_->StoreBootHint(dynamic_cast<CachedSnapshot&>(snapshot));
  }

  Status UpdateSectionBundle(Snapshot& snapshot) override {
    return WriteSectionBundle(stores_, snapshot);
  }

  Status StoreBootPartHints(Snapshot& snapshot) override {
    return stores_.boot_parts->StoreHints(snapshot.GetView());
  }

  Status CopyHints(Snapshot& snapshot, const std::string& destination_name,
                   const Content& destination_content) override {
    return hints_->CopyHints(dynamic_cast<CachedSnapshot&>(snapshot), destination_name,
                             destination_content);
  }

  Result<IntactHints> FindIntactHints(Snapshot& snapshot, const FetchContext& context) override {
    return CheckStoredHints(stores_, snapshot, context);
  }

  bool HasRecentMisses() const override { return stores_.frames->HasRecentMisses(); }

  std::optional<uint64_t> TakeHydrationCopyChecksum() override {
    return stores_.frames->GetHydrator().TakeCopyChecksum();
  }

  bool HasCachedSegments(const Content& content) const override {
    return std::ranges::all_of(ListSegments(content), [this](const SegmentRef& reference) {
      return access_.cache->Contains(access_.MakeKey(reference)) ||
             access_.cache->Contains(access_.MakeSectionKey(GetBootSection(reference).checksum));
    });
  }

  bool HasDamagedSections() const override {
    const std::shared_ptr<CachedSnapshot> snapshot = GetLastSnapshot();
    if (!snapshot) return false;
    std::vector<SectionInfo> sections = snapshot->OpenJoinIndex()->ListSections();
    std::ranges::move(ListBootParts(snapshot->GetView()), std::back_inserter(sections));
    return std::any_of(sections.begin(), sections.end(), [&](const SectionInfo& section) {
      return stores_.sections->IsSectionDamaged(section);
    });
  }

 private:
  struct BundleRead {
    SectionBundleRead requests;
    bool has_sections = false;  // Otherwise it is only for the parts of the boot segment.
  };

  void StartBundleRead(const FetchContext& context, bool has_sections, uint64_t byte_count) {
    BundleRead bundle{SectionBundleRead(access_, context, byte_count), has_sections};
    const MutexLock lock(mutex_);
    bundle_read_ = std::move(bundle);
  }

  void DeliverBundle(const BundleRead& bundle, Snapshot& snapshot, const FetchContext& context) {
    bundle.requests.DeliverSections(ListBootParts(snapshot.GetView()), stores_);
    if (!bundle.has_sections) return;
    // The directories in the parts give the offsets of the sections. A later read reports an error.
    const TableBucketSet buckets = stores_.boot_parts->ListBucketsInFlight(snapshot.GetView());
    std::ignore = snapshot.LoadTableParts(buckets, context);
    if (stores_.boot_parts->InstallCachedParts(snapshot.GetView(), TableBucketSet().set()).none()) {
      bundle.requests.DeliverSections(ListBundledSections(snapshot), stores_);
    }
  }

  static std::vector<std::shared_ptr<const Segment>> ListDecodedSegments(
      const std::vector<LoadedSegment>& segments) {
    std::vector<std::shared_ptr<const Segment>> decoded_segments;
    decoded_segments.reserve(segments.size());
    for (const LoadedSegment& segment : segments) decoded_segments.push_back(segment.decoded);
    return decoded_segments;
  }

  std::shared_ptr<Snapshot> CreateSnapshot(std::vector<LoadedSegment> segments,
                                           std::shared_ptr<const ContentView> view) {
    auto snapshot = std::make_shared<CachedSnapshot>(stores_, std::move(segments), std::move(view));
    const MutexLock lock(mutex_);
    last_snapshot_ = snapshot;
    return snapshot;
  }

  // Returns whether the caches had all parts of the boot segment that are among `predicted`.
  bool InstallPredictedParts(const ContentView& view, std::span<const SectionEstimate> predicted) {
    const BootParts* parts = view.GetBootParts();
    if (parts == nullptr || predicted.empty()) return true;
    const size_t part_count = parts->GetReferences().size();
    TableBucketSet buckets;
    for (size_t index = 0; index < part_count; ++index) {
      buckets[index] = std::ranges::count(predicted, GetBootPartName(part_count, index),
                                          &SectionEstimate::name) > 0;
    }
    return stores_.boot_parts->InstallCachedParts(view, buckets).none();
  }

  // With a boot hint from the disk cache, the plan requests the sections that it lacks. Without a
  // table's part, it could name them only a round later.
  void RequestSectionsOfMissingParts(Snapshot& snapshot, const FetchContext& context) {
    MutexLock lock(mutex_);
    const ColdStartHint hint{.sections = std::exchange(unrequested_sections_, {})};
    lock.unlock();
    if (!InstallPredictedParts(snapshot.GetView(), hint.sections)) ExtendColdLoad(hint, context);
  }

  void SelectPreloadedParts(Snapshot& snapshot) {
    MutexLock lock(mutex_);
    const std::vector<SectionEstimate> predicted = std::exchange(predicted_preload_sections_, {});
    lock.unlock();
    if (predicted.empty()) return;
    InstallPredictedParts(snapshot.GetView(), predicted);
    stores_.sections->SelectPreloadedParts(snapshot.OpenJoinIndex()->DescribeSections(), predicted);
  }

  std::optional<BundleRead> TakeBundleRead() {
    const MutexLock lock(mutex_);
    return std::exchange(bundle_read_, std::nullopt);
  }

  std::shared_ptr<CachedSnapshot> GetLastSnapshot() const {
    const MutexLock lock(mutex_);
    return last_snapshot_.lock();
  }

  Result<std::vector<LoadedSegment>> LoadSegments(const Content& content,
                                                  const CachedSnapshot* previous,
                                                  const FetchContext& context) {
    const std::vector<SegmentRef> references = ListSegments(content);
    std::vector<LoadedSegment> segments(references.size());
    std::vector<size_t> missing_indexes;
    for (size_t index = 0; index < references.size(); ++index) {
      if (previous != nullptr && index < previous->GetSegments().size() &&
          IsSameSegment(previous->GetSegments()[index].stored.reference, references[index])) {
        segments[index] = previous->GetSegments()[index];
      } else if (auto segment = FindHintedSegment(references[index]); segment.ok()) {
        segments[index] = *std::move(segment);
      } else {
        missing_indexes.push_back(index);
      }
    }
    if (missing_indexes.empty()) return segments;
    RETURN_IF_ERROR(RunInParallel(
        access_.GetRuntime(), missing_indexes.size(), kSegmentReadConcurrency,
        [&](size_t missing_index) -> Status {
          const size_t index = missing_indexes[missing_index];
          ASSIGN_OR_RETURN(segments[index], FetchSegment(content, references[index], context));
          return {};
        }));
    return segments;
  }

  // Looks in the caches, and waits for the requests of round 1 that can deliver the segment.
  Result<LoadedSegment> FindHintedSegment(const SegmentRef& reference) {
    const auto find_bytes = [&] {
      const Bytes bytes = access_.cache->FindMetadata(access_.MakeKey(reference));
      return bytes.empty() ? stores_.sections->FindSection(GetBootSection(reference)) : bytes;
    };
    Bytes bytes = find_bytes();
    if (bytes.empty() && reference.length() > kMaxHintedBootSegmentBytes) {
      stores_.sections->WaitForSection(std::string(kBootSectionName));
      bytes = find_bytes();
    }
    if (bytes.empty()) {
      hints_->WaitForColdLoad();
      bytes = find_bytes();
    }
    return DecodeLoadedSegment(reference, std::move(bytes));
  }

  Result<LoadedSegment> FetchSegment(const Content& content, const SegmentRef& reference,
                                     const FetchContext& context) {
    ASSIGN_OR_RETURN(const ObjectName object_name,
                     FindObjectName(content, reference.object_identity()));
    const StripedRead read{.key = GetObjectKey(access_.database_name, object_name),
                           .range = {reference.offset(), reference.length()}};
    FetchOptions options = access_.MakeRoundOptions(context, GetStripeCount(reference.length()),
                                                    reference.length(), false);
    options.context.reason = "segment";
    Status error;
    for (int attempt_count = 0; attempt_count < kMaxFetchAttemptCount; ++attempt_count) {
      const Future<Result<Bytes>> reply(access_.GetRuntime());
      StartStripedRead(access_.scheduler, read, options,
                       [reply](Result<Bytes> bytes) { reply.SetValue(std::move(bytes)); });
      if (context.scope) RETURN_IF_ERROR(WaitUnlessCancelled(access_.GetRuntime(), reply));
      const Result<Bytes>& bytes = reply.WaitForValue();
      if (!bytes.ok()) return access_.ExplainFailedRead(object_name, bytes.status());
      Result<LoadedSegment> segment = DecodeLoadedSegment(reference, *bytes);
      if (segment.ok()) {
        access_.cache->InsertMetadata(access_.MakeKey(reference), *bytes);
        return segment;
      }
      error = segment.status();
    }
    return access_.ExplainFailedRead(object_name, error);
  }

  static Result<LoadedSegment> DecodeLoadedSegment(const SegmentRef& reference, Bytes bytes) {
    ASSIGN_OR_RETURN(auto decoded, DecodeSegment(reference, bytes));
    return LoadedSegment{{reference, std::move(bytes)}, std::move(decoded)};
  }

  const DatabaseAccess& access_;
  const PageStores stores_;
  const std::shared_ptr<BootHintStore> hints_;
  mutable Mutex mutex_;
  std::weak_ptr<CachedSnapshot> last_snapshot_ GUARDED_BY(mutex_);
  std::optional<BundleRead> bundle_read_ GUARDED_BY(mutex_);  // Until the first snapshot.
  std::vector<SectionEstimate> predicted_preload_sections_ GUARDED_BY(mutex_);  // Likewise.
  std::vector<SectionEstimate> unrequested_sections_ GUARDED_BY(mutex_);        // Likewise.
};

}  // namespace

std::shared_ptr<SnapshotLoader> SnapshotLoader::Create(std::string database_name,
                                                       FetchScheduler& scheduler,
                                                       std::shared_ptr<TieredCache> cache,
                                                       SnapshotLoaderOptions options) {
  const uint64_t database_id = ComputeChecksum(database_name);
  return std::make_shared<CachingSnapshotLoader>(std::make_shared<const DatabaseAccess>(
      DatabaseAccess{std::move(database_name), database_id, scheduler,
                     std::static_pointer_cast<TieredCache>(std::move(cache)), std::move(options)}));
}

}  // namespace coldpage
