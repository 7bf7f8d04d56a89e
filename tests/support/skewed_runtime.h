#pragma once

#include "util/runtime.h"

namespace coldpage {

// A machine whose clocks differ from the store's.
class SkewedRuntime : public Runtime {
 public:
  explicit SkewedRuntime(Runtime& base) : base_(base) {}

  void SetSkew(Duration skew) { skew_ = skew; }
  void SetMonotonicSkew(Duration skew) { monotonic_skew_ = skew; }
  WallTime GetWallTime() override { return base_.GetWallTime() + skew_; }
  TimePoint GetTime() override { return base_.GetTime() + monotonic_skew_; }
  uint64_t GenerateRandom() override { return base_.GenerateRandom(); }
  std::unique_ptr<Condition> CreateCondition() override { return base_.CreateCondition(); }
  void Spawn(Task task) override { base_.Spawn(std::move(task)); }
  TimerId StartTimer(Duration delay, Task task) override {
    return base_.StartTimer(delay, std::move(task));
  }
  bool CancelTimer(TimerId timer) override { return base_.CancelTimer(timer); }

 private:
  Runtime& base_;
  Duration skew_{0};
  Duration monotonic_skew_{0};
};

}  // namespace coldpage
