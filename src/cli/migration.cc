#include "cli/migration.h"

#include "cli/script.h"
#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(100);
// Rows are held back until the commit, so that a retry cannot print them twice.
constexpr uint64_t kMaxResultBytes = 64 * kMiB;

constexpr const char* kCreateTableSql =
    "CREATE TABLE IF NOT EXISTS main._coldpage_migrations"
    "(id TEXT PRIMARY KEY, sql_hash TEXT NOT NULL, applied_at TEXT NOT NULL) WITHOUT ROWID";

bool IsRetryable(StatusCode code) {
  return code == StatusCode::kBusy || code == StatusCode::kStaleSnapshot ||
         code == StatusCode::kFenced || code == StatusCode::kCommitUnknown ||
         code == StatusCode::kOverloaded;
}

std::string QuoteText(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> quoted(sqlite3_mprintf("%Q", text.c_str()),
                                                      sqlite3_free);
  return quoted.get();
}

// Accepts the values that SQLite does for a Boolean pragma.
bool ParsePragmaBoolean(const char* value) {
  const std::string text = ConvertToLowerCase(value);
  return text == "on" || text == "yes" || text == "true" || ParseUnsigned(text).value_or(0) != 0;
}

// Denies BEGIN and COMMIT. `context` is an int that receives each value of PRAGMA foreign_keys.
int AuthorizeMigration(void* context, int action, const char* name, const char* value,
                       const char* /*schema_name*/, const char* /*trigger_name*/) {
  if (action == SQLITE_PRAGMA && value != nullptr && sqlite3_stricmp(name, "foreign_keys") == 0) {
    *static_cast<int*>(context) = ParsePragmaBoolean(value) ? 1 : 0;
  }
  return action == SQLITE_TRANSACTION ? SQLITE_DENY : SQLITE_OK;
}

// One attempt, on a connection of its own, because a fenced connection stays fenced.
class MigrationAttempt {
 public:
  MigrationAttempt(Connection& connection, const Migration& migration)
      : connection_(connection),
        sql_(migration.sql),
        sql_hash_(fmt::format("{:016x}", ComputeChecksum(sql_))),
        id_(migration.id.empty() ? sql_hash_ : migration.id) {}

  Result<ItemOutcome> Run(bool takes_writer_lock, const RowVisitor& visit_row) {
    RETURN_IF_ERROR(
        RunStatements(connection_, "BEGIN", {}, {.takes_writer_lock = takes_writer_lock}));
    ASSIGN_OR_RETURN(const bool is_applied, IsApplied());
    if (is_applied) return ItemOutcome::kSkipped;

    sqlite3* handle = connection_.GetHandle();
    // SQLite ignores PRAGMA foreign_keys inside a transaction, so the SQL would have another effect
    // here than on one database.
    int enforces_foreign_keys = -1;  // A negative value leaves the setting unchanged.
    const auto apply_pragma = [&] {
      sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_FKEY, enforces_foreign_keys, nullptr);
    };
    sqlite3_set_authorizer(handle, AuthorizeMigration, &enforces_foreign_keys);
    const Status status =
        RunStatements(connection_, sql_, visit_row, {.finish_statement = apply_pragma});
    const bool is_denied = sqlite3_errcode(handle) == SQLITE_AUTH;
    sqlite3_set_authorizer(handle, nullptr, nullptr);
    if (is_denied) {
      return status.AddContext("the SQL runs as one transaction, and cannot have BEGIN or COMMIT");
    }
    RETURN_IF_ERROR(status);
    if (sqlite3_txn_state(handle, "main") == SQLITE_TXN_WRITE) RETURN_IF_ERROR(RecordId());
    return ItemOutcome::kDone;
  }

 private:
  Result<std::optional<std::string>> QueryText(const std::string& sql) {
    std::optional<std::string> text;
    RETURN_IF_ERROR(RunStatements(connection_, sql, [&](sqlite3_stmt* row) {
      text = reinterpret_cast<const char*>(sqlite3_column_text(row, 0));
    }));
    return text;
  }

  Result<bool> IsApplied() {
    ASSIGN_OR_RETURN(const auto table, QueryText("SELECT name FROM main.sqlite_schema "
                                                 "WHERE name = '_coldpage_migrations'"));
    if (!table) return false;
    ASSIGN_OR_RETURN(const auto recorded_hash,
                     QueryText("SELECT ifnull(sql_hash, '') FROM main._coldpage_migrations "
                               "WHERE id = " +
                               QuoteText(id_)));
    if (recorded_hash && recorded_hash != sql_hash_) {
      return MakeError(StatusCode::kAlreadyExists, "migration {} was applied with other SQL", id_);
    }
    return recorded_hash.has_value();
  }

  Status RecordId() {
    return RunStatements(
        connection_,
        fmt::format("{}; INSERT INTO main._coldpage_migrations VALUES ({}, '{}', datetime())",
                    kCreateTableSql, QuoteText(id_), sql_hash_));
  }

  Connection& connection_;
  const std::string& sql_;
  const std::string sql_hash_;
  const std::string id_;
};

Result<ItemOutcome> AttemptMigration(Engine& engine, const std::string& database_name,
                                     const Migration& migration, bool takes_writer_lock,
                                     RowPrinter& printer) {
  ASSIGN_OR_RETURN(const auto connection, Connection::Open(engine, database_name));
  std::vector<std::string> rows;
  uint64_t result_bytes = 0;
  const auto add_row = [&](sqlite3_stmt* statement) {
    if (result_bytes > kMaxResultBytes) return;
    rows.push_back(printer.FormatRow(statement, database_name));
    result_bytes += sizeof(std::string) + rows.back().size();
  };
  ItemOutcome outcome = ItemOutcome::kDone;
  RETURN_IF_ERROR(RunRequest(*connection, migration.sql, {}, [&]() -> Status {
    ASSIGN_OR_RETURN(outcome,
                     MigrationAttempt(*connection, migration).Run(takes_writer_lock, add_row));
    if (result_bytes <= kMaxResultBytes) return RunStatements(*connection, "COMMIT");
    return MakeError(StatusCode::kLimitExceeded, "the result exceeds {} bytes", kMaxResultBytes);
  }));
  for (const std::string& row : rows) printer.PrintRow(row);
  return outcome;
}

}  // namespace

Result<ItemOutcome> ApplyMigration(Engine& engine, LeasedEngine& leased_engine,
                                   const std::string& database_name, const Migration& migration,
                                   RowPrinter& printer) {
  Duration retry_delay = kFirstRetryDelay;
  Engine* attempt_engine = &engine;
  for (int attempt = 1;; ++attempt, retry_delay *= 2) {
    // The first attempt reads first, so that a query or a finished migration takes no ownership.
    Result<ItemOutcome> outcome =
        AttemptMigration(*attempt_engine, database_name, migration, attempt > 1, printer);
    if (attempt == kMaxAttemptCount || !IsRetryable(outcome.status().code())) return outcome;
    if (outcome.status().code() == StatusCode::kFenced) {
      ASSIGN_OR_RETURN(attempt_engine, leased_engine.GetEngine());
    }
    engine.GetRuntime().SleepFor(retry_delay);
  }
}

}  // namespace coldpage
