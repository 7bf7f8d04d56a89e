#include "server/query/change_runner.h"

#include <algorithm>

#include "execution/table_queries.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// A batch has no more indirect changes than statements, but a nested trigger can omit some.
constexpr size_t kRecordedWritesPerStatement = 4;

bool IsPushedDdl(const BoundStatement& statement) {
  return TokenizeFirstStatement(statement.sql).PeekToken().MatchesAny({"CREATE", "ALTER", "DROP"});
}

bool HasKind(const PlannedChange& planned, PushedChange::Kind kind) {
  return planned.change && planned.change->kind == kind;
}

// Only such a key can be a rowid, whose assignment by an upsert is sent as DELETE and INSERT.
bool HasIntegerKey(const PushedChange& change) {
  return change.key.size() == 1 && std::holds_alternative<int64_t>(*change.key.begin()->second);
}

}  // namespace

PushedChangeRunner::PushedChangeRunner(SqlSession& session,
                                       std::span<const BoundStatement> statements,
                                       size_t first_index)
    : session_(session),
      statements_(statements),
      first_index_(first_index),
      triggers_(std::bind_front(&PushedChangeRunner::RecordWrite, this)) {}

template <typename HashFinder>
std::optional<uint64_t> PushedChangeRunner::HashRowKey(const std::string& table_name,
                                                       HashFinder find_hash) const {
  const auto key = table_keys_.find(table_name);
  if (key == table_keys_.end()) return std::nullopt;
  uint64_t hash = HashPushedValue(table_name, 0);
  for (const auto& [name, value] : *key->second) {
    const std::optional<uint64_t> value_hash = find_hash(name);
    if (!value_hash) return std::nullopt;
    hash = HashPushedValue(static_cast<int64_t>(*value_hash), hash);
  }
  return hash;
}

std::optional<uint64_t> PushedChangeRunner::HashRowKey(const PushedChange& change) const {
  const auto& values = change.kind == PushedChange::Kind::kInsert ? change.values : change.key;
  return HashRowKey(change.table_name, [&](const std::string& name) -> std::optional<uint64_t> {
    const auto value = values.find(name);
    if (value == values.end()) return std::nullopt;
    return HashPushedValue(*value->second, 0);
  });
}

std::span<const size_t> PushedChangeRunner::FindLaterChanges(std::optional<uint64_t> key_hash,
                                                             size_t index) const {
  const auto row = key_hash ? row_changes_.find(*key_hash) : row_changes_.end();
  if (row == row_changes_.end()) return {};
  return {std::ranges::upper_bound(row->second, index), row->second.end()};
}

void PushedChangeRunner::ParseChanges() {
  changes_.resize(statements_.size());
  for (size_t index = 0; index < changes_.size(); ++index) {
    const auto& change = changes_[index].change = ParsePushedChange(statements_[index]);
    if (change && !change->key.empty()) table_keys_.emplace(change->table_name, &change->key);
  }
  for (size_t index = 0; index < changes_.size(); ++index) {
    const std::optional<PushedChange>& change = changes_[index].change;
    const std::optional<uint64_t> key_hash = change ? HashRowKey(*change) : std::nullopt;
    if (!change || !key_hash) continue;
    std::vector<size_t>& indexes = row_changes_[*key_hash];
    if (!indexes.empty() && indexes.back() + 1 == index) {
      changes_[index - 1].is_replaced = change->kind == PushedChange::Kind::kInsert &&
                                        HasKind(changes_[index - 1], PushedChange::Kind::kDelete);
    }
    indexes.push_back(index);
  }
}

