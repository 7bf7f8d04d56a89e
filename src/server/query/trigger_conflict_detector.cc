#include "server/query/trigger_conflict_detector.h"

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

Status MakeTriggerConflictError(const TriggerConflict& conflict, std::string_view consequence) {
  return MakeError(
      StatusCode::kUnsupported,
      "the push {} table {:?}, as does trigger {:?}, {}; skip those changes with the client's "
      "option transform, make the trigger idempotent, or write with a remote client",
      conflict.column_names.empty()
          ? "inserts into"
          : fmt::format("updates column {:?} of", conflict.column_names.front()),
      conflict.write->table_name, conflict.trigger->name, consequence);
}

}  // namespace

Status TriggerConflictDetector::WatchTriggers(sqlite3* connection,
                                              std::span<const TriggerDefinition> triggers,
                                              const PushedWrites& pushed) {
  sqlite3_trace_v2(connection, 0, nullptr, nullptr);
  state_.reset();
  conflicts_.clear();
  ASSIGN_OR_RETURN(conflicts_, ListTriggerConflicts(connection, triggers, pushed));
  if (conflicts_.empty()) return {};
  state_ = std::make_shared<State>();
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
  if (entry != self.conflict_indexes.end() && self.fired_statement_count++ == 0) {
    self.fired_index = entry->second;
  }
  return 0;
}

// Every direct change is in the push. If the trigger's result for each of them is a fixed point,
// then the pushed rows of the replica's trigger pass through the database's trigger unchanged.
Status TriggerConflictDetector::AcceptNormalization(sqlite3* connection, const PushedChange& change,
                                                    int64_t indirect_row_count) {
  const TriggerConflict& conflict = conflicts_[state_->fired_index];
  // Any further write could have fired the trigger for another row.
  if (state_->fired_statement_count > 1 || indirect_row_count > 1 || !conflict.writes_own_row ||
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
  if (is_fixed_point) state_->fired_statement_count = 0;
  return {};
}

Status TriggerConflictDetector::CheckFiredTriggers() const {
  if (!HasFiredTrigger()) return {};
  return MakeTriggerConflictError(conflicts_[state_->fired_index],
                                  "which it fires, so that write can be applied twice");
}

Status TriggerConflictDetector::CheckMissingRow(const PushedChange& change) const {
  for (const TriggerConflict& conflict : conflicts_) {
    if (!conflict.writes_own_row && conflict.trigger->MatchesChange(change)) {
      return MakeTriggerConflictError(
          conflict,
          "which the replica can have fired for a row that the database lacks, so that write can "
          "overwrite another client's");
    }
  }
  return {};
}

Status TriggerConflictDetector::CheckInsertedKey(sqlite3* connection,
                                                 const PushedChange& insert) const {
  const auto conflict = std::ranges::find_if(conflicts_, [&](const TriggerConflict& candidate) {
    return candidate.write->table_name == insert.table_name &&
           !candidate.inserted_key_columns.empty();
  });
  if (conflict == conflicts_.end()) return {};
  RowQuery query(insert.table_name, "existing");
  for (const std::string& name : conflict->inserted_key_columns) {
    const auto value = insert.values.find(name);
    if (value == insert.values.end()) return {};
    query.AppendEquality(name, *value->second);
  }
  ASSIGN_OR_RETURN(const bool has_row, query.HasRow(connection));
  if (!has_row) return {};
  return MakeTriggerConflictError(*conflict,
                                  "and would overwrite a row, which can be another client's");
}

}  // namespace coldpage
