// Candidates come from the access patterns that SQLite reports. Each is created in a copy of the
// schema, where the query plan shows whether and how SQLite would use it. journal/index-advice.md
// compares the advice with measurements.

#include "explain/index_advisor.h"

#include <map>

#include "btree/page_source_connection.h"
#include "explain/index_estimate.h"
#include "explain/schema_copy.h"
#include "sql/cpu_limit.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// An index slows down every write, so a small gain does not justify it.
constexpr double kMaxRemainingPageShare = 0.5;
// Estimates below this share count as equal, so that the index with fewer columns wins.
constexpr double kNegligiblePageShare = 0.05;
// An index with larger entries would be a second copy of a table's long values.
constexpr double kMaxIndexEntryBytes = 400;
constexpr size_t kMaxNamedColumnCount = 3;

using IndexTerms = std::vector<IndexTerm>;
using PlanLines = std::vector<std::string>;

void AddTerm(IndexTerms& terms, const IndexTerm& term) {
  if (std::ranges::count(terms, term.column_index, &IndexTerm::column_index) == 0) {
    terms.push_back(term);
  }
}

// Returns the equalities followed by nothing, by the ordering or by one range, each also with the
// other columns that make the index covering.
std::vector<IndexTerms> ListCandidateTerms(const AccessPattern& pattern,
                                           const std::vector<TableColumn>& columns) {
  IndexTerms equalities;
  for (const ColumnConstraint& constraint : pattern.constraints) {
    if (!constraint.is_equality) continue;
    if (columns[constraint.term.column_index].is_rowid) return {};
    AddTerm(equalities, constraint.term);
  }
  std::vector<IndexTerms> keys(2, equalities);
  for (const IndexTerm& term : pattern.ordering) AddTerm(keys.back(), term);
  for (const ColumnConstraint& constraint : pattern.constraints) {
    if (!constraint.is_equality) AddTerm(keys.emplace_back(equalities), constraint.term);
  }
  std::vector<IndexTerms> candidates;
  const auto add_candidate = [&](const IndexTerms& terms) {
    if (!terms.empty() && std::ranges::count(candidates, terms) == 0) candidates.push_back(terms);
  };
  for (IndexTerms& terms : keys) {
    add_candidate(terms);
    for (const int index : pattern.used_columns) AddTerm(terms, {index, columns[index].collation});
    // Any index covers count(*).
    add_candidate(terms.empty() ? IndexTerms{{0, columns[0].collation}} : terms);
  }
  return candidates;
}

// Returns the lines that use the index, each followed by a space.
std::string FindIndexLines(const PlanLines& plan, const std::string& index_name) {
  std::string lines;
  for (const std::string& line : plan) {
    if ((line + ' ').find(" INDEX " + index_name + ' ') != std::string::npos) lines += line + ' ';
  }
  return lines;
}

// A line lists its seek keys as in "(a=? AND b>?)".
bool HasSeekKey(std::string_view lines, std::string_view column_name) {
  for (const std::string_view prefix : {"(", "AND "}) {
    for (const char comparison : {'=', '<', '>'}) {
      const std::string key = fmt::format("{}{}{}?", prefix, column_name, comparison);
      if (lines.find(key) != std::string_view::npos) return true;
    }
  }
  return false;
}

size_t CountSorts(const PlanLines& plan) {
  return std::ranges::count_if(plan, [](const std::string& line) {
    return line.starts_with("USE TEMP B-TREE") && line.ends_with("ORDER BY");
  });
}

// A query that returned fewer rows than its LIMIT would not stop early in any order.
bool HasReachedLimit(const ObservedQuery& query) {
  SqlTokenizer tokenizer(query.sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (!token.Matches("LIMIT")) continue;
    SqlToken limit = tokenizer.ReadToken();
    if (tokenizer.SkipToken(",")) limit = tokenizer.ReadToken();
    if (ParseUnsigned(limit.text).value_or(UINT64_MAX) <= query.result_row_count) return true;
  }
  return false;
}

struct AdvisorInput {
  const ObservedQuery& query;
  sqlite3* source;
  sqlite3* schema_copy;
  uint32_t page_size;
};

class TableAdvisor {
 public:
  TableAdvisor(const AdvisorInput& input, const TableReads& reads) : input_(input), reads_(reads) {}

