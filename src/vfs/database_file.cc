#include "vfs/database_file.h"

#include "btree/database_header.h"
#include "btree/rowid_order.h"
#include "btree/sqlite_coding.h"
#include "vfs/checks/fts5_guard.h"
#include "vfs/checks/migration_counter.h"
#include "vfs/checks/schema_cookie_guard.h"
#include "vfs/files/empty_database.h"
#include "vfs/files/last_error.h"
#include "vfs/files/private_file.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

// SQLite's busy handler counts only its own sleeps, so it would repeat a longer wait, such as one
// for a node that does not release the database, dozens of times.
constexpr Duration kMaxRetriedWaitTime = std::chrono::seconds(8);

int GetCommitResultCode(StatusCode code) {
  switch (code) {
    case StatusCode::kCommitUnknown:
      return SQLITE_IOERR_FSYNC;
    case StatusCode::kFenced:
      return SQLITE_IOERR_LOCK;
    case StatusCode::kLimitExceeded:
      return SQLITE_FULL;
    default:
      return SQLITE_IOERR_WRITE;
  }
}

bool IsContention(const Status& status) {
  return status.code() == StatusCode::kBusy || status.code() == StatusCode::kStaleSnapshot;
}

std::string_view GetSqlText(sqlite3_stmt* statement) {
  const char* text = sqlite3_sql(statement);
  return text == nullptr ? "" : text;
}

int GetLockResultCode(StatusCode code, Duration wait_time) {
  switch (code) {
    case StatusCode::kBusy:
      return wait_time < kMaxRetriedWaitTime ? SQLITE_BUSY : SQLITE_IOERR_RDLOCK;
    case StatusCode::kStaleSnapshot:
      return SQLITE_BUSY_SNAPSHOT;
    case StatusCode::kNoSuchDatabase:
    case StatusCode::kNotFound:
      return SQLITE_CANTOPEN;
    case StatusCode::kFenced:
      return SQLITE_IOERR_LOCK;
    default:
      return SQLITE_IOERR_RDLOCK;
  }
}

std::shared_ptr<TemporarySpace> CreateTemporarySpace(const ConnectionOptions& options,
                                                     const std::string& database_name) {
  auto space = std::make_shared<TemporarySpace>();
  space->directory = options.temporary_directory;
  space->max_bytes = options.max_temporary_bytes;
  space->budgets = options.temporary_budgets;
  space->tenant = database_name;
  return space;
}

}  // namespace

Status MakeMultipleFileError() {
  return {StatusCode::kUnsupported,
          "a transaction that writes a Coldpage database cannot also write another database; note "
          "that BEGIN IMMEDIATE counts as a write to every attached database"};
}

DatabaseFile* FindDatabaseFile(sqlite3* connection, const char* schema_name) {
  return dynamic_cast<DatabaseFile*>(FindSchemaFile(connection, schema_name));
}

DatabaseFile::DatabaseFile(Engine& engine, std::shared_ptr<Database> database,
                           const ConnectionOptions& options)
    : writer_lock_timeout_(options.writer_lock_timeout),
      temporary_space_(CreateTemporarySpace(options, database->GetName())),
      host_(*this),
      session_(engine, std::move(database), options, [this] { return FindBoundStatement(); }) {}

void DatabaseFile::AdoptConnection(const DatabaseFile& previous) {
  host_.SetLocation(previous.host_.GetLocation());
  host_.SetBusyHandler(previous.host_.GetBusyHandler());
  session_.InheritCreation(previous.session_);
  invalidator_ = previous.invalidator_;
  index_guard_ = previous.index_guard_;
  index_guard_.DiscardCachedState();
  pragma_filter_ = previous.pragma_filter_;
  exclusive_mode_guard_ = previous.exclusive_mode_guard_;
}

std::unique_ptr<File> DatabaseFile::CreateJournal() {
  return ExclusiveModeGuard::CreateJournal(temporary_space_, host_, [this] {
    const int result_code = CheckTransaction();
    return result_code != SQLITE_OK ? result_code : ReportWriteStatus(CheckPageChange());
  });
}

std::optional<BoundStatement> DatabaseFile::FindBoundStatement() const {
  if (host_.GetHandle() == nullptr) return std::nullopt;
  sqlite3_stmt* statement = FindStatementToPlan(host_.GetHandle());
  if (statement == nullptr) return std::nullopt;
  return GetBoundStatement(statement);
}

