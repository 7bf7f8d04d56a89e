#include "vfs/application/application_file.h"

#include <algorithm>
#include <unordered_map>

#include "btree/tree.h"
#include "db/commit/engine_context.h"
#include "pack/rewrite_policy.h"
#include "util/log.h"
#include "util/mutex.h"
#include "vfs/application/closing_work.h"
#include "vfs/application/shell_exit.h"
#include "vfs/call_stack.h"
#include "vfs/files/empty_database.h"
#include "vfs/files/last_error.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

// The previous owner can publish a flush, a compaction and an expiry of history.
constexpr int kMaxRepeatedTakeoverCount = 3;
constexpr Duration kMaxOpeningVersionAge = std::chrono::seconds(1);
// For a connection without a busy timeout, or with its own busy handler.
constexpr Duration kDefaultRewriteTimeout = std::chrono::seconds(2);

// An integrity check reports a failed read as a row that describes damage.
bool IsCheckingIntegrity(sqlite3* connection) {
  return std::ranges::any_of(ListBusyStatements(connection), [](sqlite3_stmt* statement) {
    const char* sql = sqlite3_sql(statement);
    return sql != nullptr && (sqlite3_strlike("%PRAGMA%integrity_check%", sql, 0) == 0 ||
                              sqlite3_strlike("%PRAGMA%quick_check%", sql, 0) == 0);
  });
}

bool IsListingTables(sqlite3* connection) {
  sqlite3_stmt* const statement = FindRunningStatement(connection);
  if (statement == nullptr) return false;
  SqlTokenizer tokenizer = TokenizeFirstStatement(sqlite3_sql(statement));
  if (!tokenizer.SkipToken("PRAGMA")) return false;
  SqlToken name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
  return ConvertToLowerCase(name.GetUnquotedText()) == "table_list";
}

// Returns whether a prepare or a backup takes the current lock, and so will release it. SQLite
// would keep the transaction beside a second active statement.
bool IsLockTransient(const HostConnection& host) {
  const std::vector<sqlite3_stmt*> statements = ListBusyStatements(host.GetHandle());
  return statements.empty() || (statements.size() == 1 && sqlite3_data_count(statements[0]) > 0);
}

// SQLite 3.40 lacks sqlite3_is_interrupted. A statement must be running.
bool HasPendingInterrupt(sqlite3* connection) {
  sqlite3_stmt* statement = nullptr;
  return sqlite3_prepare_v2(connection, " ", -1, &statement, nullptr) == SQLITE_INTERRUPT;
}

bool IsUnreadable(int lock_result_code) {
  return lock_result_code == SQLITE_CANTOPEN || lock_result_code == SQLITE_IOERR_RDLOCK;
}

template <typename... Functions>
bool IsCalledFromAny(Functions*... functions) {
  return (IsCalledFrom(reinterpret_cast<const void*>(functions)) || ...);
}

// Adds `change` to the number of open files of `database`, and returns the new number.
int ChangeOpenFileCount(const Database& database, int change) {
  struct Counts {
    Mutex mutex;
    std::unordered_map<const Database*, int> by_database GUARDED_BY(mutex);
  };
  Counts* const counts = &GetProcessInstance<Counts>();
  const MutexLock lock(counts->mutex);
  const int count = counts->by_database[&database] += change;
  if (count == 0) counts->by_database.erase(&database);
  return count;
}

// The task finishes the flush or compaction that is running or due.
Task CreateRewriteTask(Engine& engine, const std::string& database_name) {
  return [database = engine.OpenDatabase(database_name)] {
    const Status status = database.ok() ? (*database)->FinishBackgroundWork() : database.status();
    if (!status.ok()) GetLogger().info("flush or compaction: {}", status.ToString());
  };
}

}  // namespace

Result<std::unique_ptr<ApplicationFile>> ApplicationFile::Create(const Source& source) {
  ASSIGN_OR_RETURN(Engine* const engine, source.get_engine());
  ASSIGN_OR_RETURN(std::shared_ptr<Database> database, engine->OpenDatabase(source.database_name));
  return std::make_unique<ApplicationFile>(*engine, std::move(database), source);
}

