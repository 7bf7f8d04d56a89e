// Candidates come from the access patterns that SQLite reports. Each is created in a copy of the
// schema, where the query plan shows whether and how SQLite would use it. journal/index-advice.md
// compares the advice with measurements.

#include "explain/index_advisor.h"

#include <functional>
#include <map>

#include "btree/page_source_connection.h"
#include "explain/index_candidates.h"
#include "explain/index_estimate.h"
#include "explain/schema_copy.h"
#include "sql/cpu_limit.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// An index slows down every write, so a small gain does not justify it.
constexpr double kMaxRemainingPageShare = 0.5;
// Estimates below this share count as equal. More seek keys then win, and then fewer columns.
constexpr double kNegligiblePageShare = 0.05;
// An index with larger entries would be a second copy of a table's long values.
constexpr double kMaxIndexEntryBytes = 400;
constexpr size_t kMaxNamedColumnCount = 3;

using AdviceByName = std::map<std::string, std::string>;  // CREATE INDEX statements.
using PlanLines = std::vector<std::string>;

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

bool CanStopEarly(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.MatchesAny({"LIMIT", "EXISTS"})) return true;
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

  // Creates the advised indexes in the schema copy, and adds them to `advice`. A query that reads
  // the table in several ways can need several.
  Status AddAdvice(AdviceByName& advice) {
    ASSIGN_OR_RETURN(const std::vector<Trial> trials, RankCandidates());
    std::map<std::string, IndexTerms> terms_by_name;
    for (const Trial& trial : trials) {
      AdviceByName extended_advice = advice;
      ASSIGN_OR_RETURN(const std::vector<std::string> names, CreateIndexes(trial.used_indexes));
      for (size_t index = 0; index < names.size(); ++index) {
        extended_advice[names[index]] =
            FormatCreateIndex(names[index], trial.used_indexes[index].terms);
      }
      const PlanLines plan = ExplainQuery();
      const auto is_unused = [&](const auto& entry) {
        return FindIndexLines(plan, entry.first).empty();
      };
      if (std::ranges::any_of(extended_advice, is_unused)) {
        RETURN_IF_ERROR(DropIndexes(names));
        continue;
      }
      advice = std::move(extended_advice);
      for (size_t index = 0; index < names.size(); ++index) {
        terms_by_name[names[index]] = trial.used_indexes[index].terms;
      }
    }
    return RemovePrefixIndexes(terms_by_name, advice);
  }

 private:
  // The result of planning with a candidate set.
  struct Trial {
    CandidateSet used_indexes;
    double remaining_page_share = 0;  // Of the pages that the query now reads of the table.
    int seek_key_count = 0;
  };

  PlanLines ExplainQuery() const { return ExplainQueryPlan(input_.schema_copy, input_.query.sql); }

  // SQLite prefers the shorter of two such indexes where both fit, but the longer one can serve
  // too.
  Status RemovePrefixIndexes(const std::map<std::string, IndexTerms>& terms_by_name,
                             AdviceByName& advice) const {
    for (const auto& [name, terms] : terms_by_name) {
      for (const auto& [other_name, other_terms] : terms_by_name) {
        if (terms != other_terms && IsPrefixOf(terms, other_terms) && advice.erase(name) > 0) {
          RETURN_IF_ERROR(DropIndexes({name}));
        }
      }
    }
    return {};
  }

  // Returns the candidates that help, best first.
  Result<std::vector<Trial>> RankCandidates() {
    std::vector<Trial> trials;
    ASSIGN_OR_RETURN(columns_, ListTableColumns(input_.schema_copy, reads_.table_name));
    if (columns_.empty() || reads_.table_name.starts_with("sqlite_")) return trials;
    RETURN_IF_ERROR(ReadPresentIndexes());
    ASSIGN_OR_RETURN(patterns_, ListAccessPatterns(input_.schema_copy, reads_.table_name, columns_,
                                                   input_.query.sql));
    for (CandidateSet& indexes :
         ListCandidateSets(patterns_, columns_, CanStopEarly(input_.query.sql))) {
      std::erase_if(indexes,
                    [&](const auto& index) { return IsPrefixOfPresentIndex(index.terms); });
      ASSIGN_OR_RETURN(Trial trial, TryIndexes(indexes));
      if (!trial.used_indexes.empty() && trial.remaining_page_share <= kMaxRemainingPageShare) {
        trials.push_back(std::move(trial));
      }
    }
    std::ranges::stable_sort(trials, {}, [](const Trial& trial) {
      size_t term_count = 0;
      for (const CandidateIndex& index : trial.used_indexes) term_count += index.terms.size();
      return std::tuple(std::max(trial.remaining_page_share, kNegligiblePageShare),
                        -trial.seek_key_count, term_count);
    });
    return trials;
  }

  Status ReadPresentIndexes() {
    enum { kIndexName = 1, kIsPartial = 4 };
    enum { kColumnNumber = 1, kIsDescending = 3, kCollation = 4 };
    ASSIGN_OR_RETURN(const TextRows indexes,
                     QueryPragmaRows(input_.schema_copy, "index_list", reads_.table_name));
    present_plan_ = ExplainQuery();
    for (const auto& index : indexes) {
      present_index_lines_ += FindIndexLines(present_plan_, index[kIndexName]);
      IndexTerms& terms = present_indexes_.emplace_back();
      if (index[kIsPartial] == "1") continue;  // A partial index does not replace a complete one.
      ASSIGN_OR_RETURN(const TextRows rows,
                       QueryPragmaRows(input_.schema_copy, "index_xinfo", index[kIndexName]));
      for (const auto& row : rows) {
        terms.push_back({ParseNumber<int>(row[kColumnNumber]).value_or(-1),
                         ConvertToLowerCase(row[kCollation]), row[kIsDescending] == "1"});
      }
    }
    for (const std::string& line : present_plan_) {
      const bool uses_primary_key = line.find(" USING PRIMARY KEY ") != std::string::npos;
      if (uses_primary_key && !reads_.has_rowid) present_index_lines_ += line;
    }
    return {};
  }

  bool IsPrefixOfPresentIndex(const IndexTerms& terms) const {
    return std::ranges::any_of(present_indexes_, [&](const IndexTerms& present_terms) {
      return IsPrefixOf(terms, present_terms);
    });
  }

  Result<Trial> TryIndexes(const CandidateSet& indexes) const {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, CreateIndexes(indexes));
    const PlanLines plan = ExplainQuery();
    RETURN_IF_ERROR(DropIndexes(names));
    Trial trial;
    for (size_t index = 0; index < names.size(); ++index) {
      const std::string lines = FindIndexLines(plan, names[index]);
      if (lines.empty()) continue;
      const IndexUse use = DescribeUse(indexes[index], plan, lines);
      if (!CanAttributeReads(use)) continue;
      ASSIGN_OR_RETURN(const IndexEstimate estimate,
                       EstimateIndexUse(input_.source, input_.page_size, reads_, columns_, use));
      if (estimate.entry_bytes > kMaxIndexEntryBytes) return Trial();
      trial.used_indexes.push_back(indexes[index]);
      trial.remaining_page_share += estimate.page_count / reads_.page_count;
      trial.seek_key_count += static_cast<int>(use.new_constraints.size());
    }
    return trial;
  }

  // An index without a new seek key saves only the table's pages. If it serves the inner loop of a
  // join while another loop reads the table too, most of those pages can be the other loop's.
  bool CanAttributeReads(const IndexUse& use) const {
    const auto is_literal = [](const auto& constraint) { return !constraint.comparison.empty(); };
    return !use.new_constraints.empty() || use.stops_at_limit ||
           std::ranges::all_of(use.old_constraints, is_literal) ||
           std::ranges::all_of(patterns_, std::bind_front(IsCovering, use.terms));
  }

  // `lines` are those of `plan` that use `index`.
  IndexUse DescribeUse(const CandidateIndex& index, const PlanLines& plan,
                       const std::string& lines) const {
    IndexUse use{.terms = index.terms,
                 .is_covering = lines.find(" USING INDEX ") == std::string::npos,
                 .stops_at_limit =
                     CountSorts(plan) < CountSorts(present_plan_) && HasReachedLimit(input_.query),
                 .result_row_count = input_.query.result_row_count};
    for (const ColumnConstraint& constraint : index.constraints) {
      const std::string& column_name = columns_[constraint.term.column_index].name;
      if (!HasSeekKey(lines, column_name)) continue;
      const bool is_old = HasSeekKey(present_index_lines_, column_name);
      (is_old ? use.old_constraints : use.new_constraints).push_back(constraint);
    }
    return use;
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

  // Returns the names of the new indexes in the schema copy.
  Result<std::vector<std::string>> CreateIndexes(const CandidateSet& indexes) const {
    std::vector<std::string> names;
    for (const CandidateIndex& index : indexes) {
      ASSIGN_OR_RETURN(names.emplace_back(), ChooseIndexName(index.terms));
      RETURN_IF_ERROR(
          QueryTextRows(input_.schema_copy, FormatCreateIndex(names.back(), index.terms)));
    }
    return names;
  }

  Status DropIndexes(const std::vector<std::string>& names) const {
    for (const std::string& name : names) {
      RETURN_IF_ERROR(QueryTextRows(input_.schema_copy, "DROP INDEX " + name));
    }
    return {};
  }

  const AdvisorInput& input_;
  const TableReads& reads_;
  std::vector<TableColumn> columns_;
  std::vector<AccessPattern> patterns_;
  std::vector<IndexTerms> present_indexes_;
  PlanLines present_plan_;
  std::string present_index_lines_;  // The lines of `present_plan_` that use `present_indexes_`.
};

Status AdviseTables(PageSource& pages, const ObservedQuery& query,
                    const std::vector<TableReads>& tables, AdviceByName& advice) {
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
  AdviceByName advice;
  Status status;
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(
      kMaxSchemaCpuTime, [&] { status = AdviseTables(pages, query, tables, advice); }));
  RETURN_IF_ERROR(status);
  for (auto& [name, statement] : advice) statements.push_back(std::move(statement));
  return statements;
}

}  // namespace coldpage
