#include "vfs/index_guard.h"

#include <functional>

#include "btree/sqlite_coding.h"
#include "sql/statement_target.h"
#include "sql/tokenizer.h"
#include "sqlite_compat/index_rebuild.h"
#include "sqlite_compat/replaced_functions.h"
#include "sqlite_compat/stored_columns.h"
#include "vfs/files/last_error.h"
#include "vfs/index_overlay.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

// The version of a session's transaction, with the read-ahead of its prefetcher. Not thread-safe.
class SessionPageSource final : public PageSource {
 public:
  SessionPageSource(TransactionManager& session, IndexGuard::ProgressCheck check_progress)
      : session_(session),
        check_progress_(std::move(check_progress)),
        pages_(CreatePageSource(session.GetVersion().snapshot, {})) {}

  uint32_t GetPageSize() const override { return pages_->GetPageSize(); }
  uint32_t GetPageCount() const override { return pages_->GetPageCount(); }
  void PrefetchPages(std::span<const PageNumber> numbers) override {
    pages_->PrefetchPages(numbers);
  }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    if (check_progress_) RETURN_IF_ERROR(check_progress_());
    std::string page(GetPageSize(), '\0');
    RETURN_IF_ERROR(session_.Read(uint64_t{page_number - 1} * page.size(), page));
    return Bytes(std::move(page));
  }

 private:
  TransactionManager& session_;
  const IndexGuard::ProgressCheck check_progress_;
  const std::unique_ptr<PageSource> pages_;
};

// The pages of a commit. The unchanged ones come from `base`, which can read ahead.
class CommitPageSource final : public PageSource {
 public:
  CommitPageSource(PageSource& base, PageChanges& changes)
      : base_(base), changes_(changes), changed_pages_(changes.ListChangedPages()) {}

  uint32_t GetPageSize() const override { return changes_.GetPageSize(); }
  uint32_t GetPageCount() const override { return changes_.GetPageCount(); }
  void PrefetchPages(std::span<const PageNumber> numbers) override {
    std::vector<PageNumber> base_numbers(numbers.begin(), numbers.end());
    std::erase_if(base_numbers,
                  [this](PageNumber number) { return number > base_.GetPageCount(); });
    base_.PrefetchPages(base_numbers);
  }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    const bool is_unchanged = page_number <= base_.GetPageCount() &&
                              base_.GetPageSize() == GetPageSize() &&
                              !std::ranges::binary_search(changed_pages_, page_number);
    return (is_unchanged ? base_ : changes_).ReadPage(page_number);
  }

 private:
  PageSource& base_;
  PageSource& changes_;
  const std::vector<PageNumber> changed_pages_;
};

// Returns an empty token during a backup.
SqlToken GetRunningKeyword(sqlite3* connection) {
  sqlite3_stmt* statement = FindRunningStatement(connection);
  return statement == nullptr ? SqlToken()
                              : TokenizeFirstStatement(sqlite3_sql(statement)).ReadToken();
}

// Returns whether the running statement is a REINDEX or DROP that uses no index entry. With foreign
// keys, the DROP of a parent table first deletes its rows, which can also change its child tables.
Result<bool> IgnoresIndexEntries(TransactionManager& session, sqlite3* connection) {
  sqlite3_stmt* statement = FindRunningStatement(connection);
  if (statement == nullptr) return false;
  SqlTokenizer statement_tokenizer(sqlite3_sql(statement));
  if (!statement_tokenizer.SkipToken("DROP")) return statement_tokenizer.SkipToken("REINDEX");
  const SchemaTarget target = ReadSchemaTarget(statement_tokenizer);
  int has_foreign_keys = 0;
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_FKEY, -1, &has_foreign_keys);
  if (has_foreign_keys == 0 || target.is_index_or_trigger) return true;
  const std::unique_ptr<PageSource> pages = CreatePageSource(session.GetVersion().snapshot, {});
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(*pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(*pages, header));
  for (const SchemaEntry& entry : schema) {
    SqlTokenizer tokenizer(entry.sql);
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (token.Matches("REFERENCES") &&
          ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText()) == target.name) {
        return false;
      }
    }
  }
  return true;
}

