#include "server/query/child_row_guard.h"

#include <algorithm>

#include "execution/foreign_key_policy.h"
#include "execution/table_queries.h"
#include "sql/tokenizer.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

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

uint64_t HashRow(const std::string& table_name, std::span<const SqlValue> values) {
  uint64_t hash = HashPushedValue(table_name, 0);
  for (const SqlValue& value : values) hash = HashPushedValue(value, hash);
  return hash;
}

// Returns nullopt unless `change` names each of `column_names`.
std::optional<std::vector<SqlValue>> ReadRowKey(const PushedChange& change,
                                                const std::vector<std::string>& column_names) {
  const auto& columns = change.kind == PushedChange::Kind::kInsert ? change.values : change.key;
  std::vector<SqlValue> values;
  for (const std::string& name : column_names) {
    const auto column = columns.find(name);
    if (column == columns.end()) return std::nullopt;
    values.push_back(*column->second);
  }
  return values;
}

// Bound values get the affinity and collation of their columns, as those of a child row do.
Result<bool> HasParentRow(sqlite3* connection, const KeyWithAction& key,
                          std::span<const SqlValue> values) {
  std::string sql = fmt::format("SELECT 1 FROM main.{} AS parent WHERE 1",
                                QuoteIdentifier(key.parent_table_name));
  for (const std::string& name : key.parent_columns) {
    sql += " AND parent." + QuoteIdentifier(name) + " = ?";
  }
  sqlite3_stmt* statement = nullptr;
  int result_code = sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  for (int index = 0; const SqlValue& value : values) {
    if (result_code != SQLITE_OK) break;
    result_code = BindValue(statement, ++index, value, SQLITE_STATIC);
  }
  if (result_code == SQLITE_OK) result_code = sqlite3_step(statement);
  if (result_code == SQLITE_ROW || result_code == SQLITE_DONE) return result_code == SQLITE_ROW;
  return Status(StatusCode::kIoError, sqlite3_errmsg(connection));
}

// The push can have renamed the columns of one table in between.
bool IsSameForeignKey(const KeyWithAction& earlier, const KeyWithAction& later) {
  return earlier.parent_table_name == later.parent_table_name &&
         earlier.child_table_name == later.child_table_name &&
         (earlier.child_columns == later.child_columns ||
          earlier.parent_columns == later.parent_columns);
}

}  // namespace

void ChildRowGuard::IndexChanges() {
  row_changes_.clear();
  for (size_t index = 0; index < changes_.size(); ++index) {
    const std::optional<PushedChange>& change = changes_[index];
    if (!change) continue;
    const auto primary_key = primary_keys_.find(change->table_name);
    if (primary_key == primary_keys_.end() || primary_key->second.empty()) continue;
    const auto values = ReadRowKey(*change, primary_key->second);
    // Several rows can have the same key with a NULL.
    if (values && std::ranges::count(*values, SqlValue()) == 0) {
      row_changes_[HashRow(change->table_name, *values)].push_back(index);
    }
  }
}

std::span<const size_t> ChildRowGuard::FindRowChanges(const std::string& table_name,
                                                      std::span<const SqlValue> primary_key) const {
  const auto row = row_changes_.find(HashRow(table_name, primary_key));
  if (row == row_changes_.end()) return {};
  return {std::ranges::lower_bound(row->second, running_index_), row->second.end()};
}

Status ChildRowGuard::CreateTriggers(sqlite3* connection, const PushedWrites& pushed) {
  ASSIGN_OR_RETURN(auto keys, ListKeysWithActions(connection, pushed));
  keys_.clear();
  if (keys.empty()) return {};
  if (changes_.empty()) {
    for (const BoundStatement& statement : statements_) {
      changes_.push_back(ParsePushedChange(statement));
    }
    if (sqlite3_create_function(connection, "coldpage_record_action", -1, SQLITE_UTF8, this,
                                EvaluateChild, nullptr, nullptr) != SQLITE_OK) {
      return {StatusCode::kIoError, sqlite3_errmsg(connection)};
    }
  }
  const auto previous_primary_keys = primary_keys_;
  for (KeyWithAction& key : keys) {
    ASSIGN_OR_RETURN(primary_keys_[key.child_table_name],
                     ListPrimaryKeyColumns(connection, key.child_table_name));
    RETURN_IF_ERROR(CreateTrigger(connection, key, keys_.size()));
    keys_.push_back(std::make_shared<KeyWithAction>(std::move(key)));
  }
  if (primary_keys_ != previous_primary_keys) IndexChanges();
  return {};
}

