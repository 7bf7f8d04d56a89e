#pragma once

#include "format/keys.h"
#include "snapshot/tiered_cache.h"
#include "util/checksum.h"

namespace coldpage {

// What the sender of a round knows about its query.
struct QueryTraits {
  bool continues_wake = false;      // Otherwise, the miss of an awake database gets few duplicates.
  Duration processing_time{0};      // See RoundDescription.
  bool has_long_statement = false;  // Likewise.
};

// What the parts of one database's loader share. Immutable.
struct DatabaseAccess {
  std::string database_name;
  uint64_t database_id;
  FetchScheduler& scheduler;
  std::shared_ptr<TieredCache> cache;
  SnapshotLoaderOptions options;

  Runtime& GetRuntime() const { return scheduler.GetRuntime(); }

  CacheKey MakeKey(const FrameLocation& frame) const {
    return {database_id, EntryKind::kFrame, frame.object_identity, frame.offset};
  }
  CacheKey MakeKey(const SegmentRef& segment) const {
    return {database_id, EntryKind::kSegment, segment.object_identity(), segment.checksum()};
  }
  CacheKey MakeSectionKey(uint64_t checksum) const {
    return {database_id, EntryKind::kSection, checksum};
  }

  // Returns the options for each GET of a round that has `request_count` requests.
  FetchOptions MakeRoundOptions(const FetchContext& context, size_t request_count,
                                uint64_t byte_count, bool is_last_round,
                                QueryTraits query = {}) const;
  FetchOptions MakeBackgroundOptions(std::string reason) const;

  // Returns the error to report for the failed read `status` of an immutable object. Blocks.
  Status ExplainFailedRead(const ObjectName& object_name, const Status& status) const;
};

// Returns kCorrupt if `content` has no such object.
Result<ObjectName> FindObjectName(const Content& content, uint64_t object_identity);

// How often damaged bytes are fetched before the read fails with kCorrupt.
inline constexpr int kMaxFetchAttemptCount = 3;

}  // namespace coldpage