  // Creates the advised indexes in the schema copy, and adds them to `advice`, which maps their
  // names to their statements. A query that reads the table in several ways can need several.
  Status AddAdvice(std::map<std::string, std::string>& advice) {
    ASSIGN_OR_RETURN(const std::vector<Candidate> candidates, RankCandidates());
    for (const Candidate& candidate : candidates) {
      ASSIGN_OR_RETURN(const std::string name, CreateIndex(candidate.terms));
      advice[name] = FormatCreateIndex(name, candidate.terms);
      const PlanLines plan = ExplainQuery();
      const auto is_unused = [&](const auto& entry) {
        return FindIndexLines(plan, entry.first).empty();
      };
      if (std::ranges::none_of(advice, is_unused)) continue;
      advice.erase(name);
      RETURN_IF_ERROR(DropIndex(name));
    }
    return {};
  }

 private:
  struct Candidate {
    IndexTerms terms;
    double remaining_page_share = 1;
  };

  PlanLines ExplainQuery() const { return ExplainQueryPlan(input_.schema_copy, input_.query.sql); }

  // Returns the candidates that help, best first.
  Result<std::vector<Candidate>> RankCandidates() {
    std::vector<Candidate> candidates;
    ASSIGN_OR_RETURN(columns_, ListTableColumns(input_.schema_copy, reads_.table_name));
    if (columns_.empty() || reads_.table_name.starts_with("sqlite_")) return candidates;
    RETURN_IF_ERROR(ReadPresentIndexes());
    ASSIGN_OR_RETURN(
        const std::vector<AccessPattern> patterns,
        ListAccessPatterns(input_.schema_copy, reads_.table_name, columns_, input_.query.sql));
    for (const AccessPattern& pattern : patterns) {
      for (IndexTerms& terms : ListCandidateTerms(pattern, columns_)) {
        if (IsPrefixOfPresentIndex(terms)) continue;
        ASSIGN_OR_RETURN(const double share, EstimateRemainingShare(terms, pattern));
        if (share > kMaxRemainingPageShare) continue;
        candidates.push_back({std::move(terms), std::max(share, kNegligiblePageShare)});
      }
    }
    std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
      return std::pair(candidate.remaining_page_share, candidate.terms.size());
    });
    return candidates;
  }

  Status ReadPresentIndexes() {
    const std::string query = FormatSql(R"(
        SELECT list.name, info.seqno, info.cid, lower(info.coll), info.desc, list.partial
        FROM pragma_index_list(%Q) AS list, pragma_index_xinfo(list.name) AS info
        ORDER BY 1, 2)",
                                        reads_.table_name.c_str());
    ASSIGN_OR_RETURN(const TextRows rows, QueryTextRows(input_.schema_copy, query));
    present_plan_ = ExplainQuery();
    for (const auto& row : rows) {
      if (row[1] == "0") {
        present_index_lines_ += FindIndexLines(present_plan_, row[0]);
        present_indexes_.emplace_back();
      }
      if (row[5] == "1") continue;  // A partial index does not replace a complete one.
      present_indexes_.back().push_back(
          {ParseNumber<int>(row[2]).value_or(-1), row[3], row[4] == "1"});
    }
    for (const std::string& line : present_plan_) {
      const bool uses_primary_key = line.find(" USING PRIMARY KEY ") != std::string::npos;
      if (uses_primary_key && !reads_.has_rowid) present_index_lines_ += line;
    }
    return {};
  }

  bool IsPrefixOfPresentIndex(const IndexTerms& terms) const {
    return std::ranges::any_of(present_indexes_, [&](const IndexTerms& present_terms) {
      return std::ranges::mismatch(terms, present_terms).in1 == terms.end();
    });
  }

  // Returns the pages that the query would read of the table with the index, divided by those now.
  Result<double> EstimateRemainingShare(const IndexTerms& terms, const AccessPattern& pattern) {
    ASSIGN_OR_RETURN(const std::string name, CreateIndex(terms));
    const PlanLines plan = ExplainQuery();
    RETURN_IF_ERROR(DropIndex(name));
    const std::string lines = FindIndexLines(plan, name);
    if (lines.empty()) return 1.0;
    IndexUse use{.terms = terms,
                 .is_covering = lines.find(" USING INDEX ") == std::string::npos,
                 .stops_at_limit =
                     CountSorts(plan) < CountSorts(present_plan_) && HasReachedLimit(input_.query),
                 .result_row_count = input_.query.result_row_count};
    for (const ColumnConstraint& constraint : pattern.constraints) {
      const std::string& column_name = columns_[constraint.term.column_index].name;
      if (!HasSeekKey(lines, column_name)) continue;
      const bool is_old = HasSeekKey(present_index_lines_, column_name);
      (is_old ? use.old_constraints : use.new_constraints).push_back(constraint);
    }
    ASSIGN_OR_RETURN(const IndexEstimate estimate,
                     EstimateIndexUse(input_.source, input_.page_size, reads_, columns_, use));
    return estimate.entry_bytes > kMaxIndexEntryBytes ? 1 : estimate.page_count / reads_.page_count;
  }

  // Returns a name that the schema does not have.
  Result<std::string> ChooseIndexName(const IndexTerms& terms) const {
    std::string stem = "idx_" + reads_.table_name;
    for (size_t index = 0; index < std::min(terms.size(), kMaxNamedColumnCount); ++index) {
      stem += '_' + columns_[terms[index].column_index].name;
    }
    stem = ConvertToLowerCase(stem);
    std::ranges::replace_if(
        stem, [](char byte) { return !IsDigit(byte) && (byte < 'a' || byte > 'z'); }, '_');
    for (int number = 1;; ++number) {
      std::string name = number == 1 ? stem : fmt::format("{}_{}", stem, number);
      const std::string query =
          FormatSql("SELECT 1 FROM sqlite_schema WHERE name = %Q COLLATE NOCASE", name.c_str());
      ASSIGN_OR_RETURN(const TextRows rows, QueryTextRows(input_.source, query));
      ASSIGN_OR_RETURN(const TextRows copy_rows, QueryTextRows(input_.schema_copy, query));
      if (rows.empty() && copy_rows.empty()) return name;
    }
  }

  std::string FormatCreateIndex(const std::string& name, const IndexTerms& terms) const {
    std::vector<std::string> definitions;
    for (const IndexTerm& term : terms) {
      const TableColumn& column = columns_[term.column_index];
      std::string& text = definitions.emplace_back(QuoteIdentifier(column.name));
      if (term.collation != column.collation) text += " COLLATE " + QuoteIdentifier(term.collation);
      if (term.is_descending) text += " DESC";
    }
    return fmt::format("CREATE INDEX {} ON {}({});", name, QuoteIdentifier(reads_.table_name),
                       fmt::join(definitions, ", "));
  }

  // Returns the name of the new index in the schema copy.
  Result<std::string> CreateIndex(const IndexTerms& terms) const {
    ASSIGN_OR_RETURN(std::string name, ChooseIndexName(terms));
    RETURN_IF_ERROR(QueryTextRows(input_.schema_copy, FormatCreateIndex(name, terms)));
    return name;
  }

  Status DropIndex(const std::string& name) const {
    return QueryTextRows(input_.schema_copy, "DROP INDEX " + name).status();
  }

  const AdvisorInput& input_;
  const TableReads& reads_;
  std::vector<TableColumn> columns_;
  std::vector<IndexTerms> present_indexes_;
  PlanLines present_plan_;
  std::string present_index_lines_;  // The lines of `present_plan_` that use `present_indexes_`.
};