void DatabaseFile::FailTransaction(Status&& reason) {
  if (transaction_error_.ok()) transaction_error_ = std::move(reason);
}

void DatabaseFile::ClearEndedTransactionError() {
  if (!IsLocked()) transaction_error_ = {};
}

int DatabaseFile::ReportTransactionError() const {
  if (transaction_error_.code() == StatusCode::kFenced) {
    return ReportError(SQLITE_IOERR_LOCK, transaction_error_);
  }
  // Never SQLITE_BUSY: a caller that steps again would receive the earlier rows twice.
  const bool is_corrupt = transaction_error_.code() == StatusCode::kCorrupt;
  return ReportError(is_corrupt ? SQLITE_IOERR_DATA : SQLITE_IOERR_READ, transaction_error_);
}

int DatabaseFile::CheckTransaction() {
  // A commit with auto-vacuum drops pages without a journal. Only a full rollback undoes that.
  const std::optional<DatabaseHeader>& header = invalidator_.GetLastHeader();
  if (write_buffer_ && !commit_error_.ok() && header && header->is_auto_vacuum) {
    FailTransaction(Status(commit_error_));
  }
  return transaction_error_.ok() ? SQLITE_OK : ReportTransactionError();
}

int DatabaseFile::Lock(int level) {
  if (level >= SQLITE_LOCK_RESERVED && !AllowsWrites()) return SQLITE_READONLY;
  ClearEndedTransactionError();
  if (lock_level_ == SQLITE_LOCK_SHARED) {
    if (!transaction_error_.ok()) return ReportTransactionError();
    // SQLite has checked the size in an earlier transaction.
    if (session_.GetFileSize() != 0 && host_.IsVacuumOutput()) {
      return ReportError(SQLITE_CANTOPEN,
                         MakeError(StatusCode::kAlreadyExists,
                                   "the output of VACUUM INTO, database {}, is not empty",
                                   session_.GetDatabase().GetName()));
    }
    if (HasOutdatedPageCount()) {
      has_seen_pages_ = true;
      may_assume_empty_file_ = false;
      return SQLITE_SCHEMA;  // sqlite3_step unlocks the file, and runs the statement again.
    }
  }
  Runtime& runtime = session_.GetEngine().GetRuntime();
  const TimePoint start_time = runtime.GetTime();
  last_lock_timeout_ = {};
  Status status = RaiseLock(level);
  if (status.ok()) return SQLITE_OK;
  if (IsReadingRtreeStatistics(host_.GetHandle())) InvalidateVirtualTables();
  const Duration excess_wait_time = runtime.GetTime() - start_time - last_lock_timeout_;
  const int result_code = GetLockResultCode(status.code(), excess_wait_time);
  const bool has_timed_out = last_lock_timeout_ > Duration() && excess_wait_time >= Duration() &&
                             last_lock_timeout_ == host_.GetBusyTimeout();
  if (has_timed_out) host_.ExpireBusyTimeout(last_lock_timeout_);
  // The statement fails, and its next execution must queue again.
  if (has_timed_out || result_code == SQLITE_IOERR_RDLOCK) busy_count_ = 0;
  return ReportError(result_code, std::move(status));
}

// SQLite takes the page count of its previous transaction to decide whether a rollback to the
// outermost savepoint empties the file. Autocommit mode has no such savepoint. A backup has no
// statement that SQLite could repeat, and ends its own transaction.
bool DatabaseFile::HasOutdatedPageCount() const {
  return may_assume_empty_file_ && sqlite3_get_autocommit(host_.GetHandle()) == 0 &&
         !host_.HasTransaction() && !ListBusyStatements(host_.GetHandle()).empty();
}

Status DatabaseFile::RaiseLock(int level) {
  if (lock_level_ < SQLITE_LOCK_RESERVED) host_.ResetLockingMode();
  if (lock_level_ == SQLITE_LOCK_NONE) {
    RETURN_IF_ERROR(exclusive_mode_guard_.PrepareTransaction(host_, pragma_filter_));
    RETURN_IF_ERROR(BeginTransaction());
    lock_level_ = SQLITE_LOCK_SHARED;
    expects_cache_check_ = true;
    may_assume_empty_file_ = !has_seen_pages_ && GetSize() != 0;
  }
  if (level >= SQLITE_LOCK_RESERVED) RETURN_IF_ERROR(EnsureWriterLock());
  lock_level_ = std::max(lock_level_, level);
  return {};
}

