#pragma once

#include "prefetch/virtual_tables/full_text_index.h"

namespace coldpage {

struct RankedRow {
  double rank = 0;
  int64_t rowid = 0;

  std::pair<double, int64_t> GetSortKey(bool is_descending) const {
    return {is_descending ? -rank : rank, rowid};
  }
};

// The rows that match a full-text query.
class MatchList {
 public:
  virtual ~MatchList() = default;

  // Lists at least the first `max_row_count` rows by rowid, in the direction of the query. Returns
  // false if the list ends early, usually at an absent page.
  virtual bool ListRows(size_t max_row_count) = 0;
  virtual const std::vector<int64_t>& GetRowids() const = 0;
  // Returns the value of `rank` or of a call of bm25 for each listed row, or null if that is not
  // known. `parameters` are exact.
  virtual const std::vector<double>* ComputeScores(const std::string& expression,
                                                   Key parameters) = 0;
  // Ranks every match. Returns the first ones in rank order, or null if that is not known.
  virtual const std::vector<RankedRow>* RankRows(bool is_descending) = 0;
};

// The exact matches. The module itself computes them, on the planner's connection and over resident
// pages.
class FullTextMatches final : public MatchList {
 public:
  // Bounds the memory of one list, and its time to about 0.2 s.
  static constexpr size_t kMaxRowCount = 200'000;

  // The arguments of `query` are exact.
  FullTextMatches(PlanState& state, PlannerConnection& connection, std::string_view table_name,
                  const FullTextQuery& query);

  bool ListRows(size_t max_row_count) override;
  const std::vector<int64_t>& GetRowids() const override { return rowids_; }
  const std::vector<double>* ComputeScores(const std::string& expression, Key parameters) override;
  const std::vector<RankedRow>* RankRows(bool is_descending) override;

 private:
  bool VisitRows(const std::string& columns, Key parameters, size_t max_row_count,
                 const std::function<void(Key)>& visit);

  PlanState& state_;
  PlannerConnection& connection_;
  std::string from_clause_;
  Row arguments_;
  std::vector<int64_t> rowids_;
  bool has_failed_ = false;
  bool has_ended_ = false;
  std::map<std::string, std::vector<double>> scores_;
  std::map<bool, std::optional<std::vector<RankedRow>>> ranked_rows_;  // By `is_descending`.
  MemoryCharge memory_charge_;
};

// Returns a text that identifies `sql` together with its `arguments`.
std::string CreateQueryKey(std::string_view sql, Key arguments);

}  // namespace coldpage
