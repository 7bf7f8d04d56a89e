#include "explain/access_patterns.h"

#include <cmath>
#include <map>
#include <set>

#include "explain/schema_copy.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr char kRecorderModuleName[] = "coldpage_pattern_recorder";
// Bounds the work for a statement with thousands of OR terms or subqueries.
constexpr size_t kMaxPatternCount = 64;
constexpr int kLastColumnBit = 63;  // Of sqlite3_index_info::colUsed.

struct PatternRecorder {
  const std::vector<TableColumn>& columns;
  std::string declaration;
  std::vector<AccessPattern> patterns;
  std::set<std::string> read_column_names;  // Of any table.
};

struct RecorderTable : sqlite3_vtab {
  PatternRecorder* recorder = nullptr;
};

// Returns an empty text if no index can serve the operator.
std::string_view GetOperatorText(int operator_code) {
  static const std::map<int, std::string_view> texts = {
      {SQLITE_INDEX_CONSTRAINT_EQ, "="},      {SQLITE_INDEX_CONSTRAINT_IS, "IS"},
      {SQLITE_INDEX_CONSTRAINT_ISNULL, "IS"}, {SQLITE_INDEX_CONSTRAINT_LT, "<"},
      {SQLITE_INDEX_CONSTRAINT_LE, "<="},     {SQLITE_INDEX_CONSTRAINT_GT, ">"},
      {SQLITE_INDEX_CONSTRAINT_GE, ">="}};
  const auto found = texts.find(operator_code);
  return found == texts.end() ? "" : found->second;
}

// Returns an empty text if the constraint's value is known only at run time, a blob or infinite.
std::string FormatConstraintValue(sqlite3_index_info& info, int constraint_index) {
  if (info.aConstraint[constraint_index].op == SQLITE_INDEX_CONSTRAINT_ISNULL) return "NULL";
  sqlite3_value* value = nullptr;
  if (sqlite3_vtab_rhs_value(&info, constraint_index, &value) != SQLITE_OK) return "";
  const int type = sqlite3_value_type(value);
  if (type == SQLITE_BLOB || (type == SQLITE_FLOAT && std::isinf(sqlite3_value_double(value))))
    return "";
  const bool is_number = type == SQLITE_INTEGER || type == SQLITE_FLOAT;
  return FormatSql(is_number ? "%s" : "%Q", sqlite3_value_text(value));
}

AccessPattern ReadPattern(sqlite3_index_info& info, const PatternRecorder& recorder) {
  const std::vector<TableColumn>& columns = recorder.columns;
  AccessPattern pattern;
  for (int index = 0; index < info.nConstraint; ++index) {
    const auto& constraint = info.aConstraint[index];
    const std::string_view operator_text = GetOperatorText(constraint.op);
    if (constraint.usable == 0 || constraint.iColumn < 0 || operator_text.empty()) continue;
    const std::string value = FormatConstraintValue(info, index);
    pattern.constraints.push_back(
        {.term = {constraint.iColumn, ConvertToLowerCase(sqlite3_vtab_collation(&info, index))},
         .is_equality = operator_text == "=" || operator_text == "IS",
         .comparison = value.empty() ? "" : fmt::format("{} {}", operator_text, value)});
    // The planner offers other join orders only if this one depends on its constraints.
    info.aConstraintUsage[index].argvIndex = static_cast<int>(pattern.constraints.size());
  }
  for (int index = 0; index < info.nOrderBy && info.aOrderBy[index].iColumn >= 0; ++index) {
    const auto& term = info.aOrderBy[index];
    // SQLite can read an index backwards, so only the relative directions matter.
    pattern.ordering.push_back(
        {term.iColumn, columns[term.iColumn].collation, term.desc != info.aOrderBy[0].desc});
  }
  for (int index = 0; index < std::ssize(columns); ++index) {
    // The last bit stands for all further columns, which only their names tell apart.
    if ((info.colUsed >> std::min(index, kLastColumnBit) & 1) != 0 &&
        (index < kLastColumnBit || recorder.read_column_names.contains(columns[index].name))) {
      pattern.used_columns.push_back(index);
    }
  }
  return pattern;
}

int RecordPattern(sqlite3_vtab* table, sqlite3_index_info* info) try {
  PatternRecorder& recorder = *static_cast<RecorderTable*>(table)->recorder;
  if (recorder.patterns.size() < kMaxPatternCount) {
    recorder.patterns.push_back(ReadPattern(*info, recorder));
  }
  return SQLITE_OK;
} catch (const std::bad_alloc&) {
  return SQLITE_NOMEM;
}