std::optional<Duration> DatabaseFile::ChooseWriterLockTimeout() const {
  if ((!takes_writer_lock_ && busy_count_ == 0) || !AllowsWrites()) return std::nullopt;
  sqlite3_stmt* statement = FindRunningStatement(host_.GetHandle());
  if (statement == nullptr) return std::nullopt;
  if (takes_writer_lock_) return writer_lock_timeout_;
  // Any other statement may only read this database, even if it writes another one.
  if (sqlite3_stmt_readonly(statement) != 0 || GetSqlText(statement) != busy_sql_) {
    return std::nullopt;
  }
  // A write that lost a race queues for the writer lock when it is retried, so it cannot starve.
  // It waits only once, because SQLite's busy timeout does not count time spent in the VFS.
  return busy_count_ == 1 ? std::min(writer_lock_timeout_, host_.GetBusyTimeout()) : Duration();
}

Status DatabaseFile::BeginTransaction() {
  const std::optional<Duration> lock_timeout = ChooseWriterLockTimeout();
  // Only a wait under the application's busy timeout is exempt from kMaxRetriedWaitTime.
  if (!takes_writer_lock_) last_lock_timeout_ = lock_timeout.value_or(Duration());
  Status status = lock_timeout ? BeginWrite(*lock_timeout) : session_.BeginRead();
  busy_count_ = IsContention(status) ? busy_count_ + 1 : 0;
  RETURN_IF_ERROR(status);
  status =
      exclusive_mode_guard_.SelectVersion(host_, session_.GetFileSize(), session_.GetPageSize());
  if (!status.ok()) {
    session_.EndTransaction();
    return status;
  }
  invalidator_.SelectVersion(session_.GetVersion());
  if (index_guard_.SelectOverlay(session_.GetVersion())) invalidator_.InvalidateAll();
  return {};
}

Status DatabaseFile::EnsureWriterLock() {
  RETURN_IF_ERROR(index_guard_.CheckWrite());
  if (session_.HoldsWriterLock()) return {};
  // As in SQLite, a reader does not wait for a writer: that writer's commit would make it stale.
  Status status = UpgradeToWrite();
  busy_count_ = IsContention(status) ? 1 : 0;
  if (busy_count_ > 0) busy_sql_ = GetSqlText(FindRunningStatement(host_.GetHandle()));
  return status;
}

int DatabaseFile::Unlock(int level) {
  // An open cursor delays the check of SQLite's cache, which can have pages that the commit
  // dropped, or those of an unchecked index.
  const bool has_unchecked_page = index_guard_.TakeUncheckedPageFlag();
  if ((has_unchecked_page || (write_buffer_ && !commit_error_.ok())) &&
      level == SQLITE_LOCK_SHARED && !ListBusyStatements(host_.GetHandle()).empty()) {
    sqlite3_db_release_memory(host_.GetHandle());
  }
  is_commit_saved_ = false;
  write_buffer_.reset();
  if (has_unchecked_page) invalidator_.InvalidatePageCache();
  if (level == SQLITE_LOCK_NONE) {
    session_.EndTransaction();
  } else {
    session_.EndWrite();
  }
  lock_level_ = std::min(lock_level_, level);
  return SQLITE_OK;
}

// In exclusive locking mode, SQLite drops its cache after an error or a rollback without a journal,
// and starts its next transaction without any call of Unlock or Lock.
int DatabaseFile::RestartTransaction() {
  host_.ResetLockingMode();
  write_buffer_.reset();
  session_.EndTransaction();
  transaction_error_ = {};
  is_commit_saved_ = false;
  invalidator_.InvalidateAll();
  if (Status status = BeginTransaction(); !status.ok()) {
    lock_level_ = SQLITE_LOCK_NONE;
    return ReportError(SQLITE_IOERR_RDLOCK, std::move(status));
  }
  return SQLITE_OK;
}

