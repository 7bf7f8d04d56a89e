#pragma once

#include <algorithm>
#include <utility>

#include "prefetch/bytecode/memory_charge.h"
#include "prefetch/bytecode/register.h"

namespace coldpage {

// Counts and bounds the CPU work and the memory of one planning pass. A step is work that takes
// about as long as one instruction of the interpreter.
class StepBudget {
 public:
  // The work and the memory of `values` count too. It outlives the budget.
  explicit StepBudget(const ValueContext& values) : values_(values) {}

  void AddSteps(size_t step_count) { step_count_ += step_count; }
  // Charges a query of a virtual table. Its steps say nothing about the rest of the program, so
  // only GetTotalStepCount includes them.
  void AddQuerySteps(size_t step_count) { query_step_count_ += step_count; }
  uint64_t GetStepCount() const {
    return step_count_ + values_.GetProcessedBytes() / kBytesPerStep;
  }
  uint64_t GetTotalStepCount() const { return GetStepCount() + query_step_count_; }

  // Charges an entry of a hash table, and the page of `image_bytes` that it keeps in memory.
  void AddPageEntry(size_t image_bytes) {
    page_bytes_ += kPageEntryBytes + image_bytes;
    if (page_bytes_ >= kMaxPageBytes) max_step_count_ = 0;
  }
  bool CanKeepLeaves() const { return page_bytes_ < kMaxMemoryBytes / 8; }
  // Charges the decoding and the memory of the join index, which has `total_bytes` decoded.
  void RaiseJoinIndexBytes(size_t total_bytes) {
    if (total_bytes <= join_index_bytes_) return;
    AddSteps((total_bytes - std::exchange(join_index_bytes_, total_bytes)) / kBytesPerStep);
  }

  // Allows the steps of another batch, unless the budget is exhausted.
  void StartBatch() {
    if (!IsExhausted()) max_step_count_ = GetStepCount() + kMaxStepsPerBatch;
  }
  // One instruction, or one walk of a malformed tree, can take any number of steps. Such loops end
  // early once the budget is exhausted, which it then stays.
  bool IsExhausted() const { return GetStepCount() >= max_step_count_; }
  // Returns whether the steps or the memory are used up. The pass then ends, and the next miss
  // starts another.
  bool IsFull() {
    const size_t owned_bytes = values_.GetMemoryBytes() + join_index_bytes_;
    is_full_ = is_full_ || IsExhausted() || page_bytes_ + owned_bytes >= kMaxMemoryBytes ||
               !value_charge_.TryRaiseTo(owned_bytes);
    return is_full_;
  }

 private:
  static constexpr size_t kMaxMemoryBytes = 32 * kMiB;
  // A full pass can still list the ranges that it would reach. This ends a walk of a tree too.
  static constexpr size_t kMaxPageBytes = kMaxMemoryBytes + 8 * kMiB;
  static constexpr size_t kPageEntryBytes = 32;
  static constexpr uint64_t kMaxStepsPerBatch = 5'000'000;  // About 0.15 s.
  static constexpr uint64_t kBytesPerStep = 64;

  const ValueContext& values_;
  uint64_t step_count_ = 0;
  uint64_t query_step_count_ = 0;
  uint64_t max_step_count_ = kMaxStepsPerBatch;
  size_t page_bytes_ = 0;
  size_t join_index_bytes_ = 0;
  MemoryCharge value_charge_;  // The pages belong to the shared cache.
  bool is_full_ = false;
};

}  // namespace coldpage
