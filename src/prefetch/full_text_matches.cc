#include "prefetch/full_text_matches.h"

#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

// A ranked row takes about 15 instructions, with the module's lookup of its size.
constexpr size_t kMaxInstructionsPerMatch = 32;
// The time of starting a query and of one row, in steps of the interpreter.
constexpr size_t kSearchStepCount = 2000;
constexpr size_t kMatchStepCount = 4;

}  // namespace

FullTextMatches::FullTextMatches(PageView& view, PlannerConnection& connection,
                                 std::string_view table_name, const FullTextQuery& query)
    : view_(view),
      connection_(connection),
      from_clause_(fmt::format("FROM {} WHERE 1{} ORDER BY rowid {}", QuoteIdentifier(table_name),
                               query.conditions, query.is_backward ? "DESC" : "ASC")),
      arguments_(query.arguments) {}

bool FullTextMatches::VisitValues(const std::string& expression, Key parameters,
                                  size_t max_row_count,
                                  const std::function<void(const Register&)>& visit) {
  Row arguments(parameters.begin(), parameters.end());
  arguments.insert(arguments.end(), arguments_.begin(), arguments_.end());
  size_t row_count = 0;
  const bool has_succeeded = connection_.VisitRows(
      fmt::format("SELECT {} {}", expression, from_clause_), arguments, view_.GetValues(),
      kMaxRowCount * kMaxInstructionsPerMatch, [&](Key row) {
        visit(row[0]);
        return ++row_count < max_row_count && !view_.IsFull() &&
               memory_charge_.TryRaiseTo((scores_.size() + 1) * rowids_.size() * sizeof(int64_t));
      });
  view_.AddSteps(kSearchStepCount + row_count * kMatchStepCount);
  return has_succeeded;
}

bool FullTextMatches::ListRows(size_t max_row_count) {
  if (has_ended_ || rowids_.size() >= max_row_count) return !has_failed_;
  rowids_.clear();
  scores_.clear();
  has_failed_ = !VisitValues("rowid", {}, max_row_count,
                             [&](const Register& rowid) { rowids_.push_back(rowid.integer); });
  has_ended_ = rowids_.size() < max_row_count;
  return !has_failed_;
}

const std::vector<double>* FullTextMatches::ComputeScores(const std::string& expression,
                                                          Key parameters) {
  const auto [entry, is_new] = scores_.try_emplace(CreateQueryKey(expression, parameters));
  std::vector<double>& scores = entry->second;
  if (is_new && !rowids_.empty()) {
    VisitValues(expression, parameters, rowids_.size(),
                [&](const Register& score) { scores.push_back(score.real); });
  }
  return scores.size() == rowids_.size() ? &scores : nullptr;
}

std::string CreateQueryKey(std::string_view sql, Key arguments) {
  std::string key;
  AppendLengthPrefixed(key, sql);
  for (const Register& argument : arguments) {
    AppendFixed(key, argument.type);
    AppendFixed(key, argument.round_count);
    AppendFixed(key, argument.integer);
    AppendFixed(key, argument.real);
    AppendFixed(key, ComputeChecksum(argument.bytes));
  }
  return key;
}

}  // namespace coldpage
