#pragma once

// The feed of one database's rows, which nodes and the CLI share.

#include "db/history/commit_reader.h"
#include "server/changes/feed_page_source.h"
#include "server/changes/version_differ.h"

namespace coldpage {

struct RowFeedOptions {
  uint64_t since_version = 0;
  std::optional<TableNames> table_names;  // Empty for all tables.
  // Called often while pages are read. An error ends the feed.
  std::function<Status()> check_progress = [] { return Status(); };
  // Called with the size of each large allocation. An error ends the feed.
  std::function<Status(uint64_t)> reserve_memory = [](uint64_t) { return Status(); };
  // Called before each version's lines, with an upper bound of the bytes of its changed pages.
  std::function<void(uint64_t)> report_page_bytes = [](uint64_t) {};
};

// Parses a version number, or returns nullopt for "now". `parameter_name` is for the error.
Result<std::optional<uint64_t>> ParseSinceVersion(std::string_view text,
                                                  std::string_view parameter_name);

// Returns the names in `list`, which has commas between them, in lower case. White space around a
// name is ignored, unless the name is in double quotes.
TableNames ParseTableList(std::string_view list);

// Every function blocks. Not thread-safe.
class RowFeed {
 public:
  RowFeed(std::shared_ptr<DatabaseHandle> database, RowFeedOptions options);

  // Writes the versions of `manifest` that it has not written yet. From a damaged one, it skips to
  // the current one with a reset. An error ends the feed.
  Status WriteChanges(const Manifest& manifest, const BodyConsumer& write);
  // Returns the bytes that the caller must reserve before that call.
  uint64_t GetReadAheadBytes(const Manifest& manifest) const {
    return ReadsArchive(manifest, options_.since_version) ? kArchiveReadBytes : 0;
  }
  // Call it before a wait. Returns the bytes of memory that the feed keeps.
  uint64_t ShrinkCaches() { return differ_->ShrinkCaches(); }

 private:
  // Shared by the versions of one call of WriteChanges.
  struct PageHints {
    std::shared_ptr<PageSource> layout_source;  // That of the previous version, or null.
    FeedReadAhead read_ahead;
  };

  void ResetDiffer();
  Status WriteVersion(const VersionChange& change, PageHints& hints, const BodyConsumer& write);

  const std::shared_ptr<DatabaseHandle> database_;
  RowFeedOptions options_;
  std::optional<VersionDiffer> differ_;
  std::optional<uint64_t> origin_id_;  // Of the last manifest.
  bool has_reader_copy_ = options_.since_version != 0;
};

}  // namespace coldpage
