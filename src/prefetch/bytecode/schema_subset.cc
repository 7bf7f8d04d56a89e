#include "prefetch/bytecode/schema_subset.h"

#include <utility>

#include "btree/virtual_table_definition.h"
#include "sql/analysis.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// The columns that name the table which a row describes.
constexpr size_t kSchemaTableNameColumn = 2;
constexpr size_t kStatisticsTableNameColumn = 0;

// Returns whether the statement can use tables that it neither names nor depends on.
bool NeedsWholeSchema(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  if (!tokenizer.SkipToken("PRAGMA")) {
    return tokenizer.ReadToken().MatchesAny({"ALTER", "ANALYZE", "DROP", "REINDEX"});
  }
  while (const SqlToken token = tokenizer.ReadToken()) {
    // These are the only pragmas that the planner compiles and that read tables.
    if (ConvertToLowerCase(token.GetUnquotedText()).ends_with("_check")) return true;
  }
  return false;
}

}  // namespace

SchemaSubset::SchemaSubset(std::span<const SchemaEntry> schema)
    : remaining_entry_count_(std::ssize(schema)) {
  Table* table = nullptr;
  for (const SchemaEntry& entry : schema) {
    // Indexes usually follow their table.
    if (table == nullptr || table->entries.back()->table_name != entry.table_name) {
      table = &tables_[ConvertToLowerCase(entry.table_name)];
    }
    table->entries.push_back(&entry);
  }
  AddTablesWithPrefix("sqlite_", Access::kRead);
}

SchemaSubset::Table* SchemaSubset::FindTable(std::string_view table_name) {
  const auto found = tables_.find(ConvertToLowerCase(table_name));
  return found == tables_.end() ? nullptr : &found->second;
}

bool SchemaSubset::ContainsTable(std::string_view table_name) const {
  const auto found = tables_.find(ConvertToLowerCase(table_name));
  return found != tables_.end() && !found->second.is_excluded &&
         (is_whole_schema_ || found->second.access != Access::kNone);
}

void SchemaSubset::AddTable(Table& table, Access access) {
  if (table.access >= access) return;
  if (table.access == Access::kNone) subset_entry_count_ += table.entries.size();
  table.access = access;
  pending_tables_.push_back(&table);
}

void SchemaSubset::AddNamedTables(std::string_view sql, Access access) {
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (!token.IsName()) continue;
    if (Table* table = FindTable(token.GetUnquotedText())) AddTable(*table, access);
  }
}

void SchemaSubset::AddTablesWithPrefix(const std::string& prefix, Access access) {
  for (auto entry = tables_.lower_bound(prefix);
       entry != tables_.end() && entry->first.starts_with(prefix); ++entry) {
    AddTable(entry->second, access);
  }
}

void SchemaSubset::LinkForeignKeys() {
  for (auto& [name, table] : tables_) {
    SqlTokenizer tokenizer(table.entries.front()->sql);
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (token.MatchesAny({"CASCADE", "SET"})) table.has_foreign_key_action = true;
      if (!token.Matches("REFERENCES")) continue;
      if (Table* parent = FindTable(tokenizer.ReadToken().GetUnquotedText())) {
        table.parents.push_back(parent);
        parent->children.push_back(&table);
      }
    }
  }
}

void SchemaSubset::AddDependencies(const Table& table) {
  for (const SchemaEntry* entry : table.entries) {
    if (entry->type == "trigger" && table.access == Access::kWrite) {
      AddNamedTables(entry->sql, Access::kWrite);
    } else if (entry->type == "view") {
      AddNamedTables(entry->sql, Access::kRead);
    } else if (IsVirtualTable(*entry)) {
      // A module uses its shadow tables, and the tables that its arguments name.
      AddTablesWithPrefix(ConvertToLowerCase(entry->name) + '_', Access::kRead);
      AddNamedTables(entry->sql, Access::kRead);
    }
  }
  if (table.access != Access::kWrite) return;
  if (!std::exchange(are_foreign_keys_linked_, true)) LinkForeignKeys();
  for (Table* parent : table.parents) AddTable(*parent, Access::kRead);
  for (Table* child : table.children) {
    AddTable(*child, child->has_foreign_key_action ? Access::kWrite : Access::kRead);
  }
}

bool SchemaSubset::AddStatement(std::string_view sql) {
  if (is_whole_schema_) return false;
  is_whole_schema_ = NeedsWholeSchema(sql);
  if (is_whole_schema_) return true;
  const StatementAnalysis statement = ConsumeStatement(sql);
  AddNamedTables(statement.text,
                 statement.kind == StatementKind::kWrite ? Access::kWrite : Access::kRead);
  while (!pending_tables_.empty()) {
    const Table* table = pending_tables_.back();
    pending_tables_.pop_back();
    AddDependencies(*table);
  }
  if (std::exchange(reported_entry_count_, subset_entry_count_) == subset_entry_count_)
    return false;
  // SQLite parses each new subset from its start. This bounds the sum to twice the whole schema.
  remaining_entry_count_ -= static_cast<int64_t>(subset_entry_count_);
  is_whole_schema_ = remaining_entry_count_ <= 0;
  return true;
}

bool SchemaSubset::ExcludeModule(std::string_view module_name) {
  bool has_changed = false;
  for (auto& [name, table] : tables_) {
    const SchemaEntry& entry = *table.entries.front();
    SqlTokenizer tokenizer(entry.sql);
    if (!table.is_excluded && IsVirtualTable(entry) &&
        ReadModuleName(tokenizer) == ConvertToLowerCase(module_name)) {
      table.is_excluded = has_excluded_tables_ = has_changed = true;
    }
  }
  return has_changed;
}

Result<PageOverlay> SchemaSubset::CreateOverlay(PageSource& pages,
                                                const DatabaseHeader& header) const {
  if (is_whole_schema_ && !has_excluded_tables_) return PageOverlay();
  const auto is_kept = [this](std::string_view table_name) { return ContainsTable(table_name); };
  ASSIGN_OR_RETURN(PageOverlay overlay,
                   FilterTableRows(pages, header, 1, {kSchemaTableNameColumn, is_kept}));
  for (const char* name : {"sqlite_stat1", "sqlite_stat4"}) {
    const auto table = tables_.find(name);
    if (table == tables_.end()) continue;
    Result<PageOverlay> statistics =
        FilterTableRows(pages, header, table->second.entries.front()->root_page,
                        {kStatisticsTableNameColumn, is_kept});
    // SQLite ignores the rows of absent tables, so this filter only saves time.
    if (statistics.ok()) overlay.merge(*statistics);
  }
  return overlay;
}

}  // namespace coldpage
