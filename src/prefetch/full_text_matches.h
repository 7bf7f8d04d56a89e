#pragma once

#include "prefetch/full_text_index.h"

namespace coldpage {

// The rows that match a full-text query. The module itself computes them, on the planner's
// connection and over resident pages, so phrases, NEAR and ranking are not implemented twice.
class FullTextMatches {
 public:
  // Bounds the memory of one list, and its time to about 0.2 s.
  static constexpr size_t kMaxRowCount = 200'000;

  // The arguments of `query` are exact.
  FullTextMatches(PageView& view, PlannerConnection& connection, std::string_view table_name,
                  const FullTextQuery& query);

  // Lists the first `max_row_count` rows by rowid, in the direction of the query. Returns false if
  // the list ends early, usually at an absent page.
  bool ListRows(size_t max_row_count);
  const std::vector<int64_t>& GetRowids() const { return rowids_; }
  // Returns the value of a numeric SQL expression for each listed row, or null if a page is absent.
  // `parameters` are exact.
  const std::vector<double>* ComputeScores(const std::string& expression, Key parameters);

 private:
  bool VisitValues(const std::string& expression, Key parameters, size_t max_row_count,
                   const std::function<void(const Register&)>& visit);

  PageView& view_;
  PlannerConnection& connection_;
  std::string from_clause_;
  Row arguments_;
  std::vector<int64_t> rowids_;
  bool has_failed_ = false;
  bool has_ended_ = false;
  std::map<std::string, std::vector<double>> scores_;
  MemoryCharge memory_charge_;
};

// Returns a text that identifies `sql` together with its `arguments`.
std::string CreateQueryKey(std::string_view sql, Key arguments);

}  // namespace coldpage
