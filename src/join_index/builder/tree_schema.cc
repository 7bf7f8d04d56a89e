#include "join_index/builder/tree_schema.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "btree/page_source_connection.h"
#include "btree/pragma_reader.h"
#include "btree/tree.h"
#include "btree/virtual_table_definition.h"
#include "sql/cpu_limit.h"
#include "sql/tokenizer.h"
#include "util/checksum.h"
#include "util/log.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Each foreign key is compared with the columns of two tables.
constexpr size_t kMaxForeignKeysPerTable = 256;

struct ForeignKey {
  std::string column;
  std::string parent_table;
  std::string parent_column;  // Empty for the parent's primary key.
  size_t key_position = 0;    // In a composite key.
};

struct DeclaredIndex {
  std::string name;
  bool is_unique = false;
  bool is_primary_key = false;
  bool is_leading_key_descending = false;
  Collation leading_collation = Collation::kBinary;
  size_t key_column_count = 0;
  std::vector<int> column_ids;  // In record order. -1 is the rowid, and -2 an expression.
};

struct DeclaredTable {
  const SchemaEntry* entry = nullptr;
  bool is_without_rowid = false;
  bool is_shadow_table = false;
  std::vector<ColumnSchema> columns;                  // In declaration order.
  std::map<size_t, std::string> primary_key_columns;  // By position in the key.
  std::vector<DeclaredIndex> indexes;
  std::vector<ForeignKey> foreign_keys;
  std::vector<int> record_column_ids;
};

using TableMap = std::map<std::string, DeclaredTable>;  // By lower-case name.

DeclaredIndex ReadDeclaredIndex(PragmaReader& pragmas, const PragmaRow& row) {
  DeclaredIndex index{.name = row[1], .is_unique = row[2] == "1", .is_primary_key = row[3] == "pk"};
  for (const PragmaRow& column : pragmas.QueryRows("index_xinfo", index.name)) {
    if (index.column_ids.empty()) {
      index.is_leading_key_descending = column[3] == "1";
      index.leading_collation = ParseCollation(column[4]);
    }
    index.column_ids.push_back(std::stoi(column[1]));
    index.key_column_count += column[5] == "1";
  }
  return index;
}