Status PushedChangeRunner::AnalyzeChanges(sqlite3* connection, size_t begin_index) {
  const auto remainder = statements_.subspan(begin_index);
  const std::span segment(remainder.begin(), std::ranges::find_if(remainder, IsPushedDdl));
  end_index_ = begin_index + segment.size();
  filter_.reset();
  RETURN_IF_ERROR(triggers_.DropTriggers(connection));
  if (segment.empty()) return {};
  ASSIGN_OR_RETURN(effects_, AnalyzePushEffects(connection, segment));
  if (effects_.tables.empty()) return {};
  if (changes_.empty()) ParseChanges();
  for (size_t index = begin_index; index < end_index_; ++index) {
    const std::optional<PushedChange>& change = changes_[index].change;
    if (change && AssignsParent(*change)) last_parent_assignment_index_ = index;
  }
  filter_.emplace(effects_, changes_, begin_index, end_index_, [this](size_t index) {
    return RunTrial([&](StatementSummary& summary) {
      const PlannedChange& planned = changes_[index];
      // The writes of an ON DELETE action precede the direct one here, but follow it in the batch.
      if (HasKind(planned, PushedChange::Kind::kDelete) && !planned.is_replaced) {
        return ExecuteStatement({first_index_ + index}, summary, /*keeps_children=*/true);
      }
      StatementResult result = ExecuteChange({first_index_ + index}, summary);
      if (result.error || !planned.is_replaced) return result;
      return ExecuteChange({first_index_ + index + 1}, summary);
    });
  });
  RETURN_IF_ERROR(triggers_.CreateTriggers(connection, effects_));
  // Otherwise the new triggers make each ROLLBACK TO parse the schema again.
  return session_.ResetSchemas();
}

std::optional<StatementResult> PushedChangeRunner::SkipIndirectChange(size_t index) {
  if (index >= end_index_) {
    auto error = session_.RunInternalTask(
        [&](sqlite3* connection) { return AnalyzeChanges(connection, index); });
    if (error) return StatementResult{std::move(error)};
  }
  if (!filter_) return std::nullopt;
  const Result<bool> is_indirect = filter_->IsIndirect(index);
  if (trial_error_) return StatementResult{trial_error_};
  if (!is_indirect.ok()) return StatementResult{ToApiError(is_indirect.status())};
  return *is_indirect ? std::optional(StatementResult()) : std::nullopt;
}

StatementResult PushedChangeRunner::RunChange(const StatementCall& call,
                                              StatementSummary& summary) {
  if (!filter_) return session_.Execute(call, summary);
  StatementResult result = ExecuteChange(call, summary);
  if (result.error) return result;
  const Status status =
      filter_->RecordWrites(call.index - first_index_, std::move(writes_.indirect));
  if (!status.ok()) result.error = ToApiError(status);
  return result;
}

StatementResult PushedChangeRunner::ExecuteChange(const StatementCall& call,
                                                  StatementSummary& summary) {
  const size_t index = call.index - first_index_;
  const PlannedChange& planned = changes_[index];
  const std::optional<PushedChange>& change = planned.change;
  const auto table = change ? effects_.tables.find(change->table_name) : effects_.tables.end();
  if (!change || change->kind != PushedChange::Kind::kDelete || table == effects_.tables.end()) {
    return ExecuteStatement(call, summary, /*keeps_children=*/false);
  }
  const bool has_trigger = table->second.trigger_events.contains("delete");
  if (planned.is_replaced && HasIntegerKey(*change) &&
      (has_trigger || table->second.has_update_action)) {
    writes_ = {};
    summary.columns_json = "[]";
    return {};  // The insert updates the row.
  }
  const bool keeps_children = KeepsChildren(index, *change);
  if (trial_error_) return {trial_error_};
  if (!planned.is_replaced || !has_trigger) return ExecuteStatement(call, summary, keeps_children);
  // This setting does not affect temporary triggers.
  const auto enable_triggers = [this](int is_enabled) {
    return session_.RunInternalTask([&](sqlite3* connection) {
      sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_TRIGGER, is_enabled, nullptr);
      return Status();
    });
  };
  if (auto error = enable_triggers(0)) return {std::move(error)};
  StatementResult result = ExecuteStatement(call, summary, keeps_children);
  if (auto error = enable_triggers(1); !result.error) result.error = std::move(error);
  return result;
}

StatementResult PushedChangeRunner::ExecuteStatement(const StatementCall& call,
                                                     StatementSummary& summary,
                                                     bool keeps_children) {
  running_index_ = call.index - first_index_;
  writes_ = {};
  deletes_moved_child_ = false;
  const std::optional<PushedChange>& change = changes_[running_index_].change;
  triggers_.BeginStatement(keeps_children && change ? change->table_name : "");
  return session_.Execute(call, summary);
}