// Once SQLite has seen a header, the file never appears empty again: only a header's cookie can
// invalidate the schema, and SQLite would keep the earlier page count for one transaction.
bool DatabaseFile::EmulatesFirstPage() const {
  return (exclusive_mode_guard_.EmulatesFirstPage() || invalidator_.GetLastHeader()) &&
         lock_level_ != SQLITE_LOCK_NONE && !write_buffer_ && session_.GetFileSize() == 0;
}

uint64_t DatabaseFile::GetSize() {
  // SQLite rounds the size up to one page of the size that the connection has chosen.
  if (EmulatesFirstPage()) return kDatabaseHeaderSize;
  if (write_buffer_) return write_buffer_->GetSize();
  if (const WriteBuffer* overlay = index_guard_.GetOverlay()) return overlay->GetSize();
  return session_.GetFileSize();  // Without a lock, as in VACUUM INTO, the last transaction's.
}

int DatabaseFile::Read(uint64_t offset, std::span<char> output) {
  const bool expects_cache_check = std::exchange(expects_cache_check_, false);
  if (offset == CacheInvalidator::kCheckOffset && output.size() == CacheInvalidator::kCheckLength) {
    if (!expects_cache_check) {
      if (const int result_code = RestartTransaction(); result_code != SQLITE_OK)
        return result_code;
      lock_level_ = std::max(lock_level_, SQLITE_LOCK_SHARED);
    }
    return invalidator_.AnswerCheck(output) ? SQLITE_OK : ReadRange(offset, output);
  }
  transferred_bytes_ += output.size();
  const int result_code = ReadRange(offset, output);
  if (!transaction_error_.ok() && IsLocked() && IsReadingRtreeStatistics(host_.GetHandle())) {
    InvalidateVirtualTables();
    // An open cursor delays the next transaction. In that case, this makes the connect fail.
    sqlite3_interrupt(host_.GetHandle());
  }
  if (offset == 0 && output.size() >= kDatabaseHeaderSize && IsLocked() && GetSize() != 0 &&
      (result_code == SQLITE_OK || result_code == SQLITE_IOERR_SHORT_READ)) {
    invalidator_.TranslateReadHeader(output);
    // After a read with another page size, SQLite unlocks and starts again.
    has_seen_pages_ |= EmulatesFirstPage() || output.size() == session_.GetPageSize();
    return exclusive_mode_guard_.CheckFirstPageRead(host_, output);
  }
  return result_code;
}

// Without a lock the file reads as empty, so that an open makes no store request. SQLite reads the
// header again in its first transaction.
int DatabaseFile::ReadRange(uint64_t offset, std::span<char> output) {
  if (const int code = CheckTransaction(); code != SQLITE_OK) return code;
  if (EmulatesFirstPage()) {
    const std::optional<DatabaseHeader>& header = invalidator_.GetLastHeader();
    if (offset != 0 || !header || exclusive_mode_guard_.EmulatesFirstPage()) {
      return exclusive_mode_guard_.ReadEmulatedPage(offset, output);
    }
    FormatEmptyDatabase(output, header->is_auto_vacuum, header->is_incremental_vacuum);
    if (header->page_size != 0) StorePageSize(output, header->page_size);
    return SQLITE_OK;
  }
  const std::span<char> part = ClipToFileSize(offset, output, IsLocked() ? GetSize() : 0);
  const WriteBuffer* changes = write_buffer_ ? &*write_buffer_ : index_guard_.GetOverlay();
  Status status = changes != nullptr ? changes->Read(offset, part) : session_.Read(offset, part);
  if (status.ok() && offset >= kDatabaseHeaderSize && !part.empty()) {
    status = index_guard_.CheckRead(session_, host_.GetHandle(), offset);
  }
  if (!status.ok()) {
    FailTransaction(std::move(status));
    return ReportTransactionError();
  }
  return part.size() == output.size() ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
}

