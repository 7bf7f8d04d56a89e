#include "server/query/trigger_conflict_detector.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "execution/table_queries.h"

namespace coldpage {
namespace {

// SQLite traces a trigger's statement as a comment, in which all white space consists of spaces.
std::string MakeTracedText(const std::string& sql) {
  std::string text = "-- " + sql;
  std::ranges::replace_if(
      text, [](char byte) { return byte >= '\t' && byte <= '\r'; }, ' ');
  text.erase(text.find_last_not_of(' ') + 1);
  return text;
}

constexpr std::string_view kRepeatedWrite = "which it fires, so that write can be applied twice";

Status MakeTriggerConflictError(const TriggerConflict& conflict, std::string_view consequence) {
  const bool is_update = conflict.write->kind == PushedChange::Kind::kUpdate;
  return MakeError(
      StatusCode::kUnsupported,
      "the push {} table {:?}, as does trigger {:?}, {}; nothing is saved; if the program never {} "
      "itself, skip only {} with the client's option transform; otherwise a skip loses its "
      "writes, so {}",
      is_update ? fmt::format("updates column {:?} of", conflict.column_names.front())
                : "inserts into",
      conflict.write->table_name, conflict.trigger->name, consequence,
      is_update ? "updates those columns" : "writes that table",
      is_update ? fmt::format("the updates that assign no other column than {}",
                              fmt::join(conflict.write->assigned_columns, ", "))
                : "those inserts",
      kCopyRowsRemedy);
}

// Returns whether `change` has the form in which the client sends a row of `write`.
bool CanBeRowOfWrite(const PushedChange& change, const WriteStatement& write) {
  return change.table_name == write.table_name && change.kind == write.kind &&
         (change.kind != PushedChange::Kind::kUpdate ||
          std::ranges::all_of(change.values, [&](const auto& column) {
            return write.assigned_columns.contains(column.first);
          }));
}

bool CanBeRowOfTrigger(const PushedChange& change, std::span<const TriggerDefinition> triggers) {
  return std::ranges::any_of(triggers, [&](const TriggerDefinition& trigger) {
    return std::ranges::any_of(trigger.writes, [&](const WriteStatement& write) {
      return CanBeRowOfWrite(change, write);
    });
  });
}

// Returns whether a trigger's statement can fire that of `conflict`, or assign its columns.
bool HasInterferingWrite(const TriggerConflict& conflict,
                         std::span<const TriggerDefinition> triggers) {
  return std::ranges::any_of(triggers, [&](const TriggerDefinition& trigger) {
    return std::ranges::any_of(trigger.writes, [&](const WriteStatement& write) {
      return &write != conflict.write && write.table_name == conflict.write->table_name &&
             (write.kind != PushedChange::Kind::kUpdate ||
              conflict.trigger->MatchesEvent(write.kind, write.assigned_columns) ||
              std::ranges::find_first_of(write.assigned_columns, conflict.column_names) !=
                  write.assigned_columns.end());
    });
  });
}

}  // namespace

Status TriggerConflictDetector::WatchTriggers(sqlite3* connection,
                                              std::span<const TriggerDefinition> triggers,
                                              const PushedWrites& pushed) {
  sqlite3_trace_v2(connection, 0, nullptr, nullptr);
  state_.reset();
  conflicts_.clear();
  triggers_ = triggers;
  ASSIGN_OR_RETURN(conflicts_, ListTriggerConflicts(connection, triggers, pushed));
  if (conflicts_.empty()) return {};
  state_ = std::make_shared<State>();
  state_->has_fired.resize(conflicts_.size());
  for (size_t index = 0; index < conflicts_.size(); ++index) {
    state_->conflict_indexes.emplace(MakeTracedText(conflicts_[index].write->sql), index);
  }
  // The function is never called. Its registration ties a reference to the connection's lifetime.
  if (sqlite3_create_function_v2(
          connection, "coldpage_trace_state", 0, SQLITE_UTF8, new std::shared_ptr<State>(state_),
          [](sqlite3_context*, int, sqlite3_value**) {}, nullptr, nullptr,
          [](void* state) { delete static_cast<std::shared_ptr<State>*>(state); }) != SQLITE_OK) {
    return {StatusCode::kIoError, sqlite3_errmsg(connection)};
  }
  sqlite3_trace_v2(connection, SQLITE_TRACE_STMT, RecordStatement, state_.get());
  return {};
}

int TriggerConflictDetector::RecordStatement(unsigned /*event*/, void* state, void* /*statement*/,
                                             void* text) {
  auto& self = *static_cast<State*>(state);
  const auto entry = self.conflict_indexes.find(std::string_view(static_cast<const char*>(text)));
  if (entry == self.conflict_indexes.end()) return 0;
  self.has_fired[entry->second] = true;
  if (self.fired_statement_count++ == 0) self.fired_index = entry->second;
  return 0;
}

void TriggerConflictDetector::ClearFiredStatements() {
  if (!HasFiredTrigger()) return;
  state_->fired_statement_count = 0;
  state_->has_fired.assign(conflicts_.size(), false);
}

// Every direct change is in the push. If the trigger's result for each of them is a fixed point,
// then the pushed rows of the replica's trigger pass through the database's trigger unchanged.
Status TriggerConflictDetector::AcceptNormalization(sqlite3* connection, const PushedChange& change,
                                                    int64_t indirect_row_count) {
  const TriggerConflict& conflict = conflicts_[state_->fired_index];
  // A further write could have fired the trigger for another row.
  if (state_->fired_statement_count > 1 || !conflict.writes_own_row ||
      (indirect_row_count > 1 && HasInterferingWrite(conflict, triggers_)) ||
      change.kind != PushedChange::Kind::kUpdate ||
      change.table_name != conflict.write->table_name) {
    return {};
  }
  std::string conditions;
  for (const std::string& name : conflict.column_names) {
    const std::string& expression = conflict.write->accumulated_columns.at(name);
    if (expression.empty() || !change.values.contains(name)) return {};
    conditions += fmt::format(" AND ({}) COLLATE BINARY IS +{}", expression, QuoteIdentifier(name));
  }
  RowQuery query(change.table_name, "new");
  query.AppendEqualities(change.key);
  query.sql += conditions;
  ASSIGN_OR_RETURN(const bool is_fixed_point, query.HasRow(connection));
  if (is_fixed_point) ClearFiredStatements();
  return {};
}

const TriggerConflict* TriggerConflictDetector::FindConflict(const PushedChange& change) const {
  const auto conflict = std::ranges::find_if(conflicts_, [&](const TriggerConflict& candidate) {
    if (candidate.write->table_name != change.table_name) return false;
    if (change.kind == PushedChange::Kind::kInsert) return candidate.write->kind == change.kind;
    return std::ranges::any_of(candidate.column_names, [&](const std::string& name) {
      return change.values.contains(name);
    });
  });
  return conflict == conflicts_.end() ? nullptr : &*conflict;
}

Status TriggerConflictDetector::BeginWrite(sqlite3* connection, const PushedChange& change) {
  if (change.kind == PushedChange::Kind::kInsert) return BeginInsert(connection, change);
  if (written_tables_.contains(change.table_name)) return {};
  RowQuery query(change.table_name, "existing");
  query.AppendEqualities(change.key);
  query.sql += " AND NOT (1";
  for (const auto& [name, value] : change.values) query.AppendIdentity(name, *value);
  query.sql += ")";
  ASSIGN_OR_RETURN(const bool has_other_values, query.HasRow(connection));
  if (has_other_values) written_tables_.insert(change.table_name);
  return {};
}

Status TriggerConflictDetector::BeginInsert(sqlite3* connection, const PushedChange& insert) {
  ASSIGN_OR_RETURN(const auto key_columns, ListPrimaryKeyColumns(connection, insert.table_name));
  RowQuery query(insert.table_name, "existing");
  bool has_row = !key_columns.empty();
  for (const std::string& name : key_columns) {
    const auto value = insert.values.find(name);
    has_row &= value != insert.values.end();
    if (has_row) query.AppendEquality(name, *value->second);
  }
  if (has_row) {
    ASSIGN_OR_RETURN(has_row, query.HasRow(connection));
  }
  // The database's trigger can have inserted the same row, at another time.
  if (has_row && errors_.contains(insert.table_name)) {
    ASSIGN_OR_RETURN(const auto timestamp_columns,
                     ListTimestampColumns(connection, triggers_, insert.table_name));
    for (const auto& [name, value] : insert.values) {
      if (!timestamp_columns.contains(name)) query.AppendIdentity(name, *value);
    }
    ASSIGN_OR_RETURN(const bool has_same_values, query.HasRow(connection));
    if (has_same_values) return {};
  }
  written_tables_.insert(insert.table_name);
  for (const TriggerConflict& conflict : conflicts_) {
    if (has_row && conflict.has_pushed_cause && conflict.write->table_name == insert.table_name) {
      return MakeTriggerConflictError(conflict,
                                      "and would overwrite a row, which can be another client's");
    }
  }
  return {};
}

void TriggerConflictDetector::EndChange(const PushedChange& change, int64_t direct_row_count,
                                        int64_t indirect_row_count) {
  const bool lacks_row = direct_row_count == 0 && change.kind != PushedChange::Kind::kInsert;
  for (size_t index = 0; index < conflicts_.size(); ++index) {
    const TriggerConflict& conflict = conflicts_[index];
    const std::string& table_name = conflict.write->table_name;
    // An insert that has added no row repeats nothing.
    if (state_->has_fired[index] && (indirect_row_count > 0 || !conflict.column_names.empty())) {
      // A trigger's pushed row repeats the statement that its cause has fired. And the database
      // cannot compute the replica's random value, whose own UPDATE can have matched no row.
      if (conflict.write->assigns_random_value || CanBeRowOfTrigger(change, triggers_)) {
        written_tables_.insert(table_name);
      }
      if (!errors_.contains(table_name)) {
        errors_[table_name] = MakeTriggerConflictError(conflict, kRepeatedWrite);
      }
    } else if (lacks_row && !conflict.writes_own_row && conflict.trigger->MatchesChange(change) &&
               !errors_.contains(table_name)) {
      errors_[table_name] = MakeTriggerConflictError(
          conflict,
          "which the replica can have fired for a row that the database lacks, so that write can "
          "overwrite another client's");
    }
  }
  ClearFiredStatements();
}

Status TriggerConflictDetector::CheckConflicts() const {
  // The statement has failed, or is no PushedChange.
  if (HasFiredTrigger()) {
    return MakeTriggerConflictError(conflicts_[state_->fired_index], kRepeatedWrite);
  }
  for (const auto& [table_name, error] : errors_) {
    if (has_unknown_write_ || written_tables_.contains(table_name)) return error;
  }
  return {};
}

}  // namespace coldpage
