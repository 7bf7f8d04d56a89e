#include "server/query/pushed_change.h"

#include <fmt/ranges.h>

#include <bit>
#include <cmath>

#include "sql/tokenizer.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kMaxDescribedValueBytes = 100;

class PushedChangeParser {
 public:
  explicit PushedChangeParser(const BoundStatement& statement)
      : tokenizer_(statement.sql), arguments_(statement.arguments) {}

  std::optional<PushedChange> ParseChange() && {
    bool is_valid = false;
    if (tokenizer_.SkipToken("INSERT")) {
      is_valid = tokenizer_.SkipToken("INTO") && ReadTableName() && ReadInsertedColumns();
    } else if (tokenizer_.SkipToken("UPDATE")) {
      change_.kind = PushedChange::Kind::kUpdate;
      is_valid = ReadTableName() && tokenizer_.SkipToken("SET") &&
                 (tokenizer_.PeekToken().Matches("WHERE") || ReadEqualities(",", change_.values)) &&
                 ReadKey();
    } else if (tokenizer_.SkipToken("DELETE")) {
      change_.kind = PushedChange::Kind::kDelete;
      is_valid = tokenizer_.SkipToken("FROM") && ReadTableName() && ReadKey();
    }
    if (!is_valid) return std::nullopt;
    if (!arguments_.empty()) {
      change_.has_unnamed_values = true;
      change_.values.clear();
      change_.key.clear();
    }
    return std::move(change_);
  }

 private:
  bool ReadTableName() {
    const SqlToken name = tokenizer_.ReadToken();
    change_.table_name = ConvertToLowerCase(name.GetUnquotedText());
    return name.kind == SqlTokenKind::kQuotedName;
  }

  // Gives the next argument to the column.
  bool ReadColumn(PushedChange::ColumnValues& columns) {
    const SqlToken name = tokenizer_.ReadToken();
    if (name.kind != SqlTokenKind::kQuotedName || arguments_.empty()) return false;
    columns[ConvertToLowerCase(name.GetUnquotedText())] = &arguments_.front();
    arguments_ = arguments_.subspan(1);
    return true;
  }

  bool ReadInsertedColumns() {
    if (!tokenizer_.SkipToken("(")) return false;
    const size_t argument_count = arguments_.size();
    if (!tokenizer_.PeekToken().Matches(")")) {
      do {
        if (!ReadColumn(change_.values)) return false;
      } while (tokenizer_.SkipToken(","));
    }
    if (!tokenizer_.SkipToken(")") || !tokenizer_.SkipToken("VALUES")) return false;
    change_.is_upsert = tokenizer_.GetRemainingText().find("ON CONFLICT") != std::string_view::npos;
    return arguments_.empty() || CountRowParameters() == argument_count;
  }

  // Reads "(?, ?, ...)". Returns 0 for any other text.
  size_t CountRowParameters() {
    if (!tokenizer_.SkipToken("(")) return 0;
    size_t parameter_count = 0;
    do {
      if (!tokenizer_.SkipToken("?")) return 0;
      ++parameter_count;
    } while (tokenizer_.SkipToken(","));
    return tokenizer_.SkipToken(")") ? parameter_count : 0;
  }

  bool ReadEqualities(std::string_view separator, PushedChange::ColumnValues& columns) {
    do {
      if (!ReadColumn(columns) || !SkipComparedParameter()) return false;
    } while (tokenizer_.SkipToken(separator));
    return true;
  }

  bool SkipComparedParameter() { return tokenizer_.SkipToken("=") && tokenizer_.SkipToken("?"); }

  bool ReadKey() {
    if (!tokenizer_.SkipToken("WHERE")) return false;
    change_.uses_rowid = tokenizer_.SkipToken("rowid");
    if (change_.uses_rowid && !arguments_.empty()) arguments_ = arguments_.subspan(1);
    return (change_.uses_rowid ? SkipComparedParameter() : ReadEqualities("AND", change_.key)) &&
           !tokenizer_.ReadToken();
  }

