// SQLite resolves most names in a schema only when a statement uses them. So the check compiles a
// few statements for each object.

#include "sqlite_compat/schema_check.h"

#include <set>

#include "btree/compare.h"
#include "btree/page_source_connection.h"
#include "btree/tree.h"
#include "sql/cpu_limit.h"
#include "sql/prepare.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr size_t kMaxProblemCount = 100;
constexpr size_t kMaxQuotedBytes = 256;

bool HasKnownType(const SchemaEntry& entry) {
  return entry.type == "table" || entry.type == "index" || entry.type == "view" ||
         entry.type == "trigger";
}

// Names and messages come from the file, so they are cut and their control characters escaped.
std::string QuoteText(std::string_view text) {
  return fmt::format("{:?}", text.substr(0, kMaxQuotedBytes));
}

std::string DescribeEntry(const SchemaEntry& entry) {
  return fmt::format("{} {}", HasKnownType(entry) ? entry.type : "object", QuoteText(entry.name));
}

class SchemaChecker {
 public:
  SchemaChecker(SqliteHandle connection, SqliteHandle empty_connection)
      : connection_(std::move(connection)), empty_connection_(std::move(empty_connection)) {}

  std::vector<std::string> ListProblems(const std::vector<SchemaEntry>& schema) && {
    LoadSchema();
    for (const SchemaEntry& entry : schema) {
      if (has_exceeded_limit_ || problems_.size() >= kMaxProblemCount) {
        problems_.push_back(
            fmt::format("the schema from {} on was not checked", DescribeEntry(entry)));
        break;
      }
      if (entry.sql.empty() || entry.name.starts_with("sqlite_")) continue;
      CheckEntry(entry);
      FindUnknownNames(entry.sql);
      for (const std::string& error : std::exchange(errors_, {})) {
        problems_.push_back(fmt::format("nodes cannot use {}: {}", DescribeEntry(entry), error));
      }
    }
    return std::move(problems_);
  }

 private:
  void SetOption(int option, bool is_enabled) {
    sqlite3_db_config(connection_.get(), option, is_enabled ? 1 : 0, nullptr);
  }

  void AddError(std::string_view message) {
    if (errors_.size() < kMaxProblemCount) errors_.insert(QuoteText(message));
  }

  void AddConnectionError(sqlite3* connection) {
    AddError(sqlite3_errmsg(connection));
    const int code = sqlite3_errcode(connection);
    has_exceeded_limit_ |=
        code == SQLITE_NOMEM || code == SQLITE_TOOBIG || code == SQLITE_INTERRUPT;
  }

  StatementHandle CompileStatement(const std::string& sql) {
    StatementHandle statement =
        PrepareWithPlaceholderFunctions(connection_.get(), sql, &unknown_functions_);
    if (!statement) AddConnectionError(connection_.get());
    return statement;
  }

  // Returns the text of `column` in the first row, or an empty text.
  std::string QueryText(const std::string& sql, int column) {
    const StatementHandle statement = CompileStatement(sql);
    const int code = statement ? sqlite3_step(statement.get()) : SQLITE_DONE;
    if (code != SQLITE_ROW && code != SQLITE_DONE) AddConnectionError(connection_.get());
    const auto* text = code == SQLITE_ROW ? sqlite3_column_text(statement.get(), column) : nullptr;
    return text == nullptr ? "" : reinterpret_cast<const char*>(text);
  }

  void LoadSchema() {
    // Defensive mode would refuse to compile writes to the shadow tables of a virtual table.
    SetOption(SQLITE_DBCONFIG_DEFENSIVE, false);
    if (CompileStatement("SELECT 1 FROM sqlite_schema")) return;
    problems_.push_back("nodes cannot read any table: " + *std::exchange(errors_, {}).begin());
    // SQLite now skips the objects that it cannot parse.
    SetOption(SQLITE_DBCONFIG_WRITABLE_SCHEMA, true);
    has_unparsed_entries_ = true;
  }

  bool CanParseEntry(const SchemaEntry& entry) {
    if (!HasKnownType(entry) || !SqlTokenizer(entry.sql).SkipToken("CREATE")) return false;
    // SQLite keeps an object whose syntax error follows a complete statement.
    PrepareWithPlaceholderFunctions(empty_connection_.get(), entry.sql, &unknown_functions_);
    if (std::string_view(sqlite3_errmsg(empty_connection_.get())).ends_with("syntax error"))
      return false;
    CompileStatement(fmt::format("DROP {} {}", entry.type, QuoteIdentifier(entry.name)));
    return !std::string_view(sqlite3_errmsg(connection_.get()))
                .starts_with("no such " + entry.type);
  }

  void CheckEntry(const SchemaEntry& entry) {
    const std::string name = QuoteIdentifier(entry.name);
    if (has_unparsed_entries_ && !CanParseEntry(entry)) {
      errors_ = {fmt::format("SQLite {} cannot parse it, or its table", sqlite3_libversion())};
      return;
    }
    SetOption(SQLITE_DBCONFIG_ENABLE_TRIGGER, entry.type == "trigger");
    if (entry.type == "trigger") CheckTrigger(entry);
    if (entry.type == "table" || entry.type == "view") CompileStatement("SELECT * FROM " + name);
    if (entry.type == "table") CheckTable(entry);
  }

