#pragma once

#include <memory>
#include <vector>

#include "prefetch/interpreter.h"
#include "prefetch/page_stream.h"
#include "prefetch/speculation.h"
#include "prefetch/virtual_tables.h"

namespace coldpage {

// One planning pass: runs the programs of a request in order, over what is resident at the time.
class Plan : public PageStream {
 public:
  // `connection` is attached, and stays attached to the same snapshot while the plan exists.
  Plan(PlannerConnection& connection, std::shared_ptr<std::vector<Program>> programs,
       const PageViewOptions& options);

  // The batch is empty only if it is the last. It can far exceed `page_count`.
  PageBatch PredictBatch(size_t page_count) override;
  // As PredictBatch, but returns after one interval of steps, even without a page.
  PageBatch PredictInterval(size_t page_count);
  PageBatch PredictSpeculation(const Speculation& speculation);

  PageView& GetView() { return view_; }
  // Returns whether some seek has an unknown key and many leaves that it can reach.
  bool HasUnknownSeeks();

  // Returns whether a program has not ended, and no limit forbids further steps. That can be so
  // after the last batch.
  bool CanContinue();

 private:
  // Runs the programs up to the next comparison of costs. Returns whether all have ended.
  bool RunInterval(size_t page_count);
  PageBatch TakeBatch(std::string_view cause);

  std::shared_ptr<std::vector<Program>> programs_;
  PageView view_;
  VirtualTables virtual_tables_;
  PassContext pass_;
  size_t program_index_ = 0;
  std::optional<Interpreter> interpreter_;
  bool has_whole_ranges_ = false;  // In the current batch.
};

}  // namespace coldpage
