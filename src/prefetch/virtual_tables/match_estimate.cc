#include "prefetch/virtual_tables/match_estimate.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kMaxEstimatedQueryBytes = 512;  // Also bounds the recursion of the parser.
constexpr size_t kMaxQueryPostingCount = 1'000'000;
constexpr size_t kMaxEstimatedRankedRowCount = 4096;
constexpr size_t kMaxScoreExpressionCount = 4;  // Each has a score for every match.
constexpr size_t kPhraseStepCount = 2000;       // For its tokenizer and the dictionary of its part.
constexpr size_t kDecodedDocumentsPerStep = 4;
// The parameters of FTS5's bm25.
constexpr double kTermSaturation = 1.2;
constexpr double kLengthNormalization = 0.75;
constexpr double kMinInverseFrequency = 1e-6;

using DocumentIndexes = std::vector<uint32_t>;  // Ascending.

// The result of a part of a query.
struct DocumentSet {
  std::optional<DocumentIndexes> indexes;  // Absent if any document can match.
  bool is_superset = true;
};

DocumentSet IntersectSets(DocumentSet left, DocumentSet right) {
  if (!left.indexes || !right.indexes) return {std::move(left.indexes ? left : right).indexes};
  DocumentSet result{DocumentIndexes(), left.is_superset || right.is_superset};
  std::ranges::set_intersection(*left.indexes, *right.indexes, std::back_inserter(*result.indexes));
  return result;
}

DocumentSet UniteSets(const DocumentSet& left, const DocumentSet& right) {
  if (!left.indexes || !right.indexes) return {};
  DocumentSet result{DocumentIndexes(), left.is_superset || right.is_superset};
  std::ranges::set_union(*left.indexes, *right.indexes, std::back_inserter(*result.indexes));
  return result;
}

DocumentSet SubtractSet(DocumentSet left, const DocumentSet& right) {
  if (!left.indexes || !right.indexes || right.is_superset) return {std::move(left.indexes)};
  DocumentSet result{DocumentIndexes(), left.is_superset};
  std::ranges::set_difference(*left.indexes, *right.indexes, std::back_inserter(*result.indexes));
  return result;
}

}  // namespace

// Parses the query syntax that FTS5 shares with FTS3, in which NOT binds more tightly than AND, and
// AND than OR. It evaluates phrases and NEAR as AND.
class MatchEstimate::QueryEvaluator {
 public:
  explicit QueryEvaluator(MatchEstimate& estimate)
      : estimate_(estimate),
        schema_(estimate.schema_),
        budget_(estimate.state_.budget),
        tokenizer_schema_{.tokenizer = schema_.tokenizer} {}

  // A `column` beyond the declared ones stands for all of them.
  DocumentSet EvaluateQuery(std::string_view query, size_t column) {
    if (query.size() > kMaxEstimatedQueryBytes) return {};
    text_ = query;
    ColumnSet columns(schema_.columns.size(), column >= schema_.columns.size());
    if (column < columns.size()) columns[column] = true;
    return EvaluateAlternatives(columns);
  }

  // FTS4 reads no doclist that has more pages than the other phrases have rows. It searches the
  // content of those rows instead.
  void ExcludeDeferredPhrases(DocumentSet& result) const {
    constexpr size_t kDoclistBytesPerRow = 8;
    const std::vector<Phrase>& phrases = estimate_.phrases_;
    if (schema_.is_fts5 || !schema_.has_own_content || has_alternatives_ || phrases.empty()) return;
    const Phrase& rarest = *std::ranges::min_element(phrases, {}, &Phrase::document_count);
    if (max_term_posting_count_ * kDoclistBytesPerRow >
        rarest.document_count * estimate_.state_.reader.GetHeader().page_size) {
      result = {ListDocuments(rarest.postings)};
    }
  }

 private:
  using ColumnSet = std::vector<bool>;

  static DocumentIndexes ListDocuments(std::span<const Posting> postings) {
    DocumentIndexes indexes;
    for (const Posting& posting : postings) {
      if (indexes.empty() || indexes.back() != posting.document_index) {
        indexes.push_back(posting.document_index);
      }
    }
    return indexes;
  }

