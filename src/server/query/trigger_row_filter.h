#pragma once

#include <deque>
#include <unordered_set>

#include "server/query/push_triggers.h"

namespace coldpage {

// A statement of a push.
struct PlannedChange {
  std::optional<PushedChange> change;  // Empty for DDL, and for SQL from the option transform.
  bool is_replaced = false;            // A DELETE whose row the next statement inserts.
  // The other members are the state of TriggerRowFilter.
  enum class Origin { kUnknown, kDirect, kIndirect };
  Origin origin = Origin::kUnknown;
  bool can_be_indirect = false;
  size_t preceding_write_count = 0;  // Its first writes, which the batch has before it.
  std::optional<size_t> trial_write_count;
};

struct StatementWrites {
  std::optional<RowWrite> direct;
  std::deque<RowWrite> indirect;  // Those of triggers and actions. The last ones, if too many.
  size_t preceding_count = 0;     // Those of `indirect` that precede `direct`.
};

// Finds the changes of a push that the replica's triggers and foreign key actions have made. The
// database makes those indirect changes itself, so they must not run. Not thread-safe.
//
// The client marks none, and omits some. It sends a statement in three parts:
//  1. The indirect changes that precede its first row: those of BEFORE triggers, and all those of
//     that row for a plain INSERT or UPDATE. A trial run of the row identifies them.
//  2. All its direct changes.
//  3. The last few of its other indirect changes, which the database has made by then.
// Each write of the database accounts for at most one change. All other changes run.
class TriggerRowFilter {
 public:
  // Runs the change with that index, and rolls it back.
  using TrialRunner = std::function<StatementWrites(size_t)>;

  // For the `changes` in [begin_index, end_index), between which the schema is constant.
  TriggerRowFilter(const PushEffects& effects, std::span<PlannedChange> changes, size_t begin_index,
                   size_t end_index, TrialRunner run_trial);

  // Call it for each change in order. Returns kUnsupported if its origin is ambiguous.
  Result<bool> IsIndirect(size_t index);
  // Call it after each change that has run.
  Status RecordWrites(size_t index, std::deque<RowWrite> indirect_writes);

 private:
  struct PendingWrite {
    RowWrite write;
    size_t change_index;  // Of its cause.
    bool is_matched = false;
  };

  // A change, and the writes of its trial that the changes before it match.
  struct Cause {
    size_t index = 0;
    size_t preceding_write_count = 0;
    std::map<size_t, RowWrite> matches;  // By the index of the change.
  };

  const TableEffects* FindTable(const PlannedChange& planned) const;
  Status MatchEarlierWrites(size_t index, bool needs_equal_values);
  Status MatchLaterWrites(size_t index);
  // Returns the writes of that change which the client sends before it.
  std::deque<RowWrite> FindPrecedingWrites(size_t cause_index, size_t distance);
  Cause MatchWritesOfCause(size_t index, size_t cause_index);
  Status AcceptCause(size_t index, const Cause& cause);
  // Returns whether a trigger can write `change` on the replica, and `write` on the database.
  bool Resembles(const PushedChange& change, const RowWrite& write) const;
  bool IsRepeatable(const PushedChange& change) const;
  Status MarkIndirect(size_t index, const RowWrite& write);
  Status MakeAmbiguityError(const std::string& table_name) const;

  const PushEffects& effects_;
  const std::span<PlannedChange> changes_;
  const TrialRunner run_trial_;
  size_t next_direct_index_ = 0;  // Of the next change without `can_be_indirect`.
  std::string last_table_name_;
  std::deque<PendingWrite> pending_writes_;  // Those that part 3 of a statement can have.
  // Hashes of the rows that tables without a key have got.
  std::unordered_set<uint64_t> direct_rows_;
  std::unordered_set<uint64_t> indirect_rows_;
};

}  // namespace coldpage
