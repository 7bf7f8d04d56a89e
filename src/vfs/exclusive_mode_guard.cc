#include "vfs/exclusive_mode_guard.h"

#include "btree/database_header.h"
#include "vfs/database_file.h"
#include "vfs/files/empty_database.h"
#include "vfs/files/last_error.h"
#include "vfs/files/private_file.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

constexpr std::string_view kJournalMagic = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7";

Status MakeAttachError(std::string_view condition) {
  return MakeError(StatusCode::kUnsupported,
                   "a Coldpage database cannot be attached to a local database {}; open it as the "
                   "main database",
                   condition);
}

Status MakeSchemaLoadError() {
  return MakeAttachError(
      "while the connection cannot load its schemas or set cache_size (if a cursor is open, close "
      "it, or first query a table of the attached database)");
}

// In exclusive locking mode, the only call of a rollback can be the one that voids its journal.
class Journal final : public PrivateFile {
 public:
  Journal(std::shared_ptr<TemporarySpace> space, const HostConnection& host,
          std::function<int()> check_write)
      : PrivateFile(std::move(space)), host_(host), check_write_(std::move(check_write)) {}

  int Write(uint64_t offset, std::string_view bytes) override {
    // A header of zeros voids the journal. That can follow a saved commit, and must not fail.
    if (offset == 0 && bytes.find_first_not_of('\0') == std::string_view::npos) return Truncate(0);
    // This ends the name of a super-journal. The local file's rollback would delete that file, and
    // SQLite would then skip this journal as committed.
    if (bytes == kJournalMagic) return ReportError(SQLITE_IOERR_WRITE, MakeMultipleFileError());
    if (const int result_code = check_write_(); result_code != SQLITE_OK) return result_code;
    if (offset == 0) host_.ResetLockingMode();
    return PrivateFile::Write(offset, bytes);
  }

  int Truncate(uint64_t size) override {
    host_.ResetLockingMode();
    return PrivateFile::Truncate(size);
  }

 private:
  const HostConnection& host_;
  const std::function<int()> check_write_;
};

}  // namespace

std::unique_ptr<File> ExclusiveModeGuard::CreateJournal(std::shared_ptr<TemporarySpace> space,
                                                        const HostConnection& host,
                                                        std::function<int()> check_write) {
  return std::make_unique<Journal>(std::move(space), host, std::move(check_write));
}

Status ExclusiveModeGuard::PrepareTransaction(const HostConnection& host,
                                              PragmaFilter& pragma_filter) {
  // With a second active statement, SQLite would not end the nested transaction. The outer one
  // would then take another reference to page 1, and the file would never be unlocked.
  if (is_running_pragma_ && ListBusyStatements(host.GetHandle()).size() > 1) {
    return MakeSchemaLoadError();
  }
  if (is_running_pragma_ || !host.BypassesPragmaFilter()) return {};
  if (sqlite3_compileoption_used("ENABLE_MEMORY_MANAGEMENT") != 0) {
    return MakeAttachError("in a SQLite with SQLITE_ENABLE_MEMORY_MANAGEMENT");
  }
  pragma_filter.IgnoreCacheSize();
  if (host.ResetLockingMode() != SQLITE_OK) {
    return state_ == State::kPageCacheEnabled ? host.ResetAllLockingModes() : Status();
  }
  // Either pragma can load the schema in a nested transaction, which calls Lock and Unlock. That is
  // safe, because the pager changes none of its state before its first lock succeeds.
  is_running_pragma_ = true;
  if (state_ == State::kPageCacheEnabled && host.DisablePageCache())
    state_ = State::kVersionSelected;
  if (was_empty_) auto_vacuum_mode_ = host.GetAutoVacuumMode().value_or(auto_vacuum_mode_);
  is_running_pragma_ = false;
  if (state_ != State::kPageCacheEnabled) return {};
  return MakeSchemaLoadError();
}

Status ExclusiveModeGuard::SelectVersion(const HostConnection& host, uint64_t file_size,
                                         uint32_t page_size) {
  if (file_size != 0 && page_size < HostConnection::kMinUncachedPageSize &&
      host.BypassesPragmaFilter()) {
    return MakeAttachError("with page_size=512");
  }
  was_empty_ = file_size == 0;
  if (state_ == State::kFirstPageRead) state_ = State::kVersionSelected;
  return {};
}

int ExclusiveModeGuard::CheckFirstPageRead(const HostConnection& host, std::span<char> first_page) {
  if (state_ == State::kPageCacheEnabled ||
      std::exchange(state_, State::kFirstPageRead) == State::kVersionSelected ||
      host.HasTransaction()) {
    return SQLITE_OK;
  }
  const int result_code = host.ResetLockingMode();
  // A schema that is loaded from the old version is checked by the statement that uses it.
  if (result_code == SQLITE_ERROR) return SQLITE_OK;
  if (result_code != SQLITE_OK) {
    return ReportError(SQLITE_IOERR_RDLOCK,
                       MakeError(StatusCode::kUnsupported,
                                 "cannot undo locking_mode=EXCLUSIVE on an attached database: {}",
                                 sqlite3_errstr(result_code)));
  }
  // If the page states another page size, SQLite releases it, which unlocks the file.
  StorePageSize(first_page, first_page.size() == 2048 ? 4096 : 2048);
  return SQLITE_OK;
}

int ExclusiveModeGuard::ReadEmulatedPage(uint64_t offset, std::span<char> output) const {
  if (offset != 0) {
    std::ranges::fill(output, 0);
    return SQLITE_IOERR_SHORT_READ;
  }
  if (output.size() < HostConnection::kMinUncachedPageSize) {
    return ReportError(SQLITE_IOERR_RDLOCK, MakeAttachError("with page_size=512"));
  }
  FormatEmptyDatabase(output, auto_vacuum_mode_ != 0, auto_vacuum_mode_ == 2);
  return SQLITE_OK;
}

}  // namespace coldpage
