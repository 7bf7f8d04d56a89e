#pragma once

#include <map>
#include <optional>

#include "btree/computed_index.h"
#include "util/sqlite_api.h"
#include "vfs/session.h"
#include "vfs/write_buffer.h"

namespace coldpage {

// Keeps one connection from using a computed index whose entries its SQLite would not compute.
//
// The database header names the SQLite version that all such indexes agree with. If that is not
// this one, they are unverified. Every use of an index starts at its root page, so the first read
// of such a page compares the indexes with their tables, and a read of a mismatched one fails.
//
// Every function requires a transaction in `session`. Not thread-safe.
class IndexGuard {
 public:
  using IndexesByRootPage = std::map<PageNumber, ComputedIndex>;
  using ProgressCheck = std::function<Status()>;  // Can be empty. An error stops the work.

  // Called before `connection` reads the page at `offset`.
  Status CheckRead(Session& session, sqlite3* connection, uint64_t offset);
  // Stores the index version in `changes`, or refuses the commit. Requires WriteBuffer::Finish.
  Status UpdateHeader(Session& session, sqlite3* connection, WriteBuffer& changes);
  // Returns whether DROP or REINDEX has read an unverified root page since the last call. SQLite
  // must then discard its page cache. It needs no transaction.
  bool TakeUncheckedPageFlag() { return std::exchange(has_unchecked_page_, false); }

  // Reads only the header and the schema. The result is null if no index is unverified, and is
  // valid until the next call.
  Result<const IndexesByRootPage*> FindUnverifiedIndexes(Session& session);
  // Scans the unverified indexes and their tables, once for each version of the database.
  Result<std::vector<ComputedIndex>> ListMismatches(Session& session,
                                                    const ProgressCheck& check_progress = {});
  // Returns whether the header of the last transaction names a SQLite version.
  bool HasIndexVersion() const { return index_version_ != 0; }

  // Rebuilds the mismatched indexes in the write transaction of `connection`, and commits it. With
  // no mismatch, it commits only the index version. After an error, close `connection`.
  Status RepairIndexes(Session& session, sqlite3* connection, ProgressCheck check_progress);
  // Adds the cause of a failed repair to later errors. It needs no transaction.
  void SetRepairError(Status error) { repair_error_ = std::move(error); }

 private:
  Status SelectVersion(const DatabaseVersion& version);
  bool IsVerified() const;
  Status MakeMismatchError(const ComputedIndex& index) const;
  Result<uint32_t> ChooseIndexVersion(Session& session, bool has_schema_changed);

  std::optional<uint64_t> state_id_;
  uint32_t index_version_ = 0;
  std::optional<std::vector<ComputedIndex>> mismatches_;
  Status repair_error_;

  // The key of `indexes_`.
  uint64_t lineage_id_ = 0;
  std::optional<uint32_t> schema_cookie_;
  IndexesByRootPage indexes_;

  bool has_opened_index_ = false;  // An unverified one. SQLite can still have its root page.
  bool has_unchecked_page_ = false;
};

// Returns false only if `statements` certainly run without `indexes`, write nothing, and leave no
// transaction open. It compiles them for the schema of `pages`.
bool CanUseIndexes(PageSource& pages, std::span<const BoundStatement> statements,
                   const IndexGuard::IndexesByRootPage& indexes);

}  // namespace coldpage