Result<std::unique_ptr<File>> ApplicationFile::ReopenAfterFork() const {
  if (IsLocked()) return DatabaseFile::ReopenAfterFork();
  ASSIGN_OR_RETURN(auto file, Create(source_));
  file->AdoptConnection(*this);
  return file;
}

Result<std::unique_ptr<ApplicationFile>> ApplicationFile::Open(const Source& source) {
  ASSIGN_OR_RETURN(auto file, Create(source));
  ASSIGN_OR_RETURN(file->opening_version_, file->GetSession().ReadCurrentVersion());
  return file;
}

void ApplicationFile::LoadHeader(sqlite3* connection) {
  auto* file = dynamic_cast<ApplicationFile*>(FindSchemaFile(connection, "main"));
  if (file == nullptr || !file->opening_version_) return;
  file->is_loading_header_ = true;
  sqlite3_exec(connection, "PRAGMA schema_version", nullptr, nullptr, nullptr);
  file->is_loading_header_ = false;
  file->opening_time_ = GetSystemRuntime().GetTime();
  // Clears an error, which would fail the open. The first statement reports it again.
  sqlite3_exec(connection, "", nullptr, nullptr, nullptr);
}

ApplicationFile::ApplicationFile(Engine& engine, std::shared_ptr<Database> database, Source source)
    : DatabaseFile(engine, std::move(database), source.options),
      source_(std::move(source)),
      machine_lock_(source_.store_location + "/" + source_.database_name) {
  ChangeOpenFileCount(GetSession().GetDatabase(), 1);
  GetSession().SetInterruptCheck(interrupt_watch_.GetCheck());
}

ApplicationFile::~ApplicationFile() {
  GetSession().EndTransaction();
  machine_lock_.Release();
  // A flush would wait for the write transaction of another connection.
  if (ChangeOpenFileCount(GetSession().GetDatabase(), -1) > 0) return;
  if (GetSession().GetSavedCommitCount() == 0) return;
  // The process may end with _exit, and leave the next reader a long log.
  Engine& engine = GetSession().GetEngine();
  RunClosingWork(engine, [&engine, run_rewrite = CreateRewriteTask(engine, source_.database_name)] {
    run_rewrite();
    engine.RunDueCleanups(/*is_background=*/false);
  });
}

// BEGIN and a backup continue the transaction of the failed statement, and take no lock.
Status ApplicationFile::ValidateKeptTransaction(uint64_t read_offset) {
  if (!has_kept_transaction_) return {};
  sqlite3* const connection = GetHost().GetHandle();
  const std::vector<sqlite3_stmt*> statements = ListBusyStatements(connection);
  if (sqlite3_get_autocommit(connection) == 0) {
    has_kept_transaction_ = false;
    // A blob that is still open is the application's, which expects its version.
    if (std::ranges::any_of(statements, IsReadOnlyBlob)) return {};
  } else {
    if (!statements.empty()) return {};
    // A backup does not end the transaction, so the next one must read page 2 again.
    sqlite3_db_release_memory(connection);
    if (read_offset != GetSession().GetPageSize()) return {};
  }
  ASSIGN_OR_RETURN(const DatabaseVersion current, GetSession().ReadCurrentVersion());
  if (current.state_id == GetSession().GetVersion().state_id) return {};
  return {StatusCode::kStaleSnapshot,
          "SQLite has kept the outdated version of a failed statement; run ROLLBACK, after BEGIN "
          "if no transaction is open, and retry"};
}

// Before SQLite rejects a statement, it compares the schema cookie. If that lock fails, it reports
// the error of its cached schema, such as "no such table". So the lock succeeds on a placeholder
// page with another cookie, and SQLite reloads the schema, which does report a failed lock.
//
// The only other lock without a statement is that of a backup, which fails at page 2.
//
// An unloaded schema fails statements on the other databases too. So once the error is reported,
// an attached database loads its schema from the version that it last read.
bool ApplicationFile::CanDeferLockError(int result_code) const {
  return IsUnreadable(result_code) && !IsLocked() && IsLockTransient(GetHost()) &&
         !GetHost().IsLoadingSchema() && GetHost().ResetLockingMode() == SQLITE_OK &&
         (!IsAttached() || HasReadableFallbackVersion());
}

