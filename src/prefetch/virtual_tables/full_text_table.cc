#include "prefetch/virtual_tables/full_text_table.h"

#include <algorithm>

#include "prefetch/virtual_tables/full_text_cursor.h"

namespace coldpage {
namespace {

// FTS4 defers a term only if its doclist has more pages than the other terms' rows have.
constexpr size_t kMaxCandidateCount = 2048;
// More pages cost more than the chance of a round.
constexpr size_t kMaxChangedPageCount = 2048;
constexpr size_t kStepsPerChangedPage = 20;
constexpr uint64_t kMaxContentLookupStepCount = 10'000;

}  // namespace

FullTextTable::FullTextTable(const VirtualTableDefinition& definition, PassContext& pass)
    : pass_(pass),
      schema_(ReadFullTextSchema(definition, pass.connection, pass.state.reader)),
      index_((schema_.is_fts5 ? CreateFts5Index : CreateFts3Index)(pass.state, pass.connection,
                                                                   schema_)),
      document_sizes_(pass.state, definition.HasShadowTable("docsize")
                                      ? FindTableRoot(pass.connection, schema_.name + "_docsize")
                                      : 0),
      content_(pass.state, schema_.content_root) {}

std::unique_ptr<Cursor> FullTextTable::OpenCursor(const Program& program) {
  return std::make_unique<FullTextCursor>(*this, pass_.state, program);
}

std::vector<FullTextTerm> FullTextTable::PredictDoclists(const FullTextQuery& query,
                                                         uint64_t max_bytes, int& round_count) {
  std::vector<FullTextTerm> all_terms;
  for (const auto& [expression, column] : query.expressions) {
    if (pass_.state.budget.IsFull()) break;
    pass_.state.budget.AddSteps(expression.bytes.size());
    const auto terms = expression.IsExact()
                           ? index_->ListTerms(pass_.state.values.ConvertToUtf8Text(expression))
                           : std::nullopt;
    if (!terms) {
      index_->PredictUnknownRead(std::max<int>(expression.round_count, 1));
      round_count = std::max(round_count, 2);
      continue;
    }
    for (const FullTextTerm& term : *terms) {
      // The doclists of a prefix are merged before the first row is returned.
      const uint64_t term_bytes = term.is_prefix ? UINT64_MAX : max_bytes / terms->size();
      round_count =
          std::max(round_count, index_->PredictDoclists(term, query.language_id, term_bytes) + 1);
      all_terms.push_back(term);
    }
  }
  return all_terms;
}

std::shared_ptr<FullTextSearch> FullTextTable::StartSearch(const FullTextQuery& query,
                                                           bool can_end_early) {
  const std::string key = CreateQueryKey(
      fmt::format("{} {} {}", query.conditions, query.is_backward, can_end_early), query.arguments);
  for (const Register& argument : query.arguments)
    pass_.state.budget.AddSteps(argument.bytes.size() / 64);
  if (std::exchange(last_search_key_, key) == key) return last_search_;
  FullTextSearch& search = *(last_search_ = std::make_shared<FullTextSearch>());
  search.round_count = GetRoundCount(query.arguments) + 1;
  const uint64_t max_bytes =
      can_end_early ? pass_.state.policy.GetMaxBytes({kUnlikelyProbability}) : UINT64_MAX;
  const std::vector<FullTextTerm> terms = PredictDoclists(query, max_bytes, search.round_count);
  if (!IsExactKey(query.arguments)) return last_search_;
  search.matches.emplace(pass_.state, pass_.connection, schema_.name, query);
  EstimateMatches(query, search);
  if (!search.estimate && !schema_.is_fts5 && schema_.has_own_content && terms.size() > 1 &&
      !search.matches->ListRows(kMaxCandidateCount)) {
    ListCandidates(query, terms, search);
  }
  return last_search_;
}

bool FullTextTable::TrySelectContent(size_t row_count) {
  return pass_.state.policy.TrySelect(
      {.load = {{row_count, row_count * pass_.state.reader.GetHeader().page_size}}});
}

void FullTextTable::EstimateMatches(const FullTextQuery& query, FullTextSearch& search) {
  // A later pass has the doclists, or has found the estimate wrong.
  if (pass_.state.policy.GetHistory().pass_count > 0 ||
      !pass_.state.reader.GetJoinIndex().FindSectionInfo(schema_.blocks_root, kTermsColumn)) {
    return;
  }
  auto estimate = MatchEstimate::Create(pass_.state, pass_.connection, schema_, query);
  if (!estimate) return;
  const bool is_superset = estimate->IsSuperset();
  if (is_superset && search.matches->ListRows(1)) return;  // Resident doclists give fewer rows.
  const bool selects_candidates = is_superset && TrySelectContent(estimate->GetRowids().size());
  const int64_t last_rowid = estimate->GetLastRowid();
  if (is_superset && !selects_candidates) {
    if (!query.orders_by_rank) return;
    // The best candidates are a guess, since a phrase can be in none of them.
    search.added_rowid = Register::CreateUnknown(search.round_count);
  } else if ((document_sizes_.Exists() ? document_sizes_ : content_).HasRowsAfter(last_rowid)) {
    search.added_rowid = Register::CreateBounded(last_rowid + 1, INT64_MAX, search.round_count);
  }
  search.lists_candidates =
      selects_candidates && (schema_.is_fts5 ? query.orders_by_rank : schema_.has_own_content);
  search.estimate = std::move(estimate);
  SpeculateChangedPages();
}

// An update since the section's build can have added a term to any row. Until the next compaction,
// that row and its size are on changed pages.
void FullTextTable::SpeculateChangedPages() {
  if (std::exchange(has_speculated_changes_, true)) return;
  PlanState& state = pass_.state;
  Snapshot& snapshot = state.reader.GetSnapshot();
  Result<std::vector<PageNumber>> page_numbers = snapshot.GetView().ListPagesChangedSinceBoot();
  if (!page_numbers.ok() || page_numbers->size() > kMaxChangedPageCount) return;
  state.budget.AddSteps(page_numbers->size() * kStepsPerChangedPage);
  // A page of another table can need a part of the boot segment that round 1 did not read.
  std::erase_if(*page_numbers, [&](PageNumber page_number) {
    return !snapshot.GetView().FindFrame(page_number).ok();
  });
  if (!state.policy.TrySelect(
          {{snapshot.EstimateFetchSize(*page_numbers)}, {kUnlikelyProbability}}))
    return;
  for (const PageNumber page_number : *page_numbers) {
    state.prediction.PredictPage(schema_.blocks_root, page_number);
  }
}

// FTS4 skips the doclist of a frequent term, and searches the content of the other terms' rows for
// it. Those are among the rows of the rarest term, or with alternatives among those of any rare
// one.
void FullTextTable::ListCandidates(const FullTextQuery& query, std::span<const FullTextTerm> terms,
                                   FullTextSearch& search) {
  ValueContext& values = pass_.state.values;
  const bool has_alternatives =
      values.ConvertToUtf8Text(query.arguments[0]).find("OR") != std::string::npos;
  FullTextQuery term_query = query;
  std::string expression;
  size_t max_row_count = kMaxCandidateCount;
  for (const FullTextTerm& term : terms) {
    if (term.query_text.empty() || pass_.state.budget.IsFull()) continue;
    term_query.arguments[0] = values.CreateText(term.query_text);
    FullTextMatches matches(pass_.state, pass_.connection, schema_.name, term_query);
    if (!matches.ListRows(max_row_count)) {
      return content_.PredictRow(Register::CreateUnknown(search.round_count));
    }
    if (matches.GetRowids().empty() || matches.GetRowids().size() == max_row_count) continue;
    if (!has_alternatives) max_row_count = matches.GetRowids().size();
    expression = has_alternatives && !expression.empty()
                     ? fmt::format("{} OR {}", expression, term.query_text)
                     : term.query_text;
  }
  term_query.arguments[0] = values.CreateText(expression);
  if (expression.empty()) return;
  search.matches.emplace(pass_.state, pass_.connection, schema_.name, term_query);
  search.lists_candidates = true;
}

void FullTextTable::PredictContentLookup(const Register& rowid) {
  if (!schema_.content_lookup) return;
  Program& lookup = *schema_.content_lookup;
  pass_.state.budget.AddSteps(lookup.routines[0].instructions.size());
  if (rowid.IsInteger()) {
    lookup.arguments = {rowid.integer};
    Interpreter(lookup, pass_)
        .Run(pass_.state.budget.GetStepCount() + kMaxContentLookupStepCount, SIZE_MAX);
    return;
  }
  for (const Instruction& instruction : lookup.routines[0].instructions) {
    if (instruction.opcode != Opcode::kOpenTree) continue;
    TreeCursor cursor(pass_.state, instruction.p2, instruction.key_info, false);
    const Register key = Register::CreateUnknown(rowid.round_count);
    cursor.Find(Key(&key, 1));
    cursor.PredictColumn(INT_MAX);
  }
}

// The arguments are the old rowid, the new rowid, the columns and the hidden columns. The first
// hidden column can hold a command, and the second is the docid in FTS3.
void FullTextTable::PredictUpdate(Key arguments) {
  const auto get_argument = [&](size_t index) {
    return index < arguments.size() ? arguments[index] : Register(Value::CreateNull());
  };
  const size_t command_index = 2 + schema_.columns.size();
  if (const Register command = get_argument(command_index);
      arguments[0].IsNull() && !command.IsNull()) {
    // The other commands read no more than the settings, or so much that MissHistory serves them.
    if (!command.IsExact() || pass_.state.values.ConvertToUtf8Text(command) != "delete") return;
    changes_.has_deletion = true;
  }
  const auto predict_write = [&](const Register& rowid) {
    const Register key = rowid.IsExact() ? pass_.state.values.Cast(rowid, 'D') : rowid;
    document_sizes_.PredictWrite(key);
    if (schema_.has_own_content) content_.PredictWrite(key);
    ++changes_.row_count;
  };
  const uint32_t unknown_value_bytes = pass_.state.reader.GetHeader().page_size;
  if (!arguments[0].IsNull()) {
    content_.PredictRow(arguments[0]);
    PredictContentLookup(arguments[0]);
    // FTS3 tests whether any other row remains.
    if (!schema_.is_fts5) content_.PredictRow(Value::CreateInteger(INT64_MIN));
    predict_write(arguments[0]);
    // An update deletes the row and inserts it again, so its leaf can be rebalanced twice.
    if (schema_.has_own_content && arguments.size() > 1 && arguments[0].IsInteger()) {
      content_.PredictDeletion(arguments[0].integer, arguments[0].integer);
    }
    changes_.text_bytes += unknown_value_bytes;
    changes_.has_deletion = true;
  }
  if (arguments.size() > 1) {
    const Register docid = get_argument(command_index + 1);
    predict_write(schema_.is_fts5 || docid.IsNull() ? arguments[1] : docid);
  }
  for (size_t column = 0; column < schema_.columns.size(); ++column) {
    const Register value = get_argument(2 + column);
    if (!schema_.columns[column].is_indexed) continue;
    changes_.text_bytes += value.IsExact() ? std::ssize(value.bytes) : unknown_value_bytes;
  }
  index_->PredictFlush(changes_);
}

}  // namespace coldpage
