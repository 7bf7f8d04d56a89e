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
  trial_.emplace(connection, triggers);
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

Result<bool> ReplacementGuard::CanBeReplaced(sqlite3* connection, const PushedChange& change,
                                             size_t index) const {
  const WatchedTable& table = tables_.at(change.table_name);
  if (!table.trigger_events.contains(PushedChange::Kind::kDelete)) return false;
  const size_t key_count = table.unique_keys.size();
  const std::optional<size_t> insert_index = FindAdjacentInsert(statements_, index, key_count);
  if (!insert_index) return false;
  // Another client can have changed the values by which the row conflicted on the replica.
  if (IsReplacement(statements_, index, key_count)) return true;
  const std::optional<PushedChange> insert = ParsePushedChange(statements_[*insert_index]);
  if (!insert) return false;
  return ConflictsWithInsert(connection, change, *insert, table.unique_keys);
}

bool ReplacementGuard::CanBeUpsert(const WatchedTable& table, size_t index) const {
  return table.has_rowid_key && IsReplacement(statements_, index, /*unique_key_count=*/1);
}

Status ReplacementGuard::BeginDelete(sqlite3* connection, const PushedChange& change,
                                     size_t index) {
  has_equal_readings_ = false;
  ASSIGN_OR_RETURN(can_be_replaced_, CanBeReplaced(connection, change, index));
  const WatchedTable& table = tables_.at(change.table_name);
  const bool can_be_upsert = CanBeUpsert(table, index);
  if (!can_be_replaced_ && !can_be_upsert) return {};
  const size_t insert_index =
      FindAdjacentInsert(statements_, index, table.unique_keys.size()).value_or(index);
  std::vector<PushedChange> changes;
  for (const BoundStatement& statement : statements_.subspan(index, insert_index + 1 - index)) {
    std::optional<PushedChange> next = ParsePushedChange(statement);
    // Such a change fails, or is discarded, when its turn comes.
    if (!next || (next->key.empty() && next->values.empty())) return {};
    changes.push_back(std::move(*next));
  }
  ASSIGN_OR_RETURN(has_equal_readings_, trial_->CompareReadings(changes, can_be_upsert));
  if (sqlite3_get_autocommit(connection)) {
    return MakeAmbiguousChangeError(change, "the table's triggers");
  }
  return {};
}

Status ReplacementGuard::CheckChange(const PushedChange& change, size_t index,
                                     int64_t direct_row_count, int64_t indirect_row_count) {
  if (change.kind == PushedChange::Kind::kInsert) {
    if (upsert_index_ != index || indirect_row_count == 0) return {};
    const std::optional<PushedChange> deletion = ParsePushedChange(statements_[index - 1]);
    return MakeAmbiguousChangeError(deletion.value_or(change), "the table's INSERT triggers");
  }
  if (has_equal_readings_) return {};
  if (can_be_replaced_ && indirect_row_count > 0) {
    return MakeAmbiguousChangeError(change, "the table's DELETE triggers");
  }
  const WatchedTable& table = tables_.at(change.table_name);
  if (direct_row_count == 0 || !CanBeUpsert(table, index)) return {};
  upsert_index_ = index + 1;
  if (!table.trigger_events.contains(PushedChange::Kind::kUpdate)) return {};
  return MakeAmbiguousChangeError(change, "the table's UPDATE triggers");
}

}  // namespace coldpage
