#include "execution/sql_limits.h"

#include "execution/table_queries.h"
#include "sql/prepare.h"
#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {
namespace {

struct TreeUse {
  bool is_written = false;
  // For AUTOINCREMENT, the main program reads sqlite_sequence in its prologue, and then writes it.
  bool is_read_in_prologue = false;
  bool is_used_otherwise = false;  // By another read, or by a trigger.
};

struct TableUses {
  std::map<int64_t, TreeUse> trees;  // By root page.
  // By the address that EXPLAIN shows, and whether the program writes each.
  std::map<std::string, bool> virtual_tables;
  std::set<std::string> function_names;  // In lower case.
  bool checks_virtual_table = false;     // EXPLAIN does not show which.
  bool uses_other_schema = false;
  bool verifies_schema = false;
};

// Table-valued functions that read at most the schema.
constexpr const char* kAllowedFunctions[] = {"json_each",
                                             "json_tree",
                                             "jsonb_each",
                                             "jsonb_tree",
                                             "pragma_table_info",
                                             "pragma_table_xinfo",
                                             "pragma_table_list",
                                             "pragma_index_list",
                                             "pragma_index_info",
                                             "pragma_index_xinfo",
                                             "pragma_foreign_key_list"};

// Scalar and aggregate functions beyond SQLite's core that read only their arguments, the current
// row of a full-text table, or the version. Others can run statements that no bytecode shows, as
// optimize() and rtreecheck() do.
constexpr std::string_view kAllowedModuleFunctions[] = {"bm25",
                                                        "highlight",
                                                        "match",
                                                        "matchinfo",
                                                        "offsets",
                                                        "snippet",
                                                        "fts5_get_locale",
                                                        "fts5_insttoken",
                                                        "fts5_locale",
                                                        "fts5_source_id",
                                                        "rtreedepth",
                                                        "rtreenode",
                                                        "geopoly_area",
                                                        "geopoly_bbox",
                                                        "geopoly_blob",
                                                        "geopoly_ccw",
                                                        "geopoly_contains_point",
                                                        "geopoly_group_bbox",
                                                        "geopoly_json",
                                                        "geopoly_overlap",
                                                        "geopoly_regular",
                                                        "geopoly_svg",
                                                        "geopoly_within",
                                                        "geopoly_xform",
                                                        "coldpage_record_action",
                                                        "coldpage_version",
                                                        "coldpage_version_time"};

// Never destroyed, since a thread can check a statement while the process exits.
std::set<std::string>& GetExtensionFunctionNames() {
  static auto* const names = new std::set<std::string>;
  return *names;
}

// EXPLAIN also lists the programs of triggers and foreign key actions, after the main program.
Result<TableUses> ListTableUses(sqlite3* connection, std::string_view sql) {
  enum { kAddress = 0, kOpcode = 1, kP1 = 2, kP2 = 3, kP3 = 4, kP4 = 5, kP5 = 6 };
  TableUses uses;
  int program_count = 0;
  int prologue_address = 0;
  const auto add_tree = [&](sqlite3_stmt* row, int root_column, int schema_column, bool writes) {
    TreeUse& use = uses.trees[sqlite3_column_int64(row, root_column)];
    const bool is_in_prologue = sqlite3_column_int(row, kAddress) >= prologue_address;
    use.is_written |= writes;
    use.is_read_in_prologue |= !writes && is_in_prologue;
    use.is_used_otherwise |= program_count > 1 || (!writes && !is_in_prologue);
    uses.uses_other_schema |= sqlite3_column_int(row, schema_column) != 0;
  };
  RETURN_IF_ERROR(
      VisitQueryRows(connection, fmt::format("EXPLAIN {}", sql), [&](sqlite3_stmt* row) {
        const std::string opcode = GetColumnString(row, kOpcode);
        if (opcode == "Init") {
          ++program_count;
          prologue_address = sqlite3_column_int(row, kP2);
        } else if (opcode == "Transaction") {
          uses.verifies_schema |= sqlite3_column_int(row, kP5) != 0;
        } else if (opcode == "OpenRead" || opcode == "ReopenIdx" || opcode == "OpenWrite") {
          add_tree(row, kP2, kP3, opcode == "OpenWrite");
        } else if (opcode == "Clear") {
          add_tree(row, kP1, kP2, /*writes=*/true);
        } else if (opcode == "VOpen" || opcode == "VUpdate") {
          uses.virtual_tables[GetColumnString(row, kP4)] |= opcode == "VUpdate";
        } else if (opcode == "VCheck") {
          uses.checks_virtual_table = true;
        } else if (opcode == "Function" || opcode == "PureFunc" || opcode == "AggStep") {
          const std::string signature = GetColumnString(row, kP4);  // NAME(ARGUMENT_COUNT).
          uses.function_names.insert(ConvertToLowerCase(signature.substr(0, signature.rfind('('))));
        }
        return Status();
      }));
  return uses;
}

Status CheckFunctions(sqlite3* connection, std::set<std::string> names) {
  std::erase_if(names, [](const std::string& name) {
    return std::ranges::count(kAllowedModuleFunctions, name) != 0 ||
           GetExtensionFunctionNames().contains(name);
  });
  if (names.empty()) return {};
  RETURN_IF_ERROR(VisitQueryRows(connection, "PRAGMA function_list", [&](sqlite3_stmt* row) {
    enum { kName = 0, kIsBuiltIn = 1 };
    if (sqlite3_column_int(row, kIsBuiltIn) != 0) names.erase(GetColumnString(row, kName));
    return Status();
  }));
  if (names.empty()) return {};
  return MakeError(StatusCode::kPermissionDenied,
                   "a token that is limited to tables does not allow function {}", *names.begin());
}

Result<TableUses> ListStatementUses(sqlite3_stmt* statement) {
  sqlite3* const connection = sqlite3_db_handle(statement);
  ASSIGN_OR_RETURN(TableUses uses, ListTableUses(connection, GetExplainableSql(statement)));
  if (uses.uses_other_schema) {
    return Status(StatusCode::kPermissionDenied, "the token allows no temporary table");
  }
  if (uses.checks_virtual_table) {
    return Status(StatusCode::kPermissionDenied,
                  "a token that is limited to tables allows no integrity check of a virtual table");
  }
  RETURN_IF_ERROR(CheckFunctions(connection, uses.function_names));
  return uses;
}

// Removes the virtual table that `source` names from `uses`. Returns nullopt if it was not there,
// and otherwise whether it is written.
std::optional<bool> TakeVirtualTable(sqlite3* connection, std::string_view source,
                                     TableUses& uses) {
  if (uses.virtual_tables.empty()) return std::nullopt;
  const Result<TableUses> probe =
      ListTableUses(connection, fmt::format("SELECT 1 FROM main.{}", source));
  if (!probe.ok() || probe->virtual_tables.size() != 1) return std::nullopt;
  const auto use = uses.virtual_tables.extract(probe->virtual_tables.begin()->first);
  return use ? std::optional(use.mapped()) : std::nullopt;
}

// The plan of a statement reveals statistics of its tables, but EXPLAIN writes none of them.
Status CheckTables(const StatementTables& used, const std::map<std::string, bool>& allowed_tables,
                   bool is_explain) {
  for (const auto& [name, can_write] : used.tables) {
    const bool writes = can_write && !is_explain;
    const auto table = allowed_tables.find(name);
    if (table != allowed_tables.end() && (table->second || !writes)) continue;
    return MakeError(StatusCode::kPermissionDenied,
                     "the token does not allow {} table {:?}, which the statement uses directly or "
                     "through a view, a trigger or a foreign key",
                     writes ? "writing" : "reading", name);
  }
  return {};
}

}  // namespace

