#include "server/query/replacement_trial.h"

#include <fmt/ranges.h>

#include "execution/table_queries.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

// Bounds the memory of a trial. A larger one counts as a difference.
constexpr size_t kMaxTrialRowCount = 10'000;

// NULL, 0 and an empty text mean that the event has not happened.
bool IsTimestampSet(const SqlValue& value) {
  return value != SqlValue() && value != SqlValue(int64_t{0}) && value != SqlValue(std::string());
}

}  // namespace

ReplacementTrial::Statement ReplacementTrial::MakeDelete(const PushedChange& deletion) {
  Statement statement{
      fmt::format("DELETE FROM main.{} WHERE 1", QuoteIdentifier(deletion.table_name))};
  for (const auto& [name, value] : deletion.key) {
    statement.sql += fmt::format(" AND {} = ?", QuoteIdentifier(name));
    statement.arguments.push_back(value);
  }
  return statement;
}

ReplacementTrial::Statement ReplacementTrial::MakeInsert(const PushedChange& insert,
                                                         std::string_view keyword) {
  Statement statement;
  std::vector<std::string> names;
  for (const auto& [name, value] : insert.values) {
    names.push_back(QuoteIdentifier(name));
    statement.arguments.push_back(value);
  }
  statement.sql =
      fmt::format("{} INTO main.{}({}) VALUES ({})", keyword, QuoteIdentifier(insert.table_name),
                  fmt::join(names, ", "), fmt::join(std::vector<char>(names.size(), '?'), ", "));
  return statement;
}

ReplacementTrial::Statement ReplacementTrial::MakeUpsert(
    const PushedChange& insert, const PushedChange::ColumnValues& assigned_columns) {
  Statement statement = MakeInsert(insert, "INSERT");
  std::vector<std::string> assignments;
  for (const auto& [name, value] : assigned_columns) {
    assignments.push_back(fmt::format("{0} = excluded.{0}", QuoteIdentifier(name)));
  }
  statement.sql += fmt::format(" ON CONFLICT DO UPDATE SET {}", fmt::join(assignments, ", "));
  return statement;
}

Result<std::vector<ReplacementTrial::Reading>> ReplacementTrial::ListReadings(
    std::span<const PushedChange> changes, bool can_be_upsert) const {
  const PushedChange& insert = changes.back();
  std::vector<Reading> readings(1);
  for (const PushedChange& deletion : changes.first(changes.size() - 1)) {
    readings.front().push_back(MakeDelete(deletion));
  }
  readings.front().push_back(MakeInsert(insert, "INSERT"));
  readings.push_back({MakeInsert(insert, "REPLACE")});
  if (!can_be_upsert) return readings;
  readings.push_back({MakeUpsert(insert, insert.values)});
  const bool has_column_trigger =
      std::ranges::any_of(triggers_, [&](const TriggerDefinition& trigger) {
        return trigger.table_name == insert.table_name && !trigger.event_columns.empty();
      });
  if (!has_column_trigger) return readings;
  // An upsert that assigns only the key and the changed columns fires the fewest of those triggers.
  PushedChange::ColumnValues changed_columns = changes.front().key;
  for (const auto& [name, value] : insert.values) {
    RowQuery query(insert.table_name, "existing");
    query.AppendEqualities(changes.front().key);
    query.AppendIdentity(name, *value);
    ASSIGN_OR_RETURN(const bool is_unchanged, query.HasRow(connection_));
    if (!is_unchanged) changed_columns.emplace(name, value);
  }
  readings.push_back({MakeUpsert(insert, changed_columns)});
  return readings;
}

void ReplacementTrial::RecordRow(void* trial, int /*operation*/, const char* /*schema_name*/,
                                 const char* table_name, sqlite3_int64 rowid) {
  auto& self = *static_cast<ReplacementTrial*>(trial);
  if (self.written_row_count_ == kMaxTrialRowCount) return;
  LogExceptions([&] {
    self.written_row_count_ +=
        self.written_rowids_[ConvertToLowerCase(table_name)].insert(rowid).second;
    ++self.recorded_change_count_;
  });
}

