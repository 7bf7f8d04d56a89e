#pragma once

#include "prefetch/virtual_tables/full_text_index.h"

namespace coldpage {

struct RankedRow {
  double rank = 0;
  int64_t rowid = 0;
};

// The rows that match a full-text query. The module itself computes them, on the planner's
// connection and over resident pages, so phrases, NEAR and ranking are not implemented twice.
class FullTextMatches {
 public:
  // Bounds the memory of one list, and its time to about 0.2 s.
  static constexpr size_t kMaxRowCount = 200'000;

  // The arguments of `query` are exact.
  FullTextMatches(PlanState& state, PlannerConnection& connection, std::string_view table_name,
                  const FullTextQuery& query);

  // Lists the first `max_row_count` rows by rowid, in the direction of the query. Returns false if
  // the list ends early, usually at an absent page.
  bool ListRows(size_t max_row_count);
  const std::vector<int64_t>& GetRowids() const { return rowids_; }
  // Returns the value of a numeric SQL expression for each listed row, or null if a page is absent.
  // `parameters` are exact.
  const std::vector<double>* ComputeScores(const std::string& expression, Key parameters);

  // Ranks every match in one run of the query. Returns the first ones in rank order, or null if a
  // page is absent.
  const std::vector<RankedRow>* RankRows(bool is_descending);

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