bool ApplicationFile::CanLoadFallbackSchema() const {
  return !has_unreported_lock_error_ && IsLockTransient(GetHost()) && GetHost().IsLoadingSchema() &&
         HasReadableFallbackVersion();
}

bool ApplicationFile::HasReadableFallbackVersion() const {
  if (!fallback_version_) return false;
  const auto& snapshot = fallback_version_->snapshot;
  if (!snapshot || snapshot->GetPageCount() == 0) return true;
  const std::unique_ptr<PageSource> pages = CreatePageSource(snapshot, {});
  const Result<DatabaseHeader> header = ReadDatabaseHeader(*pages);
  return header.ok() && ReadSchema(*pages, *header).ok();
}

int ApplicationFile::ReportDeferredLockError() {
  has_unreported_lock_error_ = false;
  return deferred_lock_error_;
}

int ApplicationFile::ReadAfterDeferredLockError(uint64_t offset, std::span<char> output) {
  if (offset == CacheInvalidator::kCheckOffset) {
    // SQLite must discard its page cache both now and in the next transaction.
    GetInvalidator().InvalidatePageCache();
    GetInvalidator().AnswerCheck(output);
  } else if (offset == 0) {
    const std::optional<DatabaseHeader>& header = GetInvalidator().GetLastHeader();
    FormatPlaceholderPage(output, header && header->is_auto_vacuum,
                          header && header->is_incremental_vacuum);
  } else {
    return ReportDeferredLockError();
  }
  GetInvalidator().InvalidatePageCache();
  return SQLITE_OK;
}

// Any header, also the placeholder's, makes SQLite ignore PRAGMA page_size and auto_vacuum. It
// still follows a later header, so an empty database gets an emulated page 1 with the pragma's
// value.
int ApplicationFile::ConfigureEmptyDatabase(const char* pragma_name, const char* value) {
  if (!has_placeholder_layout_ || value == nullptr || IsLocked()) return SQLITE_OK;
  DatabaseHeader header = GetInvalidator().GetLastHeader().value_or(DatabaseHeader());
  if (!ApplyLayoutPragma(pragma_name, value, header)) return SQLITE_OK;
  GetInvalidator().ReplaceLastHeader(header);
  // After BEGIN, that query would hold the first header until the commit.
  return sqlite3_get_autocommit(GetHost().GetHandle()) != 0 ? GetHost().VerifySchema() : SQLITE_OK;
}

uint64_t ApplicationFile::GetSize() {
  return deferred_lock_error_ == SQLITE_OK ? DatabaseFile::GetSize() : kPlaceholderFileSize;
}

int ApplicationFile::Read(uint64_t offset, std::span<char> output) {
  return interrupt_watch_.RunCall(GetHost().GetHandle(), [&] { return ReadBytes(offset, output); });
}

int ApplicationFile::ReadBytes(uint64_t offset, std::span<char> output) {
  if (deferred_lock_error_ != SQLITE_OK) return ReadAfterDeferredLockError(offset, output);
  if (Status status = ValidateKeptTransaction(offset); !status.ok()) {
    FailTransaction(std::move(status));
  }
  if (offset >= kDatabaseHeaderSize && offset + output.size() <= serialized_image_.size()) {
    serialized_image_.copy(output.data(), output.size(), offset);
    if (offset + output.size() == serialized_image_.size()) std::string().swap(serialized_image_);
    return SQLITE_OK;
  }
  // An R-tree opens its blob again after a failed read, whose rollback can have reset the schema.
  // It reports a failed schema load as corruption, but the read error of its own page as such.
  if (!GetTransactionError().ok() && GetLockLevel() == SQLITE_LOCK_SHARED &&
      offset >= kDatabaseHeaderSize && offset + output.size() <= GetSession().GetFileSize() &&
      IsCalledFromAny(sqlite3_blob_open) && GetHost().IsLoadingSchema() &&
      GetSession().Read(offset, output).ok()) {
    return SQLITE_OK;
  }
  if (offset == 0 && IsLocked() && !assumed_page_size_) assumed_page_size_ = output.size();
  const int result_code = DatabaseFile::Read(offset, output);
  if (!GetTransactionError().ok() && table_list_status_) table_list_status_ = GetTransactionError();
  if (!GetTransactionError().ok() && IsCheckingIntegrity(GetHost().GetHandle())) {
    sqlite3_interrupt(GetHost().GetHandle());
  }
  return result_code;
}

