#include "btree/table_layout.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "btree/page_source_connection.h"
#include "btree/pragma_reader.h"
#include "btree/record.h"
#include "sql/cpu_limit.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// In a file of a lower schema format, SQLite ignores the DESC of a key.
constexpr uint32_t kMinDescendingKeySchemaFormat = 4;

// Table options follow the last parenthesis.
bool IsStrictTable(std::string_view sql) {
  bool is_strict = false;
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    is_strict = !token.Matches(")") && (is_strict || token.Matches("STRICT"));
  }
  return is_strict;
}

// The rules of section 3.1 of SQLite's "Datatypes", in their order.
std::string_view GetAffinityName(const std::string& declared_type, bool is_strict) {
  const std::string type = ConvertToLowerCase(declared_type);
  const auto contains = [&](const char* part) { return type.find(part) != std::string::npos; };
  if (contains("int")) return "INTEGER";
  if (contains("char") || contains("clob") || contains("text")) return "TEXT";
  if (contains("blob") || type.empty() || (is_strict && type == "any")) return "BLOB";
  return contains("real") || contains("floa") || contains("doub") ? "REAL" : "NUMERIC";
}

// Lets SQLite read the default `expression` from a record that lacks its column. The value stays
// NULL if SQLite refuses to add the column, as it does for a default that is not constant.
Status EvaluateDefault(std::string_view affinity, const std::string& expression,
                       TextEncoding encoding, TableLayout::Column& column) {
  SqlTokenizer tokenizer(expression);
  const SqlToken first_token = tokenizer.ReadToken();  // A line comment can follow it.
  const bool is_one_token = first_token && !tokenizer.ReadToken();
  const std::string alteration =
      fmt::format("ALTER TABLE sample ADD COLUMN added {} DEFAULT {}", affinity,
                  is_one_token ? std::string(first_token.text) : "(" + expression + "\n)");
  // The result of a CAST between text and a blob depends on the encoding.
  const char* const encoding_pragma = encoding == TextEncoding::kUtf8 ? "PRAGMA encoding = 'UTF-8'"
                                      : encoding == TextEncoding::kUtf16Le
                                          ? "PRAGMA encoding = 'UTF-16le'"
                                          : "PRAGMA encoding = 'UTF-16be'";
  sqlite3* raw_connection = nullptr;
  int code = sqlite3_open_v2(":memory:", &raw_connection, SQLITE_OPEN_READWRITE, nullptr);
  const SqliteHandle connection(raw_connection);
  StatementHandle statement;
  for (const char* sql : {encoding_pragma, "CREATE TABLE sample AS SELECT 1", alteration.c_str(),
                          "SELECT added, CAST(added AS BLOB) FROM sample"}) {
    if (code != SQLITE_OK && code != SQLITE_DONE) break;
    sqlite3_stmt* raw_statement = nullptr;
    code = sqlite3_prepare_v2(raw_connection, sql, -1, &raw_statement, nullptr);
    statement.reset(raw_statement);
    if (code == SQLITE_OK) code = sqlite3_step(raw_statement);
  }
  if (code == SQLITE_ERROR) return {};
  if (code != SQLITE_ROW) {
    return MakeError(StatusCode::kUnavailable, "cannot evaluate the default of column {:?}: {}",
                     column.name, sqlite3_errstr(code));
  }
  const int type = sqlite3_column_type(statement.get(), 0);
  if (type == SQLITE_INTEGER) {
    column.default_value = Value::CreateInteger(sqlite3_column_int64(statement.get(), 0));
  } else if (type == SQLITE_FLOAT) {
    column.default_value = Value::CreateReal(sqlite3_column_double(statement.get(), 0));
  } else if (type != SQLITE_NULL) {
    const auto* const data = static_cast<const char*>(sqlite3_column_blob(statement.get(), 1));
    column.default_value.type = type == SQLITE_TEXT ? ValueType::kText : ValueType::kBlob;
    column.default_bytes = std::string_view(data, sqlite3_column_bytes(statement.get(), 1));
  }
  return {};
}

// Returns a connection whose schema has only `table`. Unlike CREATE TABLE, the load of a stored
// definition accepts an application's collations and functions, and executes none of its SQL.
Result<SqliteHandle> OpenConnectionWithTable(const SchemaEntry& table) {
  sqlite3* raw_connection = nullptr;
  int code = sqlite3_open_v2(":memory:", &raw_connection, SQLITE_OPEN_READWRITE, nullptr);
  SqliteHandle connection(raw_connection);
  const std::string sql = FormatSql(
      "CREATE TABLE placeholder(value); PRAGMA writable_schema=ON; UPDATE sqlite_schema SET name = "
      "%Q, tbl_name = %Q, sql = %Q; PRAGMA writable_schema=RESET",
      table.name.c_str(), table.table_name.c_str(), table.sql.c_str());
  if (code == SQLITE_OK)
    code = sqlite3_exec(raw_connection, sql.c_str(), nullptr, nullptr, nullptr);
  if (code == SQLITE_OK) return connection;
  return MakeError(StatusCode::kUnavailable, "cannot copy the definition of table {:?}: {}",
                   table.name, sqlite3_errstr(code));
}