Status AdviseTables(PageSource& pages, const ObservedQuery& query,
                    const std::vector<TableReads>& tables,
                    std::map<std::string, std::string>& advice) {
  ASSIGN_OR_RETURN(const SqliteHandle source, OpenPageSourceConnection(pages));
  ASSIGN_OR_RETURN(const SqliteHandle schema_copy, CopySchema(source.get()));
  const AdvisorInput input{query, source.get(), schema_copy.get(), pages.GetPageSize()};
  for (const TableReads& reads : tables) {
    RETURN_IF_ERROR(TableAdvisor(input, reads).AddAdvice(advice));
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> AdviseIndexes(PageSource& pages, const ObservedQuery& query,
                                               uint64_t min_read_bytes) {
  std::vector<std::string> statements;
  const double min_page_count = static_cast<double>(min_read_bytes) / pages.GetPageSize();
  if (query.read_pages.size() < min_page_count) return statements;
  ASSIGN_OR_RETURN(const std::vector<TableReads> tables,
                   ListTableReads(pages, query.read_pages, min_page_count));
  std::map<std::string, std::string> advice;
  Status status;
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(
      kMaxSchemaCpuTime, [&] { status = AdviseTables(pages, query, tables, advice); }));
  RETURN_IF_ERROR(status);
  for (auto& [name, statement] : advice) statements.push_back(std::move(statement));
  return statements;
}

}  // namespace coldpage
