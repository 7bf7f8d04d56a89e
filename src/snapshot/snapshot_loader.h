#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "snapshot/boot_part_hints.h"
#include "snapshot/snapshot.h"

namespace coldpage {

class KeyRingCache;
class PreloadStore;
struct PreloadIndex;

struct CacheOptions {
  uint64_t memory_bytes = 256 * kMiB;
  std::string disk_directory;  // Empty for no disk cache.
  uint64_t disk_bytes = kGiB;
  // Whether the boot hint records the frames of a wake's first queries, for up to one PUT a wake.
  bool learns_hot_frames = true;
  bool hydrates = true;                     // See src/snapshot/README.md.
  std::shared_ptr<KeyRingCache> key_rings;  // If set, they encrypt the files on disk.
};

struct CacheStats {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t memory_hit_count = 0;
  uint64_t disk_hit_count = 0;
  uint64_t miss_count = 0;
  uint64_t hydrated_bytes = 0;
};

class TieredCache;

// A larger boot segment is not part of the boot hint, which every flush rewrites. It has its own
// hint key, which round 1 reads in parallel ranges.
inline constexpr uint64_t kMaxHintedBootSegmentBytes = 640 * kKiB;

struct SectionEstimate {
  std::string name;
  uint64_t size = 0;
};

// What round 1 should fetch besides the boot hint, predicted from fleet-wide state.
struct ColdStartHint {
  uint64_t boot_segment_bytes = 0;  // Zero if unknown or small.
  std::vector<SectionEstimate> sections;
  bool reads_section_bundle = false;  // See section_bundle.h.
  size_t copy_stripe_count = 0;       // See hydration_copy.h.
  size_t boot_part_count = 0;         // `sections` has the parts that the statements need.
  bool has_long_statement = false;    // See RoundDescription.
};

// What fleet-wide state records for a database.
struct SizeClass {
  uint64_t database_bytes = 0;
  uint64_t boot_segment_bytes = 0;
  std::vector<SectionInfo> external_sections;
  size_t copy_stripe_count = 0;
  std::optional<size_t> boot_part_count;  // Set if the boot segment has format 4.
};

// Has the sections of the installed parts only, since every wake ends with this call.
SizeClass GetSizeClass(Snapshot& snapshot);

// Reads `range` of an object of `snapshot`, which a SnapshotLoader created, past the caches. The
// bytes are not verified. Blocks.
Result<Bytes> ReadObjectRange(Snapshot& snapshot, uint64_t object_identity, ByteRange range,
                              const FetchContext& context);

// What the hint keys are known to hold of one version.
struct IntactHints {
  std::unique_ptr<SectionSource> section_source;  // Of `join_index`. It blocks for the store.
  // Omits the trees with a damaged section. Null if the join index has to be built from the pages.
  std::unique_ptr<JoinIndexReader> join_index;
  bool has_boot_parts = false;
};

struct SnapshotLoaderOptions {
  // Returns whether the database's current manifest references the object. Blocks. It is called
  // after the store reported the object missing.
  std::function<Result<bool>(const ObjectName&)> is_object_referenced;
  // Optional. Returns the names of the sections that statements are known to use.
  std::function<std::set<std::string>()> list_used_sections;
};

// Creates the snapshots of one database, and reads and writes its hint keys. It never reads the
// manifest. Thread-safe. Snapshots and requests in flight can outlive it, but not `scheduler`.
class SnapshotLoader {
 public:
  static std::shared_ptr<SnapshotLoader> Create(std::string database_name,
                                                FetchScheduler& scheduler,
                                                std::shared_ptr<TieredCache> cache,
                                                SnapshotLoaderOptions options = {});
  virtual ~SnapshotLoader() = default;

  // Starts the hint requests of round 1, to overlap the caller's manifest request. Does not block.
  // `on_content` runs once, possibly inside this call, and must not block. It receives the Content
  // that the disk cache or the boot hint recorded last, or nullopt. That version is not validated:
  // it may be used to prefetch, never to answer.
  virtual void StartColdLoad(const ColdStartHint& hint, const FetchContext& context,
                             std::function<void(std::optional<Content>)> on_content) = 0;
  // Adds the sections of `hint` to a cold load in flight. Does not block.
  virtual void ExtendColdLoad(const ColdStartHint& hint, const FetchContext& context) = 0;
  // In place of StartColdLoad: also finds segments and sections in the file of `content` in
  // `store`.
  virtual void UsePreloadFile(std::shared_ptr<PreloadStore> store, PreloadIndex index,
                              const Content& content, const ColdStartHint& hint) = 0;
  // Returns a snapshot of `content`. Blocks for segments that are not resident: it joins a cold
  // load in flight, and reads the immutable objects if the hints do not match.
  virtual Result<std::shared_ptr<Snapshot>> LoadSnapshot(const Content& content,
                                                         const FetchContext& context) = 0;
  // Returns `base`, a snapshot of this loader, after `commit`. It shares the log with `base`.
  // `changed_pages` is optional, and has the pages from which EncodeCommit made `commit`.
  virtual Result<std::shared_ptr<Snapshot>> ExtendSnapshot(Snapshot& base, Content commit,
                                                           PageSource* changed_pages,
                                                           const FetchContext& context) = 0;
  // Caches the segments of `commits` for ExtendSnapshot, which reports their errors. Blocks.
  virtual void PrefetchSegments(std::span<const Content> commits, const FetchContext& context) = 0;

  // Adds bytes that this process produced, so that they are not fetched back.
  virtual void CacheSegment(const SegmentRef& reference, Bytes bytes) = 0;
  virtual void CacheFrame(const FrameLocation& location, Bytes stored_bytes) = 0;

  // Writes a join index section to its hint key. Blocks.
  virtual Status StoreSection(const SectionInfo& section, Bytes bytes) = 0;
  // Writes the boot hint for the published `snapshot`, with the frames that the first queries after
  // the cold load read. Sends no request if the stored hint is known to be equivalent. Blocks.
  // Call it after an import, flush, compaction or restore, and once when the database becomes idle.
  virtual Status StoreBootHint(Snapshot& snapshot) = 0;
  // Writes the section bundle of `snapshot`, unless it would be empty. Blocks. Call it after an
  // import, a compaction or a restore.
  virtual Status UpdateSectionBundle(Snapshot& snapshot) = 0;
  // Writes the hint of each part of the boot segment. Blocks. Call it after publishing a boot
  // segment that this process did not write: a later one has replaced or deleted those hints.
  virtual Status StoreBootPartHints(Snapshot& snapshot) = 0;
  // Copies the hint keys of `snapshot` to the database `destination_name`, whose content is
  // `destination_content`: the same pages under other object names. Blocks.
  virtual Status CopyHints(Snapshot& snapshot, const std::string& destination_name,
                           const Content& destination_content) = 0;
  // See Hydrator::TakeCopyChecksum.
  virtual std::optional<uint64_t> TakeHydrationCopyChecksum() = 0;
  // Returns whether a section, or the hint of a part, was found missing or outdated. A compaction
  // repairs it.
  virtual bool HasDamagedSections() const = 0;
  // Checks the hints of `snapshot`, whose parts are installed. It downloads only a small join
  // index. Blocks.
  virtual Result<IntactHints> FindIntactHints(Snapshot& snapshot, const FetchContext& context) = 0;
  // Returns whether a foreground read requested a frame in the last few seconds.
  virtual bool HasRecentMisses() const = 0;
  // Returns whether the memory and disk caches hold every segment of `content`.
  virtual bool HasCachedSegments(const Content& content) const = 0;
};

}  // namespace coldpage
