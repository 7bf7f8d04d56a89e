#pragma once

#include "prefetch/interpreter/interpreter.h"
#include "prefetch/interpreter/virtual_table.h"
#include "prefetch/virtual_tables/match_estimate.h"
#include "prefetch/virtual_tables/shadow_table.h"

namespace coldpage {

// What is known about the result of one full-text query.
struct FullTextSearch {
  std::optional<FullTextMatches> matches;  // Absent if the query is not known.
  // Replaces `matches` while the doclists are absent. Null without a term section.
  std::unique_ptr<MatchEstimate> estimate;
  // Stands for the matches that `estimate` can miss, such as rows that were added after it.
  std::optional<Register> added_rowid;
  // The list has the rows that the module reads, of which it returns only some.
  bool lists_candidates = false;
  int round_count = 1;  // After which the rows that cannot be listed yet are known.
};

// An FTS3, FTS4 or FTS5 table. A search reads the doclists of its terms, and then the sizes and the
// content of its matches.
class FullTextTable final : public VirtualTable {
 public:
  FullTextTable(const VirtualTableDefinition& definition, PassContext& pass);

  std::unique_ptr<Cursor> OpenCursor(const Program& program) override;
  void PredictUpdate(Key arguments) override;

  const FullTextSchema& GetSchema() const { return schema_; }
  const FullTextIndex& GetIndex() const { return *index_; }

  // Predicts the doclists of `query`. With `can_end_early`, only its first rows may be read.
  std::shared_ptr<FullTextSearch> StartSearch(const FullTextQuery& query, bool can_end_early);
  void PredictDocumentSize(const Register& rowid) { document_sizes_.PredictRow(rowid); }
  // Returns whether they are resident.
  bool PredictDocumentSizes(std::span<const int64_t> rowids) {
    return document_sizes_.PredictLeaves(rowids);
  }
  // Returns whether the content of `row_count` rows is worth a round, and then charges the policy.
  bool TrySelectContent(size_t row_count);
  // Predicts the pages of FullTextSchema::content_lookup, if there is one.
  void PredictContentLookup(const Register& rowid);

 private:
  // Returns the terms, and raises `round_count` to the rounds after which their doclists are there.
  std::vector<FullTextTerm> PredictDoclists(const FullTextQuery& query, uint64_t max_bytes,
                                            int& round_count);
  void EstimateMatches(const FullTextQuery& query, FullTextSearch& search);
  void SpeculateChangedPages();
  void ListCandidates(const FullTextQuery& query, std::span<const FullTextTerm> terms,
                      FullTextSearch& search);

  PassContext& pass_;
  FullTextSchema schema_;
  std::unique_ptr<FullTextIndex> index_;
  ShadowTable document_sizes_;
  ShadowTable content_;
  FullTextChanges changes_;
  bool has_speculated_changes_ = false;
  // The inner loop of a join repeats one search.
  std::string last_search_key_;
  std::shared_ptr<FullTextSearch> last_search_;
};

}  // namespace coldpage