void PushedChangeRunner::RecordWrite(RowWrite write) {
  const std::optional<PushedChange>& change = changes_[running_index_].change;
  if (!writes_.direct && change && write.Equals(*change)) {
    writes_.direct = std::move(write);
    writes_.preceding_count = writes_.indirect.size();
    return;
  }
  if (write.kind == PushedChange::Kind::kDelete && running_index_ < last_parent_assignment_index_) {
    const auto later = FindLaterChanges(
        HashRowKey(write.table->name, std::bind_front(&RowWrite::FindValueHash, &write)),
        running_index_);
    for (const size_t index : later) {
      const std::optional<PushedChange>& next = changes_[index].change;
      if (!next || next->kind != PushedChange::Kind::kUpdate) break;
      deletes_moved_child_ |=
          AssignsParent(*next) && !HasKind(changes_[later.back()], PushedChange::Kind::kDelete);
    }
  }
  writes_.indirect.push_back(std::move(write));
  if (writes_.indirect.size() > kRecordedWritesPerStatement * statements_.size()) {
    writes_.indirect.pop_front();
  }
}

StatementWrites PushedChangeRunner::RunTrial(
    const std::function<StatementResult(StatementSummary&)>& run) {
  const auto run_sql = [this](const char* sql) {
    if (trial_error_) return;
    trial_error_ = session_.RunInternalTask([&](sqlite3* connection) -> Status {
      RETURN_IF_ERROR(QueryFirstColumn(connection, sql));
      return {};
    });
  };
  run_sql("SAVEPOINT coldpage_trial");
  if (trial_error_) return {};
  StatementSummary summary;
  // Any other error recurs when the change runs, unless an earlier change resolves it.
  StatementResult result = run(summary);
  if (result.error && (!session_.IsInWriteTransaction() || session_.IsInterrupted())) {
    trial_error_ = std::move(result.error);
  }
  run_sql("ROLLBACK TO coldpage_trial");
  run_sql("RELEASE coldpage_trial");
  return result.error ? StatementWrites() : std::move(writes_);
}

bool PushedChangeRunner::AssignsParent(const PushedChange& change) const {
  return change.kind == PushedChange::Kind::kUpdate &&
         std::ranges::any_of(effects_.keys, [&](const KeyWithAction& key) {
           return key.child_table_name == change.table_name && key.delete_action == "CASCADE" &&
                  std::ranges::any_of(key.child_columns, [&](const std::string& name) {
                    return change.values.contains(name);
                  });
         });
}

bool PushedChangeRunner::KeepsChildren(size_t index, const PushedChange& change) {
  const auto has_parent = [&](const KeyWithAction& key) {
    return key.parent_table_name == change.table_name;
  };
  const auto later = FindLaterChanges(HashRowKey(change), index);
  const bool is_inserted =
      !later.empty() && HasKind(changes_[later.front()], PushedChange::Kind::kInsert);
  if (std::ranges::none_of(effects_.keys, has_parent) ||
      (!is_inserted && index >= last_parent_assignment_index_)) {
    return false;
  }
  const StatementWrites trial = RunTrial([&](StatementSummary& summary) {
    return ExecuteStatement({first_index_ + index}, summary, /*keeps_children=*/false);
  });
  if (deletes_moved_child_) return true;
  if (!is_inserted) return false;
  const std::optional<PushedChange>& insert = changes_[later.front()].change;
  if (!insert || !trial.direct) return true;  // A RAISE in a trigger can have failed the trial.
  // The replica has run the action if the push has its last write before the insert.
  for (size_t next = index + 1; next < later.front() && !trial.indirect.empty(); ++next) {
    const std::optional<PushedChange>& between = changes_[next].change;
    if (!between || !changes_[next].can_be_indirect) break;
    if (trial.indirect.back().Equals(*between) &&
        std::ranges::any_of(effects_.keys, [&](const KeyWithAction& key) {
          return key.child_table_name == between->table_name;
        })) {
      return false;
    }
  }
  return std::ranges::any_of(effects_.keys, [&](const KeyWithAction& key) {
    return has_parent(key) && std::ranges::all_of(key.parent_columns, [&](const std::string& name) {
             const auto value = insert->values.find(name);
             return value == insert->values.end() || trial.direct->HasValue(name, *value->second);
           });
  });
}

}  // namespace coldpage
