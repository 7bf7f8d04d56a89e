#pragma once

#include <map>
#include <optional>
#include <set>

#include "sqlite_compat/index_changes.h"
#include "sqlite_compat/index_check.h"
#include "sqlite_compat/index_version.h"
#include "util/sqlite_api.h"
#include "vfs/files/write_buffer.h"
#include "vfs/transaction_manager.h"

namespace coldpage {

// Keeps one connection from using a computed index whose entries its SQLite would not compute.
//
// The database header names the SQLite version that all such indexes agree with. If that is not
// this one, they are unverified. Every use of an index starts at its root page, so the first read
// of such a page compares the indexes with their tables, and a read of a mismatched one fails.
//
// A read-only request can use an overlay instead: the pages of its version with a rebuild that only
// this connection sees.
//
// It also refuses a commit in which an UPDATE has changed a STORED column, but not its index.
//
// Every function requires a transaction in `session`. Not thread-safe.
class IndexGuard {
 public:
  using IndexesByRootPage = std::map<PageNumber, ComputedIndex>;
  using ProgressCheck = std::function<Status()>;  // Can be empty. An error stops the work.

  // For a connection of a node or the CLI, which calls RepairIndexes before it writes. These two
  // functions need no transaction.
  void EnableRepairs() { has_repairs_ = true; }
  // Forgets the version and its schema, but not what SQLite may still have cached.
  void DiscardCachedState();

  // Called before `connection` reads the page at `offset`.
  Status CheckRead(TransactionManager& session, sqlite3* connection, uint64_t offset);
  // Stores the index version in `changes`, or refuses the commit. Requires WriteBuffer::Finish.
  Status UpdateHeader(TransactionManager& session, const CommitSchemas& schemas,
                      sqlite3* connection, WriteBuffer& changes);
  // Returns whether SQLite must discard its page cache, which has an unchecked root page or those
  // of the overlay. It needs no transaction.
  bool TakeUncheckedPageFlag() { return std::exchange(has_unchecked_page_, false); }

  // Reads only the header and the schema. The result is null if no index is unverified, and is
  // valid until the next call.
  Result<const IndexesByRootPage*> FindUnverifiedIndexes(TransactionManager& session);
  // Scans the unverified indexes and their tables, once for each version of the database.
  Result<std::vector<IndexMismatch>> ListMismatches(TransactionManager& session,
                                                    sqlite3* connection,
                                                    const ProgressCheck& check_progress = {});
  // Returns the mismatches that RepairIndexes would remove.
  Result<std::vector<IndexMismatch>> ListRepairs(TransactionManager& session,
                                                 const ProgressCheck& check_progress = {});
  // Returns whether the header of the last transaction names a SQLite version.
  bool HasIndexVersion() const { return (index_version_ & ~kReplacedFunctionMask) != 0; }
  // Returns whether that header states that the application has replaced a function. Its entries
  // then look like those of another version, so only an explicit REINDEX may overwrite them.
  bool HasReplacedFunction() const { return (index_version_ & kReplacedFunctionMask) != 0; }

  // Returns whether all indexes of the last transaction are known to be correct.
  bool IsVerified() const;

  // Rebuilds the mismatched indexes in the write transaction of `connection`, and commits it. With
  // no mismatch, it commits only the index version. After an error, close `connection`.
  Status RepairIndexes(TransactionManager& session, sqlite3* connection,
                       const ProgressCheck& check_progress);
  // Rebuilds them in an overlay, unless this version has one. `session` must outlive it.
  Status CreateOverlay(TransactionManager& session, const std::shared_ptr<TemporarySpace>& space,
                       const ProgressCheck& check_progress);
  // Called when SQLite begins a transaction. Returns whether it must discard its page cache.
  bool SelectOverlay(const DatabaseVersion& version);
  // Returns the file that SQLite's transaction reads instead of its version, or null.
  const WriteBuffer* GetOverlay() const { return active_overlay_.get(); }
  // Makes later transactions read without the overlay. It needs no transaction.
  void DiscardOverlay() { overlay_.reset(); }
  // Returns kStaleSnapshot if the transaction has read the overlay, which it discards.
  Status CheckWrite();
  // Adds the cause of a failed repair to later errors. It needs no transaction.
  void SetRepairError(Status error) { repair_error_ = std::move(error); }
  bool HasRepairError() const { return !repair_error_.ok(); }

 private:
  Status SelectVersion(TransactionManager& session);
  std::vector<ComputedIndex> ListIndexes() const;
  // Returns an index version that names no SQLite, but still records a replaced function.
  uint32_t GetUnknownVersion() const {
    return (index_version_ | own_version_) & kReplacedFunctionMask;
  }
  Status UpdateOwnVersion(TransactionManager& session, sqlite3* connection);
  // Nodes and the CLI have the same functions on every connection.
  sqlite3* GetHost(sqlite3* connection) const { return has_repairs_ ? nullptr : connection; }
  Status MakeMismatchError(const IndexMismatch& index) const;
  // Returns the index version for a commit that has copied no index entries.
  uint32_t ChooseIndexVersion(bool has_schema_changed) const;
  // These take the computed indexes of `changes`.
  Result<std::vector<ComputedIndex>> ListUnprovenIndexes(TransactionManager& session,
                                                         sqlite3* connection, PageChanges& changes,
                                                         std::span<const ComputedIndex> indexes);
  // Fails if `changes` makes an index differ from the STORED columns that it reads.
  Status CheckStoredColumnIndexes(TransactionManager& session, sqlite3* connection,
                                  PageChanges& changes, std::vector<ComputedIndex> indexes);
  // Returns whether `changes` can have index entries that this connection does not compute.
  Result<bool> MayHaveCopiedEntries(TransactionManager& session, sqlite3* connection,
                                    PageChanges& changes, std::vector<ComputedIndex> indexes);

  std::optional<uint64_t> state_id_;
  uint64_t lineage_id_ = 0;
  uint32_t index_version_ = 0;
  uint32_t own_version_ = sqlite3_libversion_number();  // The result of ComputeIndexVersion.
  std::optional<std::vector<IndexMismatch>> mismatches_;
  bool has_repairs_ = false;
  Status repair_error_;

  uint64_t overlay_state_id_ = 0;
  std::shared_ptr<const WriteBuffer> overlay_;
  std::shared_ptr<const WriteBuffer> active_overlay_;  // That of SQLite's last transaction.

  SchemaPointer schema_;  // Of `indexes_`.
  IndexesByRootPage indexes_;

  // The root pages of computed indexes that the connection has read or created. SQLite can change
  // no other index without a call of CheckRead.
  std::set<PageNumber> opened_root_pages_;
  // Those that the transaction has read. Without a page cache, each statement reads them again.
  std::set<PageNumber> verified_root_pages_;
  RecentPages recent_pages_;
  bool has_opened_index_ = false;  // An unverified one. SQLite can still have its root page.
  bool has_unchecked_page_ = false;
};

}  // namespace coldpage