  SqlTokenizer tokenizer_;
  std::span<const SqlValue> arguments_;
  PushedChange change_;
};

std::string DescribePushedValue(const SqlValue& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return std::to_string(*integer);
  if (const auto* real = std::get_if<double>(&value)) return fmt::to_string(*real);
  if (const auto* text = std::get_if<std::string>(&value)) {
    return fmt::format("{:?}", text->substr(0, kMaxDescribedValueBytes));
  }
  const auto* blob = std::get_if<Blob>(&value);
  if (blob == nullptr) return "NULL";
  return fmt::format("x'{:02x}'", fmt::join(blob->bytes.substr(0, kMaxDescribedValueBytes), ""));
}

bool InsertsDeletedKey(const PushedChange& insert, const PushedChange& deletion) {
  return std::ranges::all_of(deletion.key, [&](const auto& column) {
    const auto value = insert.values.find(column.first);
    return value != insert.values.end() &&
           HashPushedValue(*value->second, 0) == HashPushedValue(*column.second, 0);
  });
}

std::optional<PushedChange> ParseTableChange(std::span<const BoundStatement> statements,
                                             size_t index, PushedChange::Kind kind,
                                             const std::string& table_name) {
  std::optional<PushedChange> change;
  if (index < statements.size()) change = ParsePushedChange(statements[index]);
  if (change && (change->kind != kind || change->table_name != table_name)) change.reset();
  return change;
}

}  // namespace

RowQuery::RowQuery(const std::string& table_name, std::string alias)
    : sql(fmt::format("SELECT 1 FROM main.{} AS {} WHERE 1", QuoteIdentifier(table_name), alias)),
      alias_(std::move(alias)) {}

void RowQuery::AppendEquality(const std::string& column_name, const SqlValue& value) {
  sql += fmt::format(" AND {}.{} = ?", alias_, QuoteIdentifier(column_name));
  arguments_.push_back(&value);
}

void RowQuery::AppendEqualities(const PushedChange::ColumnValues& columns) {
  for (const auto& [name, value] : columns) AppendEquality(name, *value);
}

void RowQuery::AppendIdentity(const std::string& column_name, const SqlValue& value) {
  sql += fmt::format(" AND {}.{} IS ? COLLATE BINARY", alias_, QuoteIdentifier(column_name));
  arguments_.push_back(&value);
}

Result<bool> RowQuery::HasRow(sqlite3* connection) const {
  return StepBoundSql(connection, sql, arguments_);
}

Result<bool> StepBoundSql(sqlite3* connection, const std::string& sql,
                          std::span<const SqlValue* const> arguments) {
  sqlite3_stmt* statement = nullptr;
  int result_code = sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  for (int index = 0; const SqlValue* const value : arguments) {
    if (result_code != SQLITE_OK) break;
    result_code = BindValue(statement, ++index, *value, SQLITE_STATIC);
  }
  if (result_code == SQLITE_OK) result_code = sqlite3_step(statement);
  if (result_code == SQLITE_ROW || result_code == SQLITE_DONE) return result_code == SQLITE_ROW;
  return Status(StatusCode::kIoError, sqlite3_errmsg(connection));
}

bool PushedChange::HasNullKey() const {
  return std::ranges::any_of(
      key, [](const auto& entry) { return std::holds_alternative<std::monostate>(*entry.second); });
}

bool PushedChange::AssignsKey() const {
  return std::ranges::any_of(key, [this](const auto& entry) {
    const auto assigned = values.find(entry.first);
    return assigned != values.end() && *assigned->second == *entry.second;
  });
}

bool PushedChange::AssignsOnlyKey() const {
  return AssignsKey() && values.size() == key.size() &&
         std::ranges::all_of(key,
                             [this](const auto& entry) { return values.contains(entry.first); });
}