int RecordColumnRead(void* recorder, int action, const char* /*table_name*/,
                     const char* column_name, const char* /*schema_name*/,
                     const char* /*view_name*/) try {
  if (action == SQLITE_READ)
    static_cast<PatternRecorder*>(recorder)->read_column_names.insert(column_name);
  return SQLITE_OK;
} catch (const std::bad_alloc&) {
  return SQLITE_DENY;
}

int ConnectRecorder(sqlite3* connection, void* context, int /*argument_count*/,
                    const char* const* /*arguments*/, sqlite3_vtab** table, char** /*error*/) {
  auto* recorder = static_cast<PatternRecorder*>(context);
  const int result_code = sqlite3_declare_vtab(connection, recorder->declaration.c_str());
  if (result_code != SQLITE_OK) return result_code;
  *table = new (std::nothrow) RecorderTable{{}, recorder};
  return *table == nullptr ? SQLITE_NOMEM : SQLITE_OK;
}

int DisconnectRecorder(sqlite3_vtab* table) {
  delete static_cast<RecorderTable*>(table);
  return SQLITE_OK;
}

// Statements on the table are only compiled, so it has no cursor methods.
const sqlite3_module kRecorderModule = {.xCreate = ConnectRecorder,
                                        .xConnect = ConnectRecorder,
                                        .xBestIndex = RecordPattern,
                                        .xDisconnect = DisconnectRecorder,
                                        .xDestroy = DisconnectRecorder};

std::string FormatDeclaration(const std::vector<TableColumn>& columns) {
  std::vector<std::string> definitions;
  definitions.reserve(columns.size());
  for (const TableColumn& column : columns) {
    definitions.push_back(
        fmt::format("{} {} COLLATE {}", QuoteIdentifier(column.name),
                    column.declared_type.empty() ? "" : QuoteIdentifier(column.declared_type),
                    QuoteIdentifier(column.collation)));
  }
  return fmt::format("CREATE TABLE recorder({})", fmt::join(definitions, ", "));
}

Status CompileWithRecorder(sqlite3* schema_copy, const std::string& table_name,
                           std::string_view sql) {
  const std::string name = QuoteIdentifier(table_name);
  RETURN_IF_ERROR(QueryTextRows(schema_copy, "DROP TABLE " + name));
  RETURN_IF_ERROR(QueryTextRows(
      schema_copy, fmt::format("CREATE VIRTUAL TABLE {} USING {}", name, kRecorderModuleName)));
  ExplainQueryPlan(schema_copy, sql);
  return {};
}

}  // namespace

Result<std::vector<TableColumn>> ListTableColumns(sqlite3* connection,
                                                  const std::string& table_name) {
  enum { kIndexOrigin = 3 };
  enum { kColumnName = 1, kColumnType = 2, kPrimaryKeyPosition = 5 };
  ASSIGN_OR_RETURN(const TextRows indexes, QueryPragmaRows(connection, "index_list", table_name));
  // A primary key without an index is the rowid.
  const bool is_rowid_key =
      std::ranges::none_of(indexes, [](const auto& index) { return index[kIndexOrigin] == "pk"; });
  ASSIGN_OR_RETURN(const TextRows rows, QueryPragmaRows(connection, "table_xinfo", table_name));
  std::vector<TableColumn> columns;
  for (const auto& row : rows) {
    const char* collation = nullptr;
    sqlite3_table_column_metadata(connection, "main", table_name.c_str(), row[kColumnName].c_str(),
                                  nullptr, &collation, nullptr, nullptr, nullptr);
    columns.push_back({row[kColumnName], row[kColumnType],
                       collation ? ConvertToLowerCase(collation) : "binary",
                       is_rowid_key && row[kPrimaryKeyPosition] != "0"});
  }
  return columns;
}

Result<std::vector<AccessPattern>> ListAccessPatterns(sqlite3* schema_copy,
                                                      const std::string& table_name,
                                                      const std::vector<TableColumn>& columns,
                                                      std::string_view sql) {
  PatternRecorder recorder{.columns = columns, .declaration = FormatDeclaration(columns)};
  RETURN_IF_ERROR(QueryTextRows(schema_copy, "BEGIN"));
  sqlite3_create_module(schema_copy, kRecorderModuleName, &kRecorderModule, &recorder);
  sqlite3_set_authorizer(schema_copy, RecordColumnRead, &recorder);
  const Status status = CompileWithRecorder(schema_copy, table_name, sql);
  sqlite3_set_authorizer(schema_copy, nullptr, nullptr);
  const Status rollback_status = QueryTextRows(schema_copy, "ROLLBACK").status();
  sqlite3_create_module(schema_copy, kRecorderModuleName, nullptr, nullptr);
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(rollback_status);
  return std::move(recorder.patterns);
}

}  // namespace coldpage