  void CheckTable(const SchemaEntry& table) {
    const std::string name = QuoteIdentifier(table.name);
    SqlTokenizer tokenizer(table.sql);
    if (!tokenizer.SkipToken("CREATE") || !tokenizer.SkipToken("TABLE")) {
      // FTS5 loads its tokenizer at the first search.
      const std::string module_name = ReadModuleName(tokenizer);
      if (module_name == "fts5") QueryText(fmt::format("SELECT 1 FROM {}('\"\"')", name), 0);
      // FTS4 resolves its uncompress function at the first read.
      if (module_name == "fts4" &&
          ConvertToLowerCase(table.sql).find("uncompress=") != std::string::npos) {
        QueryText(fmt::format("SELECT 1 FROM {} WHERE docid = 0", name), 0);
      }
      return;
    }
    // A read-only connection drops CHECK constraints, so their functions are found on another one.
    PrepareWithPlaceholderFunctions(empty_connection_.get(), table.sql, &unknown_functions_);
    const std::string_view message = sqlite3_errmsg(empty_connection_.get());
    if (message.starts_with("wrong number of arguments")) {
      problems_.push_back(fmt::format("nodes cannot read any table: {} has {}",
                                      DescribeEntry(table), QuoteText(message)));
    }
    // An INSERT compiles the defaults, the generated columns and the indexes.
    for (const bool enforces_foreign_keys : {true, false}) {
      SetOption(SQLITE_DBCONFIG_ENABLE_FKEY, enforces_foreign_keys);
      CompileStatement(fmt::format("INSERT INTO {} DEFAULT VALUES", name));
    }
  }

  void CheckTrigger(const SchemaEntry& trigger) {
    const std::string table = QuoteIdentifier(trigger.table_name);
    SqlTokenizer tokenizer(trigger.sql);
    SqlToken event = tokenizer.ReadToken();
    while (event && !event.MatchesAny({"INSERT", "DELETE", "UPDATE"}))
      event = tokenizer.ReadToken();
    if (event.Matches("INSERT")) {
      CompileStatement(fmt::format("INSERT INTO {} DEFAULT VALUES", table));
    } else if (event.Matches("DELETE")) {
      CompileStatement("DELETE FROM " + table);
    } else {
      const std::string column = tokenizer.SkipToken("OF")
                                     ? tokenizer.ReadToken().GetUnquotedText()
                                     : QueryText(fmt::format("PRAGMA table_info({})", table), 1);
      CompileStatement(fmt::format("UPDATE {} SET {} = NULL", table, QuoteIdentifier(column)));
    }
  }

  // An index follows its table in the schema, so its functions have been found by now.
  void FindUnknownNames(std::string_view sql) {
    SqlTokenizer tokenizer(sql);
    for (SqlToken previous, token = tokenizer.ReadToken(); token;
         previous = std::exchange(token, tokenizer.ReadToken())) {
      if (!token.IsName()) continue;
      const std::string name = token.GetUnquotedText();
      if (previous.Matches("COLLATE")) {
        if (ParseCollation(name) == Collation::kUnknown)
          AddError("no such collation sequence: " + name);
      } else if (unknown_functions_.contains(ConvertToLowerCase(name)) &&
                 (token.Matches("REGEXP") || tokenizer.PeekToken().Matches("("))) {
        AddError("no such function: " + name);
      }
    }
  }

  const SqliteHandle connection_;
  const SqliteHandle empty_connection_;
  std::set<std::string> unknown_functions_;
  std::set<std::string> errors_;  // Of the current entry.
  std::vector<std::string> problems_;
  bool has_unparsed_entries_ = false;
  bool has_exceeded_limit_ = false;
};

Result<std::vector<std::string>> CheckSchema(PageSource& pages) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  ASSIGN_OR_RETURN(SqliteHandle connection, OpenPageSourceConnection(pages));
  sqlite3* empty_connection = nullptr;
  const int code = sqlite3_open_v2(":memory:", &empty_connection, SQLITE_OPEN_READWRITE, nullptr);
  SchemaChecker checker(std::move(connection), SqliteHandle(empty_connection));
  if (code != SQLITE_OK) return Status(StatusCode::kInternal, sqlite3_errstr(code));
  std::vector<std::string> problems;
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(
      kMaxSchemaCpuTime, [&] { problems = std::move(checker).ListProblems(schema); }));
  return problems;
}

}  // namespace

std::vector<std::string> ListSchemaProblems(PageSource& pages) {
  if (pages.GetPageCount() == 0) return {};
  Result<std::vector<std::string>> problems = CheckSchema(pages);
  if (!problems.ok()) return {"the schema was not checked: " + problems.status().message()};
  return *std::move(problems);
}

}  // namespace coldpage
