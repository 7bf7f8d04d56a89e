#include "sql/cost_class.h"

#include <algorithm>

#include "sql/analysis.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// The clauses that were seen in a statement that starts with SELECT, VALUES or WITH.
class QueryClauses {
 public:
  void AddToken(const SqlToken& token) {
    if (token.kind == SqlTokenKind::kOperator) {
      const bool is_range = token.MatchesAny({"<", "<=", ">", ">="});
      is_bounded_ |= has_where_ && (is_range || token.MatchesAny({"=", "=="}));
      is_simple_ &= !is_range;
    } else if (token.kind == SqlTokenKind::kWord) {
      const bool is_search = token.MatchesAny({"IN", "BETWEEN", "MATCH"});
      has_table_ |= token.Matches("FROM");
      has_where_ |= token.Matches("WHERE");
      has_grouping_ |= token.Matches("GROUP");
      is_bounded_ |= token.Matches("LIMIT") || (has_where_ && is_search);
      is_simple_ &=
          !is_search && !token.MatchesAny({"JOIN", "SELECT", "ORDER", "GROUP", "LIKE", "GLOB"});
    }
  }

  CostClass GetCostClass() const {
    if (has_table_ && (!is_bounded_ || (has_grouping_ && !has_where_))) return CostClass::kScan;
    return is_simple_ ? CostClass::kLookup : CostClass::kModerate;
  }

 private:
  bool has_table_ = false;
  bool has_where_ = false;
  bool has_grouping_ = false;
  bool is_bounded_ = false;
  bool is_simple_ = true;
};

CostClass EstimateStatementCostClass(const StatementAnalysis& statement) {
  SqlTokenizer tokenizer(statement.text);
  const SqlToken first = tokenizer.ReadToken();
  if (first.MatchesAny({"BEGIN", "COMMIT", "END", "ROLLBACK"})) return CostClass::kLookup;
  if (statement.kind != StatementKind::kQuery || first.Matches("EXPLAIN")) {
    return CostClass::kModerate;
  }
  QueryClauses clauses;
  while (const SqlToken token = tokenizer.ReadToken()) clauses.AddToken(token);
  return clauses.GetCostClass();
}

}  // namespace

CostClass EstimateCostClass(std::string_view sql) {
  CostClass cost_class = CostClass::kLookup;
  for (;;) {
    const StatementAnalysis statement = ConsumeStatement(sql);
    if (statement.kind == StatementKind::kNone) return cost_class;
    cost_class = std::max(cost_class, EstimateStatementCostClass(statement));
  }
}

}  // namespace coldpage
