#include "server/query/trigger_row_filter.h"

#include <algorithm>
#include <utility>

namespace coldpage {
namespace {

// Limits the search for a cause that can itself be an indirect change.
constexpr size_t kMaxCauseDistance = 1000;
// A trial is repeated only near its change, because the changes in between can add some writes.
constexpr size_t kMaxAddedWriteCount = 2;

bool CanBeIndirect(const PushedChange& change, const TableEffects& table) {
  if (change.kind == PushedChange::Kind::kInsert) return table.indirect_events.contains("insert");
  if (change.kind == PushedChange::Kind::kDelete) {
    return !change.uses_rowid && table.indirect_events.contains("delete");
  }
  return std::ranges::all_of(change.values, [&](const auto& entry) {
    return table.assigned_columns.contains(entry.first);
  });
}

uint64_t HashInsertedRow(const PushedChange& change) {
  uint64_t hash = HashPushedValue(change.table_name, 0);
  for (const auto& [name, value] : change.values) hash = HashPushedValue(*value, hash);
  return hash;
}

bool InsertsWithoutKey(const PushedChange& change) {
  return change.kind == PushedChange::Kind::kInsert && !change.is_upsert;
}

// Returns whether `matches` has each of `changes` from its first one on.
bool IsContiguous(const std::map<size_t, RowWrite>& matches,
                  std::span<const PlannedChange> changes) {
  return std::cmp_equal(std::ranges::count(changes.subspan(matches.begin()->first), false,
                                           &PlannedChange::is_replaced),
                        matches.size());
}

}  // namespace

TriggerRowFilter::TriggerRowFilter(const PushEffects& effects, std::span<PlannedChange> changes,
                                   size_t begin_index, size_t end_index, TrialRunner run_trial)
    : effects_(effects), changes_(changes.first(end_index)), run_trial_(std::move(run_trial)) {
  for (size_t index = end_index; index-- > begin_index;) {
    PlannedChange& planned = changes_[index];
    const TableEffects* const table = FindTable(planned);
    planned.can_be_indirect = planned.change && table != nullptr &&
                              (planned.is_replaced ? changes_[index + 1].can_be_indirect
                                                   : CanBeIndirect(*planned.change, *table));
  }
}

const TableEffects* TriggerRowFilter::FindTable(const PlannedChange& planned) const {
  if (!planned.change) return nullptr;
  const auto table = effects_.tables.find(planned.change->table_name);
  return table == effects_.tables.end() ? nullptr : &table->second;
}

Result<bool> TriggerRowFilter::IsIndirect(size_t index) {
  const PlannedChange& planned = changes_[index];
  const auto is_unknown = [&] {
    return planned.can_be_indirect && planned.origin == PlannedChange::Origin::kUnknown;
  };
  if (is_unknown()) RETURN_IF_ERROR(MatchEarlierWrites(index, /*needs_equal_values=*/true));
  if (is_unknown() && !planned.is_replaced) RETURN_IF_ERROR(MatchLaterWrites(index));
  if (is_unknown()) RETURN_IF_ERROR(MatchEarlierWrites(index, /*needs_equal_values=*/false));
  return planned.origin == PlannedChange::Origin::kIndirect;
}

Status TriggerRowFilter::RecordWrites(size_t index, std::deque<RowWrite> indirect_writes) {
  const PlannedChange& planned = changes_[index];
  const std::optional<PushedChange>& change = planned.change;
  // The direct changes of a statement are in one table.
  const std::string table_name = change ? change->table_name : "";
  if (std::exchange(last_table_name_, table_name) != table_name) pending_writes_.clear();
  for (size_t write = planned.preceding_write_count; write < indirect_writes.size(); ++write) {
    pending_writes_.push_back({std::move(indirect_writes[write]), index});
  }
  while (pending_writes_.size() > 2 * changes_.size()) pending_writes_.pop_front();
  if (!change || !planned.can_be_indirect || !InsertsWithoutKey(*change)) return {};
  const uint64_t hash = HashInsertedRow(*change);
  direct_rows_.insert(hash);
  return indirect_rows_.contains(hash) ? MakeAmbiguityError(table_name) : Status();
}

Status TriggerRowFilter::MatchEarlierWrites(size_t index, bool needs_equal_values) {
  if (pending_writes_.empty()) return {};
  // The writes of one change can arrive in any order.
  auto first_write = pending_writes_.begin();
  std::vector<std::pair<size_t, PendingWrite*>> matches;
  size_t match_count = 0;
  for (size_t next = index; next < changes_.size(); ++next) {
    const PlannedChange& planned = changes_[next];
    if (!planned.change || !planned.can_be_indirect) break;
    if (planned.is_replaced) continue;
    const PushedChange& change = *planned.change;
    const auto find_write = [&](const auto& predicate) {
      return std::find_if(first_write, pending_writes_.end(), [&](const PendingWrite& pending) {
        return !pending.is_matched && predicate(pending.write);
      });
    };
    auto match = find_write([&](const RowWrite& write) { return write.Equals(change); });
    const bool is_equal = match != pending_writes_.end();
    if (!is_equal && !needs_equal_values) {
      match = find_write([&](const RowWrite& write) { return Resembles(change, write); });
    }
    if (match == pending_writes_.end()) break;
    match->is_matched = true;
    matches.emplace_back(next, &*match);
    while (first_write->change_index < match->change_index || first_write->is_matched) {
      if (++first_write == pending_writes_.end()) break;
    }
    // The client omits only the first writes. An update with other values is a direct one, unless
    // the trigger's own values are volatile.
    if (match->change_index == pending_writes_.back().change_index &&
        (is_equal || change.kind == PushedChange::Kind::kInsert ||
         (FindTable(planned)->gets_volatile_values && !IsRepeatable(change)))) {
      match_count = matches.size();
    }
  }
  for (const auto& [change_index, pending] : std::span(matches).subspan(match_count)) {
    pending->is_matched = false;
  }
  for (const auto& [change_index, pending] : std::span(matches).first(match_count)) {
    RETURN_IF_ERROR(MarkIndirect(change_index, pending->write));
    if (change_index > index && changes_[change_index - 1].is_replaced) {
      changes_[change_index - 1].origin = PlannedChange::Origin::kIndirect;
    }
  }
  if (match_count == 0) return {};
  const size_t last_index = pending_writes_.back().change_index;
  std::erase_if(pending_writes_, [&](const PendingWrite& pending) {
    return pending.is_matched || pending.change_index != last_index;
  });
  last_table_name_.clear();  // The statement has ended.
  return {};
}

Status TriggerRowFilter::MatchLaterWrites(size_t index) {
  next_direct_index_ = std::max(next_direct_index_, index);
  while (next_direct_index_ < changes_.size() && changes_[next_direct_index_].can_be_indirect) {
    ++next_direct_index_;
  }
  const std::optional<PushedChange>& change = changes_[index].change;
  if (!change) return {};
  std::optional<Cause> inexact_cause;
  bool is_repeated = false;
  // The farthest cause comes first, because an indirect change can cause those before it.
  for (size_t cause_index = next_direct_index_; cause_index > index;
       cause_index = std::min(cause_index - 1, index + kMaxCauseDistance)) {
    if (cause_index == changes_.size()) continue;
    Cause cause = MatchWritesOfCause(index, cause_index);
    const auto match = cause.matches.find(index);
    if (match == cause.matches.end()) {
      // A pull repeats the unpushed indirect changes, and then fires their triggers again.
      is_repeated |= std::ranges::any_of(cause.matches, [&](const auto& later) {
        const std::optional<PushedChange>& other = changes_[later.first].change;
        return other && later.second.Equals(*change) && !later.second.Equals(*other);
      });
    } else if (match->second.Equals(*change)) {
      return AcceptCause(index, cause);
    } else if (!inexact_cause && IsContiguous(cause.matches, changes_.first(cause_index))) {
      inexact_cause = std::move(cause);
    }
  }
  if (inexact_cause) return AcceptCause(index, *inexact_cause);
  return is_repeated && IsRepeatable(*change) ? MakeAmbiguityError(change->table_name) : Status();
}

std::deque<RowWrite> TriggerRowFilter::FindPrecedingWrites(size_t cause_index, size_t distance) {
  PlannedChange& cause = changes_[cause_index];
  if (distance > cause.trial_write_count.value_or(distance) + kMaxAddedWriteCount ||
      changes_[cause_index - 1].is_replaced) {
    return {};
  }
  const TableEffects* const table = FindTable(cause);
  const bool is_delete = cause.change && cause.change->kind == PushedChange::Kind::kDelete;
  if (cause.change && (table == nullptr || (is_delete && !table->has_before_trigger) ||
                       (table->trigger_events.empty() && !table->has_update_action))) {
    cause.trial_write_count = 0;
    return {};
  }
  StatementWrites trial = run_trial_(cause_index);
  if (is_delete || (cause.change && trial.direct && trial.direct->kind != cause.change->kind)) {
    const bool has_before_trigger = table != nullptr && table->has_before_trigger;
    trial.indirect.resize(has_before_trigger ? trial.preceding_count : 0);
  }
  cause.trial_write_count = trial.indirect.size();
  if (distance > 2 * trial.indirect.size() + kMaxAddedWriteCount) return {};
  return std::move(trial.indirect);
}

TriggerRowFilter::Cause TriggerRowFilter::MatchWritesOfCause(size_t index, size_t cause_index) {
  std::deque<RowWrite> writes = FindPrecedingWrites(cause_index, cause_index - index);
  std::ranges::reverse(writes);
  Cause cause{cause_index, writes.size()};
  const PlannedChange& planned_cause = changes_[cause_index];
  for (size_t previous = cause_index; !writes.empty() && previous-- > index;) {
    const PlannedChange& planned = changes_[previous];
    if (!planned.change || planned.is_replaced) continue;
    const PushedChange& change = *planned.change;
    auto match =
        std::ranges::find_if(writes, [&](const RowWrite& write) { return write.Equals(change); });
    const bool can_be_reversed = planned_cause.can_be_indirect && planned_cause.change &&
                                 planned_cause.change->table_name == change.table_name;
    if (match == writes.end() && !can_be_reversed) {
      match = std::ranges::find_if(writes, [&](const RowWrite& write) {
        return write.kind == change.kind ? write.HasTargetOf(change) : Resembles(change, write);
      });
    }
    if (match == writes.end()) continue;
    cause.matches.emplace(previous, std::move(*match));
    writes.erase(match);
  }
  return cause;
}

Status TriggerRowFilter::AcceptCause(size_t index, const Cause& cause) {
  // The writes of a replacement are those of its insert.
  const size_t last_index = cause.index + (changes_[cause.index].is_replaced ? 1 : 0);
  for (size_t next = index; next <= last_index; ++next) {
    changes_[next].origin = PlannedChange::Origin::kDirect;
  }
  for (const auto& [next, write] : cause.matches) RETURN_IF_ERROR(MarkIndirect(next, write));
  changes_[last_index].preceding_write_count = cause.preceding_write_count;
  pending_writes_.clear();
  return {};
}

bool TriggerRowFilter::Resembles(const PushedChange& change, const RowWrite& write) const {
  if (!write.HasTargetOf(change)) return false;
  return change.kind != PushedChange::Kind::kInsert ||
         (write.kind == change.kind &&
          effects_.tables.at(change.table_name).gets_volatile_values) ||
         std::ranges::any_of(change.values, [&](const auto& entry) {
           return !std::holds_alternative<std::monostate>(*entry.second) &&
                  write.HasValue(entry.first, *entry.second);
         });
}

bool TriggerRowFilter::IsRepeatable(const PushedChange& change) const {
  const TableEffects& table = effects_.tables.at(change.table_name);
  return change.kind == PushedChange::Kind::kInsert ||
         std::ranges::any_of(change.values, [&](const auto& entry) {
           return table.accumulated_columns.contains(entry.first);
         });
}

Status TriggerRowFilter::MarkIndirect(size_t index, const RowWrite& write) {
  changes_[index].origin = PlannedChange::Origin::kIndirect;
  const std::optional<PushedChange>& change = changes_[index].change;
  if (!change) return {};
  if (!write.Equals(*change) && IsRepeatable(*change))
    return MakeAmbiguityError(change->table_name);
  if (!InsertsWithoutKey(*change)) return {};
  const uint64_t hash = HashInsertedRow(*change);
  indirect_rows_.insert(hash);
  return direct_rows_.contains(hash) ? MakeAmbiguityError(change->table_name) : Status();
}

Status TriggerRowFilter::MakeAmbiguityError(const std::string& table_name) const {
  return MakeError(StatusCode::kUnsupported,
                   "the push has a change of table {:?} that trigger {:?} can have made on the "
                   "replica, but the trigger writes other values or fewer rows on the database; "
                   "skip the trigger's changes with the client's option transform, and rewrite any "
                   "others",
                   table_name, effects_.tables.at(table_name).trigger_name);
}

}  // namespace coldpage