// VACUUM attaches a database too, but that has only this one's entries.
bool HasLockedOtherDatabase(sqlite3* connection, bool trusts_temporary_tables) {
  constexpr int kTemporarySchemaIndex = 1;
  int transaction_count = 0;
  for (int index = 0; const char* name = sqlite3_db_name(connection, index); ++index) {
    if (index == kTemporarySchemaIndex && trusts_temporary_tables) continue;
    if (sqlite3_txn_state(connection, name) != SQLITE_TXN_NONE) ++transaction_count;
  }
  return transaction_count > 1 && !GetRunningKeyword(connection).Matches("VACUUM");
}

Result<IndexRebuildResult> RebuildWithProgressCheck(sqlite3* connection,
                                                    TransactionManager& session,
                                                    std::span<const IndexMismatch> indexes,
                                                    IndexGuard::ProgressCheck check_progress) {
  constexpr int kProgressInstructionCount = 10'000;
  SessionPageSource pages(session, check_progress);
  const auto should_stop = [](void* check) {
    return (*static_cast<IndexGuard::ProgressCheck*>(check))().ok() ? 0 : 1;
  };
  if (check_progress) {
    sqlite3_progress_handler(connection, kProgressInstructionCount, should_stop, &check_progress);
  }
  Result<IndexRebuildResult> result = RebuildIndexes(connection, pages, indexes);
  if (check_progress) sqlite3_progress_handler(connection, 0, nullptr, nullptr);
  return result;
}

}  // namespace

Status IndexGuard::SelectVersion(TransactionManager& session) {
  const DatabaseVersion& version = session.GetVersion();
  if (state_id_ == version.state_id && lineage_id_ == version.lineage_id) return {};
  state_id_.reset();
  mismatches_.reset();
  index_version_ = 0;
  lineage_id_ = version.lineage_id;
  ASSIGN_OR_RETURN(const SchemaPointer schema, session.GetSchemaCache().ReadVersionSchema(version));
  if (schema != schema_) {
    schema_.reset();
    indexes_.clear();
    for (const ComputedIndex& index : schema->computed_indexes) indexes_[index.root_page] = index;
    schema_ = schema;
  }
  if (!version.snapshot || version.snapshot->GetPageCount() == 0) return {};
  const std::unique_ptr<PageSource> pages = CreatePageSource(version.snapshot, {});
  ASSIGN_OR_RETURN(const Bytes first_page, pages->ReadPage(1));
  index_version_ = ParseIndexVersion(first_page.view());
  state_id_ = version.state_id;
  return {};
}

// A host can replace a function at any time between two statements.
Status IndexGuard::UpdateOwnVersion(TransactionManager& session, sqlite3* connection) {
  if (indexes_.empty() || GetHost(connection) == nullptr) return {};
  const std::unique_ptr<PageSource> pages = CreatePageSource(session.GetVersion().snapshot, {});
  ASSIGN_OR_RETURN(const uint32_t version_number, ComputeIndexVersion(*pages, connection));
  // A host that sets its authorizer only for some statements would scan after each change.
  if (own_version_ == (version_number | kUnlistedFunctionBits)) return {};
  if (std::exchange(own_version_, version_number) != version_number) {
    mismatches_.reset();
    // A write can have used a root page that was verified for the previous functions.
    has_opened_index_ |= !opened_root_pages_.empty();
  }
  return {};
}

void IndexGuard::DiscardCachedState() {
  state_id_.reset();
  repair_error_ = {};
}

std::vector<ComputedIndex> IndexGuard::ListIndexes() const {
  std::vector<ComputedIndex> indexes;
  indexes.reserve(indexes_.size());
  for (const auto& [root_page, index] : indexes_) indexes.push_back(index);
  return indexes;
}

bool IndexGuard::IsVerified() const {
  // The check of a host that hides its functions would use the built-in ones.
  const bool has_built_in_entries =
      !HasReplacedFunction() && (index_version_ | kUnlistedFunctionBits) == own_version_;
  return indexes_.empty() || index_version_ == own_version_ || has_built_in_entries ||
         (mismatches_ && mismatches_->empty());
}

