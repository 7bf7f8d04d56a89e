#pragma once

#include <array>
#include <optional>
#include <span>

#include "btree/database_header.h"
#include "db/base/database.h"

namespace coldpage {

// Keeps SQLite's page cache and parsed schema consistent with the version that it reads.
//
// SQLite keeps its pages while the change counter in the header is equal, and its schema while the
// schema cookie is equal. Neither identifies a version: both repeat after a restore, a re-creation
// or a refused commit. This class alters the header that SQLite sees, never the stored one.
class CacheInvalidator {
 public:
  // The range that SQLite reads at the start of each transaction, and at no other time.
  static constexpr uint64_t kCheckOffset = 24;
  static constexpr size_t kCheckLength = 16;

  // Called when a transaction starts to read `version`.
  void SelectVersion(const DatabaseVersion& version);
  // Called after this connection's commit, whose pages are those in SQLite's cache, except that
  // `cookie_increase` was added to the stored schema cookie.
  void RecordOwnCommit(const DatabaseVersion& version, uint32_t cookie_increase);
  // Called when SQLite may hold pages and a schema that will never be published.
  void InvalidateAll();
  // Makes SQLite read its pages again in the next transaction. It keeps its schema.
  void InvalidatePageCache() { is_page_cache_stale_ = true; }

  // Fills `check_bytes` and returns true, unless the cache is valid and the true bytes are unknown.
  bool AnswerCheck(std::span<char> check_bytes);
  // `header` is at least the database header, as it was read from the version or the write buffer.
  void TranslateReadHeader(std::span<char> header);
  // Turns a header that SQLite writes into the one to store. Also clears its WAL flags.
  void TranslateWrittenHeader(std::span<char> header);
  // Returns the header that SQLite has last read or written.
  const std::optional<DatabaseHeader>& GetLastHeader() const { return last_header_; }
  // Sets the layout of the page that DatabaseFile emulates for an empty file. No transaction may
  // be open.
  void ReplaceLastHeader(const DatabaseHeader& header) {
    last_header_ = header;
    InvalidateAll();
  }

 private:
  void RecordHeader(std::span<const char> header);

  std::optional<DatabaseHeader> last_header_;
  std::optional<uint64_t> state_id_;
  std::optional<uint64_t> lineage_id_;
  bool is_page_cache_stale_ = false;
  bool is_schema_stale_ = false;
  bool was_invalidated_ = false;  // By InvalidateAll, since `cookie_offset_` was last chosen.
  bool has_seen_schema_entry_ = false;
  std::optional<std::array<char, kCheckLength>> check_bytes_;  // Those in SQLite's page 1.
  uint32_t cookie_offset_ = 0;  // The cookie that SQLite sees, less the stored one.
  uint32_t max_cookie_ = 0;     // The highest that SQLite has seen.
};

}  // namespace coldpage
