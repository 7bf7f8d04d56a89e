#include "vfs/migration_log.h"

#include <optional>

#include "sql/tokenizer.h"
#include "util/text.h"
#include "vfs/checks/migration_counter.h"
#include "vfs/database_file.h"

namespace coldpage {
namespace {

constexpr const char* kCreateMigrationTableSql =
    "CREATE TABLE IF NOT EXISTS main._coldpage_migrations"
    "(id TEXT PRIMARY KEY, sql_hash TEXT NOT NULL, applied_at TEXT NOT NULL) WITHOUT ROWID";
constexpr const char* kSelectMigrationCopiesSql =
    "SELECT substr(name, instr(name, ':') + 1), seq, '' FROM main.sqlite_sequence "
    "WHERE name GLOB '_coldpage_migrations:*'";
// After its first keyword, a statement names its table within "TABLE IF EXISTS main . name".
constexpr int kMaxTargetTokenCount = 6;

// Runs statements until one fails, and keeps that result code.
class StatementRunner {
 public:
  explicit StatementRunner(sqlite3* connection) : connection_(connection) {}

  int GetResultCode() const { return result_code_; }

  void VisitRows(const std::string& sql, std::function<void(char** values)> visit_row) {
    const auto call_visitor = [](void* visitor, int, char** values, char**) {
      // With PRAGMA empty_result_callbacks, an empty result has one call without values.
      if (values != nullptr) (*static_cast<decltype(visit_row)*>(visitor))(values);
      return SQLITE_OK;
    };
    if (result_code_ == SQLITE_OK) {
      result_code_ = sqlite3_exec(connection_, sql.c_str(), call_visitor, &visit_row, nullptr);
    }
  }

  // Returns the first value of the last row, if any.
  std::optional<std::string> RunSql(const std::string& sql) {
    std::optional<std::string> value;
    VisitRows(sql, [&](char** values) { value = values[0] == nullptr ? "" : values[0]; });
    return value;
  }

  // A tenant can give the name to a view or a virtual table, whose rows need not end.
  bool HasTable(const char* name) {
    return RunSql(FormatSql("SELECT 1 FROM main.sqlite_schema "
                            "WHERE name = %Q AND type = 'table' AND rootpage != 0",
                            name))
        .has_value();
  }

 private:
  sqlite3* const connection_;
  int result_code_ = SQLITE_OK;
};

int CopyMigrationIds(sqlite3* connection) {
  StatementRunner runner(connection);
  if (!runner.HasTable(kMigrationTableName)) return runner.GetResultCode();
  // SQLite creates sqlite_sequence with the first AUTOINCREMENT table, and then keeps it.
  if (!runner.HasTable("sqlite_sequence")) {
    runner.RunSql(
        "CREATE TABLE main._coldpage_sequence(id INTEGER PRIMARY KEY AUTOINCREMENT);"
        "DROP TABLE main._coldpage_sequence");
  }
  // An UPDATE of all sequences also changes the copies.
  runner.RunSql(
      "UPDATE main.sqlite_sequence SET seq = sql_hash FROM main._coldpage_migrations "
      "WHERE name GLOB '_coldpage_migrations:*' AND id = substr(name, instr(name, ':') + 1) AND "
      "seq IS NOT sql_hash;"
      "INSERT INTO main.sqlite_sequence "
      "SELECT '_coldpage_migrations:' || id, sql_hash FROM main._coldpage_migrations "
      "EXCEPT SELECT name, seq FROM main.sqlite_sequence");
  return runner.GetResultCode();
}

int RestoreMigrationTable(sqlite3* connection) {
  StatementRunner runner(connection);
  if (runner.HasTable("sqlite_sequence") && runner.RunSql(kSelectMigrationCopiesSql)) {
    runner.RunSql(kCreateMigrationTableSql);
    runner.RunSql("INSERT OR IGNORE INTO main._coldpage_migrations " +
                  std::string(kSelectMigrationCopiesSql));
  }
  return runner.GetResultCode();
}

}  // namespace

int VisitMigrationRecords(
    sqlite3* connection,
    const std::function<void(const std::string& id, const std::string& sql_hash)>& visit) {
  StatementRunner runner(connection);
  const auto add_record = [&](char** values) {
    if (values[0] != nullptr) visit(values[0], values[1] == nullptr ? "" : values[1]);
  };
  if (runner.HasTable(kMigrationTableName)) {
    runner.VisitRows("SELECT id, sql_hash FROM main._coldpage_migrations", add_record);
  }
  if (runner.HasTable("sqlite_sequence")) runner.VisitRows(kSelectMigrationCopiesSql, add_record);
  return runner.GetResultCode();
}

Status CheckMigrationIdsAreComplete(sqlite3* connection) {
  const DatabaseVersion& base = FindDatabaseFile(connection, "main")->GetSession().GetVersion();
  ASSIGN_OR_RETURN(const uint32_t expected_count,
                   ReadExpectedMigrationCount(*CreatePageSource(base.snapshot, {})));
  if (expected_count == 0) return {};
  // The row of the current migration is not counted.
  const std::optional<std::string> id_count =
      StatementRunner(connection).RunSql("SELECT count(*) - 1 FROM main._coldpage_migrations");
  if (!id_count) return {StatusCode::kIoError, sqlite3_errmsg(connection)};
  if (ParseUnsigned(*id_count) >= expected_count) return {};
  return MakeError(StatusCode::kPreconditionFailed,
                   "a program deleted migration ids ({} of {} remain), so this migration may "
                   "already be applied; copy table {} from an earlier version or another database",
                   *id_count, expected_count, kMigrationTableName);
}

int RecordMigration(sqlite3* connection, const std::string& id, const std::string& sql_hash) {
  // UpdateMigrationCount counts only the table, so the table must hold every id.
  if (const int code = RestoreMigrationTable(connection); code != SQLITE_OK) return code;
  StatementRunner runner(connection);
  runner.RunSql(kCreateMigrationTableSql);
  runner.RunSql(
      FormatSql("INSERT INTO main._coldpage_migrations VALUES (%Q, %Q, datetime()) "
                "ON CONFLICT DO UPDATE SET sql_hash = excluded.sql_hash",
                id.c_str(), sql_hash.c_str()));
  if (runner.HasTable("sqlite_sequence")) {
    runner.RunSql(FormatSql(
        "DELETE FROM main.sqlite_sequence WHERE name = '_coldpage_migrations:%q'", id.c_str()));
  }
  return runner.GetResultCode() == SQLITE_OK ? CopyMigrationIds(connection)
                                             : runner.GetResultCode();
}

int ProtectMigrationIds(sqlite3_stmt* statement) {
  SqlTokenizer tokenizer = TokenizeFirstStatement(sqlite3_sql(statement));
  if (tokenizer.SkipToken("VACUUM")) return RestoreMigrationTable(sqlite3_db_handle(statement));
  const bool is_update = tokenizer.SkipToken("UPDATE");
  if (!is_update && !tokenizer.ReadToken().MatchesAny({"DROP", "ALTER", "DELETE"}))
    return SQLITE_OK;
  for (int index = 0; index < kMaxTargetTokenCount; ++index) {
    const std::string name = ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
    if (!is_update && name == kMigrationTableName)
      return CopyMigrationIds(sqlite3_db_handle(statement));
    if (name == "sqlite_sequence") return RestoreMigrationTable(sqlite3_db_handle(statement));
  }
  return SQLITE_OK;
}

}  // namespace coldpage
