#pragma once

// The stored objects of the fleet's change feed. No I/O. See docs/guides/change-feeds.md. All times
// are Unix milliseconds on a StoreClock.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace coldpage {

inline constexpr std::string_view kFeedHeadKey = "changes/head";
inline constexpr std::string_view kFeedRecordPrefix = "changes/pending/";
inline constexpr std::string_view kFeedSegmentPrefix = "changes/log/";

// The values are stored. kUnknown says that the database may have changed in any way.
enum class ChangeKind : uint8_t {
  kUnknown,
  kCommit,
  kCreate,
  kImport,
  kFork,
  kRestore,
  kDelete,
  kUndelete,
};

std::string_view GetChangeKindName(ChangeKind kind);

struct DatabaseChange {
  std::string database_name;
  uint64_t version = 0;
  ChangeKind kind = ChangeKind::kUnknown;
  uint64_t time = 0;

  bool operator==(const DatabaseChange&) const = default;
};

// What a process has stored under kFeedRecordPrefix. It is never overwritten.
struct FeedRecord {
  // The process can save changes of `open_names` whose manifest has an earlier `write_time`.
  uint64_t deadline = 0;
  std::vector<std::string> open_names;
  std::vector<DatabaseChange> changes;

  bool operator==(const FeedRecord&) const = default;
};

// Tells a collector from the listing alone whether it has to read a record.
struct FeedRecordKey {
  uint64_t writer_id = 0;
  uint64_t sequence = 0;
  uint64_t recovery_time = 0;  // From then on, the open names are recovered. Zero without any.
  bool has_changes = false;
  bool is_complete = false;  // It replaces the open names of the writer's earlier records.

  bool operator==(const FeedRecordKey&) const = default;
};

// Consecutive entries of the log.
struct FeedSegment {
  uint64_t start_position = 0;
  uint64_t max_time = 0;  // No entry of this segment or an earlier one has a later time.
  std::vector<DatabaseChange> changes;

  uint64_t GetEndPosition() const { return start_position + changes.size(); }
  bool operator==(const FeedSegment&) const = default;
};

// The commit point of the log. The entries before `tail` are in objects of kSegmentEntryCount each.
struct FeedHead {
  static constexpr uint64_t kSegmentEntryCount = 2048;
  static constexpr uint64_t kNotStarted = UINT64_MAX;

  uint64_t feed_id = 0;  // Random. A gap in the log starts a new one.
  // Every change that is dated from then on is in the log or in a record.
  uint64_t start_time = kNotStarted;
  uint64_t first_position = 0;  // Of the oldest retained entry.
  // Hashes of the keys of the remaining records whose changes are in the log.
  std::vector<uint64_t> collected_ids;
  FeedSegment tail;

  bool operator==(const FeedHead&) const = default;
};

std::string FormatFeedRecordKey(const FeedRecordKey& key);
// The key contains a checksum, since a listing has none.
std::optional<FeedRecordKey> ParseFeedRecordKey(std::string_view text);
std::string GetFeedSegmentKey(uint64_t feed_id, uint64_t start_position);

// Replaces consecutive commits of a database by the last of them.
void MergeCommits(std::vector<DatabaseChange>& changes);

// The decoders return nullopt for damaged bytes.
std::string EncodeFeedRecord(const FeedRecord& record);
std::optional<FeedRecord> DecodeFeedRecord(std::string_view bytes);
std::string EncodeFeedSegment(const FeedSegment& segment);
std::optional<FeedSegment> DecodeFeedSegment(std::string_view bytes);
std::string EncodeFeedHead(const FeedHead& head);
std::optional<FeedHead> DecodeFeedHead(std::string_view bytes);

}  // namespace coldpage
