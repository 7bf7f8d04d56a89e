#include "server/query/push_triggers.h"

#include <algorithm>

#include "execution/table_queries.h"
#include "sql/tokenizer.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

// In the order of PushedChange::Kind.
constexpr std::array<const char*, 3> kWriteEvents = {"insert", "update", "delete"};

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

std::optional<uint64_t> RowWrite::FindValueHash(const std::string& column_name) const {
  const auto column = table->column_indexes.find(column_name);
  if (column == table->column_indexes.end()) return std::nullopt;
  return value_hashes[column->second];
}

bool RowWrite::HasValue(const std::string& column_name, const SqlValue& value) const {
  return FindValueHash(column_name) == HashPushedValue(value, 0);
}

bool RowWrite::HasValues(const PushedChange::ColumnValues& values) const {
  return std::ranges::all_of(
      values, [this](const auto& entry) { return HasValue(entry.first, *entry.second); });
}

bool RowWrite::HasTargetOf(const PushedChange& change) const {
  const bool is_upsert =
      change.kind == PushedChange::Kind::kInsert && kind == PushedChange::Kind::kUpdate;
  return (kind == change.kind || is_upsert) && table->name == change.table_name &&
         HasValues(change.key);
}

Status PushTriggers::CreateTriggers(sqlite3* connection, const PushEffects& effects) {
  if (!std::exchange(has_functions_, true) &&
      (sqlite3_create_function(connection, "coldpage_record_write", -1, SQLITE_UTF8, this,
                               RecordWrite, nullptr, nullptr) != SQLITE_OK ||
       sqlite3_create_function(connection, "coldpage_suppresses_action", 2, SQLITE_UTF8, this,
                               SuppressesAction, nullptr, nullptr) != SQLITE_OK)) {
    return {StatusCode::kIoError, sqlite3_errmsg(connection)};
  }
  for (const auto& [name, table] : effects.tables) {
    RETURN_IF_ERROR(WatchTable(connection, name, table));
  }
  // SQLite fires temporary triggers first. A child row that is ignored counts as a violation.
  std::set<std::tuple<std::string, std::string, bool>> actions;
  for (const KeyWithAction& key : effects.keys) {
    actions.emplace(key.parent_table_name, key.child_table_name, key.delete_action == "CASCADE");
  }
  for (const auto& [parent_name, child_name, is_cascade] : actions) {
    RETURN_IF_ERROR(CreateTrigger(
        connection, is_cascade ? "BEFORE DELETE" : "BEFORE UPDATE", child_name,
        FormatSql("SELECT RAISE(IGNORE) WHERE coldpage_suppresses_action(%Q, %d)",
                  parent_name.c_str(), int{is_cascade && parent_name == child_name})));
  }
  return {};
}

Status PushTriggers::WatchTable(sqlite3* connection, const std::string& name,
                                const TableEffects& effects) {
  // A view or a virtual table cannot have such a trigger.
  ASSIGN_OR_RETURN(
      const auto column_names,
      QueryFirstColumn(connection,
                       FormatSql("SELECT lower(c.name) FROM main.sqlite_schema AS t, "
                                 "pragma_table_info(t.name, 'main') AS c WHERE t.type = 'table' "
                                 "AND t.rootpage > 0 AND t.name = %Q COLLATE NOCASE",
                                 name.c_str())));
  if (column_names.empty() || name.starts_with("sqlite_")) return {};
  RowWrite::Table& table = tables_.emplace_back(RowWrite::Table{name});
  for (const std::string& column_name : column_names) {
    table.column_indexes.emplace(column_name, table.column_indexes.size());
  }
  for (size_t kind = 0; kind < kWriteEvents.size(); ++kind) {
    const std::string event = kWriteEvents[kind];
    if (!effects.events.contains(event)) continue;
    std::string body;
    for (const std::string& column_name : column_names) {
      body += fmt::format("{} coldpage_record_write({}.{})", body.empty() ? "SELECT" : ",",
                          event == "delete" ? "old" : "new", QuoteIdentifier(column_name));
    }
    body += fmt::format("; SELECT coldpage_record_write({}, {})", tables_.size() - 1, kind);
    RETURN_IF_ERROR(CreateTrigger(connection, "AFTER " + event, name, body));
  }
  return {};
}

Status PushTriggers::CreateTrigger(sqlite3* connection, std::string_view event,
                                   const std::string& table_name, std::string_view body) {
  RETURN_IF_ERROR(QueryFirstColumn(
      connection, fmt::format("CREATE TEMP TRIGGER coldpage_push_{} {} ON main.{} BEGIN {}; END",
                              trigger_count_, event, QuoteIdentifier(table_name), body)));
  ++trigger_count_;
  return {};
}

Status PushTriggers::DropTriggers(sqlite3* connection) {
  while (trigger_count_ > 0) {
    RETURN_IF_ERROR(QueryFirstColumn(
        connection, fmt::format("DROP TRIGGER temp.coldpage_push_{}", --trigger_count_)));
  }
  tables_.clear();
  return {};
}

void PushTriggers::BeginStatement(std::string parent_table_name) {
  suppressed_table_name_ = std::move(parent_table_name);
  has_deleted_parent_ = false;
  value_hashes_.clear();
}

void PushTriggers::RecordWrite(sqlite3_context* context, int argument_count,
                               sqlite3_value** arguments) {
  auto& self = *static_cast<PushTriggers*>(sqlite3_user_data(context));
  const Status status = CatchExceptions([&] {
    if (argument_count == 1 && self.value_hashes_.size() < std::numeric_limits<int16_t>::max()) {
      self.value_hashes_.push_back(HashPushedValue(CopyFunctionArgument(arguments[0]), 0));
    }
    if (argument_count != 2) return Status();
    std::vector<uint64_t> hashes = std::exchange(self.value_hashes_, {});
    // The batch's own SQL can call this function too.
    const auto table_index = static_cast<size_t>(sqlite3_value_int64(arguments[0]));
    const auto kind = static_cast<size_t>(sqlite3_value_int64(arguments[1]));
    if (table_index < self.tables_.size() && kind < kWriteEvents.size() &&
        hashes.size() == self.tables_[table_index].column_indexes.size()) {
      self.visit_write_(
          {&self.tables_[table_index], static_cast<PushedChange::Kind>(kind), std::move(hashes)});
    }
    return Status();
  });
  if (!status.ok()) sqlite3_result_error_nomem(context);
}

void PushTriggers::SuppressesAction(sqlite3_context* context, int /*argument_count*/,
                                    sqlite3_value** arguments) {
  auto& self = *static_cast<PushTriggers*>(sqlite3_user_data(context));
  const auto* name = reinterpret_cast<const char*>(sqlite3_value_text(arguments[0]));
  const bool suppresses =
      name != nullptr && !self.suppressed_table_name_.empty() &&
      self.suppressed_table_name_ == name &&
      (sqlite3_value_int(arguments[1]) == 0 || std::exchange(self.has_deleted_parent_, true));
  sqlite3_result_int(context, int{suppresses});
}

}  // namespace coldpage
