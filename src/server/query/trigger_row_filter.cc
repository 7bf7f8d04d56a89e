#include "server/query/trigger_row_filter.h"

#include "execution/table_queries.h"
#include "sql/tokenizer.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

// Returns an empty name unless a trigger can have made `change`, and would not just overwrite it.
std::string FindRepeatingTrigger(const PushedChange& change, const TableEffects& table) {
  if (change.kind == PushedChange::Kind::kInsert) return table.inserting_trigger_name;
  std::string trigger_name;
  for (const auto& [column_name, value] : change.values) {
    if (!table.assigned_columns.contains(column_name)) return "";
    const auto accumulated = table.accumulated_columns.find(column_name);
    if (accumulated != table.accumulated_columns.end()) trigger_name = accumulated->second;
  }
  return trigger_name;
}

bool DeletesInsertedRow(const BoundStatement& statement, const PushedChange& insert) {
  const std::optional<PushedChange> change = ParsePushedChange(statement);
  return change && change->kind == PushedChange::Kind::kDelete && !change->uses_rowid &&
         !change->HasNullKey() && insert.kind == PushedChange::Kind::kInsert &&
         change->table_name == insert.table_name &&
         std::ranges::all_of(change->key, [&](const auto& entry) {
           const auto inserted = insert.values.find(entry.first);
           return inserted != insert.values.end() && *inserted->second == *entry.second;
         });
}

SqlValue CopyFunctionArgument(sqlite3_value* value) {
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

}  // namespace

Status TriggerRowFilter::SelectChanges(sqlite3* connection, const PushEffects& effects,
                                       std::span<const BoundStatement> changes) {
  if (sqlite3_create_function(connection, "coldpage_record_written_row", -1, SQLITE_UTF8, this,
                              RecordWrittenRow, nullptr, nullptr) != SQLITE_OK) {
    return {StatusCode::kIoError, sqlite3_errmsg(connection)};
  }
  is_skipped_.resize(changes.size());
  for (size_t index = 0; index < changes.size(); ++index) {
    std::optional<PushedChange> change = ParsePushedChange(changes[index]);
    const auto table = change ? effects.tables.find(change->table_name) : effects.tables.end();
    if (!change || table == effects.tables.end()) continue;
    const std::string trigger_name = FindRepeatingTrigger(*change, table->second);
    if (!trigger_name.empty()) {
      is_skipped_[index] = true;
      RETURN_IF_ERROR(ExpectRow(connection, *std::move(change), trigger_name));
    } else if (index > 0 && table->second.distinguishes_replacement &&
               DeletesInsertedRow(changes[index - 1], *change)) {
      is_skipped_[index - 1] = true;
    }
  }
  return {};
}

Status TriggerRowFilter::ExpectRow(sqlite3* connection, PushedChange change,
                                   const std::string& trigger_name) {
  change.values.merge(change.key);
  std::string column_list;
  for (const auto& [name, value] : change.values) column_list += ", new." + QuoteIdentifier(name);
  const auto [entry, is_new] =
      watch_indexes_.try_emplace({change.table_name, column_list}, watched_columns_.size());
  const size_t watch_index = entry->second;
  if (is_new) {
    watched_columns_.push_back({change.table_name, trigger_name});
    for (const std::string_view event : {"INSERT", "UPDATE"}) {
      RETURN_IF_ERROR(QueryFirstColumn(
          connection,
          fmt::format("CREATE TEMP TRIGGER coldpage_row_{0}_{1} AFTER {1} ON main.{2} "
                      "BEGIN SELECT coldpage_record_written_row({0}{3}); END",
                      watch_index, event, QuoteIdentifier(change.table_name), column_list)));
    }
  }
  uint64_t hash = HashPushedValue(static_cast<int64_t>(watch_index), 0);
  for (const auto& [name, value] : change.values) hash = HashPushedValue(*value, hash);
  unwritten_rows_[hash] = watch_index;
  return {};
}

void TriggerRowFilter::RecordWrittenRow(sqlite3_context* context, int argument_count,
                                        sqlite3_value** arguments) {
  const Status status = CatchExceptions([&] {
    uint64_t hash = 0;
    for (sqlite3_value* const argument : std::span(arguments, argument_count)) {
      hash = HashPushedValue(CopyFunctionArgument(argument), hash);
    }
    static_cast<TriggerRowFilter*>(sqlite3_user_data(context))->unwritten_rows_.erase(hash);
    return Status();
  });
  if (!status.ok()) sqlite3_result_error_nomem(context);
}

Status TriggerRowFilter::CheckSkippedRowsAreWritten() const {
  if (unwritten_rows_.empty()) return {};
  const WatchedColumns& watched = watched_columns_[unwritten_rows_.begin()->second];
  return MakeError(StatusCode::kUnsupported,
                   "the push has a change of table {:?} that trigger {:?} can have made on the "
                   "replica, but the trigger writes other values on the database; skip the "
                   "trigger's changes with the client's option transform, and rewrite any others",
                   watched.table_name, watched.trigger_name);
}

}  // namespace coldpage
