#include "execution/sql_limits.h"

#include <set>

#include "execution/table_queries.h"
#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Each maps to whether the program writes it.
struct TableUses {
  std::map<int64_t, bool> root_pages;
  std::map<std::string, bool> virtual_tables;  // By the address that EXPLAIN shows.
  bool uses_other_schema = false;
};

// Table-valued functions that read nothing of the database.
constexpr const char* kAllowedFunctions[] = {"json_each", "json_tree", "jsonb_each", "jsonb_tree"};

// EXPLAIN also lists the programs of triggers and foreign key actions.
Result<TableUses> ListTableUses(sqlite3* connection, std::string_view sql) {
  enum { kOpcode = 1, kP1 = 2, kP2 = 3, kP3 = 4, kP4 = 5 };
  TableUses uses;
  const auto add_tree = [&](sqlite3_stmt* row, int root_column, int schema_column, bool writes) {
    uses.root_pages[sqlite3_column_int64(row, root_column)] |= writes;
    uses.uses_other_schema |= sqlite3_column_int(row, schema_column) != 0;
  };
  RETURN_IF_ERROR(
      VisitQueryRows(connection, fmt::format("EXPLAIN {}", sql), [&](sqlite3_stmt* row) {
        const std::string opcode = GetColumnString(row, kOpcode);
        if (opcode == "OpenRead" || opcode == "ReopenIdx" || opcode == "OpenWrite") {
          add_tree(row, kP2, kP3, opcode == "OpenWrite");
        } else if (opcode == "Clear") {
          add_tree(row, kP1, kP2, /*writes=*/true);
        } else if (opcode == "VOpen" || opcode == "VUpdate") {
          uses.virtual_tables[GetColumnString(row, kP4)] |= opcode == "VUpdate";
        }
        return Status();
      }));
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

Status CheckTable(const SqlLimits& limits, const std::string& name, bool writes) {
  const auto table = limits.tables->find(ConvertToLowerCase(name));
  if (table != limits.tables->end() && (table->second || !writes)) return {};
  return MakeError(StatusCode::kPermissionDenied,
                   "the token does not allow {} table {:?}, which the statement uses directly or "
                   "through a view, a trigger or a foreign key",
                   writes ? "writing" : "reading", name);
}

bool NamesSequenceTable(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (ConvertToLowerCase(token.GetUnquotedText()) == "sqlite_sequence") return true;
  }
  return false;
}

}  // namespace

Status CheckTableLimits(sqlite3_stmt* statement, const SqlLimits& limits) {
  if (!limits.tables || sqlite3_stmt_isexplain(statement) != 0) return {};
  sqlite3* const connection = sqlite3_db_handle(statement);
  std::string_view sql = sqlite3_sql(statement);
  sql.remove_prefix(TokenizeFirstStatement(sql).ReadToken().text.data() - sql.data());
  ASSIGN_OR_RETURN(TableUses uses, ListTableUses(connection, sql));
  if (uses.uses_other_schema) {
    return {StatusCode::kPermissionDenied, "the token allows no temporary table"};
  }
  uses.root_pages.erase(1);  // Every token can read the schema.
  if (uses.root_pages.empty() && uses.virtual_tables.empty()) return {};

  std::vector<std::string> virtual_table_names;
  const auto check_entry = [&](sqlite3_stmt* row) -> Status {
    const int64_t root_page = sqlite3_column_int64(row, 0);
    if (root_page == 0 && !uses.virtual_tables.empty()) {
      virtual_table_names.push_back(GetColumnString(row, 1));
    }
    const auto use = uses.root_pages.extract(root_page);
    if (!use) return {};
    const std::string name = GetColumnString(row, 1);
    // An insert into a table with AUTOINCREMENT updates it.
    if (name == "sqlite_sequence" && use.mapped() && !NamesSequenceTable(sql)) return {};
    return CheckTable(limits, name, use.mapped());
  };
  RETURN_IF_ERROR(VisitQueryRows(
      connection,
      "SELECT rootpage, tbl_name FROM main.sqlite_schema WHERE type IN ('table', 'index')",
      check_entry));
  for (const std::string& name : virtual_table_names) {
    if (const auto writes = TakeVirtualTable(connection, QuoteIdentifier(name), uses)) {
      RETURN_IF_ERROR(CheckTable(limits, name, *writes));
    }
  }
  for (const char* name : kAllowedFunctions) {
    TakeVirtualTable(connection, fmt::format("{}(NULL)", name), uses);
  }
  if (uses.root_pages.empty() && uses.virtual_tables.empty()) return {};
  return {StatusCode::kPermissionDenied,
          "a token that is limited to tables allows no table-valued function except json_each and "
          "json_tree"};
}

}  // namespace coldpage