std::optional<PushedChange> ParsePushedChange(const BoundStatement& statement) {
  return PushedChangeParser(statement).ParseChange();
}

std::optional<size_t> FindAdjacentInsert(std::span<const BoundStatement> statements, size_t index,
                                         size_t max_delete_count) {
  const std::optional<PushedChange> first = ParsePushedChange(statements[index]);
  if (!first || first->kind != PushedChange::Kind::kDelete) return std::nullopt;
  size_t insert_index = index + 1;
  while (insert_index < index + max_delete_count &&
         ParseTableChange(statements, insert_index, first->kind, first->table_name)) {
    ++insert_index;
  }
  if (!ParseTableChange(statements, insert_index, PushedChange::Kind::kInsert, first->table_name)) {
    return std::nullopt;
  }
  return insert_index;
}

bool IsReplacement(std::span<const BoundStatement> statements, size_t index,
                   size_t unique_key_count) {
  const std::optional<size_t> insert_index =
      FindAdjacentInsert(statements, index, unique_key_count);
  if (!insert_index) return false;
  const std::optional<PushedChange> insert = ParsePushedChange(statements[*insert_index]);
  if (!insert) return false;
  for (size_t distance = 1; distance <= std::min(unique_key_count, *insert_index); ++distance) {
    const auto deletion = ParseTableChange(statements, *insert_index - distance,
                                           PushedChange::Kind::kDelete, insert->table_name);
    if (!deletion) break;
    if (InsertsDeletedKey(*insert, *deletion)) return true;
  }
  return false;
}

Status MakeAmbiguousChangeError(const PushedChange& change, std::string_view effect) {
  const bool is_delete = change.kind == PushedChange::Kind::kDelete;
  std::vector<std::string> key;
  for (const auto& [name, value] : change.key) {
    key.push_back(fmt::format("{}={}", name, DescribePushedValue(*value)));
  }
  return MakeError(
      StatusCode::kUnsupported,
      "the push {} {} of table {:?} and {}, and the client does not send whether that has run {}; "
      "nothing is saved; {}",
      is_delete ? "deletes" : "writes",
      key.empty() ? "a row" : fmt::format("the row {}", fmt::join(key, ", ")), change.table_name,
      is_delete ? "reuses a deleted key or a child row, as REPLACE does too"
                : "reuses a removed parent key or its child row",
      effect, kCopyRowsRemedy);
}

SqlValue CopySqliteValue(sqlite3_value* value) {
  const int type = sqlite3_value_type(value);
  if (type == SQLITE_NULL) return {};
  if (type == SQLITE_INTEGER) return int64_t{sqlite3_value_int64(value)};
  if (type == SQLITE_FLOAT) return sqlite3_value_double(value);
  const void* const data =
      type == SQLITE_TEXT ? sqlite3_value_text(value) : sqlite3_value_blob(value);
  std::string bytes;
  if (data != nullptr) bytes.assign(static_cast<const char*>(data), sqlite3_value_bytes(value));
  return type == SQLITE_TEXT ? SqlValue(std::move(bytes)) : SqlValue(Blob{std::move(bytes)});
}

uint64_t HashPushedValue(const SqlValue& value, uint64_t seed) {
  std::string_view bytes;
  if (const auto* real = std::get_if<double>(&value)) {
    if (std::abs(*real) < 0x1p63 && std::trunc(*real) == *real) {
      return HashPushedValue(static_cast<int64_t>(*real), seed);
    }
    seed += std::bit_cast<uint64_t>(*real);
  }
  if (const auto* integer = std::get_if<int64_t>(&value)) seed += *integer;
  if (const auto* text = std::get_if<std::string>(&value)) bytes = *text;
  if (const auto* blob = std::get_if<Blob>(&value)) bytes = blob->bytes;
  const char type = static_cast<char>(value.index());
  return ComputeChecksum(bytes, ComputeChecksum({&type, 1}, seed));
}

}  // namespace coldpage
