#include "server/query/child_row_guard.h"

#include <algorithm>

#include "execution/table_queries.h"
#include "sql/tokenizer.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

uint64_t HashFunctionArgument(sqlite3_value* value, uint64_t seed) {
  const int type = sqlite3_value_type(value);
  if (type == SQLITE_NULL) return HashPushedValue({}, seed);
  if (type == SQLITE_INTEGER) return HashPushedValue(int64_t{sqlite3_value_int64(value)}, seed);
  if (type == SQLITE_FLOAT) return HashPushedValue(sqlite3_value_double(value), seed);
  const void* const data =
      type == SQLITE_TEXT ? sqlite3_value_text(value) : sqlite3_value_blob(value);
  std::string bytes;
  if (data != nullptr) bytes.assign(static_cast<const char*>(data), sqlite3_value_bytes(value));
  return HashPushedValue(
      type == SQLITE_TEXT ? SqlValue(std::move(bytes)) : SqlValue(Blob{std::move(bytes)}), seed);
}

}  // namespace

std::optional<uint64_t> ChildRowGuard::HashRowKey(const PushedChange& change) const {
  const auto key = table_keys_.find(change.table_name);
  if (key == table_keys_.end()) return std::nullopt;
  const auto& values = change.kind == PushedChange::Kind::kInsert ? change.values : change.key;
  uint64_t hash = HashPushedValue(change.table_name, 0);
  for (const auto& column : *key->second) {
    const auto value = values.find(column.first);
    if (value == values.end()) return std::nullopt;
    hash = HashPushedValue(*value->second, hash);
  }
  return hash;
}

std::span<const size_t> ChildRowGuard::FindLaterChanges(std::optional<uint64_t> key_hash) const {
  const auto row = key_hash ? row_changes_.find(*key_hash) : row_changes_.end();
  if (row == row_changes_.end()) return {};
  return {std::ranges::upper_bound(row->second, running_index_), row->second.end()};
}

void ChildRowGuard::ParseChanges() {
  changes_.resize(statements_.size());
  for (size_t index = 0; index < changes_.size(); ++index) {
    const auto& change = changes_[index] = ParsePushedChange(statements_[index]);
    if (change && !change->key.empty()) table_keys_.emplace(change->table_name, &change->key);
  }
  for (size_t index = 0; index < changes_.size(); ++index) {
    const std::optional<PushedChange>& change = changes_[index];
    if (!change) continue;
    table_changes_[{change->table_name, change->kind}].insert(index);
    if (const auto key_hash = HashRowKey(*change)) row_changes_[*key_hash].push_back(index);
  }
}

Status ChildRowGuard::CreateTriggers(sqlite3* connection, const PushedWrites& pushed) {
  ASSIGN_OR_RETURN(keys_, ListKeysWithActions(connection, pushed));
  if (keys_.empty()) return {};
  if (changes_.empty()) {
    ParseChanges();
    if (sqlite3_create_function(connection, "coldpage_keeps_child", -1, SQLITE_UTF8, this,
                                EvaluateChild, nullptr, nullptr) != SQLITE_OK) {
      return {StatusCode::kIoError, sqlite3_errmsg(connection)};
    }
  }
  for (size_t index = 0; index < keys_.size(); ++index) {
    RETURN_IF_ERROR(CreateTrigger(connection, keys_[index], index));
  }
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
    is_child += fmt::format(" AND old.{} NOTNULL", name);
    is_parent +=
        fmt::format(" AND parent.{} = old.{}", QuoteIdentifier(key.parent_columns[index]), name);
  }
  if (const auto primary_key = table_keys_.find(key.child_table_name);
      primary_key != table_keys_.end()) {
    for (const auto& column : *primary_key->second) {
      arguments += ", old." + QuoteIdentifier(column.first);
    }
  }
  // SQLite fires temporary triggers first, and runs an action after it has deleted the parent.
  const std::string sql = fmt::format(
      "CREATE TEMP TRIGGER coldpage_push_{} BEFORE {} ON main.{} BEGIN SELECT RAISE(IGNORE) WHERE "
      "coldpage_keeps_child({}){} AND NOT EXISTS (SELECT 1 FROM main.{} AS parent WHERE {}); END",
      trigger_count_, event, QuoteIdentifier(key.child_table_name), arguments, is_child,
      QuoteIdentifier(key.parent_table_name), is_parent);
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

