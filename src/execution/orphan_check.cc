// PRAGMA foreign_key_check is not used. It reads whole child tables where an index would do, fails
// if any key of the table is mismatched, and identifies rows by rowids, which a rebuild changes.

#include "execution/orphan_check.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "sql/tokenizer.h"
#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

// The distinct keys of existing orphans that one check records. No memory account covers them.
constexpr size_t kMaxOrphanKeyCount = 250'000;

struct ForeignKeyDefinition {
  ChildTable child;
  std::string parent_name;        // In lower case.
  bool is_cascading = false;      // ON DELETE.
  bool has_parent_table = false;  // A view or a virtual table does not count.
  std::vector<std::string> child_columns;
  std::vector<std::string> parent_columns;  // Empty for the primary key.
};

// SQLite finds a parent row with the parent's affinity, but the rows that an ON DELETE action
// changes with the child's. Both use the parent's collation.
enum class ChildRowSet { kOrphans, kWithParent, kActionTargets };

// Reads the foreign keys of one schema.
class ForeignKeyReader {
 public:
  ForeignKeyReader(sqlite3* connection, std::string_view schema_name)
      : connection_(connection),
        schema_name_(schema_name),
        quoted_schema_name_(QuoteIdentifier(schema_name)) {}

  Result<int64_t> ReadSchemaVersion() const {
    const std::string sql = fmt::format("PRAGMA {}.schema_version", quoted_schema_name_);
    ASSIGN_OR_RETURN(const auto values, QueryFirstColumn(connection_, sql));
    return ParseNumber<int64_t>(values.at(0)).value_or(0);
  }

  Result<std::vector<ForeignKeyDefinition>> ListKeys() const {
    ASSIGN_OR_RETURN(const auto table_names, ListTableNames(connection_, schema_name_));
    std::vector<ForeignKeyDefinition> keys;
    for (const std::string& table_name : table_names) {
      const auto add_column = [&](sqlite3_stmt* row) {
        enum { kIndexInKey = 1, kParentName, kChildColumn, kParentColumn, kOnUpdate, kOnDelete };
        if (sqlite3_column_int(row, kIndexInKey) == 0) {
          const std::string action = GetColumnString(row, kOnDelete);
          keys.push_back({.child = {table_name, action != "NO ACTION" && action != "RESTRICT"},
                          .parent_name = ConvertToLowerCase(GetColumnString(row, kParentName)),
                          .is_cascading = action == "CASCADE"});
        }
        keys.back().child_columns.push_back(GetColumnString(row, kChildColumn));
        if (sqlite3_column_type(row, kParentColumn) != SQLITE_NULL) {
          keys.back().parent_columns.push_back(GetColumnString(row, kParentColumn));
        }
        return Status();
      };
      RETURN_IF_ERROR(
          VisitQueryRows(connection_, FormatPragma("foreign_key_list", table_name), add_column));
    }
    std::set<std::string> lower_case_names;
    for (const std::string& name : table_names) lower_case_names.insert(ConvertToLowerCase(name));
    for (auto& key : keys) key.has_parent_table = lower_case_names.contains(key.parent_name);
    return keys;
  }

  // Returns whether any child row matches a parent row, in either of SQLite's comparisons.
  Result<bool> HasMatchingRow(const ForeignKeyDefinition& key) const {
    for (const ChildRowSet row_set : {ChildRowSet::kWithParent, ChildRowSet::kActionTargets}) {
      ASSIGN_OR_RETURN(const std::string rows, FormatChildRows(key, row_set));
      ASSIGN_OR_RETURN(const auto values,
                       QueryFirstColumn(connection_, fmt::format("SELECT 1 {} LIMIT 1", rows)));
      if (!values.empty()) return true;
    }
    return false;
  }

  // The hash is that of the values as text, because a rebuild can change a column's affinity.
  Status VisitOrphans(const ForeignKeyDefinition& key,
                      const std::function<Status(uint64_t key_hash)>& visit_orphan) const {
    ASSIGN_OR_RETURN(const std::string rows, FormatChildRows(key, ChildRowSet::kOrphans));
    std::string columns;
    for (const std::string& name : key.child_columns) {
      columns += fmt::format("{}child.{}", columns.empty() ? "" : ", ", QuoteIdentifier(name));
    }
    const auto visit_row = [&](sqlite3_stmt* row) {
      uint64_t key_hash = 0;
      for (int column = 0; column < sqlite3_column_count(row); ++column) {
        key_hash = ComputeChecksum(GetColumnString(row, column), key_hash);
      }
      return visit_orphan(key_hash);
    };
    return VisitQueryRows(connection_, fmt::format("SELECT {} {}", columns, rows), visit_row);
  }