int DatabaseFile::PrepareWriteBuffer(uint32_t write_length) {
  if (write_buffer_) return SQLITE_OK;
  if (is_commit_saved_) {  // SQLite is rolling back, and this error makes it discard its cache.
    DiscardCachedState();
    return ReportError(
        SQLITE_IOERR_WRITE,
        {StatusCode::kPartiallySaved,
         "the Coldpage database has saved the commit, but another file has failed to"});
  }
  if (is_read_only_) {  // The transaction began with an exclusive lock.
    return ReportError(SQLITE_IOERR_WRITE,
                       {StatusCode::kPermissionDenied, "the transaction is read-only"});
  }
  if (!host_.HasJournal()) {
    return ReportError(SQLITE_IOERR_WRITE,
                       {StatusCode::kUnsupported,
                        "an attached Coldpage database has journal_mode=OFF, in which a rollback "
                        "to a savepoint undoes nothing; run PRAGMA <schema>.journal_mode=DELETE"});
  }
  // After RestartTransaction, SQLite assumes that it still holds the writer lock.
  if (Status status = RaiseLock(SQLITE_LOCK_RESERVED); !status.ok()) {
    return ReportError(SQLITE_IOERR_WRITE, std::move(status));
  }
  commit_error_ = {};
  const uint64_t base_size = session_.GetFileSize();
  write_buffer_.emplace(
      base_size == 0 ? write_length : session_.GetPageSize(), base_size,
      [this](uint64_t offset, std::span<char> output) { return session_.Read(offset, output); },
      temporary_space_);
  return SQLITE_OK;
}

int DatabaseFile::Write(uint64_t offset, std::string_view bytes) {
  // The backup of an empty database pads the file to the page size of its source in phase two.
  if (is_commit_saved_ && offset >= GetSize()) return SQLITE_OK;
  if (const int code = PrepareWriteBuffer(bytes.size()); code != SQLITE_OK) return code;
  transferred_bytes_ += bytes.size();
  if (offset != 0 || bytes.size() < kDatabaseHeaderSize) {
    return ReportWriteStatus(write_buffer_->Write(offset, bytes));
  }
  std::string first_page(bytes);
  invalidator_.TranslateWrittenHeader(first_page);
  return ReportWriteStatus(write_buffer_->Write(offset, first_page));
}

int DatabaseFile::Truncate(uint64_t size) {
  if (size >= GetSize()) return SQLITE_OK;
  if (const int code = PrepareWriteBuffer(session_.GetPageSize()); code != SQLITE_OK) return code;
  write_buffer_->Truncate(size);
  return SQLITE_OK;
}

bool DatabaseFile::CommitOnce() {
  if (!commit_error_.ok()) return false;
  bool keeps_schema = false;
  commit_error_ = PublishWriteBuffer(keeps_schema);
  if (!commit_error_.ok()) {
    session_.EndWrite();
    DiscardCachedState(keeps_schema);
    return false;
  }
  write_buffer_.reset();
  has_seen_pages_ = true;
  return true;
}

std::optional<uint64_t> DatabaseFile::FindCommittedSize() {
  std::string header_bytes(kDatabaseHeaderSize, '\0');
  if (!write_buffer_ || write_buffer_->GetSize() < kDatabaseHeaderSize ||
      !write_buffer_->Read(0, header_bytes).ok()) {
    return std::nullopt;
  }
  const Result<DatabaseHeader> header = ParseDatabaseHeader(header_bytes);
  if (!header.ok() || header->page_count == 0) return std::nullopt;
  uint32_t base_change_counter = 0;  // As in an emulated page.
  if (session_.GetFileSize() != 0) {
    if (!session_.Read(0, header_bytes).ok()) return std::nullopt;
    base_change_counter = LoadBigEndian32(&header_bytes[kChangeCounterOffset]);
  }
  if (header->change_counter == base_change_counter) return std::nullopt;
  return uint64_t{header->page_count} * header->page_size;
}

int DatabaseFile::CommitInPhaseOne() {
  const std::optional<uint64_t> size = FindCommittedSize();
  if (!size) return SQLITE_OK;
  if (const int code = host_.FlushLaterFiles(); code != SQLITE_OK) return code;
  if (*size < write_buffer_->GetSize()) write_buffer_->Truncate(*size);
  is_commit_saved_ = CommitOnce();
  if (is_commit_saved_) return SQLITE_OK;
  const bool is_busy = commit_error_.code() == StatusCode::kFenced && KeepsReplacedTransaction();
  return ReportError(is_busy ? SQLITE_BUSY : GetCommitResultCode(commit_error_.code()),
                     commit_error_);
}