  // Returns a word, a quoted string or one other character. It is empty at the end.
  std::string_view PeekToken() {
    text_.remove_prefix(std::min(text_.find_first_not_of(" \t\r\n"), text_.size()));
    if (text_.starts_with('"')) return SqlTokenizer(text_).ReadToken().text;
    return text_.substr(0, std::max<size_t>(text_.find_first_of(" \t\r\n\"(){}:*^+,"), 1));
  }

  std::string_view ReadToken() {
    const std::string_view token = PeekToken();
    text_.remove_prefix(token.size());
    return token;
  }

  bool SkipToken(std::string_view token) { return PeekToken() == token && !ReadToken().empty(); }

  DocumentSet EvaluateAlternatives(const ColumnSet& columns) {
    DocumentSet result = EvaluateConjunction(columns);
    while (SkipToken("OR")) {
      has_alternatives_ = true;
      result = UniteSets(result, EvaluateConjunction(columns));
    }
    return result;
  }

  DocumentSet EvaluateConjunction(const ColumnSet& columns) {
    std::optional<DocumentSet> result;
    bool needs_positions = false;
    while (!PeekToken().empty() && PeekToken() != "OR" && PeekToken() != ")") {
      const std::string_view token = PeekToken();
      if (token == "NEAR" || token.starts_with("NEAR/") || token == "^" || token == "+" ||
          token == ",") {
        needs_positions = true;
        if (ReadToken() == ",") ReadToken();  // The distance of NEAR.
      } else if (result && SkipToken("NOT")) {
        const size_t phrase_count = estimate_.phrases_.size();
        result = SubtractSet(*std::move(result), EvaluateOperand(columns));
        estimate_.phrases_.resize(phrase_count);
      } else if (!SkipToken("AND")) {
        DocumentSet operand = EvaluateOperand(columns);
        result =
            result ? IntersectSets(*std::move(result), std::move(operand)) : std::move(operand);
      }
    }
    if (result && needs_positions) result->is_superset = true;
    return std::move(result).value_or(DocumentSet());
  }

  DocumentSet EvaluateOperand(const ColumnSet& columns) {
    if (SkipToken("(")) {
      DocumentSet result = EvaluateAlternatives(columns);
      SkipToken(")");
      return result;
    }
    const bool excludes_columns = schema_.is_fts5 && PeekToken().starts_with('-');
    if (excludes_columns) text_.remove_prefix(1);
    std::vector<std::string_view> names = {ReadToken()};
    if (names[0] == "{") {
      while (!PeekToken().empty() && !SkipToken("}")) names.push_back(ReadToken());
    }
    if (!SkipToken(":")) {
      return EvaluatePhrase(std::string(names[0]) + (SkipToken("*") ? "*" : ""), columns);
    }
    ColumnSet filter = columns;
    for (size_t index = 0; index < filter.size(); ++index) {
      const bool is_named = std::ranges::any_of(names, [&](std::string_view name) {
        return sqlite3_stricmp(SqlTokenizer(name).ReadToken().GetUnquotedText().c_str(),
                               schema_.columns[index].name.c_str()) == 0;
      });
      filter[index] = (columns[index] || !schema_.is_fts5) && is_named != excludes_columns;
    }
    budget_.AddSteps(filter.size() * names.size());
    return EvaluateOperand(filter);
  }

  DocumentSet EvaluatePhrase(const std::string& text, const ColumnSet& columns) {
    budget_.AddSteps(kPhraseStepCount);
    const auto terms = (schema_.is_fts5 ? ListFts5Terms : ListFts3Terms)(
        estimate_.connection_.GetHandle(), tokenizer_schema_, text);
    DocumentSet result;
    std::optional<Phrase> rarest;
    for (const FullTextTerm& term : terms.value_or(std::vector<FullTextTerm>())) {
      std::optional<std::vector<Posting>> postings = LoadPostings(term);
      if (!postings) continue;
      std::erase_if(*postings, [&](const Posting& posting) {
        return posting.column >= columns.size() || !columns[posting.column];
      });
      std::ranges::stable_sort(*postings, {}, &Posting::document_index);
      result = IntersectSets(std::move(result), {ListDocuments(*postings)});
      if (!rarest || postings->size() < rarest->postings.size()) rarest = {*std::move(postings)};
    }
    if (!rarest) return {};
    rarest->document_count = result.indexes->size();
    estimate_.phrases_.push_back(*std::move(rarest));
    result.is_superset = terms->size() > 1;
    return result;
  }

