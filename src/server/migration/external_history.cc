#include "server/migration/external_history.h"

#include "util/text.h"

namespace coldpage {
namespace {

constexpr std::string_view kDrizzleHistoryTableName = "__drizzle_migrations";
constexpr std::string_view kSelectHistoryTablesSql = R"(
    SELECT DISTINCT name, name IN (
        '__drizzle_migrations', '_prisma_migrations', '_sqlx_migrations', 'schema_migrations',
        '__diesel_schema_migrations', 'atlas_schema_revisions', 'd1_migrations',
        'flyway_schema_history', 'goose_db_version')
    FROM main.sqlite_schema WHERE type = 'table' AND rootpage != 0
      AND (name = '_coldpage_migrations' OR sql LIKE '%hash text NOT NULL,%created_at numeric%'
        OR {}))";
// A table with a custom name can be a large one of the application.
constexpr int kMaxCustomHistoryRowCount = 10'000;
constexpr size_t kMinTimestampDigitCount = 12;

std::string GetHistoryColumnText(sqlite3_stmt* row, int column) {
  const auto* const text = reinterpret_cast<const char*>(sqlite3_column_text(row, column));
  return text == nullptr ? "" : text;
}

struct HistoryTable {
  std::string name;
  bool has_default_name = false;
};

Result<std::vector<HistoryTable>> ListHistoryTables(Connection& connection) {
  std::vector<HistoryTable> tables;
  RETURN_IF_ERROR(RunStatements(
      connection, fmt::format(kSelectHistoryTablesSql, kHistoryTableCondition),
      [&](sqlite3_stmt* row) {
        tables.push_back({GetHistoryColumnText(row, 0), sqlite3_column_int(row, 1) != 0});
      }));
  return tables;
}

Status VisitHistoryRows(Connection& connection, const HistoryTable& table,
                        const RowVisitor& visit_row) {
  const Status status =
      RunStatements(connection,
                    FormatSql("SELECT * FROM main.\"%w\" LIMIT %d", table.name.c_str(),
                              table.has_default_name ? -1 : kMaxCustomHistoryRowCount),
                    visit_row, {.omits_values_from_errors = true});
  // No tool's table needs a function or collation of the application.
  const bool is_of_application =
      !table.has_default_name && status.code() == StatusCode::kInvalidArgument;
  return is_of_application ? Status() : status;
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
  bool is_reversed = false;    // Prisma, Flyway, sqlx and goose keep attempts that have no effect.
  bool is_unfinished = false;  // An attempt that can have run some of its statements.
  std::optional<uint64_t> number;
  std::string time;  // Of the form of datetime(), or empty.
};

ExternalRow ParseExternalRow(sqlite3_stmt* statement) {
  ExternalRow row;
  std::optional<uint64_t> applied_count;
  std::optional<uint64_t> total_count;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const char* const column_name = sqlite3_column_name(statement, column);
    const std::string_view name = column_name == nullptr ? "" : column_name;
    const std::string value = GetHistoryColumnText(statement, column);
    if (name == "rolled_back_at") row.is_reversed |= !value.empty();
    if (name == "success" || name == "is_applied") row.is_reversed |= value == "0";
    if (name == "finished_at") row.is_unfinished |= value.empty();              // Prisma.
    if (name == "dirty") row.is_unfinished |= value == "1" || value == "true";  // golang-migrate.
    if (name == "applied") applied_count = ParseUnsigned(value);                // Atlas.
    if (name == "total") total_count = ParseUnsigned(value);
    if (name == "version" || name == "version_id") row.number = ParseUnsigned(value);
    if (name == "tstamp" || name == "installed_on" || name == "run_on" || name == "executed_at") {
      row.time = value;
    }
  }
  row.is_unfinished |= applied_count && applied_count < total_count;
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
  ASSIGN_OR_RETURN(std::vector<HistoryTable> tables, ListHistoryTables(connection));
  const bool has_record_table = std::erase_if(tables, [](const HistoryTable& table) {
                                  return table.name == "_coldpage_migrations";
                                }) != 0;
  if (tables.empty()) return {};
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
  for (const HistoryTable& table : tables) {
    std::map<size_t, bool> is_finished_by_index;
    const auto visit_row = [&](sqlite3_stmt* statement) {
      const ExternalRow row = ParseExternalRow(statement);
      if (row.is_reversed) return;
      const auto add_match = [&](const auto& indexes, const auto& key) {
        const auto match = indexes.find(key);
        if (match == indexes.end() || !is_pending(match->second)) return;
        is_finished_by_index[match->second] |= !row.is_unfinished;
      };
      for (int column = 0; column < sqlite3_column_count(statement); ++column) {
        add_match(indexes_by_id, GetHistoryColumnText(statement, column));
      }
      if (table.has_default_name && row.number && !first_record_time.empty() &&
          row.time >= first_record_time) {
        add_match(indexes_by_number, *row.number);
      }
    };
    RETURN_IF_ERROR(VisitHistoryRows(connection, table, visit_row));
    if (is_finished_by_index.empty()) continue;
    for (const auto& [index, is_finished] : is_finished_by_index) {
      if (is_finished) continue;
      return MakeError(StatusCode::kPreconditionFailed,
                       "table {} shows an unfinished attempt of migration {} by another tool; "
                       "finish it with that tool, or undo its statements and delete its row",
                       table.name, migrations[index].id);
    }
    const size_t last_index = is_finished_by_index.rbegin()->first;
    std::string caveat;
    for (size_t index = 0; index < last_index && caveat.empty(); ++index) {
      if (!is_pending(index) || is_finished_by_index.contains(index)) continue;
      caveat = fmt::format(
          ". That also records {}, which the table does not name, so first apply each earlier "
          "migration that the database lacks",
          migrations[index].id);
    }
    return MakeError(StatusCode::kPreconditionFailed,
                     "table {0} shows that another tool has applied migration {1}; record it in "
                     "this database with --baseline {1}, and then use only one tool{2}",
                     table.name, migrations[last_index].id, caveat);
  }
  return {};
}

Status AddToDrizzleHistory(const DirectoryMigration& migration,
                           const MigrationTransaction& transaction) {
  if (migration.journal_time.empty()) return {};
  ASSIGN_OR_RETURN(const auto tables, ListHistoryTables(transaction.connection));
  if (std::ranges::count(tables, kDrizzleHistoryTableName, &HistoryTable::name) == 0) return {};
  return RunStatements(
      transaction.connection,
      FormatSql("INSERT INTO main.__drizzle_migrations(hash, created_at) VALUES (%Q, %Q)",
                migration.file_sha256.c_str(), migration.journal_time.c_str()),
      {},
      {.omits_values_from_errors = transaction.context.omits_values_from_errors,
       .sandbox = transaction.sandbox});
}

}  // namespace coldpage