// While the transaction is open, a driver cannot skip a repeated commit() as needless.
bool DatabaseFile::KeepsReplacedTransaction() const {
  // After any other error of RELEASE, SQLite rolls back and still leaves autocommit mode off.
  if (HasBusyStatement(host_.GetHandle(), "RELEASE")) return !host_.HasEarlierLocalWrite();
  // To a backup, which has no statement, SQLITE_BUSY means progress.
  return FindRunningStatement(host_.GetHandle()) != nullptr && !host_.BypassesPragmaFilter() &&
         !host_.HasOtherWriteTransaction();
}

int DatabaseFile::CommitInPhaseTwo() {
  host_.ResetLockingMode();
  is_commit_saved_ = false;
  if (!write_buffer_ || CommitOnce()) return SQLITE_OK;
  write_buffer_.reset();
  return ReportError(GetCommitResultCode(commit_error_.code()), commit_error_);
}

void DatabaseFile::DiscardCachedState(bool keeps_schema) {
  invalidator_.InvalidatePageCache();
  if (!keeps_schema) invalidator_.InvalidateAll();
  session_.GetSchemaCache().DiscardSchema();
  index_guard_.DiscardCachedState();
}

Status DatabaseFile::PublishWriteBuffer(bool& keeps_schema) {
  RETURN_IF_ERROR(transaction_error_);
  if (host_.HasOtherChangedFile()) return MakeMultipleFileError();
  RETURN_IF_ERROR(write_buffer_->Finish(session_.CreateConcurrentReader()));
  RETURN_IF_ERROR(CheckRowidOrder(*write_buffer_, write_buffer_->ListChangedPages()));
  const DatabaseVersion& base = session_.GetVersion();
  SchemaCache& schema_cache = session_.GetSchemaCache();
  ASSIGN_OR_RETURN(const uint32_t cookie_increase,
                   UpdateSchemaCookie(schema_cache, base, host_.GetHandle(), *write_buffer_));
  ASSIGN_OR_RETURN(const CommitSchemas schemas,
                   schema_cache.ReadCommitSchemas(base, *write_buffer_));
  RETURN_IF_ERROR(UpdateMigrationCount(schemas, base, *write_buffer_));
  RETURN_IF_ERROR(index_guard_.UpdateHeader(session_, schemas, host_.GetHandle(), *write_buffer_));
  RETURN_IF_ERROR(CheckFts5Commit(schemas, base, *write_buffer_));
  keeps_schema = HasPublishedBase() && schemas.base == schemas.next;
  RETURN_IF_ERROR(SaveChanges(*write_buffer_));
  invalidator_.RecordOwnCommit(session_.GetVersion(), cookie_increase);
  return {};
}

int DatabaseFile::Control(int opcode, void* argument) {
  switch (opcode) {
    case SQLITE_FCNTL_PDB:
      host_.SetLocation(static_cast<sqlite3**>(argument));
      return SQLITE_OK;
    case SQLITE_FCNTL_BUSYHANDLER:
      host_.SetBusyHandler(static_cast<void**>(argument));
      return SQLITE_OK;
    case SQLITE_FCNTL_SYNC:
      // The argument names a super-journal. SQLite then ignores errors from phase two.
      return argument == nullptr ? SQLITE_OK
                                 : ReportError(SQLITE_IOERR_WRITE, MakeMultipleFileError());
    case SQLITE_FCNTL_COMMIT_PHASETWO:
      return CommitInPhaseTwo();
    case SQLITE_FCNTL_PRAGMA:
      if (exclusive_mode_guard_.IsRunningPragma()) return SQLITE_NOTFOUND;
      return pragma_filter_.HandlePragma(static_cast<char**>(argument));
    case SQLITE_FCNTL_MMAP_SIZE:
      *static_cast<sqlite3_int64*>(argument) = 0;
      return SQLITE_OK;
    case SQLITE_FCNTL_VFSNAME:
      *static_cast<char**>(argument) = sqlite3_mprintf("coldpage");
      return SQLITE_OK;
    case HostConnection::kCallOpcode:
      return HostConnection::HandleCall(argument);
    default:
      return SQLITE_NOTFOUND;
  }
}

Status DatabaseFile::EndRequest() {
  Status status = session_.EndRequest();
  if (!status.ok()) DiscardCachedState();
  return status;
}

}  // namespace coldpage