Status ChildRowGuard::CreateTrigger(sqlite3* connection, const KeyWithAction& key,
                                    size_t key_index) {
  std::string event = key.deletes_child ? "DELETE" : "UPDATE OF ";
  std::string arguments = std::to_string(key_index);
  std::string is_child;
  std::string is_parent = "1";
  for (size_t index = 0; index < key.child_columns.size(); ++index) {
    const std::string name = QuoteIdentifier(key.child_columns[index]);
    if (!key.deletes_child) event += (index == 0 ? "" : ", ") + name;
    arguments += ", old." + name;
    is_child += fmt::format("old.{} NOTNULL AND ", name);
    is_parent +=
        fmt::format(" AND parent.{} = old.{}", QuoteIdentifier(key.parent_columns[index]), name);
  }
  for (const std::string& name : primary_keys_[key.child_table_name]) {
    arguments += ", old." + QuoteIdentifier(name);
  }
  // SQLite fires temporary triggers first, and runs an action after it has deleted the parent.
  const std::string sql = fmt::format(
      "CREATE TEMP TRIGGER coldpage_push_{} BEFORE {} ON main.{} WHEN {}NOT EXISTS (SELECT 1 FROM "
      "main.{} AS parent WHERE {}) BEGIN SELECT coldpage_record_action({}); END",
      trigger_count_, event, QuoteIdentifier(key.child_table_name), is_child,
      QuoteIdentifier(key.parent_table_name), is_parent, arguments);
  RETURN_IF_ERROR(QueryFirstColumn(connection, sql));
  ++trigger_count_;
  return {};
}

Status ChildRowGuard::DropTriggers(sqlite3* connection) {
  while (trigger_count_ > 0) {
    RETURN_IF_ERROR(QueryFirstColumn(
        connection, fmt::format("DROP TRIGGER temp.coldpage_push_{}", --trigger_count_)));
  }
  return {};
}

bool ChildRowGuard::DependsOnAction(const KeyWithAction& key,
                                    std::span<const size_t> indexes) const {
  if (!key.deletes_child) {
    // The action changes the primary key by which those changes select the row.
    const std::vector<std::string>& primary_key = primary_keys_.at(key.child_table_name);
    return !indexes.empty() &&
           std::ranges::find_first_of(primary_key, key.child_columns) != primary_key.end();
  }
  bool is_updated = false;
  for (const size_t index : indexes) {
    const PushedChange& change = *changes_[index];
    // An insert can be an upsert or a REPLACE, which fire other triggers than a cascade and INSERT.
    // An upsert also keeps the columns that the replica lacks.
    if (change.kind == PushedChange::Kind::kInsert &&
        (key.child_has_triggers || change.values.size() < key.child_table_column_count)) {
      return true;
    }
    // The cascade fires the DELETE triggers with the values from before the update.
    if (change.kind == PushedChange::Kind::kDelete && is_updated && key.child_has_triggers) {
      return true;
    }
    is_updated |= change.kind == PushedChange::Kind::kUpdate;
  }
  return false;
}