  std::optional<std::vector<Posting>> LoadPostings(const FullTextTerm& term) {
    if (budget_.IsFull() || (term.is_prefix && !IsPrefixInOnePart(term.text))) return std::nullopt;
    const Bytes part =
        estimate_.state_.reader.GetJoinIndex().FindTermPart(schema_.blocks_root, term.text);
    const size_t document_count = estimate_.documents_.rowids.size();
    auto postings = FindPostings(part.view(), term.text, term.is_prefix, document_count,
                                 kMaxQueryPostingCount - posting_count_);
    if (!postings) return std::nullopt;
    budget_.AddSteps(postings->size());
    posting_count_ += postings->size();
    max_term_posting_count_ = std::max(max_term_posting_count_, postings->size());
    // The scores and the sets take about as much memory as the postings.
    const size_t byte_count =
        2 * (posting_count_ * sizeof(Posting) + document_count * sizeof(int64_t));
    return estimate_.memory_charge_.TryRaiseTo(byte_count) ? std::move(postings) : std::nullopt;
  }

  MatchEstimate& estimate_;
  const FullTextSchema& schema_;
  StepBudget& budget_;
  const FullTextSchema tokenizer_schema_;  // Without prefix indexes, which the section lacks.
  std::string_view text_;
  size_t posting_count_ = 0;
  size_t max_term_posting_count_ = 0;
  bool has_alternatives_ = false;
};

MatchEstimate::MatchEstimate(PlanState& state, PlannerConnection& connection,
                             const FullTextSchema& schema, DocumentList documents)
    : state_(state), connection_(connection), schema_(schema), documents_(std::move(documents)) {}

std::unique_ptr<MatchEstimate> MatchEstimate::Create(PlanState& state,
                                                     PlannerConnection& connection,
                                                     const FullTextSchema& schema,
                                                     const FullTextQuery& query) {
  if (!state.reader.UsesJoinIndex() || query.language_id != 0) return nullptr;
  std::optional<DocumentList> documents = DecodeDocumentPart(
      state.reader.GetJoinIndex().FindTermPart(schema.blocks_root, std::nullopt).view());
  if (!documents) return nullptr;
  state.budget.AddSteps(documents->rowids.size() / kDecodedDocumentsPerStep);
  std::unique_ptr<MatchEstimate> estimate(
      new MatchEstimate(state, connection, schema, *std::move(documents)));
  QueryEvaluator evaluator(*estimate);
  std::optional<DocumentSet> result;
  for (const auto& [text, column] : query.expressions) {
    DocumentSet operand = evaluator.EvaluateQuery(state.values.ConvertToUtf8Text(text), column);
    result = result ? IntersectSets(*std::move(result), std::move(operand)) : std::move(operand);
  }
  if (!result || !result->indexes) return nullptr;
  evaluator.ExcludeDeferredPhrases(*result);
  estimate->is_superset_ = result->is_superset;
  estimate->rank_function_ = query.rank_function;
  if (query.is_backward) std::ranges::reverse(*result->indexes);
  const auto get_bound = [](const std::optional<Register>& bound, int64_t default_value) {
    return bound && bound->IsInteger() ? bound->integer : default_value;
  };
  for (const uint32_t index : *result->indexes) {
    const int64_t rowid = estimate->documents_.rowids[index];
    if (rowid < get_bound(query.min_rowid, INT64_MIN) ||
        rowid > get_bound(query.max_rowid, INT64_MAX)) {
      continue;
    }
    estimate->document_indexes_.push_back(index);
    estimate->rowids_.push_back(rowid);
  }
  return estimate;
}

