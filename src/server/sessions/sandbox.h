#pragma once

#include <set>

#include "execution/statement_actions.h"
#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// Confines the SQL of one SQLite connection to its own database, and notices the state that SQL
// leaves on the connection. It must outlive the connection's statements. Not thread-safe.
class Sandbox {
 public:
  Sandbox() = default;
  Sandbox(const Sandbox&) = delete;
  Sandbox& operator=(const Sandbox&) = delete;

  Status Install(sqlite3* connection);

  // VACUUM attaches a temporary database while it steps. An ATTACH statement is refused before
  // that, when it is prepared.
  void SetStepping(bool is_stepping) { is_stepping_ = is_stepping; }
  // While it is true, a pragma that changes a setting compiles to an empty statement.
  void SetIgnoresSettings(bool ignores_settings) { ignores_settings_ = ignores_settings; }
  // While it is true, ANALYZE and PRAGMA ignore_check_constraints are refused. See SqlLimits.
  void SetHasSqlLimits(bool has_sql_limits) { has_sql_limits_ = has_sql_limits; }
  // Returns whether SQL has left state on the connection that is not in PortableStreamState.
  bool HasSessionState() const { return has_session_state_; }
  // The stream's journal mode of the main schema, as an index of kJournalModes.
  size_t GetJournalModeIndex() const { return journal_mode_index_; }
  // The mode must be DELETE or an emulated one, and so must the current one.
  void SetJournalModeIndex(size_t index);
  // Returns whether SQL has prepared an ANALYZE, which PRAGMA optimize can do too.
  bool HasPreparedAnalyze() const { return has_prepared_analyze_; }
  // FTS5 keeps its options on the connection, even if their transaction is rolled back.
  bool MayHaveChangedFts5Config() const { return may_have_changed_fts5_config_; }
  // Lowers to `max_bytes` each larger cache_size that SQL has set since the last call. SQLite lets
  // a page cache and each sorter grow to that size, and fails if it cannot allocate it.
  void LimitCacheSizes(sqlite3* connection, int64_t max_bytes);
  // Makes SQLite load its schemas and connect each virtual table again, and returns a result code.
  // No write transaction may be open, because a virtual table can have unflushed changes.
  int ResetSchemas();
  // Returns the actions since the last call.
  StatementActions TakeActions() { return std::exchange(actions_, {}); }
  // Returns and clears the reason for the last refusal.
  std::string TakeDenialReason() { return std::exchange(denial_reason_, {}); }
  // Install makes it the authorizer. Code that replaces the authorizer must call it.
  int Authorize(int action, const char* first, const char* second, const char* schema_name,
                const char* trigger_name);

 private:
  int AuthorizeAction(int action, const char* first, const char* second, const char* schema_name,
                      const char* trigger_name);
  int AuthorizePragma(const char* name, const char* argument);
  int AuthorizeJournalMode(const char* argument);
  int Deny(std::string reason);

  sqlite3* connection_ = nullptr;
  StatementActions actions_;
  std::set<std::string> resized_schema_names_;
  size_t journal_mode_index_ = 0;
  bool is_stepping_ = false;
  bool ignores_settings_ = false;
  bool has_sql_limits_ = false;
  bool is_resetting_schemas_ = false;
  bool has_session_state_ = false;
  bool has_prepared_analyze_ = false;
  bool may_have_changed_fts5_config_ = false;
  std::string denial_reason_;
};

}  // namespace coldpage
