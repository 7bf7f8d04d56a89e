#include "sqlite_compat/index_queries.h"

#include <set>

#include "sql/tokenizer.h"

namespace coldpage {

StatementHandle PrepareStatement(sqlite3* connection, const std::string& sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  return StatementHandle(statement);
}

Value GetResultValue(sqlite3_stmt* statement, int column, bool keeps_encoding) {
  const int type = sqlite3_column_type(statement, column);
  if (type == SQLITE_NULL) return Value::CreateNull();
  if (type == SQLITE_INTEGER) return Value::CreateInteger(sqlite3_column_int64(statement, column));
  if (type == SQLITE_FLOAT) return Value::CreateReal(sqlite3_column_double(statement, column));
  const void* data = type == SQLITE_TEXT && !keeps_encoding
                         ? sqlite3_column_text(statement, column)
                         : sqlite3_column_blob(statement, column);
  const std::string_view bytes(static_cast<const char*>(data),
                               data == nullptr ? 0 : sqlite3_column_bytes(statement, column));
  return type == SQLITE_TEXT ? Value::CreateText(bytes) : Value::CreateBlob(bytes);
}

Status MakeIndexError(sqlite3* connection, std::string_view operation, const ComputedIndex& index) {
  const int code = sqlite3_errcode(connection) & 0xff;
  StatusCode status_code = StatusCode::kLimitExceeded;
  if (code == SQLITE_IOERR) status_code = StatusCode::kIoError;
  if (code == SQLITE_ERROR || code == SQLITE_CONSTRAINT || code == SQLITE_CORRUPT) {
    status_code = StatusCode::kInvalidArgument;
  }
  return MakeError(status_code, "SQLite {} cannot {} index {:?}: {:?}", sqlite3_libversion(),
                   operation, index.name, std::string_view(sqlite3_errmsg(connection)));
}

std::string FindRowidName(std::string_view table_sql) {
  std::set<std::string> names = {"rowid", "_rowid_", "oid"};
  for (const DeclaredColumn& column : ParseDeclaredColumns(table_sql)) {
    names.erase(ConvertToLowerCase(column.name));
  }
  return names.empty() ? "" : *names.begin();
}

// NOT INDEXED has no effect on a WITHOUT ROWID table, whose primary key has no schema entry.
Result<std::string> ReadTableAccessPath(sqlite3* connection, std::span<const SchemaEntry> schema,
                                        const ComputedIndex& index) {
  enum { kName = 1, kOrigin = 3 };
  const SchemaEntry& table = schema[index.table_entry_index];
  const StatementHandle rows =
      PrepareStatement(connection, FormatSql("PRAGMA main.index_list(%Q)", table.name.c_str()));
  while (rows && sqlite3_step(rows.get()) == SQLITE_ROW) {
    const std::string_view name = GetResultValue(rows.get(), kName).bytes;
    if (GetResultValue(rows.get(), kOrigin).bytes == "pk" &&
        std::ranges::find(schema, name, &SchemaEntry::name) == schema.end()) {
      return "INDEXED BY " + QuoteIdentifier(name);
    }
  }
  if (!rows || sqlite3_reset(rows.get()) != SQLITE_OK) {
    return MakeIndexError(connection, "check", index);
  }
  return std::string("NOT INDEXED");
}

}  // namespace coldpage
