#include "tools/bench/reference_database.h"

#include <sqlite3.h>

#include <algorithm>

namespace coldpage::bench {
namespace {

using PreparedStatement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

PreparedStatement PrepareStatement(sqlite3* connection, const std::string& sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  return {statement, sqlite3_finalize};
}

int FindParameterIndex(sqlite3_stmt* statement, const std::string& name) {
  for (const char* prefix : {"", ":", "@", "$"}) {
    const int index = sqlite3_bind_parameter_index(statement, (prefix + name).c_str());
    if (index != 0) return index;
  }
  return 0;
}

int BindValue(sqlite3_stmt* statement, int index, const SqlValue& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    return sqlite3_bind_int64(statement, index, *integer);
  }
  if (const auto* real = std::get_if<double>(&value)) {
    return sqlite3_bind_double(statement, index, *real);
  }
  if (const auto* text = std::get_if<std::string>(&value)) {
    return sqlite3_bind_text64(statement, index, text->data(), text->size(), nullptr, SQLITE_UTF8);
  }
  if (const auto* blob = std::get_if<BlobValue>(&value)) {
    return sqlite3_bind_blob64(statement, index, blob->bytes.data(), blob->bytes.size(), nullptr);
  }
  return sqlite3_bind_null(statement, index);
}

SqlValue GetColumnValue(sqlite3_stmt* statement, int index) {
  const int type = sqlite3_column_type(statement, index);
  if (type == SQLITE_NULL) return {};
  if (type == SQLITE_INTEGER) return int64_t{sqlite3_column_int64(statement, index)};
  if (type == SQLITE_FLOAT) return sqlite3_column_double(statement, index);
  const void* data = type == SQLITE_TEXT ? sqlite3_column_text(statement, index)
                                         : sqlite3_column_blob(statement, index);
  std::string bytes(std::string_view(static_cast<const char*>(data),
                                     static_cast<size_t>(sqlite3_column_bytes(statement, index))));
  if (type == SQLITE_BLOB) return BlobValue{std::move(bytes)};
  return bytes;
}

// Returns "CODE: message". Only the errors that SQL itself can cause have a code that a node
// shares.
std::string FormatError(sqlite3* connection) {
  static const std::map<int, std::string_view> kCodeNames = {
      {SQLITE_ERROR, "SQLITE_ERROR"},
      {SQLITE_CONSTRAINT, "SQLITE_CONSTRAINT"},
      {SQLITE_MISMATCH, "SQLITE_MISMATCH"},
      {SQLITE_TOOBIG, "SQLITE_TOOBIG"}};
  const auto name = kCodeNames.find(sqlite3_errcode(connection));
  return fmt::format("{}: {}", name == kCodeNames.end() ? "REFERENCE_ERROR" : name->second,
                     sqlite3_errmsg(connection));
}

}  // namespace

Result<ReferenceDatabase> ReferenceDatabase::Open(FileSource source) {
  auto file = std::make_shared<OverlayFile>(std::move(source));
  ASSIGN_OR_RETURN(SqliteConnection connection, OpenOverlayDatabase(*file));
  sqlite3_db_config(connection.get(), SQLITE_DBCONFIG_ENABLE_FKEY, 1, nullptr);  // As on a node.
  return ReferenceDatabase(std::move(file), std::move(connection));
}

Answer ReferenceDatabase::ExecuteRequest(const TraceRequest& request, bool should_commit) {
  Answer answer;
  // A single statement runs in autocommit mode, which VACUUM needs.
  const bool has_transaction = request.statements.size() > 1 || !should_commit;
  if (has_transaction) sqlite3_exec(connection_.get(), "BEGIN", nullptr, nullptr, nullptr);
  for (const Statement& statement : request.statements) {
    if (answer.error.empty()) ExecuteStatement(statement, answer);
  }
  if (has_transaction && should_commit && answer.error.empty() &&
      sqlite3_exec(connection_.get(), "COMMIT", nullptr, nullptr, nullptr) != SQLITE_OK) {
    answer.error = FormatError(connection_.get());
  }
  if (sqlite3_get_autocommit(connection_.get()) == 0) {
    sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
  }
  return answer;
}

void ReferenceDatabase::ExecuteStatement(const Statement& statement, Answer& answer) {
  sqlite3* connection = connection_.get();
  const PreparedStatement prepared = PrepareStatement(connection, statement.sql);
  int code = prepared ? SQLITE_OK : SQLITE_ERROR;
  int positional_count = 0;
  for (const auto& [name, value] : statement.arguments) {
    if (code != SQLITE_OK) break;
    const int index = name.empty() ? ++positional_count : FindParameterIndex(prepared.get(), name);
    code = BindValue(prepared.get(), index, value);
  }

  const int64_t previous_change_count = sqlite3_total_changes64(connection);
  StatementAnswer& result = answer.statements.emplace_back();
  while ((code == SQLITE_OK || code == SQLITE_ROW) &&
         (code = sqlite3_step(prepared.get())) == SQLITE_ROW) {
    std::vector<SqlValue> row(sqlite3_column_count(prepared.get()));
    for (int index = 0; index < std::ssize(row); ++index) {
      row[index] = GetColumnValue(prepared.get(), index);
    }
    result.AddRow(row);
  }
  if (code != SQLITE_DONE) {
    answer.error = FormatError(connection);
  } else if (sqlite3_total_changes64(connection) != previous_change_count) {
    // After any other statement, sqlite3_changes64 describes an earlier one.
    result.changed_row_count = sqlite3_changes64(connection);
  }
}

bool ReferenceDatabase::IsWrite(const TraceRequest& request) {
  return std::ranges::any_of(request.statements, [&](const Statement& statement) {
    const PreparedStatement prepared = PrepareStatement(connection_.get(), statement.sql);
    return !prepared || sqlite3_stmt_readonly(prepared.get()) == 0;
  });
}

TraceRequest ReferenceDatabase::BuildRowCountRequest() {
  const PreparedStatement listing =
      PrepareStatement(connection_.get(),
                       "SELECT printf('SELECT count(*) FROM \"%w\"', name) FROM pragma_table_list "
                       "WHERE schema = 'main' AND type = 'table'");
  TraceRequest request{.query_class = "row_counts"};
  while (sqlite3_step(listing.get()) == SQLITE_ROW) {
    request.statements.push_back({std::get<std::string>(GetColumnValue(listing.get(), 0))});
  }
  return request;
}

FileSource ReferenceDatabase::GetSource() const {
  return {file_->GetSize(), [file = file_](uint64_t offset, std::span<char> output) {
            return file->ReadBytes(offset, output);
          }};
}

}  // namespace coldpage::bench
