#pragma once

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

  // VACUUM attaches a temporary database, which no other statement may do.
  void SetVacuumRunning(bool is_running) { is_vacuum_running_ = is_running; }
  // Returns whether SQL has changed a setting or made a temporary object.
  bool HasSessionState() const { return has_session_state_; }
  // Makes changes(), total_changes() and last_insert_rowid() return zero, as on a new connection.
  void ResetCounters();
  // Returns and clears the reason for the last refusal.
  std::string TakeDenialReason() { return std::exchange(denial_reason_, {}); }

 private:
  int Authorize(int action, const char* first, const char* second, const char* schema_name);
  int AuthorizePragma(const char* name, const char* argument);
  int Deny(std::string reason);
  int64_t GetTotalChanges() const;

  sqlite3* connection_ = nullptr;
  int64_t earlier_change_count_ = 0;
  bool is_vacuum_running_ = false;
  bool has_session_state_ = false;
  std::string denial_reason_;
};

}  // namespace coldpage