template <typename Element>
bool StartsWith(const std::vector<Element>& elements, const std::vector<Element>& prefix) {
  return std::ranges::mismatch(prefix, elements).in1 == prefix.end();
}

}  // namespace

bool TableLayout::IsExtensionOf(const TableLayout& earlier) const {
  return is_without_rowid == earlier.is_without_rowid &&
         has_rowid_alias == earlier.has_rowid_alias && primary_key == earlier.primary_key &&
         StartsWith(columns, earlier.columns) &&
         StartsWith(record_column_indexes, earlier.record_column_indexes);
}

Status TableLayout::DecodeRecord(std::string_view record, int64_t rowid,
                                 std::vector<Value>& values) const {
  values.assign(columns.size(), Value::CreateNull());
  RecordReader reader(record);
  for (const size_t column_index : record_column_indexes) {
    const Column& column = columns[column_index];
    Value& value = values[column_index];
    if (reader.HasNext()) {
      value = reader.ReadNext();
    } else {
      value = column.default_value;
      value.bytes = column.default_bytes;
    }
    if (!value.IsExact() || reader.IsHeaderIncomplete()) {
      return MakeError(StatusCode::kCorrupt, "a record has a malformed column {:?}", column.name);
    }
    if (value.type == ValueType::kInteger && column.has_real_affinity) {
      value = Value::CreateReal(static_cast<double>(value.integer));
    } else if (value.type == ValueType::kReal && std::isnan(value.real)) {
      value = Value::CreateNull();
    }
  }
  if (has_rowid_alias) values[primary_key[0].column_index] = Value::CreateInteger(rowid);
  return {};
}

Result<TableLayout> TableLayoutParser::ParseLayout(const SchemaEntry& table) {
  Result<TableLayout> layout = TableLayout();
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(kMaxSchemaCpuTime, [&] { layout = QueryLayout(table); }));
  return layout;
}

Result<TableLayout> TableLayoutParser::QueryLayout(const SchemaEntry& table) {
  ASSIGN_OR_RETURN(const SqliteHandle connection, OpenConnectionWithTable(table));
  PragmaReader pragmas(connection.get());
  TableLayout layout;
  std::map<int, size_t> column_indexes_by_id;
  const bool is_strict = IsStrictTable(table.sql);
  // Its columns are cid, name, type, notnull, dflt_value, pk and hidden.
  for (const PragmaRow& row : pragmas.QueryRows("table_xinfo", table.name)) {
    if (row[6] == "2") continue;
    const size_t column_index = layout.columns.size();
    ASSIGN_OR_RETURN(layout.columns.emplace_back(),
                     MakeColumn(row[1], GetAffinityName(row[2], is_strict), row[4]));
    column_indexes_by_id[std::stoi(row[0])] = column_index;
    layout.record_column_indexes.push_back(column_index);
    if (row[5] != "0") layout.primary_key = {{column_index}};
  }
  // Every other primary key has an index.
  layout.has_rowid_alias = !layout.primary_key.empty();
  for (const PragmaRow& index : pragmas.QueryRows("index_list", table.name)) {
    if (index[3] != "pk") continue;
    layout.has_rowid_alias = false;
    layout.is_without_rowid = true;
    layout.primary_key.clear();
    std::vector<size_t> index_columns;
    // Its columns are seqno, cid, name, desc, coll and key. The rowid has the cid -1.
    for (const PragmaRow& row : pragmas.QueryRows("index_xinfo", index[1])) {
      const auto column = column_indexes_by_id.find(std::stoi(row[1]));
      if (column == column_indexes_by_id.end()) {
        layout.is_without_rowid = false;
        continue;
      }
      index_columns.push_back(column->second);
      if (row[5] == "1") {
        const bool is_descending =
            row[3] == "1" && header_.schema_format >= kMinDescendingKeySchemaFormat;
        layout.primary_key.push_back({column->second, ParseCollation(row[4]), is_descending});
      }
    }
    if (layout.is_without_rowid) layout.record_column_indexes = std::move(index_columns);
  }
  if (layout.columns.empty() || pragmas.HasFailed()) {
    return MakeError(StatusCode::kUnsupported, "SQLite cannot load the definition of table {:?}",
                     table.name);
  }
  return layout;
}

Result<TableLayout::Column> TableLayoutParser::MakeColumn(const std::string& name,
                                                          std::string_view affinity,
                                                          const std::string& default_expression) {
  TableLayout::Column column{name, affinity == "REAL", Value::CreateNull()};
  if (default_expression.empty()) return column;
  const std::pair key(affinity, default_expression);
  if (const auto known = columns_by_default_.find(key); known != columns_by_default_.end()) {
    column = known->second;
    column.name = name;
    return column;
  }
  RETURN_IF_ERROR(EvaluateDefault(affinity, default_expression, header_.encoding, column));
  return columns_by_default_[key] = std::move(column);
}

}  // namespace coldpage
