#pragma once

#include <memory>
#include <vector>

#include "prefetch/interpreter/interpreter.h"
#include "prefetch/pages/page_stream.h"
#include "prefetch/policy/speculation.h"
#include "prefetch/virtual_tables/virtual_tables.h"

namespace coldpage {

// One planning pass: runs the programs of a request in order, over what is resident at the time.
class Plan : public PageStream {
 public:
  // `connection` is attached, and stays attached to the same snapshot while the plan exists.
  Plan(PlannerConnection& connection, std::shared_ptr<std::vector<Program>> programs,
       const PlanOptions& options);

  // The batch is empty only if it is the last. It can far exceed `page_count`.
  PageBatch PredictBatch(size_t page_count) override { return PredictBatch(page_count, true); }
  // Without `waits_for_page`, it returns after a few milliseconds even if the batch is empty.
  PageBatch PredictBatch(size_t page_count, bool waits_for_page);
  // Returns at the next comparison of costs at the latest, even if the batch is empty.
  PageBatch PredictInterval(size_t page_count) {
    RunInterval(page_count);
    return TakeBatch("");
  }
  Speculation ChooseSpeculation() {
    return coldpage::ChooseSpeculation(state_.prediction, state_.policy);
  }
  PageBatch PredictSpeculation(const Speculation& speculation);

  PlanState& GetState() { return state_; }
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
  PlanState state_;
  VirtualTables virtual_tables_;
  PassContext pass_;
  size_t program_index_ = 0;
  std::optional<Interpreter> interpreter_;
  bool has_whole_ranges_ = false;  // In the current batch.
};

}  // namespace coldpage