int ApplicationFile::Write(uint64_t offset, std::string_view bytes) {
  if (offset + bytes.size() <= serialized_image_.size()) {
    bytes.copy(&serialized_image_[offset], bytes.size());
  }
  return DatabaseFile::Write(offset, bytes);
}

// sqlite3_serialize fills an unreadable page with zeros. Only its PRAGMA page_count can fail.
int ApplicationFile::ReadImageForSerialization() {
  // It also keeps the page size from before that pragma. SQLite locks the file again after it has
  // read a header with another one, so a second call succeeds.
  const std::optional<DatabaseHeader>& header = GetInvalidator().GetLastHeader();
  if (header && assumed_page_size_.value_or(header->page_size) != header->page_size) {
    return ReportError(
        SQLITE_IOERR_READ,
        MakeError(StatusCode::kStaleSnapshot,
                  "the page size has changed from {} to {}; call sqlite3_serialize again",
                  *std::exchange(assumed_page_size_, std::nullopt), header->page_size));
  }
  const uint64_t file_size = std::min(GetSize(), GetSession().GetFileSize());
  const uint32_t page_size = GetSession().GetPageSize();
  if (file_size > INT_MAX) return SQLITE_OK;  // SQLite cannot allocate that image.
  std::string image(file_size, '\0');
  for (uint64_t offset = 0; offset < file_size; offset += page_size) {
    const int result_code = ReadRange(offset, {&image[offset], page_size});
    if (result_code != SQLITE_OK) return result_code;
  }
  serialized_image_ = std::move(image);
  return SQLITE_OK;
}

// Saves the first statement a round. Only the header or the schema is read, and never a row.
bool ApplicationFile::CanReadOpeningVersion() const {
  if (!opening_version_) return false;
  return is_loading_header_ ||
         (transaction_start_time_ - opening_time_ < kMaxOpeningVersionAge &&
          !machine_lock_.HasCommitSince(opening_time_) && IsPreparingWithoutSchema());
}

bool ApplicationFile::IsPreparingWithoutSchema() const {
  // SQLite reads the statistics in transactions of their own, whose statements have no text.
  return std::ranges::all_of(
             ListBusyStatements(GetHost().GetHandle()),
             [](sqlite3_stmt* statement) { return sqlite3_sql(statement) == nullptr; }) &&
         GetHost().IsLoadingSchema();
}

// SQLite can answer these pragmas without a new transaction or a check of its schema.
int ApplicationFile::PreparePragma(const SqlToken& name) {
  if (name.Matches("table_list")) table_list_status_ = Status();
  // sqlite3_serialize prepares its statement with sqlite3_prepare_v2, just before the lock.
  if (name.Matches("page_count")) {
    is_application_page_count_ = IsCalledFromAny(sqlite3_prepare_v3);
    assumed_page_size_.reset();
  }
  if (name.Matches("page_count") && IsLocked() && IsCalledFromAny(sqlite3_serialize) &&
      !GetHost().HasLeakedReadTransaction()) {
    FailTransaction(ValidateKeptTransaction(0));
    return ReadImageForSerialization();
  }
  const bool reads_schema =
      name.MatchesAny({"foreign_key_check", "foreign_key_list", "index_info", "index_list",
                       "index_xinfo", "integrity_check", "quick_check"});
  if (!reads_schema && !name.MatchesAny({"application_id", "data_version", "freelist_count",
                                         "page_count", "schema_version", "table_info", "table_list",
                                         "table_xinfo", "user_version"})) {
    return SQLITE_OK;
  }
  if (reads_schema && std::exchange(opening_version_, std::nullopt) && has_opening_schema_) {
    return GetHost().VerifySchema();
  }
  if (!IsLocked()) return SQLITE_OK;
  if (GetHost().HasLeakedReadTransaction()) return GetHost().VerifySchema();
  Status status = ValidateKeptTransaction(0);
  if (status.ok()) return SQLITE_OK;
  FailTransaction(Status(status));
  return ReportError(SQLITE_IOERR_READ, std::move(status));
}

