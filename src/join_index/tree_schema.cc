#include "join_index/tree_schema.h"

#include <algorithm>
#include <map>

#include "btree/page_source_connection.h"
#include "btree/tree.h"
#include "sql/cpu_limit.h"
#include "sql/tokenizer.h"
#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

// The part of a column's name that names its parent table.
constexpr size_t kMinStemBytes = 3;
constexpr size_t kMaxStemBytes = 64;
constexpr size_t kMaxParentNameBytes = 2 * kMaxStemBytes;  // Each inferred key holds a copy.
// Each index repeats the primary key's columns, so pragmas can return far more than the schema
// holds.
constexpr uint64_t kMaxPragmaBytes = 8 * kMaxSchemaBytes;
// Each foreign key is compared with the columns and the foreign keys of two tables.
constexpr size_t kMaxForeignKeysPerTable = 256;

using PragmaRow = std::vector<std::string>;

struct ForeignKey {
  std::string column;
  std::string parent_table;
  std::string parent_column;  // Empty for the parent's primary key.
};

struct DeclaredColumn {
  ColumnSchema schema;
  bool is_primary_key = false;
};

struct DeclaredIndex {
  std::string name;
  bool is_unique = false;
  bool is_primary_key = false;
  size_t key_column_count = 0;
  std::vector<int> column_ids;  // In record order. -1 is the rowid, and -2 an expression.
};

struct DeclaredTable {
  const SchemaEntry* entry = nullptr;
  bool is_without_rowid = false;
  std::vector<DeclaredColumn> columns;  // In declaration order.
  std::vector<DeclaredIndex> indexes;
  std::vector<ForeignKey> foreign_keys;
  std::vector<int> record_column_ids;
};

using TableMap = std::map<std::string, DeclaredTable>;  // By lower-case name.

class PragmaReader {
 public:
  explicit PragmaReader(sqlite3* connection) : connection_(connection) {}

  // The statement form, unlike the table-valued function, cannot be shadowed by a user's view.
  std::vector<PragmaRow> QueryRows(const char* pragma, const std::string& name) {
    const std::string sql = fmt::format("PRAGMA main.{}({})", pragma, QuoteIdentifier(name));
    sqlite3_stmt* statement = nullptr;
    if (!has_failed_) sqlite3_prepare_v2(connection_, sql.c_str(), -1, &statement, nullptr);
    const StatementHandle handle(statement);
    std::vector<PragmaRow> rows;
    int code = SQLITE_ERROR;
    while (handle && byte_count_ <= kMaxPragmaBytes &&
           (code = sqlite3_step(statement)) == SQLITE_ROW) {
      PragmaRow& row = rows.emplace_back();
      for (int index = 0; index < sqlite3_column_count(statement); ++index) {
        const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, index));
        byte_count_ += sizeof(std::string) + row.emplace_back(text != nullptr ? text : "").size();
      }
    }
    has_failed_ = code != SQLITE_DONE;
    if (has_failed_) rows.clear();
    return rows;
  }

  bool HasFailed() const { return has_failed_; }

 private:
  sqlite3* const connection_;
  uint64_t byte_count_ = 0;
  bool has_failed_ = false;
};

bool HasIdentifierName(const std::string& declared_name) {
  if (declared_name.ends_with("Id") || declared_name.ends_with("By")) return true;
  const std::string name = "_" + ConvertToLowerCase(declared_name);
  for (const char* suffix :
       {"_id", "uuid", "guid", "_uid", "_ulid", "_fk", "_pk", "_ref", "_by", "_to", "_parent"}) {
    if (name.ends_with(suffix)) return true;
  }
  const bool has_id_suffix =
      declared_name.ends_with("ID") && !name.ends_with("paid") && !name.ends_with("valid");
  return has_id_suffix || name.starts_with("_id_") || name.starts_with("_fk_");
}

