#pragma once

// Queries about the rows that foreign keys relate. An orphan is a row whose foreign key matches no
// parent row. In this file, kIoError means that the connection holds the error of a SQLite call.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "execution/table_queries.h"

namespace coldpage {

struct ChildTable {
  std::string name;
  bool has_delete_action = false;  // CASCADE, SET NULL or SET DEFAULT.
};

// Returns a table with a row that references a row of `parent`, preferably one with a delete
// action. It can be `parent` itself.
Result<std::optional<ChildTable>> FindChildTable(sqlite3* connection,
                                                 const QualifiedTableName& parent);

// Returns the other tables, in lower case, that ON DELETE CASCADE can reach from `parent`.
Result<std::set<std::string>> ListCascadeTargets(sqlite3* connection,
                                                 const QualifiedTableName& parent);

// For each table, the tables that its foreign keys reference, and those that reference it. All
// names are in lower case.
using RelatedTableMap = std::map<std::string, std::set<std::string>>;
Result<RelatedTableMap> ListRelatedTables(sqlite3* connection, std::string_view schema_name);

// Detects the orphans that one transaction adds to one schema. Orphans that existed before are
// identified by their key values, so their table can be renamed or rebuilt. Not thread-safe.
class OrphanCheck {
 public:
  OrphanCheck(sqlite3* connection, std::string schema_name)
      : connection_(connection), schema_name_(std::move(schema_name)) {}

  // These include parent tables in the check, and record their current orphans, unless they are
  // included already. They return kPreconditionFailed if there are too many orphans.
  Status AddParent(const std::string& parent_name);
  Status AddAllParents();
  bool HasAllParents() const { return has_all_parents_; }
  // The old name stays included, because ROLLBACK TO can restore it.
  void RecordRename(const std::string& old_name, const std::string& new_name);
  // Returns whether every schema change since the first AddParent is undone. It is valid only
  // directly after ROLLBACK TO, because later changes reuse the schema versions.
  bool IsRolledBack() const;

  // Returns kPreconditionFailed, with the tables' names, if an included parent has a new orphan.
  Status VerifyNoNewOrphans() const;

 private:
  using OrphanCounts = std::unordered_map<uint64_t, int64_t>;  // By the hash of the key values.

  // Without `parent_name`, records the orphans of every parent.
  Status RecordOrphans(const std::optional<std::string>& parent_name);

  sqlite3* const connection_;
  const std::string schema_name_;
  std::map<std::string, OrphanCounts> initial_orphans_;  // By the parent's name.
  int64_t initial_schema_version_ = 0;                   // At the first AddParent.
  bool has_all_parents_ = false;
};

}  // namespace coldpage
