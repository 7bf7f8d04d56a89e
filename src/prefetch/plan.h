#pragma once

#include <memory>
#include <vector>

#include "prefetch/interpreter.h"
#include "prefetch/page_stream.h"
#include "prefetch/virtual_tables.h"

namespace coldpage {

struct Speculation {
  PageBatch batch;
  // The rounds that the statements need after the one that fetches the batch and the exact pages.
  int further_round_count = 0;
};

// One planning pass: runs the programs of a request in order, over what is resident at the time.
class Plan : public PageStream {
 public:
  // `connection` is attached, and stays attached to the same snapshot while the plan exists.
  Plan(SideConnection& connection, std::shared_ptr<std::vector<Program>> programs,
       const PageViewOptions& options);

  PageBatch PredictBatch(size_t page_count) override;
  // Chooses whole trees and key ranges for the seeks with unknown keys, so that the fewest rounds
  // remain within `budget_bytes`.
  Speculation ChooseSpeculation(uint64_t budget_bytes);

  PageView& GetView() { return view_; }

 private:
  std::string DescribeTrees(const std::set<PageNumber>& root_pages, std::string_view cause) const;
  std::vector<PageNumber> ListPages(const UnknownSeeks& seeks);

  std::shared_ptr<std::vector<Program>> programs_;
  PageView view_;
  VirtualTables virtual_tables_;
  PassContext pass_;
  size_t program_index_ = 0;
  std::optional<Interpreter> interpreter_;
};

}  // namespace coldpage