// The prepare of PRAGMA table_list ignores errors, and then counts 0 columns. So its execution must
// fail, and expire the statement, which SQLite does only after a successful lock.
int ApplicationFile::CheckTableList(int lock_result_code) {
  const bool is_unreadable = IsUnreadable(lock_result_code);
  if (table_list_status_ && is_unreadable) table_list_status_ = GetLastError();
  if (!(table_list_status_ || is_unreadable || has_stale_table_list_) ||
      !IsListingTables(GetHost().GetHandle())) {
    return lock_result_code;
  }
  const Status status = std::exchange(table_list_status_, std::nullopt).value_or(Status());
  if (status.ok() && !is_unreadable) {
    // After another statement's schema reload, SQLite could report "no such table".
    if (std::exchange(has_stale_table_list_, false)) GetInvalidator().InvalidateAll();
    return lock_result_code;
  }
  if (ListBusyStatements(GetHost().GetHandle()).size() == 1) {
    GetHost().ExpireStatements();
  } else {
    has_stale_table_list_ = true;
  }
  return is_unreadable ? lock_result_code : ReportError(SQLITE_IOERR_RDLOCK, status);
}

// After BEGIN EXCLUSIVE or a cache spill, the commit takes no further lock.
Status ApplicationFile::CheckPageChange() const {
  if (GetLockLevel() == SQLITE_LOCK_EXCLUSIVE) RETURN_IF_ERROR(commit_precheck_.CheckCommitOrder());
  return commit_precheck_.CheckPageChange();
}

// A table can connect after the last lock, so each commit calls this too, even one without changes.
// After an invalidation, a cached statement can hold a table that is no longer used.
Status ApplicationFile::CheckRtrees(PageSource* changes) const {
  // After a failed restart of the transaction, the session has no version.
  if (!IsLocked() || HasInvalidatedVirtualTables()) return {};
  return commit_precheck_.CheckRtreesArePrepared(changes);
}

int ApplicationFile::Lock(int level) {
  const int result_code =
      interrupt_watch_.RunCall(GetHost().GetHandle(), [&] { return AcquireLock(level); });
  // The write lock of .clone creates its database, and the shell ignores that error too.
  if (level > SQLITE_LOCK_SHARED && (result_code & 0xff) == SQLITE_IOERR && IsInShellCommand()) {
    FailShellAtExit();
  }
  return result_code;
}

