#pragma once

#include <memory>
#include <vector>

#include "prefetch/interpreter.h"
#include "prefetch/page_stream.h"
#include "prefetch/virtual_tables.h"

namespace coldpage {

struct Speculation {
  PageBatch batch;
  uint64_t byte_count = 0;
  // The rounds that the statements need after the one that fetches the batch and the exact pages.
  int further_round_count = 0;
};

// One planning pass: runs the programs of a request in order, over what is resident at the time.
class Plan : public PageStream {
 public:
  // `connection` is attached, and stays attached to the same snapshot while the plan exists.
  Plan(PlannerConnection& connection, std::shared_ptr<std::vector<Program>> programs,
       const PageViewOptions& options);

  PageBatch PredictBatch(size_t page_count) override;
  // Chooses whole trees and key ranges for the seeks with unknown keys, so that the fewest rounds
  // remain within `budget_bytes`.
  Speculation ChooseSpeculation(uint64_t budget_bytes);

  PageView& GetView() { return view_; }
  // Returns whether some seek has an unknown key and many leaves that it can reach.
  bool HasUnknownSeeks();

 private:
  std::string DescribeTrees(const std::set<PageNumber>& root_pages, std::string_view cause) const;
  // Appends the pages of `range` that are not requested, with the overflow pages up to
  // `max_column`. Returns their estimated stored bytes, and appends nothing if these exceed
  // `budget_bytes`.
  uint64_t AppendPages(const LeafRange& range, int max_column, uint64_t budget_bytes,
                       std::vector<PageNumber>& pages);
  // Predicts the rest of each tree in which seeks have already scattered over many leaves.
  void PredictDenseTrees();

  std::shared_ptr<std::vector<Program>> programs_;
  PageView view_;
  VirtualTables virtual_tables_;
  PassContext pass_;
  size_t program_index_ = 0;
  std::optional<Interpreter> interpreter_;
};

}  // namespace coldpage
