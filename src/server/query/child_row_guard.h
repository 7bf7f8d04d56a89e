#pragma once

#include <unordered_map>

#include "server/query/push_effects.h"
#include "server/query/pushed_change.h"

namespace coldpage {

// A replica has foreign keys off by default, and sends REPLACE and some upserts as DELETE and
// INSERT. So a pushed DELETE runs no action on a child row if the push inserts the parent again,
// or gives that child another parent. The row then counts as a deferred violation, as with NO
// ACTION. Temporary triggers on the child tables implement that. Not thread-safe.
//
// The connection must write no row once this object is destroyed.
class ChildRowGuard {
 public:
  explicit ChildRowGuard(std::span<const BoundStatement> statements) : statements_(statements) {}

  // For both functions, kIoError means that `connection` holds the error of a SQLite call.
  Status CreateTriggers(sqlite3* connection, const PushedWrites& pushed);
  Status DropTriggers(sqlite3* connection);
  bool HasTriggers() const { return trigger_count_ > 0; }
  // Call it before the statement with that index runs.
  void BeginChange(size_t index) { running_index_ = index; }

 private:
  void ParseChanges();
  Status CreateTrigger(sqlite3* connection, const KeyWithAction& key, size_t key_index);
  std::optional<uint64_t> HashRowKey(const PushedChange& change) const;
  // Returns the indexes of that row's changes after the running one.
  std::span<const size_t> FindLaterChanges(std::optional<uint64_t> key_hash) const;
  // `values` are the child row's foreign key, and then its primary key if the push names one.
  bool KeepsChild(const KeyWithAction& key, std::span<sqlite3_value*> values) const;
  bool InsertsParent(const KeyWithAction& key, const PushedChange& deletion,
                     std::span<sqlite3_value*> foreign_key) const;
  bool AssignsParent(const KeyWithAction& key, std::span<sqlite3_value*> primary_key) const;
  // An SQL function. It gets an index of `keys_`, and the `values` of KeepsChild.
  static void EvaluateChild(sqlite3_context* context, int argument_count,
                            sqlite3_value** arguments);

  const std::span<const BoundStatement> statements_;
  std::vector<std::optional<PushedChange>> changes_;  // Empty until an action concerns the push.
  std::map<std::string, const PushedChange::ColumnValues*> table_keys_;
  std::unordered_map<uint64_t, std::vector<size_t>> row_changes_;  // By HashRowKey.
  std::map<std::pair<std::string, PushedChange::Kind>, std::set<size_t>> table_changes_;
  std::vector<KeyWithAction> keys_;
  size_t trigger_count_ = 0;
  size_t running_index_ = 0;
};

}  // namespace coldpage