int ApplicationFile::AcquireLock(int level) {
  if (deferred_lock_error_ != SQLITE_OK) return ReportDeferredLockError();
  if (refuses_attach_ && IsAttached()) {
    return ReportError(SQLITE_CANTOPEN,
                       MakeError(StatusCode::kNoSuchDatabase,
                                 "database {0} does not exist; write './{0}' for a local file, or "
                                 "'file:{0}?vfs=coldpage' to create it in the store",
                                 GetSession().GetDatabase().GetName()));
  }
  // SQLite can ignore the error of a lock without a statement.
  if (ignored_commit_code_ != SQLITE_OK && !ListBusyStatements(GetHost().GetHandle()).empty()) {
    return ReportError(std::exchange(ignored_commit_code_, SQLITE_OK), ignored_commit_error_);
  }
  const bool begins_write = GetLockLevel() == SQLITE_LOCK_SHARED && level > SQLITE_LOCK_SHARED;
  Status refusal = begins_write ? commit_precheck_.CheckWrite() : Status();
  // SQLite takes the exclusive lock of every written file before it commits the first one.
  if (refusal.ok() && level == SQLITE_LOCK_EXCLUSIVE) refusal = commit_precheck_.CheckCommitOrder();
  if (refusal.ok() &&
      (begins_write || (level == SQLITE_LOCK_EXCLUSIVE && GetHost().HasOtherWriteTransaction()))) {
    refusal = CheckRtrees(nullptr);
  }
  if (!refusal.ok()) return ReportError(SQLITE_IOERR_WRITE, std::move(refusal));
  const bool begins_transaction = !IsLocked();
  if (begins_transaction) {
    transaction_start_time_ = GetSystemRuntime().GetTime();
    reads_opening_version_ = CanReadOpeningVersion();
    if (!reads_opening_version_) opening_version_.reset();
    has_opening_schema_ = opening_version_ && !is_loading_header_;
    is_before_first_statement_ =
        is_before_first_statement_ && (reads_opening_version_ || IsPreparingWithoutSchema());
    GetSession().SetReadsOnlySchema(is_before_first_statement_);
    reads_opening_version_ |= needs_fallback_schema_ && CanLoadFallbackSchema();
    const auto& version = opening_version_ ? opening_version_ : fallback_version_;
    if (reads_opening_version_ && version) GetSession().BeginRequestAt(*version);
  }
  has_waited_for_clock_ = false;
  int result_code = DatabaseFile::Lock(level);
  // SQLite also discards schemas on its own, as in the rollback of a schema change.
  if (begins_transaction && IsUnreadable(result_code) && !IsLocked() && CanLoadFallbackSchema()) {
    needs_fallback_schema_ = reads_opening_version_ = true;
    GetSession().BeginRequestAt(*fallback_version_);
    result_code = DatabaseFile::Lock(level);
  }
  if (result_code == SQLITE_OK && begins_transaction) {
    is_attached_ = IsAttached();
    // A pragma can read the current version, and leave the schema unloaded.
    has_unloaded_schema_ &= !reads_opening_version_;
    needs_fallback_schema_ &= reads_opening_version_ || has_unloaded_schema_;
    has_placeholder_layout_ &= GetSession().GetFileSize() == 0;
    if (!is_application_page_count_ && GetHost().IsSerializing()) {
      result_code = ReadImageForSerialization();
    }
    // The application can have interrupted the connection during the read of the manifest.
    if (IsReadingRtreeStatistics(GetHost().GetHandle()) &&
        HasPendingInterrupt(GetHost().GetHandle())) {
      InvalidateVirtualTables();
      result_code = SQLITE_INTERRUPT;
    }
  } else if (result_code == SQLITE_OK && begins_write) {
    has_placeholder_layout_ = false;
    commit_precheck_.BeginWrite();
  }
  result_code = CheckTableList(result_code);
  if (result_code != SQLITE_OK) machine_lock_.Release();
  // sqlite3_step unlocks the file, and runs the statement again.
  if (ShouldRestartStatement(result_code)) return SQLITE_SCHEMA;
  // There is then no schema to discard, and SQLite 3.40 would replace its error by SQLITE_SCHEMA.
  const bool follows_failed_schema_load = std::exchange(
      has_failed_schema_load_, IsUnreadable(result_code) && !IsLocked() && !IsAttached() &&
                                   IsLockTransient(GetHost()) && GetHost().IsLoadingSchema());
  // A backup with one page per step would otherwise restart forever.
  if (!std::exchange(has_unreported_lock_error_, false) && !follows_failed_schema_load &&
      CanDeferLockError(result_code)) {
    deferred_lock_error_ = result_code;
    has_unreported_lock_error_ = true;
    has_placeholder_layout_ |= !GetInvalidator().GetLastHeader();
    needs_fallback_schema_ = has_unloaded_schema_ = IsAttached();
    return SQLITE_OK;
  }
  return result_code;
}

int ApplicationFile::Unlock(int level) {
  has_saved_changes_ = false;
  deferred_lock_error_ = SQLITE_OK;
  if (IsLocked() && is_attached_) fallback_version_ = GetSession().GetVersion();
  const int result_code = DatabaseFile::Unlock(level);
  machine_lock_.Release();
  std::string().swap(serialized_image_);
  if (std::exchange(reads_opening_version_, false)) std::ignore = EndRequest();
  const bool is_rollback = !std::exchange(is_committing_, false) && level == SQLITE_LOCK_SHARED;
  // After a failed read the statement can still be running, and SQLite rolls back again at its end.
  has_kept_transaction_ = is_rollback && GetTransactionError().ok() && GetHost().CompleteRollback();
  return result_code;
}