bool ChildRowGuard::KeepsChild(const KeyWithAction& key, std::span<sqlite3_value*> values) const {
  const std::optional<PushedChange>& change = changes_[running_index_];
  const size_t column_count = key.child_columns.size();
  if (!change || change->kind != PushedChange::Kind::kDelete || values.size() < column_count) {
    return false;
  }
  const std::span<sqlite3_value*> primary_key = values.subspan(column_count);
  if (change->table_name == key.child_table_name &&
      std::ranges::equal(primary_key, change->key, [](sqlite3_value* value, const auto& column) {
        return HashFunctionArgument(value, 0) == HashPushedValue(*column.second, 0);
      })) {
    return false;  // The statement's own row.
  }
  return InsertsParent(key, *change, values.first(column_count)) || AssignsParent(key, primary_key);
}

bool ChildRowGuard::InsertsParent(const KeyWithAction& key, const PushedChange& deletion,
                                  std::span<sqlite3_value*> foreign_key) const {
  const std::span<const size_t> later = FindLaterChanges(HashRowKey(deletion));
  if (deletion.table_name != key.parent_table_name || later.empty()) return false;
  const std::optional<PushedChange>& insert = changes_[later.front()];
  if (!insert || insert->kind != PushedChange::Kind::kInsert) return false;
  // A replica that has run the action sends some of its writes directly after the DELETE.
  const auto actions =
      table_changes_.find({key.child_table_name, key.deletes_child ? PushedChange::Kind::kDelete
                                                                   : PushedChange::Kind::kUpdate});
  if (actions != table_changes_.end()) {
    const auto next = actions->second.upper_bound(running_index_);
    if (next != actions->second.end() && *next < later.front()) return false;
  }
  // An upsert can have changed the referenced values. The commit then refuses any orphan.
  if (key.has_update_action) return true;
  for (size_t index = 0; index < foreign_key.size(); ++index) {
    const auto value = insert->values.find(key.parent_columns[index]);
    if (value != insert->values.end() && !deletion.key.contains(value->first) &&
        HashPushedValue(*value->second, 0) != HashFunctionArgument(foreign_key[index], 0)) {
      return false;
    }
  }
  return true;
}

bool ChildRowGuard::AssignsParent(const KeyWithAction& key,
                                  std::span<sqlite3_value*> primary_key) const {
  if (!key.deletes_child || primary_key.empty()) return false;
  uint64_t hash = HashPushedValue(key.child_table_name, 0);
  for (sqlite3_value* value : primary_key) hash = HashFunctionArgument(value, hash);
  for (const size_t index : FindLaterChanges(hash)) {
    const std::optional<PushedChange>& next = changes_[index];
    if (!next || next->kind != PushedChange::Kind::kUpdate) return false;
    for (const std::string& name : key.child_columns) {
      if (next->values.contains(name)) return true;
    }
  }
  return false;
}

void ChildRowGuard::EvaluateChild(sqlite3_context* context, int argument_count,
                                  sqlite3_value** arguments) {
  const auto& self = *static_cast<ChildRowGuard*>(sqlite3_user_data(context));
  const Status status = CatchExceptions([&] {
    // The batch's own SQL can call this function too.
    const std::span values(arguments, static_cast<size_t>(argument_count));
    const size_t key_index =
        values.empty() ? self.keys_.size() : static_cast<size_t>(sqlite3_value_int64(values[0]));
    sqlite3_result_int(context, int{key_index < self.keys_.size() &&
                                    self.KeepsChild(self.keys_[key_index], values.subspan(1))});
    return Status();
  });
  if (!status.ok()) sqlite3_result_error_nomem(context);
}

}  // namespace coldpage
