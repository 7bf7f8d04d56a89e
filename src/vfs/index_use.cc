#include "vfs/index_use.h"

#include "btree/page_source_connection.h"
#include "sql/analysis.h"
#include "sql/statement_target.h"
#include "vfs/sql_functions.h"

namespace coldpage {
namespace {

bool CanProgramUseIndexes(sqlite3_stmt* explain, const IndexGuard::IndexesByRootPage& indexes) {
  constexpr int kOpcodeColumn = 1;
  constexpr int kP2Column = 3;
  while (sqlite3_step(explain) == SQLITE_ROW) {
    const auto* name = reinterpret_cast<const char*>(sqlite3_column_text(explain, kOpcodeColumn));
    if (name == nullptr) return true;
    const std::string_view opcode = name;
    const int p2 = sqlite3_column_int(explain, kP2Column);
    if (opcode == "AutoCommit" || opcode == "Savepoint" || opcode == "SqlExec" ||
        ((opcode == "OpenRead" || opcode == "ReopenIdx") && indexes.contains(p2))) {
      return true;
    }
  }
  return sqlite3_reset(explain) != SQLITE_OK;
}

bool IsWritingPragma(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  if (!tokenizer.SkipToken("PRAGMA")) return false;
  SqlToken name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
  return name.MatchesAny({"optimize", "incremental_vacuum"}) ||
         (name.MatchesAny({"user_version", "application_id", "auto_vacuum"}) &&
          tokenizer.ReadToken());
}

// Follows the temporary tables that the statements of one request create.
class TemporaryTableTracker {
 public:
  // Returns true only if the statement `sql` changes nothing but temporary objects.
  bool AddStatement(std::string_view sql) {
    const SqlTokenizer start(sql);
    SqlTokenizer tokenizer = start;
    const SqlToken keyword = tokenizer.ReadToken();
    if (keyword.MatchesAny({"ROLLBACK", "ALTER"})) table_names_.clear();
    const SchemaTarget target = keyword.MatchesAny({"CREATE", "DROP"}) ? ReadSchemaTarget(tokenizer)
                                                                       : ReadRowChangeTarget(start);
    const bool is_temporary_table = (target.schema_name.empty() || target.schema_name == "temp") &&
                                    table_names_.contains(target.table_name);
    if (tokenizer.PeekToken().MatchesAny({"TEMP", "TEMPORARY"})) tokenizer.ReadToken();
    const SqlToken type = tokenizer.ReadToken();
    if (keyword.Matches("DROP")) {
      return is_temporary_table && type.Matches("TABLE") && table_names_.erase(target.name) != 0;
    }
    // A trigger can write any table.
    if (!keyword.Matches("CREATE")) return is_temporary_table && !has_trigger_;
    has_trigger_ |= type.Matches("TRIGGER");
    if (target.schema_name != "temp") {
      return is_temporary_table && type.MatchesAny({"UNIQUE", "INDEX", "TRIGGER"});
    }
    if (type.MatchesAny({"TABLE", "VIRTUAL"})) table_names_.insert(target.name);
    return true;
  }

 private:
  std::set<std::string> table_names_;
  bool has_trigger_ = false;
};

}  // namespace

bool ExpectsWrite(const RequestOptions& request) {
  if (!request.allows_writes) return false;
  TemporaryTableTracker temporary_tables;
  for (const BoundStatement& statement : request.statements) {
    for (std::string_view sql = statement.sql;;) {
      const auto [text, kind] = ConsumeStatement(sql);
      if (kind == StatementKind::kNone) break;
      if (temporary_tables.AddStatement(text)) continue;
      if (kind == StatementKind::kWrite || kind == StatementKind::kBeginWithLock ||
          IsWritingPragma(text) || HasWritingOptimize(text)) {
        return true;
      }
    }
  }
  return false;
}

bool CanWriteInLaterRequest(const RequestOptions& request, bool is_in_transaction) {
  for (const BoundStatement& statement : request.statements) {
    for (std::string_view sql = statement.sql; HasStatement(sql);) {
      const StatementKind kind = ConsumeStatement(sql).kind;
      is_in_transaction = kind == StatementKind::kBegin || kind == StatementKind::kSavepoint ||
                          (is_in_transaction && kind != StatementKind::kEndTransaction);
    }
  }
  return is_in_transaction && request.allows_writes;
}

bool CanUseIndexes(PageSource& pages, std::span<const BoundStatement> statements,
                   const IndexGuard::IndexesByRootPage& indexes) {
  const Result<SqliteHandle> connection = OpenPageSourceConnection(pages);
  if (statements.empty() || !connection.ok()) return true;
  RegisterVersionFunction(connection->get());
  const bool has_partial_index =
      std::ranges::any_of(indexes, [](const auto& entry) { return entry.second.is_partial; });
  return std::ranges::any_of(statements, [&](const BoundStatement& statement) {
    const std::string sql = "EXPLAIN " + statement.sql;
    sqlite3_stmt* explain = nullptr;
    const char* tail = nullptr;
    sqlite3_prepare_v2(connection->get(), sql.c_str(), -1, &explain, &tail);
    const StatementHandle handle(explain);
    // Bound values can make a partial index usable.
    return explain == nullptr || SqlTokenizer(tail).ReadToken() ||
           sqlite3_stmt_readonly(explain) == 0 || HasWritingOptimize(statement.sql) ||
           (has_partial_index && sqlite3_bind_parameter_count(explain) > 0) ||
           CanProgramUseIndexes(explain, indexes);
  });
}

}  // namespace coldpage