// Python and better-sqlite3 ignore the results of these functions, so the next lock fails too.
void ApplicationFile::RecordIgnorableCommitError(int result_code) {
  if (result_code == SQLITE_OK) return;
  if (IsInShellCommand()) {
    FailShellAtExit();
  } else if (!IsCalledFromAny(sqlite3_reset, sqlite3_finalize, sqlite3_blob_close)) {
    return;
  }
  // The busy handler would hide SQLITE_BUSY.
  ignored_commit_code_ = result_code == SQLITE_BUSY ? SQLITE_IOERR_LOCK : result_code;
  ignored_commit_error_ = MakeError(
      GetLastError().code(),
      "this statement did not run, because the commit of the previous statement or blob failed: {}",
      GetLastError().message());
}

int ApplicationFile::Control(int opcode, void* argument) {
  if (opcode == SQLITE_FCNTL_SYNC || opcode == SQLITE_FCNTL_COMMIT_PHASETWO) {
    commit_change_count_ = sqlite3_total_changes64(GetHost().GetHandle());
  }
  if (opcode == SQLITE_FCNTL_SYNC && argument == nullptr) {
    const int result_code = CommitInPhaseOne();
    RecordIgnorableCommitError(result_code);
    return result_code;
  }
  if (opcode == SQLITE_FCNTL_PRAGMA) {
    char** const arguments = static_cast<char**>(argument);
    int result_code = PreparePragma({.text = arguments[1]});
    if (result_code == SQLITE_OK) result_code = ConfigureEmptyDatabase(arguments[1], arguments[2]);
    if (result_code != SQLITE_OK) return result_code;
  }
  if (opcode == SQLITE_FCNTL_COMMIT_PHASETWO && !has_saved_changes_) {
    if (Status refusal = CheckRtrees(nullptr); !refusal.ok()) {
      return ReportError(SQLITE_IOERR_WRITE, std::move(refusal));
    }
  }
  is_committing_ |= opcode == SQLITE_FCNTL_COMMIT_PHASETWO;
  return DatabaseFile::Control(opcode, argument);
}

Status ApplicationFile::CalibrateClock() {
  StoreClock& clock = GetSession().GetEngine().GetScheduler().GetClock();
  if (clock.NeedsCalibration()) LoadSharedCalibration(source_.store_location, clock);
  has_waited_for_clock_ = clock.NeedsCalibration();
  const CancellationScope cancellation_scope(&interrupt_watch_.GetCheck());
  RETURN_IF_ERROR(GetSession().GetDatabase().CalibrateClock());
  SaveSharedCalibration(source_.store_location, clock);
  return {};
}

// A version that became stale during the calibration can be replaced if nothing has read it. With a
// busy timeout, SQLite does that itself.
bool ApplicationFile::ShouldRestartStatement(int result_code) const {
  return has_waited_for_clock_ && result_code == SQLITE_BUSY_SNAPSHOT &&
         !GetHost().HasTransaction() && FindRunningStatement(GetHost().GetHandle()) != nullptr &&
         GetHost().GetBusyTimeout() == Duration();
}

Status ApplicationFile::BeginWrite(Duration lock_timeout) {
  RETURN_IF_ERROR(CalibrateClock());
  const TimePoint deadline = GetSystemRuntime().GetTime() + lock_timeout;
  RETURN_IF_ERROR(machine_lock_.Acquire(lock_timeout));
  RETURN_IF_ERROR(machine_lock_.WaitForReadTakeover(deadline));
  RETURN_IF_ERROR(DatabaseFile::BeginWrite(lock_timeout));
  Status status = PrepareWrite();
  if (!status.ok()) GetSession().EndTransaction();
  return status;
}

Status ApplicationFile::UpgradeToWrite() {
  RETURN_IF_ERROR(CalibrateClock());
  // SQLite calls no busy handler for a transaction that has read, so that one ends an optional
  // hold.
  RETURN_IF_ERROR(machine_lock_.Acquire(Duration(GetHost().HasTransaction() ? 1 : 0)));
  if (machine_lock_.HasReadTakeover()) {
    // A takeover changes no page, so a transaction that has read can wait too.
    const Duration busy_timeout = GetHost().GetBusyTimeout();
    Status status = machine_lock_.WaitForReadTakeover(GetSystemRuntime().GetTime() + busy_timeout);
    while (!status.ok() && busy_timeout == Duration() && GetHost().HasTransaction() &&
           GetHost().CallBusyHandler()) {
      status = machine_lock_.WaitForReadTakeover(GetSystemRuntime().GetTime());
    }
    if (!status.ok() && busy_timeout > Duration()) GetHost().ExpireBusyTimeout(busy_timeout);
    RETURN_IF_ERROR(status);
  }
  // SQLite's busy handler can repeat a stale upgrade, but not a refused commit.
  if (machine_lock_.HasCommitSince(transaction_start_time_)) {
    RETURN_IF_ERROR(GetSession().ReadCurrentVersion());
  }
  RETURN_IF_ERROR(DatabaseFile::UpgradeToWrite());
  return PrepareWrite();
}

