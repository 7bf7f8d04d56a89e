#pragma once

#include "prefetch/interpreter/plan_state.h"
#include "prefetch/virtual_tables/full_text_terms.h"

namespace coldpage {

struct MatchExpression {
  Register text;
  size_t column = 0;  // Beyond the declared columns for a search in all of them.
};

// One call of xFilter.
struct FullTextQuery {
  // Adds a condition with one parameter, such as `rowid >= ?`.
  void AddCondition(std::string_view column_name, std::string_view operator_name,
                    const Register& argument) {
    conditions += fmt::format(" AND {} {} ?", QuoteIdentifier(column_name), operator_name);
    arguments.push_back(argument);
  }

  // SQL that selects the same rows, except that it lacks `rowid` and its bounds.
  std::string conditions;
  Row arguments;
  std::vector<MatchExpression> expressions;  // Empty for a scan or a lookup.
  std::optional<Register> rank_function;     // The operand of `rank MATCH`.
  int64_t language_id = 0;
  std::optional<Register> rowid;
  std::optional<Register> min_rowid;
  std::optional<Register> max_rowid;
  bool orders_by_rank = false;
  bool is_backward = false;
};

// Upper estimates for the changes that a planning pass has made to a table so far.
struct FullTextChanges {
  int64_t row_count = 0;  // Each row can be flushed as a segment of its own.
  int64_t text_bytes = 0;
  bool has_deletion = false;
};

// The parts in which FTS3 and FTS5 differ: the encoding of plans, and the inverted index.
class FullTextIndex {
 public:
  virtual ~FullTextIndex() = default;

  // The parameters are those of xFilter.
  virtual FullTextQuery DecodePlan(int plan_flags, std::string_view plan, Key arguments) const = 0;
  virtual std::optional<std::vector<FullTextTerm>> ListTerms(std::string_view expression) = 0;
  // Predicts the doclists of `term` in every segment, or about `max_bytes` of them if they can be
  // read in part. Returns the number of rounds that must arrive before all their pages are known.
  virtual int PredictDoclists(const FullTextTerm& term, int64_t language_id,
                              uint64_t max_bytes) = 0;
  // Records that any part of the index can be read after `round_count` rounds.
  virtual void PredictUnknownRead(int round_count) = 0;
  // Predicts the pages that writing new segments reads, with the merges that this starts.
  virtual void PredictFlush(const FullTextChanges& changes) = 0;
};

// The arguments outlive the index.
std::unique_ptr<FullTextIndex> CreateFts3Index(PlanState& state, PlannerConnection& connection,
                                               const FullTextSchema& schema);
std::unique_ptr<FullTextIndex> CreateFts5Index(PlanState& state, PlannerConnection& connection,
                                               const FullTextSchema& schema);

}  // namespace coldpage
