#include "server/api/transaction_scope.h"

#include <algorithm>

#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {

bool LeavesTransactionOpen(const Pipeline& pipeline, bool has_begun) {
  std::vector<std::string> savepoint_names;
  for (const BoundStatement& source : pipeline.statements) {
    for (std::string_view sql = source.sql;;) {
      const auto [text, kind] = ConsumeStatement(sql);
      if (kind == StatementKind::kNone) break;
      has_begun |= kind == StatementKind::kBegin || kind == StatementKind::kBeginWithLock;
      if (kind == StatementKind::kEndTransaction) {
        has_begun = false;
        savepoint_names.clear();
      }
      SqlTokenizer tokenizer(text);
      const SqlToken keyword = tokenizer.ReadToken();
      if (!keyword.MatchesAny({"SAVEPOINT", "RELEASE"})) continue;
      if (keyword.Matches("RELEASE")) tokenizer.SkipToken("SAVEPOINT");
      const std::string name = ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
      if (keyword.Matches("SAVEPOINT")) {
        savepoint_names.push_back(name);
        continue;
      }
      for (bool is_released = false; !is_released && !savepoint_names.empty();
           savepoint_names.pop_back()) {
        is_released = savepoint_names.back() == name;
      }
    }
  }
  return has_begun || !savepoint_names.empty();
}

bool HasDmlStatement(const Pipeline& pipeline) {
  return std::ranges::any_of(pipeline.statements, [](const BoundStatement& statement) {
    std::string_view sql = statement.sql;
    const SqlToken keyword = SqlTokenizer(sql).ReadToken();
    return keyword.MatchesAny({"DELETE", "INSERT", "REPLACE", "UPDATE", "WITH"}) &&
           ConsumeStatement(sql).kind == StatementKind::kWrite;
  });
}

}  // namespace coldpage