DeclaredTable ReadDeclaredTable(PragmaReader& pragmas, const SchemaEntry& entry) {
  DeclaredTable table{.entry = &entry};
  for (const PragmaRow& row : pragmas.QueryRows("table_xinfo", entry.name)) {
    const JoinRole role = HasIdentifierName(row[1]) ? JoinRole::kJoin : JoinRole::kNone;
    const bool is_virtual = row[6] == "2";
    if (!is_virtual) table.record_column_ids.push_back(std::stoi(row[0]));
    table.columns.push_back({{ConvertToLowerCase(row[1]), role}, row[5] != "0"});
  }
  if (table.columns.empty()) return table;
  for (const PragmaRow& row : pragmas.QueryRows("index_list", entry.name)) {
    DeclaredIndex index{
        .name = row[1], .is_unique = row[2] == "1", .is_primary_key = row[3] == "pk"};
    for (const PragmaRow& column : pragmas.QueryRows("index_xinfo", index.name)) {
      index.column_ids.push_back(std::stoi(column[1]));
      index.key_column_count += column[5] == "1";
    }
    if (index.column_ids.empty()) continue;
    if (index.column_ids[0] >= 0) {
      ColumnSchema& column = table.columns[index.column_ids[0]].schema;
      column.is_indexed = true;
      column.is_alternate_key |=
          index.is_unique && index.key_column_count == 1 && !index.is_primary_key;
    }
    if (index.is_primary_key && index.column_ids.back() != -1) {
      table.is_without_rowid = true;
      table.record_column_ids = index.column_ids;
    }
    table.indexes.push_back(std::move(index));
  }
  // Every other primary key has an index.
  const bool has_rowid_alias = std::ranges::none_of(table.indexes, &DeclaredIndex::is_primary_key);
  for (DeclaredColumn& column : table.columns)
    column.schema.is_rowid_alias = has_rowid_alias && column.is_primary_key;
  for (const PragmaRow& row : pragmas.QueryRows("foreign_key_list", entry.name)) {
    if (table.foreign_keys.size() == kMaxForeignKeysPerTable) break;
    table.foreign_keys.push_back(
        {ConvertToLowerCase(row[3]), ConvertToLowerCase(row[2]), ConvertToLowerCase(row[4])});
  }
  return table;
}

// Returns no tables after any failure.
TableMap ReadDeclaredTables(sqlite3* connection, const std::vector<SchemaEntry>& entries) {
  TableMap tables;
  PragmaReader pragmas(connection);
  for (const SchemaEntry& entry : entries) {
    if (entry.root_page <= 1 || entry.type != "table" || entry.name.starts_with("sqlite_"))
      continue;
    DeclaredTable table = ReadDeclaredTable(pragmas, entry);
    if (table.columns.empty() || pragmas.HasFailed()) return {};
    tables[ConvertToLowerCase(entry.name)] = std::move(table);
  }
  return tables;
}

// Treats a column that is named after another table, such as `author` or `authorid`, as a foreign
// key.
void InferForeignKeys(DeclaredTable& table, const TableMap& tables) {
  for (const DeclaredColumn& column : table.columns) {
    if (table.foreign_keys.size() >= kMaxForeignKeysPerTable) return;
    const std::string& name = column.schema.name;
    if (column.schema.is_rowid_alias ||
        std::ranges::count(table.foreign_keys, name, &ForeignKey::column) != 0)
      continue;
    std::string stem = name.substr(0, name.size() - (name.ends_with("id") ? 2 : 0));
    if (stem.ends_with('_')) stem.pop_back();
    for (const std::string& parent : {stem, stem + "s", stem + "es"}) {
      if (!stem.empty() && tables.contains(parent)) table.foreign_keys.push_back({name, parent});
    }
  }
}

// The tables that have a unique index on just one column, by that column's name.
using UniqueColumnMap = std::map<std::string_view, std::set<std::string_view>>;