Result<const IndexGuard::IndexesByRootPage*> IndexGuard::FindUnverifiedIndexes(
    TransactionManager& session) {
  RETURN_IF_ERROR(SelectVersion(session));
  return IsVerified() ? nullptr : &std::as_const(indexes_);
}

Result<std::vector<IndexMismatch>> IndexGuard::ListMismatches(TransactionManager& session,
                                                              sqlite3* connection,
                                                              const ProgressCheck& check_progress) {
  RETURN_IF_ERROR(SelectVersion(session));
  if (IsVerified()) return std::vector<IndexMismatch>();
  if (!mismatches_) {
    SessionPageSource pages(session, check_progress);
    ASSIGN_OR_RETURN(mismatches_,
                     ListMismatchedIndexes(pages, ListIndexes(), {GetHost(connection)}));
  }
  return *mismatches_;
}

Result<std::vector<IndexMismatch>> IndexGuard::ListRepairs(TransactionManager& session,
                                                           const ProgressCheck& check_progress) {
  ASSIGN_OR_RETURN(auto repairs, ListMismatches(session, nullptr, check_progress));
  std::erase_if(repairs, std::mem_fn(&IndexMismatch::needs_application));
  return repairs;
}

Status IndexGuard::MakeMismatchError(const IndexMismatch& index) const {
  if (index.needs_application || HasReplacedFunction()) {
    return {StatusCode::kUnsupported, DescribeApplicationIndex(index)};
  }
  const std::string cause =
      fmt::format("index {:?} has other entries than SQLite {} computes from its table", index.name,
                  sqlite3_libversion());
  if (repair_error_.ok()) {
    return MakeError(StatusCode::kUnsupported,
                     "{}; use the SQLite version that wrote it, or read the table with NOT "
                     "INDEXED, or run REINDEX outside a transaction",
                     cause);
  }
  if (repair_error_.code() == StatusCode::kInvalidArgument) {
    return MakeError(StatusCode::kUnsupported, "{}, and {}; drop it outside a transaction", cause,
                     repair_error_.message());
  }
  const bool exceeds_limit = repair_error_.code() == StatusCode::kLimitExceeded;
  return MakeError(exceeds_limit ? StatusCode::kLimitExceeded : StatusCode::kUnavailable,
                   "{}, and its rebuild failed: {}", cause, repair_error_.message());
}

Status IndexGuard::CheckRead(TransactionManager& session, sqlite3* connection, uint64_t offset) {
  RETURN_IF_ERROR(SelectVersion(session));
  if (indexes_.empty()) return {};
  const auto page_number = static_cast<PageNumber>(offset / session.GetPageSize() + 1);
  recent_pages_.AddPage(page_number);
  if (!indexes_.contains(page_number)) return {};
  if (!verified_root_pages_.contains(page_number)) {
    RETURN_IF_ERROR(UpdateOwnVersion(session, connection));
  }
  opened_root_pages_.insert(page_number);
  if (IsVerified()) {
    verified_root_pages_.insert(page_number);
    return {};
  }
  has_opened_index_ = true;
  ASSIGN_OR_RETURN(const bool ignores_entries, IgnoresIndexEntries(session, connection));
  // Inside a transaction, a rollback would leave the old root page cached.
  if (ignores_entries && sqlite3_get_autocommit(connection) != 0) {
    has_unchecked_page_ = true;
    return {};
  }
  ASSIGN_OR_RETURN(const auto mismatches, ListMismatches(session, connection));
  const auto index = std::ranges::find(mismatches, page_number, &ComputedIndex::root_page);
  if (index == mismatches.end()) return {};
  const bool is_rebuilt = has_repairs_ && active_overlay_ && !index->needs_application;
  return is_rebuilt ? Status() : MakeMismatchError(*index);
}

