#include "db/base/feed_objects.h"

#include <array>
#include <charconv>
#include <unordered_map>

#include "format/keys.h"
#include "util/checksum.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

// Each seeds a checksum, so that an object of another type or format reads as damaged.
constexpr uint64_t kFeedRecordFormat = 0xfeed01;
constexpr uint64_t kFeedSegmentFormat = 0xfeed02;
constexpr uint64_t kFeedHeadFormat = 0xfeed03;
constexpr std::array<std::string_view, 8> kChangeKindNames = {
    "unknown", "commit", "create", "import", "fork", "restore", "delete", "undelete"};

std::string ReadDatabaseName(ByteReader& reader) {
  const std::string_view name = reader.ReadLengthPrefixed();
  if (!ValidateDatabaseName(name).ok()) reader.SetFailed();
  return std::string(name);
}

void AppendChanges(std::string& bytes, std::span<const DatabaseChange> changes) {
  uint64_t previous_time = 0;
  for (const DatabaseChange& change : changes) {
    AppendLengthPrefixed(bytes, change.database_name);
    AppendVarint(bytes, change.version);
    AppendFixed(bytes, change.kind);
    AppendVarint(bytes, EncodeZigzag(static_cast<int64_t>(change.time - previous_time)));
    previous_time = change.time;
  }
}

// Reads to the end.
std::vector<DatabaseChange> ReadChanges(ByteReader& reader) {
  std::vector<DatabaseChange> changes;
  for (uint64_t time = 0; !reader.IsAtEnd();) {
    DatabaseChange& change = changes.emplace_back();
    change.database_name = ReadDatabaseName(reader);
    change.version = reader.ReadVarint();
    change.kind = reader.ReadFixed<ChangeKind>();
    if (static_cast<size_t>(change.kind) >= kChangeKindNames.size()) reader.SetFailed();
    change.time = time += static_cast<uint64_t>(DecodeZigzag(reader.ReadVarint()));
  }
  return changes;
}

void AppendFeedSegment(std::string& bytes, const FeedSegment& segment) {
  AppendVarint(bytes, segment.start_position);
  AppendVarint(bytes, segment.max_time);
  AppendChanges(bytes, segment.changes);
}

FeedSegment ReadFeedSegment(ByteReader& reader) {
  FeedSegment segment{reader.ReadVarint(), reader.ReadVarint(), ReadChanges(reader)};
  if (segment.start_position % FeedHead::kSegmentEntryCount != 0 ||
      segment.start_position > INT64_MAX) {
    reader.SetFailed();
  }
  return segment;
}

}  // namespace

std::string_view GetChangeKindName(ChangeKind kind) {
  return kChangeKindNames.at(static_cast<size_t>(kind));
}

std::string FormatFeedRecordKey(const FeedRecordKey& key) {
  const std::string text =
      fmt::format("{}{:016x}-{:016x}-{:x}-{:d}-{:d}", kFeedRecordPrefix, key.writer_id,
                  key.sequence, key.recovery_time, key.has_changes, key.is_complete);
  return fmt::format("{}-{:08x}", text, static_cast<uint32_t>(ComputeChecksum(text)));
}

std::optional<FeedRecordKey> ParseFeedRecordKey(std::string_view text) {
  std::array<uint64_t, 5> fields{};
  size_t offset = kFeedRecordPrefix.size();
  for (uint64_t& field : fields) {
    if (offset >= text.size()) return std::nullopt;
    offset =
        std::from_chars(&text[offset], text.data() + text.size(), field, 16).ptr - text.data() + 1;
  }
  const FeedRecordKey key{fields[0], fields[1], fields[2], fields[3] != 0, fields[4] != 0};
  return FormatFeedRecordKey(key) == text ? std::optional(key) : std::nullopt;
}

std::string GetFeedSegmentKey(uint64_t feed_id, uint64_t start_position) {
  return fmt::format("{}{:016x}-{:016x}", kFeedSegmentPrefix, feed_id, start_position);
}

void MergeCommits(std::vector<DatabaseChange>& changes) {
  std::vector<DatabaseChange> merged;
  std::unordered_map<std::string, size_t> last_indexes;
  for (DatabaseChange& change : changes) {
    const auto [last, is_first] = last_indexes.try_emplace(change.database_name, merged.size());
    if (!is_first && change.kind == ChangeKind::kCommit) {
      DatabaseChange& previous = merged[last->second];
      if (previous.kind == change.kind && previous.version <= change.version &&
          previous.time <= change.time) {
        previous = std::move(change);
        continue;
      }
    }
    last->second = merged.size();
    merged.push_back(std::move(change));
  }
  changes = std::move(merged);
}

std::string EncodeFeedRecord(const FeedRecord& record) {
  std::string bytes;
  AppendVarint(bytes, record.deadline);
  AppendVarint(bytes, record.open_names.size());
  for (const std::string& name : record.open_names) AppendLengthPrefixed(bytes, name);
  AppendChanges(bytes, record.changes);
  return PrependChecksum(bytes, kFeedRecordFormat);
}

std::optional<FeedRecord> DecodeFeedRecord(std::string_view bytes) {
  ByteReader reader = OpenChecksummedPayload(bytes, kFeedRecordFormat);
  FeedRecord record{.deadline = reader.ReadVarint()};
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
    record.open_names.push_back(ReadDatabaseName(reader));
  }
  record.changes = ReadChanges(reader);
  return reader.ok() ? std::optional(std::move(record)) : std::nullopt;
}

std::string EncodeFeedSegment(const FeedSegment& segment) {
  std::string bytes;
  AppendFeedSegment(bytes, segment);
  return PrependChecksum(bytes, kFeedSegmentFormat);
}

std::optional<FeedSegment> DecodeFeedSegment(std::string_view bytes) {
  ByteReader reader = OpenChecksummedPayload(bytes, kFeedSegmentFormat);
  FeedSegment segment = ReadFeedSegment(reader);
  if (!reader.ok() || segment.changes.size() != FeedHead::kSegmentEntryCount) return std::nullopt;
  return segment;
}

std::string EncodeFeedHead(const FeedHead& head) {
  std::string bytes;
  AppendFixed(bytes, head.feed_id);
  AppendVarint(bytes, head.start_time);
  AppendVarint(bytes, head.first_position);
  AppendVarint(bytes, head.collected_ids.size());
  for (const uint64_t id : head.collected_ids) AppendFixed(bytes, id);
  AppendFeedSegment(bytes, head.tail);
  return PrependChecksum(bytes, kFeedHeadFormat);
}

std::optional<FeedHead> DecodeFeedHead(std::string_view bytes) {
  ByteReader reader = OpenChecksummedPayload(bytes, kFeedHeadFormat);
  FeedHead head{reader.ReadFixed<uint64_t>(), reader.ReadVarint(), reader.ReadVarint()};
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
    head.collected_ids.push_back(reader.ReadFixed<uint64_t>());
  }
  head.tail = ReadFeedSegment(reader);
  if (!reader.ok() || head.first_position > head.tail.start_position ||
      head.first_position % FeedHead::kSegmentEntryCount != 0) {
    return std::nullopt;
  }
  return head;
}

}  // namespace coldpage