 private:
  std::string FormatPragma(std::string_view pragma_name, std::string_view table_name) const {
    return fmt::format("PRAGMA {}.{}({})", quoted_schema_name_, pragma_name,
                       QuoteIdentifier(table_name));
  }

  // Returns no columns if the parent table, or a column of its key, does not exist.
  Result<std::vector<std::string>> ResolveParentColumns(const ForeignKeyDefinition& key) const {
    if (!key.has_parent_table) return std::vector<std::string>();
    std::map<size_t, std::string> names;  // By the index in the key.
    const auto add_column = [&](sqlite3_stmt* row) {
      enum { kName = 1, kNumberInPrimaryKey = 5 };
      const std::string name = GetColumnString(row, kName);
      const int number = sqlite3_column_int(row, kNumberInPrimaryKey);
      if (key.parent_columns.empty() && number != 0) names[number - 1] = name;
      for (size_t index = 0; index < key.parent_columns.size(); ++index) {
        if (sqlite3_stricmp(key.parent_columns[index].c_str(), name.c_str()) == 0) {
          names[index] = name;
        }
      }
      return Status();
    };
    RETURN_IF_ERROR(
        VisitQueryRows(connection_, FormatPragma("table_xinfo", key.parent_name), add_column));
    std::vector<std::string> columns;
    if (names.size() != key.child_columns.size()) return columns;
    columns.reserve(names.size());
    for (const auto& [index, name] : names) columns.push_back(name);
    return columns;
  }

  // Returns the collations of the primary key's index if `key` names no parent columns. SQLite
  // searches that index even if they are not those of its columns.
  Result<std::vector<std::string>> ListKeyCollations(const ForeignKeyDefinition& key) const {
    enum { kIndexName = 1, kOrigin = 3, kCollation };
    std::vector<std::string> names;
    if (!key.has_parent_table || !key.parent_columns.empty()) return names;
    const auto add_collation = [&](sqlite3_stmt* column) {
      names.push_back(GetColumnString(column, kCollation));
      return Status();
    };
    std::string index_name;
    RETURN_IF_ERROR(VisitQueryRows(connection_, FormatPragma("index_list", key.parent_name),
                                   [&](sqlite3_stmt* index) {
                                     if (GetColumnString(index, kOrigin) == "pk")
                                       index_name = GetColumnString(index, kIndexName);
                                     return Status();
                                   }));
    RETURN_IF_ERROR(
        VisitQueryRows(connection_, FormatPragma("index_xinfo", index_name), add_collation));
    return names;
  }

  // Returns FROM and WHERE clauses. They omit the rows with a NULL in the key.
  Result<std::string> FormatChildRows(const ForeignKeyDefinition& key, ChildRowSet row_set) const {
    const bool has_parent_row = row_set != ChildRowSet::kOrphans;
    const bool uses_child_affinity = row_set == ChildRowSet::kActionTargets;
    ASSIGN_OR_RETURN(const auto parent_columns, ResolveParentColumns(key));
    std::string sql =
        fmt::format("FROM {}.{} AS child", quoted_schema_name_, QuoteIdentifier(key.child.name));
    if (!parent_columns.empty()) {
      if (!uses_child_affinity) sql += has_parent_row ? " CROSS" : " LEFT";
      sql += fmt::format(" JOIN {}.{} AS parent ON 1", quoted_schema_name_,
                         QuoteIdentifier(key.parent_name));
    }
    ASSIGN_OR_RETURN(const auto collations, ListKeyCollations(key));
    std::string parent_value = "NULL";
    for (size_t index = 0; index < parent_columns.size(); ++index) {
      parent_value = "parent." + QuoteIdentifier(parent_columns[index]);
      // A unary plus removes its operand's affinity.
      sql += fmt::format(" AND {}{} = {}child.{}", uses_child_affinity ? "+" : "", parent_value,
                         uses_child_affinity ? "" : "+", QuoteIdentifier(key.child_columns[index]));
      if (!uses_child_affinity && index < collations.size()) {
        sql += " COLLATE " + QuoteIdentifier(collations[index]);
      }
    }
    sql += fmt::format(" WHERE {} {}", parent_value, has_parent_row ? "NOTNULL" : "ISNULL");
    for (const std::string& name : key.child_columns) {
      sql += fmt::format(" AND child.{} NOTNULL", QuoteIdentifier(name));
    }
    return sql;
  }

  sqlite3* const connection_;
  const std::string schema_name_;
  const std::string quoted_schema_name_;
};

}  // namespace