std::optional<std::vector<double>> MatchEstimate::FindRankWeights() const {
  std::optional<Register> function = rank_function_;
  if (!function) {
    const auto rows = connection_.RunQuery(
        fmt::format("SELECT v FROM {} WHERE k = 'rank'", QuoteIdentifier(schema_.name + "_config")),
        {}, state_.values);
    if (!rows || rows->empty() || !rows->front()[0].IsExact()) return std::vector<double>();
    function = rows->front()[0];
  }
  const std::string text = state_.values.ConvertToUtf8Text(*function);
  SqlTokenizer tokenizer(text);
  if (!tokenizer.SkipToken("bm25")) return std::nullopt;
  std::vector<double> weights;
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.IsLiteral()) weights.push_back(ParseNumber<double>(token.text).value_or(1));
  }
  return weights;
}

const std::vector<double>* MatchEstimate::ComputeScores(const std::string& expression,
                                                        Key parameters) {
  const auto [entry, is_new] = scores_.try_emplace(CreateQueryKey(expression, parameters));
  std::vector<double>& scores = entry->second;
  if (!is_new) return scores.empty() ? nullptr : &scores;
  std::optional<std::vector<double>> weights =
      expression == "rank" ? FindRankWeights() : std::vector<double>();
  if (!weights || scores_.size() > kMaxScoreExpressionCount) return nullptr;
  for (const Register& parameter : parameters) {
    weights->push_back(state_.values.Cast(parameter, 'E').real);
  }
  weights->resize(schema_.columns.size(), 1);
  const std::vector<int64_t>& lengths = documents_.token_counts;
  const auto document_count = static_cast<double>(lengths.size());
  const double mean_length = std::reduce(lengths.begin(), lengths.end(), 0.0) / document_count;
  scores.resize(rowids_.size());
  const bool is_descending = !rowids_.empty() && rowids_.front() > rowids_.back();
  for (const Phrase& phrase : phrases_) {
    const auto match_count = static_cast<double>(phrase.document_count);
    const double inverse_frequency = std::max(
        std::log((document_count - match_count + 0.5) / (match_count + 0.5)), kMinInverseFrequency);
    state_.budget.AddQuerySteps(scores.size());
    auto posting = phrase.postings.begin();
    for (size_t position = 0; position < scores.size(); ++position) {
      const size_t index = is_descending ? scores.size() - 1 - position : position;
      const uint32_t document_index = document_indexes_[index];
      double frequency = 0;
      for (; posting != phrase.postings.end() && posting->document_index <= document_index;
           ++posting) {
        if (posting->document_index != document_index) continue;
        frequency += (*weights)[posting->column] * posting->token_count;
      }
      const double relative_length = static_cast<double>(lengths[document_index]) / mean_length;
      const double score = inverse_frequency * frequency * (kTermSaturation + 1) /
                           (frequency + kTermSaturation * (1 - kLengthNormalization +
                                                           kLengthNormalization * relative_length));
      if (std::isfinite(score)) scores[index] -= score;
    }
  }
  return scores.empty() ? nullptr : &scores;
}

const std::vector<RankedRow>* MatchEstimate::RankRows(bool is_descending) {
  if (!ranked_rows_.empty() || rowids_.empty()) return &ranked_rows_;
  const std::vector<double>* scores = ComputeScores("rank", {});
  if (scores == nullptr) return nullptr;
  for (size_t index = 0; index < rowids_.size(); ++index) {
    ranked_rows_.push_back({(*scores)[index], rowids_[index]});
  }
  const auto get_sort_key = [&](const RankedRow& row) { return row.GetSortKey(is_descending); };
  const size_t row_count = std::min(ranked_rows_.size(), kMaxEstimatedRankedRowCount);
  std::ranges::nth_element(ranked_rows_, ranked_rows_.begin() + static_cast<ptrdiff_t>(row_count),
                           {}, get_sort_key);
  ranked_rows_.resize(row_count);
  std::ranges::sort(ranked_rows_, {}, get_sort_key);
  return &ranked_rows_;
}

}  // namespace coldpage
