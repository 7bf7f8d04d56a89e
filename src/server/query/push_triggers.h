#pragma once

#include <functional>

#include "server/query/push_effects.h"
#include "server/query/pushed_change.h"

namespace coldpage {

// A row that SQLite has inserted, updated or deleted.
struct RowWrite {
  struct Table {
    std::string name;
    std::map<std::string, size_t> column_indexes;
  };

  std::optional<uint64_t> FindValueHash(const std::string& column_name) const;
  bool HasValue(const std::string& column_name, const SqlValue& value) const;
  bool HasValues(const PushedChange::ColumnValues& values) const;
  // Compares the table, the kind and the key. The client also sends an upsert's update as an
  // insert.
  bool HasTargetOf(const PushedChange& change) const;
  bool Equals(const PushedChange& change) const {
    return HasTargetOf(change) && HasValues(change.values);
  }

  const Table* table = nullptr;
  PushedChange::Kind kind = PushedChange::Kind::kInsert;
  std::vector<uint64_t> value_hashes;  // The old values for a delete, and otherwise the new ones.
};

// The temporary triggers of a push, which report each written row and can suppress ON DELETE
// actions. Not thread-safe.
//
// The connection must run no statement once this object is destroyed. kIoError means that it holds
// the error of a SQLite call.
class PushTriggers {
 public:
  explicit PushTriggers(std::function<void(RowWrite)> visit_write)
      : visit_write_(std::move(visit_write)) {}

  Status CreateTriggers(sqlite3* connection, const PushEffects& effects);
  // Invalidates each RowWrite.
  Status DropTriggers(sqlite3* connection);
  // Call it before each statement. Unless `parent_table_name` is empty, the statement deletes one
  // row of that table, whose child rows then stay unchanged, as with NO ACTION.
  void BeginStatement(std::string parent_table_name);

 private:
  Status CreateTrigger(sqlite3* connection, std::string_view event, const std::string& table_name,
                       std::string_view body);
  Status WatchTable(sqlite3* connection, const std::string& name, const TableEffects& effects);
  // An SQL function. It gets one value of a row, or finally the row's table index and kind.
  static void RecordWrite(sqlite3_context* context, int argument_count, sqlite3_value** arguments);
  // An SQL function. It gets the name of a parent table, and whether that is its own child table.
  static void SuppressesAction(sqlite3_context* context, int argument_count,
                               sqlite3_value** arguments);

  const std::function<void(RowWrite)> visit_write_;
  bool has_functions_ = false;
  size_t trigger_count_ = 0;
  std::vector<RowWrite::Table> tables_;
  std::vector<uint64_t> value_hashes_;
  std::string suppressed_table_name_;
  bool has_deleted_parent_ = false;
};

}  // namespace coldpage