Result<std::optional<ChildTable>> FindChildTable(sqlite3* connection,
                                                 const QualifiedTableName& parent) {
  const ForeignKeyReader reader(connection, parent.schema_name);
  ASSIGN_OR_RETURN(auto keys, reader.ListKeys());
  std::partition(keys.begin(), keys.end(),
                 [](const auto& key) { return key.child.has_delete_action; });
  for (const ForeignKeyDefinition& key : keys) {
    if (key.parent_name != parent.table_name) continue;
    ASSIGN_OR_RETURN(const bool has_matching_row, reader.HasMatchingRow(key));
    if (has_matching_row) return std::optional(key.child);
  }
  return std::optional<ChildTable>();
}

Result<std::set<std::string>> ListCascadeTargets(sqlite3* connection,
                                                 const QualifiedTableName& parent) {
  ASSIGN_OR_RETURN(const auto keys, ForeignKeyReader(connection, parent.schema_name).ListKeys());
  std::set<std::string> names{parent.table_name};
  for (size_t name_count = 0; std::exchange(name_count, names.size()) != names.size();) {
    for (const ForeignKeyDefinition& key : keys) {
      if (key.is_cascading && names.contains(key.parent_name)) {
        names.insert(ConvertToLowerCase(key.child.name));
      }
    }
  }
  names.erase(parent.table_name);
  return names;
}

Result<RelatedTableMap> ListRelatedTables(sqlite3* connection, std::string_view schema_name) {
  ASSIGN_OR_RETURN(const auto keys, ForeignKeyReader(connection, schema_name).ListKeys());
  RelatedTableMap related_tables;
  for (const ForeignKeyDefinition& key : keys) {
    if (!key.has_parent_table) continue;
    const std::string child_name = ConvertToLowerCase(key.child.name);
    related_tables[child_name].insert(key.parent_name);
    related_tables[key.parent_name].insert(child_name);
  }
  return related_tables;
}

Status OrphanCheck::AddParent(const std::string& parent_name) {
  const ForeignKeyReader reader(connection_, schema_name_);
  if (initial_orphans_.empty()) {
    ASSIGN_OR_RETURN(initial_schema_version_, reader.ReadSchemaVersion());
  }
  return RecordOrphans(parent_name);
}

Status OrphanCheck::AddAllParents() {
  RETURN_IF_ERROR(RecordOrphans(std::nullopt));
  has_all_parents_ = true;
  return {};
}

Status OrphanCheck::RecordOrphans(const std::optional<std::string>& parent_name) {
  if (has_all_parents_) return {};
  const ForeignKeyReader reader(connection_, schema_name_);
  ASSIGN_OR_RETURN(const auto keys, reader.ListKeys());
  size_t key_count = 0;
  for (const auto& [name, counts] : initial_orphans_) key_count += counts.size();
  std::map<std::string, OrphanCounts> orphans;
  for (const ForeignKeyDefinition& key : keys) {
    if (parent_name && key.parent_name != *parent_name) continue;
    if (initial_orphans_.contains(key.parent_name)) continue;
    OrphanCounts& counts = orphans[key.parent_name];
    RETURN_IF_ERROR(reader.VisitOrphans(key, [&](uint64_t key_hash) {
      if (++counts[key_hash] > 1 || ++key_count <= kMaxOrphanKeyCount) return Status();
      return MakeError(StatusCode::kPreconditionFailed,
                       "over {} keys, including keys of table {}, already have no parent row",
                       kMaxOrphanKeyCount, key.child.name);
    }));
  }
  initial_orphans_.merge(orphans);
  return {};
}

void OrphanCheck::RecordRename(const std::string& old_name, const std::string& new_name) {
  const auto entry = initial_orphans_.find(old_name);
  if (entry != initial_orphans_.end())
    initial_orphans_[new_name].merge(OrphanCounts(entry->second));
}

bool OrphanCheck::IsRolledBack() const {
  const auto schema_version = ForeignKeyReader(connection_, schema_name_).ReadSchemaVersion();
  return schema_version.ok() && *schema_version <= initial_schema_version_;
}

Status OrphanCheck::VerifyNoNewOrphans() const {
  const ForeignKeyReader reader(connection_, schema_name_);
  ASSIGN_OR_RETURN(const auto keys, reader.ListKeys());
  auto allowed_orphans = initial_orphans_;
  for (const ForeignKeyDefinition& key : keys) {
    if (!has_all_parents_ && !allowed_orphans.contains(key.parent_name)) continue;
    OrphanCounts& counts = allowed_orphans[key.parent_name];
    RETURN_IF_ERROR(reader.VisitOrphans(key, [&](uint64_t key_hash) {
      if (--counts[key_hash] >= 0) return Status();
      return MakeError(StatusCode::kPreconditionFailed,
                       "rows of table {} would have no parent row in table {}", key.child.name,
                       key.parent_name);
    }));
  }
  return {};
}

}  // namespace coldpage
