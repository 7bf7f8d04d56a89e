#pragma once

// Moves the records of all processes to the log of the fleet's change feed. Any number of processes
// can do that at once. See models/feed.pml. Every function blocks.
//
// Invariants:
//  1. A record is deleted only after the head has its changes, and its open names are in a later
//     complete record of its writer or have been recovered.
//  2. A name is recovered by reporting the version of a manifest that is settled up to the record's
//     deadline, so that no write under that record can follow. A name without such a manifest moves
//     to a new record. It is dropped only if its manifest was read or is absent, and a collector
//     that is refused the manifest does not postpone it.
//  3. A segment has only entries of a stored head, so every writer of it stores the same ones.
//  4. Entries are lost only by raising `first_position` or changing `feed_id`, which readers
//  detect.
//  5. No collector waits for a request to a tenant's prefix. Recoveries run in the background.

#include "db/commit/engine_context.h"

namespace coldpage {

inline constexpr size_t kFeedRequestConcurrency = 128;

struct StoredFeedHead {
  FeedHead head;
  std::string etag;        // Empty if the object does not exist.
  bool is_stored = false;  // False if `head` has yet to replace a missing or damaged object.
  bool was_write_throttled = false;
};

struct CollectedFeed {
  FeedHead head;
  bool has_more = false;  // A recovery is running, or other collectors kept replacing the head.
};

enum class CollectorKind {
  kReader,   // Its deletions can continue in the background.
  kProgram,  // It is about to exit.
  // Its reads and deletions of records leave the store's request limit and full CPUs to queries,
  // and a shutdown ends them with kCancelled.
  kNode,
};

struct ListedFeedRecord {
  std::string text;  // The object's key.
  FeedRecordKey key;
  uint64_t save_time = 0;
  bool has_open_names = false;  // False if a later record has replaced them.
};

Result<StoredFeedHead> ReadFeedHead(EngineContext& engine);
Result<std::vector<ListedFeedRecord>> ListFeedRecords(FetchScheduler& scheduler);
// These return kNotFound for a missing object, and kCorrupt for a damaged one.
Result<FeedRecord> ReadFeedRecord(FetchScheduler& scheduler, const std::string& key);
Result<FeedSegment> ReadFeedSegment(FetchScheduler& scheduler, uint64_t feed_id,
                                    uint64_t start_position);

// Returns a stored head, which is that of a concurrent collector if the store throttles its writes.
// Otherwise, unless the result has `has_more`, that has the changes of every record
// that was stored before `stored` was read, and of the due names, except those that this process is
// refused or that another one has claimed.
Result<CollectedFeed> CollectChanges(EngineContext& engine, StoredFeedHead stored,
                                     CollectorKind kind = CollectorKind::kReader);
// Collects, and deletes the entries that are older than the restore window and than 7 days. With
// `is_deferrable`, it is a CollectorKind::kNode, and continues until its recoveries have ended.
Status MaintainChangeFeed(EngineContext& engine, bool is_deferrable = false);
// The same for a store without nodes or readers. Sends one request unless many records are overdue.
// Of the processes that then call it, one a minute collects.
Status MaintainNeglectedFeed(EngineContext& engine);
// Call it once only builds that store records can write. Has no effect on a started feed.
Status StartChangeFeed(EngineContext& engine);
// Call it before unreported writes. Expires every cursor, and refuses readers until the next start.
Status StopChangeFeed(FetchScheduler& scheduler);

}  // namespace coldpage
