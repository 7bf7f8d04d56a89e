#pragma once

#include "join_index/format/term_section.h"
#include "prefetch/virtual_tables/full_text_matches.h"

namespace coldpage {

// The rows that matched a full-text query when the table's term section was built, and their bm25
// scores. It needs no page of the index, so their content can be fetched with the doclists.
class MatchEstimate final : public MatchList {
 public:
  // Returns null if the parts that round 1 fetched restrict the result to no list of rows. The
  // arguments of `query` are exact. The other arguments outlive the result.
  static std::unique_ptr<MatchEstimate> Create(PlanState& state, PlannerConnection& connection,
                                               const FullTextSchema& schema,
                                               const FullTextQuery& query);

  bool ListRows(size_t /*max_row_count*/) override { return true; }
  const std::vector<int64_t>& GetRowids() const override { return rowids_; }
  const std::vector<double>* ComputeScores(const std::string& expression, Key parameters) override;
  const std::vector<RankedRow>* RankRows(bool is_descending) override;

  // Returns whether only some of the rows match. A term section has no positions, for example.
  bool IsSuperset() const { return is_superset_; }
  // The rows after this one were added since the section was built.
  int64_t GetLastRowid() const { return documents_.rowids.back(); }

 private:
  class QueryEvaluator;

  // A word or a quoted string of the query.
  struct Phrase {
    std::vector<Posting> postings;  // Of its rarest term, by document.
    size_t document_count = 0;
  };

  MatchEstimate(PlanState& state, PlannerConnection& connection, const FullTextSchema& schema,
                DocumentList documents);
  // Returns the column weights of `rank`, or nullopt if its function is not bm25.
  std::optional<std::vector<double>> FindRankWeights() const;

  PlanState& state_;
  PlannerConnection& connection_;
  const FullTextSchema& schema_;
  DocumentList documents_;
  std::optional<Register> rank_function_;
  std::vector<Phrase> phrases_;             // Without the negated ones.
  std::vector<uint32_t> document_indexes_;  // Of the matches, in the direction of the query.
  std::vector<int64_t> rowids_;             // Corresponds to `document_indexes_`.
  bool is_superset_ = false;
  std::map<std::string, std::vector<double>> scores_;
  std::vector<RankedRow> ranked_rows_;
  MemoryCharge memory_charge_;
};

}  // namespace coldpage