Result<std::vector<ComputedIndex>> IndexGuard::ListUnprovenIndexes(
    TransactionManager& session, sqlite3* connection, PageChanges& changes,
    std::span<const ComputedIndex> indexes) {
  if (indexes_.empty()) return std::vector(indexes.begin(), indexes.end());
  const std::unique_ptr<PageSource> base = CreatePageSource(session.GetVersion().snapshot, {});
  CommitPageSource pages(*base, changes);
  const bool has_replaced_function = (own_version_ & kReplacedFunctionMask) != 0;
  return coldpage::ListUnprovenIndexes(
      {*base, ListIndexes()}, {pages, indexes}, changes.ListChangedPages(), recent_pages_,
      {.host = has_replaced_function ? connection : nullptr, .hashes_stored_inputs = has_repairs_});
}

Status IndexGuard::CheckStoredColumnIndexes(TransactionManager& session, sqlite3* connection,
                                            PageChanges& changes,
                                            std::vector<ComputedIndex> indexes) {
  std::erase_if(indexes, std::not_fn(&ComputedIndex::uses_stored_column));
  if (indexes.empty()) return {};
  ASSIGN_OR_RETURN(indexes, ListUnprovenIndexes(session, connection, changes, indexes));
  if (indexes.empty()) return {};
  // SQLite then reads its cached pages again, which adds them to `recent_pages_`.
  has_unchecked_page_ = true;
  SessionPageSource base(session, {});
  CommitPageSource pages(base, changes);
  const KeyCheckOptions options{.host = GetHost(connection), .hashes_stored_inputs = has_repairs_};
  ASSIGN_OR_RETURN(const auto mismatch,
                   FindNewMismatch({base, ListIndexes()}, {pages, indexes}, options));
  return mismatch ? MakeStoredColumnError(mismatch->name) : Status();
}

// INSERT ... SELECT * copies the index entries of another database without computing them. A VFS
// cannot tell whether a locked database was read, and BEGIN IMMEDIATE locks all of them.
Result<bool> IndexGuard::MayHaveCopiedEntries(TransactionManager& session, sqlite3* connection,
                                              PageChanges& changes,
                                              std::vector<ComputedIndex> indexes) {
  // If the source's partial index is empty, the copy adds rows without opening the destination's.
  std::erase_if(indexes, [this](const ComputedIndex& index) {
    return !index.is_partial && !opened_root_pages_.contains(index.root_page);
  });
  if (indexes.empty() ||
      !HasLockedOtherDatabase(connection, /*trusts_temporary_tables=*/has_repairs_)) {
    return false;
  }
  ASSIGN_OR_RETURN(indexes, ListUnprovenIndexes(session, connection, changes, indexes));
  return !indexes.empty();
}

uint32_t IndexGuard::ChooseIndexVersion(bool has_schema_changed) const {
  if (IsVerified()) return own_version_;
  // A write can omit a row from a partial index without opening that index.
  const bool has_partial_index =
      std::ranges::any_of(indexes_, [](const auto& entry) { return entry.second.is_partial; });
  const bool is_unaffected = !has_schema_changed && !has_opened_index_ && !has_partial_index;
  return is_unaffected ? index_version_ : GetUnknownVersion();
}

Status IndexGuard::UpdateHeader(TransactionManager& session, const CommitSchemas& schemas,
                                sqlite3* connection, WriteBuffer& changes) {
  if (changes.GetPageCount() == 0) return {};
  RETURN_IF_ERROR(SelectVersion(session));
  std::string header(kDatabaseHeaderSize, '\0');
  RETURN_IF_ERROR(changes.Read(0, header));
  const bool has_schema_changed = schemas.base != schemas.next;
  bool needs_version = !indexes_.empty();
  std::vector<ComputedIndex> indexes;
  if (has_schema_changed) {
    // A backup and VACUUM INTO copy the index entries of another file.
    const SqlToken keyword = GetRunningKeyword(connection);
    const bool is_copy = !keyword || (keyword.Matches("VACUUM") && session.GetFileSize() == 0);
    indexes = schemas.next->computed_indexes;
    needs_version = !is_copy && !indexes.empty();
    has_unchecked_page_ |= is_copy && !indexes.empty();
  } else {
    indexes = ListIndexes();
  }
  uint32_t version_number = 0;
  if (needs_version) {
    RETURN_IF_ERROR(UpdateOwnVersion(session, connection));
    for (const ComputedIndex& index : indexes) {
      if (!indexes_.contains(index.root_page)) opened_root_pages_.insert(index.root_page);
    }
    RETURN_IF_ERROR(CheckStoredColumnIndexes(session, connection, changes, indexes));
    version_number = ChooseIndexVersion(has_schema_changed);
    if (has_schema_changed && version_number == own_version_) {
      ASSIGN_OR_RETURN(version_number, ComputeIndexVersion(changes, GetHost(connection)));
    }
    ASSIGN_OR_RETURN(const bool may_have_copied_entries,
                     MayHaveCopiedEntries(session, connection, changes, std::move(indexes)));
    if (may_have_copied_entries) {
      version_number = GetUnknownVersion() | (version_number & kReplacedFunctionMask);
      has_unchecked_page_ = true;
    }
    for (const PageNumber page : changes.ListChangedPages()) recent_pages_.AddPage(page);
  }
  const std::string field = FormatIndexVersionField(header, version_number);
  if (header.compare(kIndexVersionFieldOffset, field.size(), field) == 0) return {};
  return changes.Write(kIndexVersionFieldOffset, field);
}

