#pragma once

#include <optional>
#include <unordered_map>

#include "db/base/database.h"
#include "execution/sql_limits.h"
#include "execution/statement_actions.h"
#include "server/sessions/row_counter.h"
#include "util/sqlite_api.h"
#include "vfs/checks/schema_cache.h"

namespace coldpage {

struct PreparedStatement {
  StatementHandle handle;  // Null if the text holds no statement.
  StatementActions actions;
  RowCountPlan row_count_plan;
  StatementTables tables;  // Only for tokens that are limited to tables.
  bool begins_read_only_transaction = false;
  bool is_dml = false;  // INSERT, REPLACE, UPDATE or DELETE.
  bool is_cacheable = false;
  std::string columns_json;
  int columns_prepare_count = -1;  // SQLITE_STMTSTATUS_REPREPARE when the columns were encoded.
};

// The prepared statements of one connection and one schema, by their text. Not thread-safe.
//
// SQLite's own recompilation after a schema change does not equal a new prepare: the attempt that
// detects the change resets changes(), and a statement that opens no table never detects it.
class StatementCache {
 public:
  // The result is null, or valid until the next call of FindStatement or AddStatement.
  PreparedStatement* FindStatement(const std::string& sql);
  void AddStatement(const std::string& sql, PreparedStatement statement);

  // Invalidates the statements if `version` may have another schema than that of the last call.
  void SelectVersion(const DatabaseVersion& version);
  // The statements are finalized by the next FindStatement, so one of them can be running.
  void InvalidateStatements() { is_invalid_ = true; }

 private:
  struct Entry {
    PreparedStatement statement;
    uint64_t last_use_number = 0;
  };

  std::unordered_map<std::string, Entry> entries_;
  uint64_t use_count_ = 0;
  bool is_invalid_ = false;
  std::optional<uint64_t> state_id_;
  std::optional<SchemaId> schema_id_;
};

}  // namespace coldpage
