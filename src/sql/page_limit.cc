#include "sql/page_limit.h"

#include "sql/analysis.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

enum class PageLimitAccess { kNone, kQuery, kAssignment };

PageLimitAccess ClassifyPageLimitAccess(std::string_view sql) {
  SqlTokenizer tokenizer = TokenizeFirstStatement(sql);
  if (!tokenizer.SkipToken("PRAGMA")) return PageLimitAccess::kNone;
  SqlToken name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
  if (ConvertToLowerCase(name.GetUnquotedText()) != "max_page_count") return PageLimitAccess::kNone;
  return tokenizer.ReadToken().MatchesAny({"=", "==", "("}) ? PageLimitAccess::kAssignment
                                                            : PageLimitAccess::kQuery;
}

}  // namespace

bool SetsPageLimit(std::string_view sql) {
  return ClassifyPageLimitAccess(sql) == PageLimitAccess::kAssignment;
}

void PageLimitCheck::AddSql(std::string_view sql) {
  while (!is_used_) {
    const StatementAnalysis statement = ConsumeStatement(sql);
    if (statement.kind == StatementKind::kNone) return;
    const PageLimitAccess access = ClassifyPageLimitAccess(statement.text);
    is_used_ =
        is_set_ && (statement.kind == StatementKind::kWrite || access == PageLimitAccess::kQuery);
    is_set_ |= access == PageLimitAccess::kAssignment;
  }
}

Status PageLimitCheck::GetStatus() const {
  if (!is_set_ || is_used_) return {};
  return {StatusCode::kInvalidArgument,
          "PRAGMA max_page_count would have no effect: it ends with this connection, which writes "
          "nothing after it. To limit the database, run 'coldpage configure --max-size SIZE NAME'"};
}

}  // namespace coldpage
