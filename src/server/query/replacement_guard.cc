#include "server/query/replacement_guard.h"

namespace coldpage {
namespace {

// Returns whether the row of `deletion` can violate one of `unique_keys` together with `insert`.
// A key's expressions, and its columns that `insert` omits, count as equal.
Result<bool> ConflictsWithInsert(sqlite3* connection, const PushedChange& deletion,
                                 const PushedChange& insert,
                                 std::span<const UniqueKey> unique_keys) {
  RowQuery query(deletion.table_name, "deleted");
  query.AppendEqualities(deletion.key);
  query.sql += " AND (0";
  for (const UniqueKey& key : unique_keys) {
    query.sql += " OR 1";
    for (const UniqueKeyColumn& column : key) {
      const auto value = insert.values.find(column.name);
      if (value == insert.values.end()) continue;
      query.AppendEquality(column.name, *value->second);
      query.sql += " COLLATE " + QuoteIdentifier(column.collation);
    }
  }
  query.sql += ")";
  return query.HasRow(connection);
}

}  // namespace

Status ReplacementGuard::AnalyzeTables(sqlite3* connection,
                                       std::span<const TriggerDefinition> triggers,
                                       const PushedWrites& pushed) {
  tables_.clear();
  for (const TriggerDefinition& trigger : triggers) {
    if (!trigger.writes.empty() && pushed.deleted_tables.contains(trigger.table_name) &&
        pushed.inserted_tables.contains(trigger.table_name)) {
      tables_[trigger.table_name].trigger_events.insert(trigger.event);
    }
  }
  for (auto& [name, table] : tables_) {
    ASSIGN_OR_RETURN(table.unique_keys, ListUniqueKeys(connection, name));
    ASSIGN_OR_RETURN(const std::string rowid_column, FindRowidColumn(connection, name));
    table.has_rowid_key = !rowid_column.empty();
  }
  return {};
}

Status ReplacementGuard::BeginDelete(sqlite3* connection, const PushedChange& change,
                                     size_t index) {
  can_be_replaced_ = false;
  const WatchedTable& table = tables_.at(change.table_name);
  if (!table.trigger_events.contains(PushedChange::Kind::kDelete)) return {};
  const size_t key_count = table.unique_keys.size();
  const std::optional<size_t> insert_index = FindAdjacentInsert(statements_, index, key_count);
  if (!insert_index) return {};
  // Another client can have changed the values by which the row conflicted on the replica.
  can_be_replaced_ = IsReplacement(statements_, index, key_count);
  const std::optional<PushedChange> insert = ParsePushedChange(statements_[*insert_index]);
  if (can_be_replaced_ || !insert) return {};
  ASSIGN_OR_RETURN(can_be_replaced_,
                   ConflictsWithInsert(connection, change, *insert, table.unique_keys));
  return {};
}

Status ReplacementGuard::CheckChange(const PushedChange& change, size_t index,
                                     int64_t direct_row_count, int64_t indirect_row_count) {
  if (change.kind == PushedChange::Kind::kInsert) {
    if (upsert_index_ != index || indirect_row_count == 0) return {};
    const std::optional<PushedChange> deletion = ParsePushedChange(statements_[index - 1]);
    return MakeAmbiguousChangeError(deletion.value_or(change), "the table's INSERT triggers");
  }
  if (can_be_replaced_ && indirect_row_count > 0) {
    return MakeAmbiguousChangeError(change, "the table's DELETE triggers");
  }
  const WatchedTable& table = tables_.at(change.table_name);
  if (direct_row_count == 0 || !table.has_rowid_key ||
      !IsReplacement(statements_, index, /*unique_key_count=*/1)) {
    return {};
  }
  upsert_index_ = index + 1;
  if (!table.trigger_events.contains(PushedChange::Kind::kUpdate)) return {};
  return MakeAmbiguousChangeError(change, "the table's UPDATE triggers");
}

}  // namespace coldpage