Result<bool> ReplacementTrial::RunReading(const Reading& reading) {
  const int64_t previous_change_count = sqlite3_total_changes64(connection_);
  recorded_change_count_ = 0;
  sqlite3_update_hook(connection_, RecordRow, this);
  const std::unique_ptr<sqlite3, void (*)(sqlite3*)> hook_remover(
      connection_, [](sqlite3* connection) { sqlite3_update_hook(connection, nullptr, nullptr); });
  for (const Statement& statement : reading) {
    Result<bool> result = StepBoundSql(connection_, statement.sql, statement.arguments);
    if (result.ok()) continue;
    if ((sqlite3_errcode(connection_) & 0xff) == SQLITE_CONSTRAINT) return false;
    return result;
  }
  return recorded_change_count_ == sqlite3_total_changes64(connection_) - previous_change_count;
}

// The sum does not depend on the rowids, which differ between the readings unless they are keys.
Result<uint64_t> ReplacementTrial::HashWrittenRows() {
  uint64_t sum = 0;
  for (const auto& [table_name, rowids] : written_rowids_) {
    if (!timestamp_columns_.contains(table_name)) {
      ASSIGN_OR_RETURN(timestamp_columns_[table_name],
                       ListTimestampColumns(connection_, triggers_, table_name));
    }
    const std::set<std::string>& timestamp_columns = timestamp_columns_[table_name];
    const uint64_t table_hash = HashPushedValue(table_name, 0);
    const std::string sql = fmt::format("SELECT * FROM main.{} WHERE _rowid_ IN ({})",
                                        QuoteIdentifier(table_name), fmt::join(rowids, ", "));
    RETURN_IF_ERROR(VisitQueryRows(connection_, sql, [&](sqlite3_stmt* row) {
      uint64_t hash = table_hash;
      for (int column = 0; column < sqlite3_column_count(row); ++column) {
        const char* const name = sqlite3_column_name(row, column);
        SqlValue value = CopySqliteValue(sqlite3_column_value(row, column));
        if (name != nullptr && IsTimestampSet(value) &&
            timestamp_columns.contains(ConvertToLowerCase(name))) {
          value = int64_t{1};
        }
        hash = HashPushedValue(value, hash);
      }
      sum += hash;
      return Status();
    }));
  }
  return sum;
}

Result<std::optional<uint64_t>> ReplacementTrial::TryReading(const Reading& reading) {
  RETURN_IF_ERROR(QueryFirstColumn(connection_, "SAVEPOINT coldpage_trial"));
  ASSIGN_OR_RETURN(const bool is_comparable, RunReading(reading));
  std::optional<uint64_t> hash;
  // RAISE(ROLLBACK) has ended the push's transaction too.
  if (sqlite3_get_autocommit(connection_)) return hash;
  if (is_comparable) {
    ASSIGN_OR_RETURN(hash, HashWrittenRows());
  }
  RETURN_IF_ERROR(QueryFirstColumn(connection_, "ROLLBACK TO coldpage_trial"));
  RETURN_IF_ERROR(QueryFirstColumn(connection_, "RELEASE coldpage_trial"));
  return hash;
}

Result<bool> ReplacementTrial::CompareReadings(std::span<const PushedChange> changes,
                                               bool can_be_upsert) {
  ASSIGN_OR_RETURN(const auto readings, ListReadings(changes, can_be_upsert));
  written_rowids_.clear();
  written_row_count_ = 0;
  // All hashes must cover the same rows. If a later reading writes further ones, so does a second
  // pass.
  for (int pass = 0; pass < 2; ++pass) {
    std::set<uint64_t> hashes;
    std::set<size_t> row_counts;
    for (const Reading& reading : readings) {
      ASSIGN_OR_RETURN(const std::optional<uint64_t> hash, TryReading(reading));
      if (!hash) return false;
      hashes.insert(*hash);
      row_counts.insert(written_row_count_);
    }
    if (row_counts.size() == 1) return hashes.size() == 1;
  }
  return false;
}

}  // namespace coldpage
