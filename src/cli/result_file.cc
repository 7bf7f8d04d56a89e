#include "cli/result_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <utility>

#include "server/jobs/job_item.h"
#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {
namespace {

int BindResultValue(sqlite3_stmt* statement, int index, const nlohmann::json& value) {
  if (value.is_number_integer()) return sqlite3_bind_int64(statement, index, value.get<int64_t>());
  if (value.is_number()) return sqlite3_bind_double(statement, index, value.get<double>());
  if (value.is_string()) {
    const auto& text = value.get_ref<const std::string&>();
    return sqlite3_bind_text64(statement, index, text.data(), text.size(), SQLITE_STATIC,
                               SQLITE_UTF8);
  }
  if (!value.is_binary()) return sqlite3_bind_null(statement, index);
  const std::vector<uint8_t>& bytes = value.get_binary();
  return bytes.empty()
             ? sqlite3_bind_zeroblob(statement, index, 0)
             : sqlite3_bind_blob64(statement, index, bytes.data(), bytes.size(), SQLITE_STATIC);
}

}  // namespace

Status ResultFile::Create(const std::string& path) {
  const MutexLock lock(mutex_);
  path_ = path;
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor < 0 && errno == EEXIST) {
    return MakeError(StatusCode::kAlreadyExists, "{} exists; remove it, or name a new file", path);
  }
  if (descriptor < 0) return MakeErrnoError("create " + path);
  close(descriptor);
  sqlite3* handle = nullptr;
  // SQLite gives some relative names another meaning, such as :memory:.
  const int result_code = sqlite3_open_v2(std::filesystem::absolute(path).c_str(), &handle,
                                          SQLITE_OPEN_READWRITE, nullptr);
  handle_.reset(handle);
  if (result_code != SQLITE_OK) return MakeSqliteError();
  column_names_ = {"_database"};
  return RunSql("PRAGMA synchronous = OFF; CREATE TABLE results(_database); BEGIN");
}

std::string ResultFile::FormatRow(sqlite3_stmt* statement, std::string_view database_name) const {
  return EncodedRows::EncodeRow(statement, database_name);
}

void ResultFile::AddRow(std::string_view row) {
  const MutexLock lock(mutex_);
  if (!error_.ok()) return;
  const Status status = InsertRow(row);
  const bool is_row_error = status.code() == StatusCode::kLimitExceeded;
  (is_row_error ? row_errors_[std::this_thread::get_id()] : error_) = status;
}

Status ResultFile::FlushRows() {
  const MutexLock lock(mutex_);
  if (error_.ok()) error_ = RunSql("COMMIT; BEGIN");
  const auto row_error = row_errors_.extract(std::this_thread::get_id());
  return error_.ok() && row_error ? row_error.mapped() : error_;
}

Status ResultFile::Close(bool keeps_empty_file) {
  const MutexLock lock(mutex_);
  if (inserts_.empty() && !keeps_empty_file) {
    return unlink(path_.c_str()) == 0 ? Status() : MakeErrnoError("delete " + path_);
  }
  RETURN_IF_ERROR(error_);
  // The last commit synchronizes the whole file.
  return RunSql("COMMIT; PRAGMA synchronous = FULL; PRAGMA user_version = 0");
}

Status ResultFile::RunSql(const std::string& sql) {
  const int result_code = sqlite3_exec(handle_.get(), sql.c_str(), nullptr, nullptr, nullptr);
  return result_code == SQLITE_OK ? Status() : MakeSqliteError();
}

Status ResultFile::MakeSqliteError() const {
  return MakeError(StatusCode::kIoError, "write {}: {}", path_, sqlite3_errmsg(handle_.get()));
}

// ALTER TABLE refuses the names rowid and oid, which a query can return.
Status ResultFile::AddColumn(const std::string& quoted_name) {
  return RunSql(
      fmt::format("PRAGMA writable_schema = ON; "
                  "UPDATE sqlite_schema SET sql = substr(sql, 1, length(sql) - 1) || ', {})'; "
                  "PRAGMA schema_version = {}; PRAGMA writable_schema = RESET",
                  boost::replace_all_copy(quoted_name, "'", "''"), column_names_.size()));
}

Result<sqlite3_stmt*> ResultFile::PrepareInsert(const std::vector<std::string>& names) {
  if (const auto insert = inserts_.find(names); insert != inserts_.end()) {
    return insert->second.get();
  }
  std::set<std::string> used_names;
  std::vector<std::string> columns;
  std::vector<std::string> new_columns;
  for (const std::string& name : names) {
    // SQLite renames a view's repeated columns in this way.
    std::string column = name;
    for (int suffix = 1; !used_names.insert(ConvertToLowerCase(column)).second; ++suffix) {
      column = fmt::format("{}:{}", name, suffix);
    }
    columns.push_back(QuoteIdentifier(column));
    if (!column_names_.contains(ConvertToLowerCase(column))) new_columns.push_back(column);
  }
  const int max_column_count = sqlite3_limit(handle_.get(), SQLITE_LIMIT_COLUMN, -1);
  if (std::cmp_greater(column_names_.size() + new_columns.size(), max_column_count)) {
    return MakeError(StatusCode::kLimitExceeded,
                     "{} cannot have more than {} columns; name those that the query returns",
                     path_, max_column_count);
  }
  for (const std::string& column : new_columns) {
    column_names_.insert(ConvertToLowerCase(column));
    RETURN_IF_ERROR(AddColumn(QuoteIdentifier(column)));
  }
  const std::string sql =
      fmt::format("INSERT INTO results({}) VALUES ({})", fmt::join(columns, ","),
                  fmt::join(std::string(columns.size(), '?'), ","));
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(handle_.get(), sql.c_str(), -1, &statement, nullptr);
  if (statement == nullptr) return MakeSqliteError();
  inserts_[names].reset(statement);
  return statement;
}

Status ResultFile::InsertRow(std::string_view row) {
  const auto fields = nlohmann::json::from_cbor(row);
  std::vector<std::string> names;
  for (const auto& field : fields) names.push_back(field.at(0));
  ASSIGN_OR_RETURN(sqlite3_stmt* const insert, PrepareInsert(names));
  int index = 0;
  for (const auto& field : fields) {
    if (BindResultValue(insert, ++index, field.at(1)) != SQLITE_OK) return MakeSqliteError();
  }
  sqlite3_step(insert);
  return sqlite3_reset(insert) == SQLITE_OK ? Status() : MakeSqliteError();
}

}  // namespace coldpage
