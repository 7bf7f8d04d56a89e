#include "server/migration/external_history.h"

#include "util/text.h"

namespace coldpage {
namespace {

constexpr std::string_view kDrizzleHistoryTableName = "__drizzle_migrations";
constexpr std::string_view kSelectHistoryTablesSql = R"(
    SELECT DISTINCT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage != 0 AND name IN (
      '__drizzle_migrations', '_prisma_migrations', '_sqlx_migrations', 'schema_migrations',
      '__diesel_schema_migrations', 'atlas_schema_revisions', 'd1_migrations',
      'flyway_schema_history', 'goose_db_version', '_coldpage_migrations'))";
constexpr size_t kMinTimestampDigitCount = 12;

std::string GetHistoryColumnText(sqlite3_stmt* row, int column) {
  const auto* const text = reinterpret_cast<const char*>(sqlite3_column_text(row, column));
  return text == nullptr ? "" : text;
}

Result<std::vector<std::string>> ListHistoryTables(Connection& connection) {
  std::vector<std::string> names;
  RETURN_IF_ERROR(RunStatements(connection, kSelectHistoryTablesSql, [&](sqlite3_stmt* row) {
    names.push_back(GetHistoryColumnText(row, 0));
  }));
  return names;
}

// Returns the values by which a row of another tool can name `migration`.
std::vector<std::string> ListExternalIds(const DirectoryMigration& migration) {
  std::vector<std::string> ids = {migration.id + ".sql", migration.file_sha256,
                                  migration.journal_time};
  std::string number = ParseMigrationNumber(migration.id);
  if (number != migration.id) ids.push_back(migration.id);
  std::erase_if(number, std::not_fn(IsDigit));
  if (number.size() >= kMinTimestampDigitCount) ids.push_back(number);
  std::erase(ids, "");
  return ids;
}

// What a row of another tool states, apart from the values of ListExternalIds.
struct ExternalRow {
  bool is_reversed = false;  // Prisma, Flyway, sqlx and goose keep attempts that have no effect.
  std::optional<uint64_t> number;
  std::string time;  // Of the form of datetime(), or empty.
};

ExternalRow ParseExternalRow(sqlite3_stmt* statement) {
  ExternalRow row;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const char* const column_name = sqlite3_column_name(statement, column);
    const std::string_view name = column_name == nullptr ? "" : column_name;
    const std::string value = GetHistoryColumnText(statement, column);
    if (name == "rolled_back_at") row.is_reversed |= !value.empty();
    if (name == "success" || name == "is_applied") row.is_reversed |= value == "0";
    if (name == "version" || name == "version_id") row.number = ParseUnsigned(value);
    if (name == "tstamp" || name == "installed_on" || name == "run_on" || name == "executed_at") {
      row.time = value;
    }
  }
  return row;
}

// Returns the time of the database's first record, or an empty string. Requires its table.
Result<std::string> ReadFirstRecordTime(Connection& connection) {
  std::string time;
  RETURN_IF_ERROR(RunStatements(
      connection, "SELECT min(applied_at) FROM main._coldpage_migrations WHERE applied_at != ''",
      [&](sqlite3_stmt* row) { time = GetHistoryColumnText(row, 0); },
      {.omits_values_from_errors = true}));
  return time;
}

}  // namespace

Status CheckIsNotAppliedExternally(Connection& connection,
                                   std::span<const DirectoryMigration> migrations,
                                   const std::function<bool(size_t index)>& is_pending) {
  ASSIGN_OR_RETURN(std::vector<std::string> table_names, ListHistoryTables(connection));
  const bool has_record_table = std::erase(table_names, "_coldpage_migrations") != 0;
  if (table_names.empty()) return {};
  std::string first_record_time;
  if (has_record_table) {
    ASSIGN_OR_RETURN(first_record_time, ReadFirstRecordTime(connection));
  }
  // Two files can have the same hash, which then names the earlier one.
  std::map<std::string, size_t> indexes_by_id;
  std::map<uint64_t, size_t> indexes_by_number;
  for (size_t index = 0; index < migrations.size(); ++index) {
    for (const std::string& id : ListExternalIds(migrations[index])) {
      indexes_by_id.emplace(id, index);
    }
    if (const auto number = ParseUnsigned(ParseMigrationNumber(migrations[index].id))) {
      indexes_by_number.emplace(*number, index);
    }
  }
  for (const std::string& table_name : table_names) {
    std::optional<size_t> last_index;
    const auto add_match = [&](const auto& indexes, const auto& key) {
      const auto match = indexes.find(key);
      if (match == indexes.end() || !is_pending(match->second)) return;
      last_index = std::max(last_index.value_or(0), match->second);
    };
    const auto visit_row = [&](sqlite3_stmt* statement) {
      const ExternalRow row = ParseExternalRow(statement);
      if (row.is_reversed) return;
      for (int column = 0; column < sqlite3_column_count(statement); ++column) {
        add_match(indexes_by_id, GetHistoryColumnText(statement, column));
      }
      if (row.number && !first_record_time.empty() && row.time >= first_record_time) {
        add_match(indexes_by_number, *row.number);
      }
    };
    RETURN_IF_ERROR(RunStatements(connection, "SELECT * FROM main." + table_name, visit_row,
                                  {.omits_values_from_errors = true}));
    if (!last_index) continue;
    return MakeError(StatusCode::kPreconditionFailed,
                     "table {0} shows that another tool has applied migration {1}; record it in "
                     "this database with --baseline {1}, and then use only one tool",
                     table_name, migrations[*last_index].id);
  }
  return {};
}

Status AddToDrizzleHistory(const DirectoryMigration& migration,
                           const MigrationTransaction& transaction) {
  if (migration.journal_time.empty()) return {};
  ASSIGN_OR_RETURN(const auto table_names, ListHistoryTables(transaction.connection));
  if (std::ranges::count(table_names, kDrizzleHistoryTableName) == 0) return {};
  return RunStatements(
      transaction.connection,
      FormatSql("INSERT INTO main.__drizzle_migrations(hash, created_at) VALUES (%Q, %Q)",
                migration.file_sha256.c_str(), migration.journal_time.c_str()),
      {},
      {.omits_values_from_errors = transaction.context.omits_values_from_errors,
       .sandbox = transaction.sandbox});
}

}  // namespace coldpage
