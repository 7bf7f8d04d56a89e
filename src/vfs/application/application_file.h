#pragma once

#include "sql/tokenizer.h"
#include "vfs/application/commit_precheck.h"
#include "vfs/application/interrupt_watch.h"
#include "vfs/application/machine_lock.h"
#include "vfs/database_file.h"

namespace coldpage {

// A database that an application opens with sqlite3_open and uses without announcing its requests.
//
// The open starts round 1 of the cold path, and waits only for what SQLite needs to parse the
// schema. The first statement waits for its part of the section bundle. It validates its own
// version meanwhile, and fetches its leaves in round 2.
//
// A write transaction also holds a MachineLock, so the processes of one machine take turns.
class ApplicationFile final : public DatabaseFile {
 public:
  struct Source {
    std::function<Result<Engine*>()> get_engine;  // Returns that of the calling process.
    std::string store_location;                   // Equal in all processes that use the store.
    std::string database_name;
    ConnectionOptions options;
  };

  // Blocks for one read of the manifest.
  static Result<std::unique_ptr<ApplicationFile>> Open(const Source& source);
  // If the main database of the new `connection` is an ApplicationFile, makes SQLite read its page
  // size, with no store request. Call it before sqlite3_open returns. The schema is parsed later,
  // because SQLite checks it against the functions and settings that the connection then has.
  static void LoadHeader(sqlite3* connection);

  ApplicationFile(Engine& engine, std::shared_ptr<Database> database, Source source);
  ~ApplicationFile() override;

  // The file name may mean a local file. If the database does not exist, ATTACH and VACUUM INTO
  // fail instead of creating it.
  void RefuseCreationByAttach() {
    refuses_attach_ = opening_version_ && !opening_version_->snapshot;
  }

  int Read(uint64_t offset, std::span<char> output) override;
  int Write(uint64_t offset, std::string_view bytes) override;
  uint64_t GetSize() override;
  int Lock(int level) override;
  int Unlock(int level) override;
  int Control(int opcode, void* argument) override;
  Result<std::unique_ptr<File>> ReopenAfterFork() const override;

 private:
  static Result<std::unique_ptr<ApplicationFile>> Create(const Source& source);
  bool CanReadOpeningVersion() const;
  // Returns whether SQLite loads the schema while no statement of the application runs.
  bool IsPreparingWithoutSchema() const;
  Status ValidateKeptTransaction(uint64_t read_offset);
  // These return a result code.
  int ReadBytes(uint64_t offset, std::span<char> output);
  int AcquireLock(int level);
  int ReadImageForSerialization();
  int PreparePragma(const SqlToken& name);
  int ConfigureEmptyDatabase(const char* pragma_name, const char* value);
  int CheckTableList(int lock_result_code);
  void RecordIgnorableCommitError(int result_code);
  Status CheckRtrees(PageSource* changes) const;
  bool HasReadableFallbackVersion() const;
  bool CanLoadFallbackSchema() const;
  bool CanDeferLockError(int result_code) const;
  int ReadAfterDeferredLockError(uint64_t offset, std::span<char> output);
  int ReportDeferredLockError();
  Status CalibrateClock();
  bool ShouldRestartStatement(int result_code) const;
  Status BeginWrite(Duration lock_timeout) override;
  Status UpgradeToWrite() override;
  Status SaveChanges(PageChanges& changes) override;
  Status CheckPageChange() const override;
  bool HasPublishedBase() const override { return true; }
  // Called when the session has taken the writer lock. An error releases it.
  Status PrepareWrite();
  Status ReserveDatabase();
  // `publish` must release the session's writer lock if it fails. Afterwards, the machine's other
  // writers read the manifest again.
  Status PublishManifest(const std::function<Status()>& publish);
  void WaitForOverdueRewrite();

  const Source source_;
  MachineLock machine_lock_;
  InterruptWatch interrupt_watch_;
  TimePoint transaction_start_time_;
  uint64_t base_epoch_ = 0;  // When the write transaction began.
  // How long its commit can wait for a flush or compaction. Zero unless one is overdue.
  Duration rewrite_timeout_{};
  int deferred_lock_error_ = SQLITE_OK;  // Until Unlock. See CanDeferLockError.
  bool has_unreported_lock_error_ = false;
  bool has_failed_schema_load_ = false;  // In the last lock of a main database.
  bool has_placeholder_layout_ = false;  // See ConfigureEmptyDatabase.
  Status ignored_commit_error_;          // See RecordIgnorableCommitError.
  bool has_saved_changes_ = false;       // Until the next call of Unlock.
  int ignored_commit_code_ = SQLITE_OK;
  std::optional<Status> table_list_status_;  // From the prepare of that pragma until its lock.
  bool has_stale_table_list_ = false;
  int64_t commit_change_count_ = 0;  // sqlite3_total_changes64 at the start of the commit.
  bool refuses_attach_ = false;
  bool is_committing_ = false;  // From phase two until the next call of Unlock.
  std::optional<DatabaseVersion> opening_version_;
  TimePoint opening_time_;             // When sqlite3_open returned.
  bool has_kept_transaction_ = false;  // See HostConnection::CompleteRollback.
  bool is_loading_header_ = false;
  bool is_before_first_statement_ = true;    // Only the header and the schema have been read.
  bool reads_opening_version_ = false;       // Or `fallback_version_`, in the current transaction.
  std::string serialized_image_;             // The whole file, during sqlite3_serialize.
  bool is_application_page_count_ = false;   // Of the last PRAGMA page_count that was prepared.
  std::optional<size_t> assumed_page_size_;  // In the first read of page 1 after that pragma.
  bool has_opening_schema_ = false;  // SQLite has loaded the schema from `opening_version_`.
  bool is_attached_ = false;         // As of the last lock. IsAttached is invalid during a close.
  // The last one that an attached database has read.
  std::optional<DatabaseVersion> fallback_version_;
  bool needs_fallback_schema_ = false;  // See CanDeferLockError.
  bool has_unloaded_schema_ = false;    // From a deferred lock error until that version is read.
  bool has_waited_for_clock_ = false;   // In the current call of Lock.
  CommitPrecheck commit_precheck_{GetHost(), GetSession()};
};

}  // namespace coldpage
