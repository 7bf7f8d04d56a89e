#pragma once

#include <set>

#include "snapshot/cached_snapshot.h"

namespace coldpage {

// The name under sections/ of a boot segment above kMaxHintedBootSegmentBytes.
inline constexpr std::string_view kBootSectionName = "boot";

// Describes the boot segment `reference` as a section.
SectionInfo GetBootSection(const SegmentRef& reference);

// Returns the names under sections/ that hold hints of `snapshot`, except the hydration copy and
// the page checksums. Blocks.
Result<std::vector<std::string>> ListSectionNames(Snapshot& snapshot);

// Reads and writes the boot hint of one database. Thread-safe. The public functions are those of
// SnapshotLoader.
class BootHintStore : public std::enable_shared_from_this<BootHintStore> {
 public:
  explicit BootHintStore(PageStores stores) : stores_(std::move(stores)) {}

  // Returns whether the disk cache has a boot hint.
  bool StartColdLoad(const ColdStartHint& hint, const FetchContext& context,
                     std::function<void(std::optional<Content>)> on_content);
  void ExtendColdLoad(const ColdStartHint& hint, const FetchContext& context);
  // Blocks while the request of StartColdLoad is in flight.
  void WaitForColdLoad();
  Status StoreBootHint(const CachedSnapshot& snapshot);
  Status CopyHints(CachedSnapshot& snapshot, const std::string& destination_name,
                   const Content& destination_content);

  // Notes that this process wrote the segment. Its hints are then newer than any other process's.
  void RecordWrittenSegment(const SegmentRef& reference);
  // Notes that the wake did not read the hint. Only a new segment is then worth a write of it.
  void RecordPreloadedContent(const Content& content);

 private:
  // What the store is known to hold.
  struct StoredHint {
    std::string etag;  // Empty if the object does not exist.
    uint64_t content_checksum = 0;
    uint64_t boot_checksum = 0;
    uint64_t newest_segment_checksum = 0;
    std::set<FrameLocation> frames;
  };

  static StoredHint DescribeHint(const BootHint& hint, std::string etag);
  // The disk cache holds the newest known ETag, and the hint that has it.
  CacheKey GetEtagKey() const { return {stores_.access->database_id, EntryKind::kBootHint}; }
  CacheKey GetBytesKey(std::string_view etag) const {
    return {stores_.access->database_id, EntryKind::kBootHint, ComputeChecksum(etag)};
  }
  void SaveOnDisk(const std::string& etag, const Bytes& bytes);
  // Puts the parts of an encoded hint into the memory cache, and returns its Content.
  std::optional<Content> InstallHint(const Bytes& bytes, std::string etag);
  std::optional<Content> InstallResponse(const Result<StoreResponse>& response);
  std::map<FrameLocation, Bytes> CollectHotFrames(
      const CachedSnapshot& snapshot, const std::set<FrameLocation>& earlier_frames) const;

  const PageStores stores_;
  Mutex mutex_;
  std::optional<StoredHint> stored_hint_ GUARDED_BY(mutex_);
  std::optional<uint64_t> preloaded_boot_checksum_ GUARDED_BY(mutex_);
  std::optional<Future<Status>> cold_load_ GUARDED_BY(mutex_);
  std::deque<uint64_t> written_segment_checksums_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
