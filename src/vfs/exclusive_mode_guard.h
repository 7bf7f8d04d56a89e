#pragma once

#include "vfs/checks/pragma_filter.h"
#include "vfs/files/spill_file.h"
#include "vfs/host_connection.h"

namespace coldpage {

// Keeps a database that is attached to a local one out of exclusive locking mode, in which SQLite
// neither unlocks nor locks between transactions, and so never selects a new version.
//
// PragmaFilter cannot prevent that mode there. Instead SQLite's page cache is disabled, so that
// each transaction starts with a read of page 1. An empty database then has an emulated page 1,
// because SQLite reads nothing from an empty file. See journal/vfs-commit-hook.md.
class ExclusiveModeGuard {
 public:
  // Called before a transaction selects its version. It can start a nested transaction.
  Status PrepareTransaction(const HostConnection& host, PragmaFilter& pragma_filter);
  // Called with the dimensions of that version.
  Status SelectVersion(const HostConnection& host, uint64_t file_size, uint32_t page_size);
  // Called after each read of the header. If that starts a transaction under the lock of an earlier
  // one, alters `first_page` so that SQLite unlocks the file. Returns a SQLite result code.
  int CheckFirstPageRead(const HostConnection& host, std::span<char> first_page);

  bool IsRunningPragma() const { return is_running_pragma_; }
  bool EmulatesFirstPage() const { return state_ != State::kPageCacheEnabled; }
  int ReadEmulatedPage(uint64_t offset, std::span<char> output) const;

  // Returns a rollback journal that ends exclusive mode. It must not outlive `host`. A write fails
  // with the result code of `check_write`.
  static std::unique_ptr<File> CreateJournal(std::shared_ptr<TemporarySpace> space,
                                             const HostConnection& host,
                                             std::function<int()> check_write);

 private:
  enum class State {
    kPageCacheEnabled,  // The initial state, which never returns.
    kVersionSelected,
    kFirstPageRead,  // Another read of it without a transaction reveals exclusive mode.
  };

  State state_ = State::kPageCacheEnabled;
  bool is_running_pragma_ = false;
  bool was_empty_ = true;     // In the last transaction.
  int auto_vacuum_mode_ = 0;  // Of the emulated page 1.
};

}  // namespace coldpage