UniqueColumnMap ListUniqueColumns(const TableMap& tables) {
  UniqueColumnMap tables_by_column;
  for (const auto& [table_name, table] : tables) {
    for (const DeclaredIndex& index : table.indexes) {
      if (index.is_unique && index.key_column_count == 1 && index.column_ids[0] >= 0)
        tables_by_column[table.columns[index.column_ids[0]].schema.name].insert(table_name);
    }
  }
  return tables_by_column;
}

// Treats `sku` as a foreign key to the only table whose `sku` is unique, and `customer_email` as
// one to the unique `email` of `customers`.
void InferNaturalKeys(const std::string& table_name, DeclaredTable& table,
                      const UniqueColumnMap& tables_by_unique_column) {
  for (const DeclaredColumn& column : table.columns) {
    if (table.foreign_keys.size() >= kMaxForeignKeysPerTable) return;
    const std::string& name = column.schema.name;
    if (column.schema.role != JoinRole::kNone || column.is_primary_key ||
        std::ranges::count(table.foreign_keys, name, &ForeignKey::column) != 0) {
      continue;
    }
    for (size_t stem_size = 0; stem_size < std::min(name.size(), kMaxStemBytes); ++stem_size) {
      const auto candidates =
          tables_by_unique_column.find(std::string_view(name).substr(stem_size));
      if (candidates == tables_by_unique_column.end()) continue;
      const auto& [key, parents] = *candidates;
      const std::string stem =
          stem_size == 0 ? "" : name.substr(0, name.find_last_not_of('_', stem_size - 1) + 1);
      const auto parent = parents.lower_bound(stem);
      const bool is_specific = stem_size == 0
                                   ? parents.size() == 1 && key != "name" && key != "title"
                                   : stem.size() >= kMinStemBytes;
      if (is_specific && parent != parents.end() && parent->starts_with(stem) &&
          *parent != table_name && parent->size() <= kMaxParentNameBytes) {
        table.foreign_keys.push_back({name, std::string(*parent), std::string(key)});
      }
    }
  }
}

void AssignForeignKeyRoles(DeclaredTable& table, TableMap& tables,
                           const std::set<PageNumber>& resident_roots) {
  const auto is_resident = [&](const std::string& name) {
    const auto found = tables.find(name);
    return found == tables.end() || resident_roots.contains(found->second.entry->root_page);
  };
  for (const ForeignKey& key : table.foreign_keys) {
    const auto parent = tables.find(key.parent_table);
    if (parent == tables.end()) continue;
    const bool is_terminal =
        is_resident(key.parent_table) &&
        std::ranges::all_of(parent->second.foreign_keys, is_resident, &ForeignKey::parent_table);
    for (DeclaredColumn& column : table.columns) {
      if (column.schema.name == key.column)
        column.schema.role = is_terminal ? JoinRole::kResidentJoin : JoinRole::kJoin;
    }
    for (DeclaredColumn& column : parent->second.columns) {
      const bool is_parent_key = key.parent_column.empty()
                                     ? column.is_primary_key
                                     : column.schema.name == key.parent_column;
      if (is_parent_key && column.schema.role == JoinRole::kNone)
        column.schema.role = JoinRole::kJoin;
    }
  }
}

void AssignObservedRole(TableMap& tables, const JoinColumn& observed) {
  const auto found = tables.find(ConvertToLowerCase(observed.table_name));
  if (found == tables.end()) return;
  DeclaredTable& table = found->second;
  if (observed.column < 0 || observed.column >= std::ssize(table.record_column_ids)) return;
  table.columns[table.record_column_ids[observed.column]].schema.role = JoinRole::kObservedJoin;
}

