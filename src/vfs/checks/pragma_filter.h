#pragma once

namespace coldpage {

struct JournalMode {
  const char* name;
  bool is_emulated;
};

// In the order in which SQLite matches a prefix. MEMORY is emulated because it is unbounded.
inline constexpr JournalMode kJournalModes[] = {{"delete", false}, {"persist", false},
                                                {"off", true},     {"truncate", false},
                                                {"memory", true},  {"wal", true}};

// Returns the element of kJournalModes that the argument of the pragma selects, or null.
const JournalMode* FindJournalMode(const char* prefix);

// Answers the pragmas whose modes would bypass the commit hook or the rollback journal:
// journal_mode WAL, OFF and MEMORY, and locking_mode EXCLUSIVE. Applications set them at start-up
// and check the reply, so the mode is reported as set, while the pager keeps its own.
class PragmaFilter {
 public:
  // Handles SQLITE_FCNTL_PRAGMA.
  int HandlePragma(char** arguments);
  // From now on, setting the size of SQLite's page cache succeeds and does nothing.
  void IgnoreCacheSize() { ignores_cache_size_ = true; }

 private:
  bool ignores_cache_size_ = false;
  // Null while the pager's mode is the one to report.
  const char* reported_journal_mode_ = nullptr;
  const char* reported_locking_mode_ = nullptr;
};

}  // namespace coldpage
