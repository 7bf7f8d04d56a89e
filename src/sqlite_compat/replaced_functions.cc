#include "sqlite_compat/replaced_functions.h"

#include <climits>
#include <optional>
#include <set>

#include "sql/tokenizer.h"
#include "sqlite_compat/index_version.h"
#include "util/checksum.h"
#include "util/host_statement.h"

namespace coldpage {
namespace {

using ArgumentCountsByName = std::map<std::string, std::set<int>>;

// Returns the built-in functions that `connection` defines again, or nothing if its authorizer
// denies or ignores the pragma.
//
// The program of the pragma only loads constants, which EXPLAIN lists. Running it would call the
// host's progress handler, which could stop it, or the statement whose commit has been saved.
std::optional<ArgumentCountsByName> ListReplacedFunctions(sqlite3* connection) {
  enum { kOpcode = 1, kP1 = 2, kP2 = 3, kP4 = 5 };
  enum { kNameRegister = 1, kIsBuiltInRegister = 2, kArgumentCountRegister = 5 };
  if (connection == nullptr) return ArgumentCountsByName();
  sqlite3_stmt* statement = nullptr;
  // Exceeding this limit counts as out of memory, which also fails the host's running statement.
  const int opcode_limit = sqlite3_limit(connection, SQLITE_LIMIT_VDBE_OP, INT_MAX);
  const int result_code =
      sqlite3_prepare_v2(connection, "EXPLAIN PRAGMA function_list", -1, &statement, nullptr);
  sqlite3_limit(connection, SQLITE_LIMIT_VDBE_OP, opcode_limit);
  if (result_code == SQLITE_NOMEM) throw std::bad_alloc();
  const StatementHandle handle(statement);
  const auto get_text = [&](int column) {
    const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, column));
    if (text == nullptr) throw std::bad_alloc();
    return std::string_view(text);
  };
  std::set<std::string> built_in_names;
  ArgumentCountsByName functions;
  std::string name;
  bool is_built_in = false;
  while (statement != nullptr && StepHostStatement(statement) == SQLITE_ROW) {
    const int register_number = sqlite3_column_int(statement, kP2);
    if (register_number == kNameRegister && get_text(kOpcode) == "String8") {
      name = ConvertToLowerCase(get_text(kP4));
    } else if (register_number == kIsBuiltInRegister && get_text(kOpcode) == "Integer") {
      is_built_in = sqlite3_column_int(statement, kP1) != 0;
    } else if (register_number == kArgumentCountRegister && get_text(kOpcode) == "Integer") {
      if (is_built_in) {
        built_in_names.insert(name);
      } else {
        functions[name].insert(sqlite3_column_int(statement, kP1));
      }
    }
  }
  // A failed allocation also fails the host's running statement, so its commit must not be saved.
  if (sqlite3_reset(statement) == SQLITE_NOMEM) throw std::bad_alloc();
  if (built_in_names.empty()) return std::nullopt;
  std::erase_if(functions,
                [&](const auto& entry) { return !built_in_names.contains(entry.first); });
  return functions;
}

// Operators such as LIKE and -> call the function of their name.
void AddCalledFunctions(SqlTokenizer tokenizer, std::set<std::string>& names) {
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.MatchesAny({"LIKE", "GLOB", "->", "->>"}) || tokenizer.PeekToken().Matches("(")) {
      names.insert(ConvertToLowerCase(token.GetUnquotedText()));
    }
  }
}

}  // namespace

Result<uint32_t> ComputeIndexVersion(PageSource& pages, sqlite3* connection) {
  const uint32_t version_number = sqlite3_libversion_number();
  const auto replaced_functions = ListReplacedFunctions(connection);
  if (replaced_functions && replaced_functions->empty()) return version_number;
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  std::set<std::string> names;
  std::set<size_t> visited_tables;
  for (const ComputedIndex& index : ListComputedIndexes(schema)) {
    SqlTokenizer tokenizer(schema[index.entry_index].sql);
    // The first parenthesis follows the table's name.
    while (tokenizer.PeekToken() && !tokenizer.PeekToken().Matches("(")) tokenizer.ReadToken();
    AddCalledFunctions(tokenizer, names);
    if (!visited_tables.insert(index.table_entry_index).second) continue;
    for (const DeclaredColumn& column : ParseDeclaredColumns(schema[index.table_entry_index].sql)) {
      AddCalledFunctions(SqlTokenizer(column.expression), names);
    }
  }
  if (!replaced_functions) return version_number | (names.empty() ? 0 : kUnlistedFunctionBits);
  uint64_t hash = 0;
  for (const std::string& name : names) {
    if (replaced_functions->contains(name)) hash = ComputeChecksum(name, hash) | 1;
  }
  return version_number | static_cast<uint32_t>(hash << kSqliteVersionBitCount);
}

HostFunctionProxy::HostFunctionProxy(sqlite3* connection, sqlite3* host) {
  for (const auto& [name, argument_counts] :
       ListReplacedFunctions(host).value_or(ArgumentCountsByName())) {
    Function& function = functions_[name] = {host, name};
    for (const int argument_count : argument_counts) {
      sqlite3_create_function(connection, name.c_str(), argument_count,
                              SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS, &function,
                              CallFunction, nullptr, nullptr);
    }
  }
}

// The statement reads no table, so it can run while the host's own statement waits for a page.
void HostFunctionProxy::CallFunction(sqlite3_context* context, int argument_count,
                                     sqlite3_value** arguments) {
  auto& function = *static_cast<Function*>(sqlite3_user_data(context));
  sqlite3_stmt* statement = nullptr;
  try {
    StatementHandle& call = function.calls[argument_count];
    if (!call) {
      const std::string sql = fmt::format("SELECT {}({})", QuoteIdentifier(function.name),
                                          fmt::join(std::string(argument_count, '?'), ","));
      sqlite3_prepare_v2(function.host, sql.c_str(), -1, &statement, nullptr);
      call.reset(statement);
    }
    statement = call.get();
  } catch (const std::bad_alloc&) {
    sqlite3_result_error_nomem(context);
    return;
  }
  int code = statement == nullptr ? sqlite3_errcode(function.host) : SQLITE_OK;
  for (int index = 0; index < argument_count && code == SQLITE_OK; ++index) {
    code = sqlite3_bind_value(statement, index + 1, arguments[index]);
  }
  if (code == SQLITE_OK) code = StepHostStatement(statement);
  if (code == SQLITE_ROW) {
    sqlite3_result_value(context, sqlite3_column_value(statement, 0));
  } else {
    sqlite3_result_error_code(context, code);
  }
  ResetHostStatement(statement);
}

}  // namespace coldpage