std::optional<std::vector<SqlValue>> ChildRowGuard::ComputeKeyWithoutAction(
    const KeyWithAction& key, std::span<const SqlValue> values) const {
  const size_t column_count = key.child_columns.size();
  const auto indexes = FindRowChanges(key.child_table_name, values.subspan(column_count));
  if (DependsOnAction(key, indexes)) return std::vector<SqlValue>();
  const std::span<const SqlValue> old_values = values.first(column_count);
  std::vector<SqlValue> key_values(old_values.begin(), old_values.end());
  std::set<size_t> assigned_columns;
  for (const size_t index : indexes) {
    const PushedChange& next = *changes_[index];
    if (next.kind != PushedChange::Kind::kUpdate) return std::nullopt;
    for (size_t column = 0; column < column_count; ++column) {
      const auto value = next.values.find(key.child_columns[column]);
      if (value == next.values.end()) continue;
      key_values[column] = *value->second;
      assigned_columns.insert(column);
    }
    if (!key.deletes_child && assigned_columns.size() == column_count) return std::nullopt;
  }
  if (std::ranges::count(key_values, SqlValue()) > 0) key_values.clear();
  return key_values;
}

void ChildRowGuard::HandleAction(size_t key_index, std::span<const SqlValue> values) {
  const KeyWithAction& key = *keys_[key_index];
  const std::optional<PushedChange>& change = changes_[running_index_];
  // A statement that the option transform has given another form is the program's own SQL.
  if (!change || change->kind != PushedChange::Kind::kDelete ||
      values.size() < key.child_columns.size()) {
    return;
  }
  if (auto parent_values = ComputeKeyWithoutAction(key, values)) {
    const uint64_t hash = HashRow(fmt::format("{} {}", running_index_, key_index), *parent_values);
    unconfirmed_actions_[hash] = {running_index_, keys_[key_index], std::move(*parent_values)};
  }
}

Result<bool> ChildRowGuard::IsAmbiguous(sqlite3* connection, const KeyWithAction& key,
                                        const UnconfirmedAction& action) const {
  if (action.parent_values.empty()) return true;
  // An update that arrives as DELETE and INSERT can have moved the children to other values. It has
  // also kept them for later changes, whose references are now violations that fail the commit.
  const bool can_move_children =
      key.has_update_action && changes_[action.change_index]->table_name == key.parent_table_name;
  if ((can_move_children || HasDeferredViolations(connection)) &&
      IsReplacement(statements_, action.change_index, /*unique_key_count=*/1)) {
    return true;
  }
  return HasParentRow(connection, key, action.parent_values);
}

Status ChildRowGuard::CheckActions(sqlite3* connection, const PushedWrites& pushed) const {
  if (unconfirmed_actions_.empty()) return {};
  ASSIGN_OR_RETURN(const auto keys, ListKeysWithActions(connection, pushed));
  for (const KeyWithAction& key : keys) {
    if (!HasTable(connection, {"main", key.parent_table_name})) continue;
    for (const auto& [hash, action] : unconfirmed_actions_) {
      if (!IsSameForeignKey(*action.key, key)) continue;
      ASSIGN_OR_RETURN(const bool is_ambiguous, IsAmbiguous(connection, key, action));
      if (!is_ambiguous) continue;
      return MakeAmbiguousDeleteError(
          *changes_[action.change_index],
          fmt::format("the ON DELETE action of table {:?}", key.child_table_name));
    }
  }
  return {};
}

void ChildRowGuard::EvaluateChild(sqlite3_context* context, int argument_count,
                                  sqlite3_value** arguments) {
  auto& self = *static_cast<ChildRowGuard*>(sqlite3_user_data(context));
  const Status status = CatchExceptions([&] {
    // The batch's own SQL can call this function too.
    const size_t key_index = argument_count == 0
                                 ? self.keys_.size()
                                 : static_cast<size_t>(sqlite3_value_int64(arguments[0]));
    std::vector<SqlValue> values;
    for (int index = 1; index < argument_count; ++index) {
      values.push_back(CopyFunctionArgument(arguments[index]));
    }
    if (key_index < self.keys_.size()) self.HandleAction(key_index, values);
    return Status();
  });
  if (!status.ok()) sqlite3_result_error_nomem(context);
}

}  // namespace coldpage