DeclaredTable ReadDeclaredTable(PragmaReader& pragmas, const SchemaEntry& entry) {
  DeclaredTable table{.entry = &entry};
  for (const PragmaRow& row : pragmas.QueryRows("table_xinfo", entry.name)) {
    const ColumnSchema column{.name = ConvertToLowerCase(row[1]),
                              .id = {entry.root_page, std::stoi(row[0])},
                              .is_primary_key = row[5] != "0"};
    const bool is_virtual = row[6] == "2";
    if (!is_virtual) table.record_column_ids.push_back(column.id.number);
    if (column.is_primary_key) table.primary_key_columns[std::stoi(row[5]) - 1] = column.name;
    table.columns.push_back(column);
  }
  if (table.columns.empty()) return table;
  for (const PragmaRow& row : pragmas.QueryRows("index_list", entry.name)) {
    DeclaredIndex index = ReadDeclaredIndex(pragmas, row);
    if (index.column_ids.empty()) continue;
    for (const int column_id : std::span(index.column_ids).first(index.key_column_count)) {
      if (column_id < 0) continue;
      table.columns[column_id].is_indexed = true;
      table.columns[column_id].is_alternate_key |=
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
  for (ColumnSchema& column : table.columns)
    column.is_rowid_alias = has_rowid_alias && column.is_primary_key;
  for (const PragmaRow& row : pragmas.QueryRows("foreign_key_list", entry.name)) {
    if (table.foreign_keys.size() == kMaxForeignKeysPerTable) break;
    table.foreign_keys.push_back({ConvertToLowerCase(row[3]), ConvertToLowerCase(row[2]),
                                  ConvertToLowerCase(row[4]), std::stoul(row[1])});
  }
  return table;
}

// Returns no tables after any failure.
TableMap ReadDeclaredTables(sqlite3* connection, const std::vector<SchemaEntry>& entries) {
  const auto shadow_tables = FindShadowTables(entries);
  TableMap tables;
  PragmaReader pragmas(connection);
  for (const SchemaEntry& entry : entries) {
    if (entry.root_page <= 1 || entry.type != "table" || entry.name.starts_with("sqlite_"))
      continue;
    DeclaredTable table = ReadDeclaredTable(pragmas, entry);
    if (table.columns.empty() || pragmas.HasFailed()) return {};
    table.is_shadow_table = shadow_tables.contains(entry.name);
    tables[ConvertToLowerCase(entry.name)] = std::move(table);
  }
  return tables;
}

const ColumnSchema* FindColumn(const DeclaredTable& table, const std::string& name) {
  const auto column = std::ranges::find(table.columns, name, &ColumnSchema::name);
  return column != table.columns.end() ? &*column : nullptr;
}

// Omits a foreign key whose parent table or column does not exist, which SQLite accepts.
std::vector<KeyReference> ResolveForeignKeys(const DeclaredTable& table, const TableMap& tables) {
  std::vector<KeyReference> references;
  for (const ForeignKey& key : table.foreign_keys) {
    const auto parent_table = tables.find(key.parent_table);
    if (parent_table == tables.end()) continue;
    const auto& primary_key = parent_table->second.primary_key_columns;
    const bool is_implicit = key.parent_column.empty() && primary_key.contains(key.key_position);
    const ColumnSchema* parent = FindColumn(
        parent_table->second, is_implicit ? primary_key.at(key.key_position) : key.parent_column);
    const ColumnSchema* child = FindColumn(table, key.column);
    if (child != nullptr && parent != nullptr) references.push_back({child->id, parent->id});
  }
  return references;
}

void MarkObservedColumn(TableMap& tables, const JoinColumn& observed) {
  const auto found = tables.find(ConvertToLowerCase(observed.table_name));
  if (found == tables.end()) return;
  DeclaredTable& table = found->second;
  if (observed.column < 0 || observed.column >= std::ssize(table.record_column_ids)) return;
  ColumnSchema& column = table.columns[table.record_column_ids[observed.column]];
  (observed.is_filter ? column.is_observed_filter : column.is_observed_key) = true;
}

// Also describes a WITHOUT ROWID table, which is its own primary key index.
TreeSchema DescribeIndex(const DeclaredTable& table, const DeclaredIndex& index) {
  const bool is_table_tree = table.is_without_rowid && index.is_primary_key;
  TreeSchema tree{
      .name = is_table_tree ? table.entry->name : index.name,
      .is_unique = index.is_unique,
      .has_unique_leading_key = index.is_unique && index.key_column_count == 1,
      .is_leading_key_descending = index.is_leading_key_descending,
      .leading_collation = index.leading_collation,
      .key_column_count = is_table_tree ? index.key_column_count : index.column_ids.size()};
  for (const int column_id : index.column_ids) {
    ColumnSchema& column = tree.columns.emplace_back(
        column_id >= 0 ? table.columns[column_id]
                       : ColumnSchema{.id = {table.entry->root_page, column_id}});
    column.is_rowid_alias = false;
    column.is_locator = column_id == -1 || (table.is_without_rowid && column.is_primary_key);
  }
  if (!table.is_without_rowid) tree.rowid_position = static_cast<int>(tree.columns.size()) - 1;
  // The term index of FTS5 locates leaves of the %_data table by (segid, pgno).
  if (table.is_shadow_table && tree.name.ends_with("_idx") && tree.columns.size() == 3) {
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
    tree.columns.push_back(table.columns[column_id]);
  return trees;
}

}  // namespace

uint32_t TreeSchema::ComputeSchemaChecksum() const {
  std::string description =
      fmt::format("{} {} {} {}", name, is_table, is_resident, key_column_count);
  for (const ColumnSchema& column : columns) {
    description +=
        fmt::format(",{} {:d}{:d}{:d}{:d}", column.name, column.is_indexed, column.is_locator,
                    column.is_observed_key, column.is_observed_filter);
  }
  for (const KeyReference& key : foreign_keys) description += fmt::format(";{}", key.child.number);
  return ComputeChecksum(description);
}

Result<std::vector<TreeSchema>> ReadTreeSchemas(PageSource& pages,
                                                const JoinIndexBuildOptions& options) {
  if (!IsSqliteThreadSafe()) {
    static std::once_flag warning_flag;
    std::call_once(warning_flag, [] {
      GetLogger().warn(
          "this process writes no join index, because its SQLite is single-threaded; cold queries "
          "take more rounds until 'coldpage compact' runs");
    });
    return std::vector<TreeSchema>();
  }
  const Result<DatabaseHeader> header = ReadDatabaseHeader(pages);
  if (!header.ok()) return std::vector<TreeSchema>();
  const Result<std::vector<SchemaEntry>> entries = ReadSchema(pages, *header, kMaxSchemaBytes);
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
  for (const JoinColumn& observed : options.observed_columns) MarkObservedColumn(tables, observed);

  std::map<PageNumber, TreeSchema> trees_by_root;
  for (const auto& [name, table] : tables) {
    for (TreeSchema& tree : DescribeTrees(table)) {
      tree.root_page = root_pages[tree.name];
      tree.table_name = table.entry->name;
      tree.table_root_page = table.entry->root_page;
      tree.is_shadow_table = table.is_shadow_table;
      if (tree.root_page == tree.table_root_page)
        tree.foreign_keys = ResolveForeignKeys(table, tables);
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
