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

}  // namespace

Status TriggerConflictDetector::WatchTriggers(sqlite3* connection, const PushedWrites& pushed) {
  ASSIGN_OR_RETURN(const auto conflicts, ListTriggerConflicts(connection, pushed));
  sqlite3_trace_v2(connection, 0, nullptr, nullptr);
  state_.reset();
  if (conflicts.empty()) return {};
  state_ = std::make_shared<State>();
  for (const TriggerConflict& conflict : conflicts) {
    state_->conflicts.emplace(MakeTracedText(conflict.sql), conflict);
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
  const auto entry = self.conflicts.find(std::string_view(static_cast<const char*>(text)));
  if (entry != self.conflicts.end() && self.fired_conflict == nullptr) {
    self.fired_conflict = &entry->second;
  }
  return 0;
}

Status TriggerConflictDetector::CheckFiredTriggers() const {
  if (!state_ || state_->fired_conflict == nullptr) return {};
  const TriggerConflict& conflict = *state_->fired_conflict;
  return MakeError(
      StatusCode::kUnsupported,
      "the push {} table {:?}, as does trigger {:?}, which it fires, so that write can be applied "
      "twice; skip those changes with the client's option transform, make the trigger idempotent, "
      "or write with a remote client",
      conflict.column_name.empty() ? "inserts into"
                                   : fmt::format("updates column {:?} of", conflict.column_name),
      conflict.table_name, conflict.trigger_name);
}

}  // namespace coldpage