// Also describes a WITHOUT ROWID table, which is its own primary key index.
TreeSchema DescribeIndex(const DeclaredTable& table, const DeclaredIndex& index) {
  const bool is_table_tree = table.is_without_rowid && index.is_primary_key;
  TreeSchema tree{
      .name = is_table_tree ? table.entry->name : index.name,
      .has_unique_leading_key = index.is_unique && index.key_column_count == 1,
      .key_column_count = is_table_tree ? index.key_column_count : index.column_ids.size()};
  for (const int column_id : index.column_ids) {
    ColumnSchema& column = tree.columns.emplace_back(
        column_id >= 0 ? table.columns[column_id].schema : ColumnSchema{});
    column.is_rowid_alias = false;
    column.is_locator = column_id == -1 || (column_id >= 0 && table.is_without_rowid &&
                                            table.columns[column_id].is_primary_key);
  }
  if (!table.is_without_rowid) tree.rowid_position = static_cast<int>(tree.columns.size()) - 1;
  // The term index of FTS5 locates leaves of the %_data table by (segid, pgno).
  if (tree.name.ends_with("_idx") && tree.columns.size() == 3 && tree.columns[2].name == "pgno") {
    tree.columns[2].is_locator = true;
  }
  return tree;
}

std::vector<TreeSchema> DescribeTrees(const DeclaredTable& table) {
  std::vector<TreeSchema> trees;
  for (const DeclaredIndex& index : table.indexes) trees.push_back(DescribeIndex(table, index));
  if (table.is_without_rowid) return trees;
  TreeSchema& tree = trees.emplace_back(TreeSchema{.name = table.entry->name, .is_table = true});
  for (const int column_id : table.record_column_ids)
    tree.columns.push_back(table.columns[column_id].schema);
  return trees;
}

}  // namespace

uint32_t TreeSchema::ComputeSchemaChecksum() const {
  std::string description =
      fmt::format("{} {} {} {}", name, is_table, is_resident, key_column_count);
  for (const ColumnSchema& column : columns) {
    description += fmt::format(",{} {} {:d}{:d}", column.name, static_cast<int>(column.role),
                               column.is_indexed, column.is_locator);
  }
  return ComputeChecksum(description);
}

Result<std::vector<TreeSchema>> ReadTreeSchemas(PageSource& pages,
                                                const JoinIndexBuildOptions& options) {
  const Result<DatabaseHeader> header = ReadDatabaseHeader(pages);
  if (!header.ok()) return std::vector<TreeSchema>();
  const Result<std::vector<SchemaEntry>> entries = ReadSchema(pages, *header);
  Result<SqliteHandle> connection = OpenPageSourceConnection(pages);
  if (!entries.ok() || !connection.ok()) return std::vector<TreeSchema>();

  TableMap tables;
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(kMaxSchemaCpuTime, [&] {
    tables = ReadDeclaredTables(connection->get(), *entries);
    connection->reset();  // A node counts its memory only within this call.
  }));
  std::map<std::string, PageNumber> root_pages;
  for (const SchemaEntry& entry : *entries) {
    if (entry.root_page > 1) root_pages[entry.name] = entry.root_page;
  }
  const auto tables_by_unique_column = ListUniqueColumns(tables);
  for (auto& [name, table] : tables) {
    InferForeignKeys(table, tables);
    InferNaturalKeys(name, table, tables_by_unique_column);
  }
  for (auto& [name, table] : tables) AssignForeignKeyRoles(table, tables, options.resident_roots);
  for (const JoinColumn& observed : options.observed_columns) AssignObservedRole(tables, observed);

  std::map<PageNumber, TreeSchema> trees_by_root;
  for (const auto& [name, table] : tables) {
    for (TreeSchema& tree : DescribeTrees(table)) {
      tree.root_page = root_pages[tree.name];
      tree.is_resident = options.resident_roots.contains(tree.root_page);
      if (tree.root_page != 0) trees_by_root.try_emplace(tree.root_page, std::move(tree));
    }
  }
  std::vector<TreeSchema> trees;
  trees.reserve(trees_by_root.size());
  for (auto& [root_page, tree] : trees_by_root) trees.push_back(std::move(tree));
  return trees;
}

}  // namespace coldpage