Status IndexGuard::CreateOverlay(TransactionManager& session,
                                 const std::shared_ptr<TemporarySpace>& space,
                                 const ProgressCheck& check_progress) {
  if (overlay_ && overlay_state_id_ == session.GetVersion().state_id) return {};
  ASSIGN_OR_RETURN(const auto repairs, ListRepairs(session, check_progress));
  if (repairs.empty()) return {};
  auto overlay =
      std::make_shared<WriteBuffer>(session.GetPageSize(), session.GetFileSize(),
                                    std::bind_front(&TransactionManager::Read, &session), space);
  RETURN_IF_ERROR(WriteIndexOverlay(*overlay, space, [&](sqlite3* connection) -> Status {
    ASSIGN_OR_RETURN(const IndexRebuildResult result,
                     RebuildWithProgressCheck(connection, session, repairs, check_progress));
    return result.error;
  }));
  overlay_ = std::move(overlay);
  overlay_state_id_ = session.GetVersion().state_id;
  return {};
}

bool IndexGuard::SelectOverlay(const DatabaseVersion& version) {
  verified_root_pages_.clear();
  if (overlay_state_id_ != version.state_id) DiscardOverlay();
  return std::exchange(active_overlay_, overlay_) != overlay_;
}

Status IndexGuard::CheckWrite() {
  if (!active_overlay_) return {};
  DiscardOverlay();
  return {StatusCode::kStaleSnapshot,
          "the transaction has read an index that was rebuilt only for reads; run it again"};
}

Status IndexGuard::RepairIndexes(TransactionManager& session, sqlite3* connection,
                                 const ProgressCheck& check_progress) {
  constexpr size_t kUserVersionOffset = 60;
  ASSIGN_OR_RETURN(const auto mismatches, ListMismatches(session, connection, check_progress));
  if (indexes_.empty() || index_version_ == own_version_) return {};
  ASSIGN_OR_RETURN(const auto repairs, ListRepairs(session));
  if (!mismatches.empty() && (repairs.empty() || HasReplacedFunction())) return {};
  mismatches_.emplace();
  const Result<IndexRebuildResult> result =
      RebuildWithProgressCheck(connection, session, repairs, check_progress);
  RETURN_IF_ERROR(result);
  if (result->rebuilt_count == 0) RETURN_IF_ERROR(result->error);
  if (result->rebuilt_count < mismatches.size()) {
    mismatches_ = mismatches;
    index_version_ = 0;
  }
  // The pragma changes nothing, but makes SQLite write page 1.
  ASSIGN_OR_RETURN(const Bytes first_page, SessionPageSource(session, {}).ReadPage(1));
  const std::string sql =
      fmt::format("PRAGMA user_version={}; COMMIT",
                  static_cast<int32_t>(LoadBigEndian32(&first_page.view()[kUserVersionOffset])));
  if (sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK) {
    return result->error;
  }
  RETURN_IF_ERROR(GetLastError());
  return {StatusCode::kIoError, sqlite3_errmsg(connection)};
}

}  // namespace coldpage