void AllowExtensionFunction(std::string_view name) {
  GetExtensionFunctionNames().insert(ConvertToLowerCase(name));
}

int TableLimitChecker::GetSchemaGeneration() const {
  return sqlite3_stmt_status(schema_probe_.get(), SQLITE_STMTSTATUS_REPREPARE, 0);
}

Status TableLimitChecker::ReadTableNames(sqlite3* connection) {
  if (names_generation_ == GetSchemaGeneration()) return {};
  table_names_by_root_page_.clear();
  virtual_table_names_.clear();
  related_tables_.reset();
  RETURN_IF_ERROR(VisitQueryRows(
      connection,
      "SELECT rootpage, tbl_name FROM main.sqlite_schema WHERE type IN ('table', 'index')",
      [&](sqlite3_stmt* row) {
        const int64_t root_page = sqlite3_column_int64(row, 0);
        (root_page == 0 ? virtual_table_names_.emplace_back()
                        : table_names_by_root_page_[root_page]) =
            ConvertToLowerCase(GetColumnString(row, 1));
        return Status();
      }));
  names_generation_ = GetSchemaGeneration();
  return {};
}

Status TableLimitChecker::UpdateTables(sqlite3_stmt* statement, StatementTables& cached_tables) {
  sqlite3* const connection = sqlite3_db_handle(statement);
  const auto make_sqlite_error = [&] {
    return Status(StatusCode::kIoError, sqlite3_errmsg(connection));
  };
  if (!schema_probe_) {
    std::string_view sql = "SELECT EXISTS (SELECT 1 FROM main.sqlite_schema)";
    schema_probe_ = PrepareFirstStatement(connection, sql).statement;
    if (!schema_probe_) return make_sqlite_error();
  }
  const int previous_generation = GetSchemaGeneration();
  std::optional<TableUses> uses;
  if (cached_tables.schema_generation < 0) {
    ASSIGN_OR_RETURN(uses, ListStatementUses(statement));
    // The probe must not start the snapshot of a transaction for a statement such as SELECT 1.
    if (!uses->verifies_schema && uses->trees.empty() && uses->virtual_tables.empty()) return {};
  }
  if (sqlite3_step(schema_probe_.get()) != SQLITE_ROW) return make_sqlite_error();
  StatementTables used{.schema_generation = GetSchemaGeneration()};
  if (cached_tables.schema_generation == used.schema_generation) return {};
  if (!uses || previous_generation != used.schema_generation) {
    ASSIGN_OR_RETURN(uses, ListStatementUses(statement));
  }
  RETURN_IF_ERROR(ReadTableNames(connection));
  uses->trees.erase(1);  // Every token can read the schema.
  for (const auto& [root_page, use] : uses->trees) {
    const auto table = table_names_by_root_page_.find(root_page);
    if (table == table_names_by_root_page_.end()) {
      return MakeError(StatusCode::kPermissionDenied, "no table has the root page {}", root_page);
    }
    const std::string& name = table->second;
    if (name == "sqlite_sequence" && use.is_read_in_prologue && !use.is_used_otherwise) continue;
    used.tables[name] |= use.is_written;
  }
  for (const std::string& name : virtual_table_names_) {
    if (const auto writes = TakeVirtualTable(connection, QuoteIdentifier(name), *uses)) {
      used.tables[name] = *writes;
    }
  }
  for (const char* name : kAllowedFunctions) {
    TakeVirtualTable(connection, fmt::format("{}(NULL)", name), *uses);
  }
  if (!uses->virtual_tables.empty()) {
    return {StatusCode::kPermissionDenied,
            "a token that is limited to tables allows no table-valued function except json_each, "
            "json_tree and the pragmas that describe the schema"};
  }
  cached_tables = std::move(used);
  return {};
}