Status ApplicationFile::PrepareWrite() {
  base_epoch_ = GetSession().GetDatabase().GetKnownEpoch();
  rewrite_timeout_ = {};
  const auto snapshot = GetSession().GetVersion().snapshot;
  if (snapshot && IsRewriteOverdue(snapshot->GetContent(),
                                   GetSession().GetEngine().GetContext().options.pack_limits)) {
    const Duration busy_timeout = GetHost().GetBusyTimeout();
    rewrite_timeout_ = busy_timeout > Duration() ? busy_timeout : kDefaultRewriteTimeout;
  }
  Status status = commit_precheck_.CanDiscardCommitResult() ? ReserveDatabase() : Status();
  // No row has been returned, so SQLite's busy handler can repeat the statement.
  return status.code() == StatusCode::kFenced ? Status(StatusCode::kBusy, status.message())
                                              : status;
}

Status ApplicationFile::ReserveDatabase() {
  if (!commit_precheck_.NeedsReservation()) return {};
  return PublishManifest([this] { return commit_precheck_.ReserveDatabase(); });
}

Status ApplicationFile::PublishManifest(const std::function<Status()>& publish) {
  Status status = publish();
  // In the same epoch, nobody has replaced this writer: its takeover lost to a write of the owner.
  // The upgrade succeeds only if that has changed no page.
  for (int count = 0; count < kMaxRepeatedTakeoverCount && status.code() == StatusCode::kFenced &&
                      GetSession().GetDatabase().GetKnownEpoch() == base_epoch_ &&
                      DatabaseFile::UpgradeToWrite().ok();
       ++count) {
    status = publish();
  }
  machine_lock_.RecordCommit();
  return status;
}

// Each takeover discards a running flush or compaction, so the next writer must wait for it.
void ApplicationFile::WaitForOverdueRewrite() {
  // The task holds this lock, so no other commit waits while a slow or failing rewrite continues.
  const auto rewrite_lock = std::make_shared<MachineLock>(
      fmt::format("{}/{} rewrite", source_.store_location, source_.database_name));
  if (!rewrite_lock->Acquire(Duration()).ok()) return;
  Engine& engine = GetSession().GetEngine();
  const TimePoint deadline = engine.GetRuntime().GetTime() + rewrite_timeout_;
  machine_lock_.MarkHoldOptional();
  RunClosingWork(
      engine,
      [rewrite_lock, run_rewrite = CreateRewriteTask(engine, source_.database_name)] {
        run_rewrite();
      },
      [&] {
        return engine.GetRuntime().GetTime() >= deadline || machine_lock_.HasReleaseRequest();
      });
}

Status ApplicationFile::SaveChanges(PageChanges& changes) {
  commit_precheck_.RecordCommit();
  RETURN_IF_ERROR(CheckStoresAreOpen());
  RETURN_IF_ERROR(CheckRtrees(&changes));
  // The checks of this commit can have called the host. A write of cached pages calls no VFS.
  RETURN_IF_ERROR(GetTransactionError());
  if (sqlite3_total_changes64(GetHost().GetHandle()) != commit_change_count_) {
    return MakeReentrantCommitError();
  }
  Status status = PublishManifest([&] { return DatabaseFile::SaveChanges(changes); });
  has_saved_changes_ = status.ok();
  if (status.ok() && rewrite_timeout_ > Duration() &&
      GetSession().GetDatabase().GetKnownEpoch() != base_epoch_) {
    LogExceptions([this] { WaitForOverdueRewrite(); });
  }
  machine_lock_.Release();
  return status;
}

}  // namespace coldpage