Status TableLimitChecker::CheckStatement(sqlite3_stmt* statement, const SqlLimits& limits,
                                         StatementTables& cached_tables) {
  if (!limits.tables) return {};
  // These use no table, and their EXPLAIN would reset PRAGMA defer_foreign_keys in autocommit mode.
  const SqlToken keyword = SqlTokenizer(GetExplainableSql(statement)).PeekToken();
  if (keyword.MatchesAny({"BEGIN", "SAVEPOINT"})) return {};
  RETURN_IF_ERROR(UpdateTables(statement, cached_tables));
  const bool is_explain = sqlite3_stmt_isexplain(statement) != 0;
  // The reads of a request all select the same version.
  if (sqlite3_stmt_readonly(statement) != 0 || is_explain) ReleaseVersion();
  return CheckTables(cached_tables, *limits.tables, is_explain);
}

Status TableLimitChecker::CheckRelatedTables(sqlite3_stmt* statement, const SqlLimits& limits,
                                             const StatementTables& used_tables) {
  if (!limits.tables) return {};
  sqlite3* const connection = sqlite3_db_handle(statement);
  if (!related_tables_) {
    ASSIGN_OR_RETURN(related_tables_, ListRelatedTables(connection, "main"));
  }
  StatementTables unlisted;
  for (const auto& [name, writes] : used_tables.tables) {
    const auto entry = related_tables_->find(name);
    if (!writes || entry == related_tables_->end()) continue;
    for (const std::string& related_name : entry->second) {
      if (!limits.tables->contains(related_name)) unlisted.tables[related_name] = false;
    }
  }
  if (unlisted.tables.empty()) return {};
  // With foreign keys on, SQLite opens a related table only if the statement can change their key.
  // If that program does not compile, as after a "foreign key mismatch", each related table counts.
  ReleaseVersion();
  StatementTables enforced;
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_FKEY, 1, nullptr);
  const Status status = UpdateTables(statement, enforced);
  ReleaseVersion();
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_FKEY, 0, nullptr);
  std::erase_if(unlisted.tables, [&](const auto& table) {
    return status.ok() && !enforced.tables.contains(table.first);
  });
  return CheckTables(unlisted, *limits.tables, /*is_explain=*/false);
}

}  // namespace coldpage
