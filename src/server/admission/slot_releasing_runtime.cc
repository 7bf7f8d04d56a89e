#include "server/admission/slot_releasing_runtime.h"

#include "server/admission/admission_controller.h"

namespace coldpage {
namespace {

class SlotReleasingCondition final : public Condition {
 public:
  bool WaitUntil(std::unique_lock<std::mutex>& lock, TimePoint deadline) override {
    AdmissionController::Ticket* const ticket = AdmissionController::Ticket::FindCurrent();
    if (ticket == nullptr) return condition_->WaitUntil(lock, deadline);
    ticket->Suspend();
    const bool is_before_deadline = condition_->WaitUntil(lock, deadline);
    lock.unlock();
    ticket->AcquireSlot();
    lock.lock();
    return is_before_deadline;
  }

  void NotifyAll() override { condition_->NotifyAll(); }

 private:
  const std::unique_ptr<Condition> condition_ = GetSystemRuntime().CreateCondition();
};

class SlotReleasingRuntime final : public Runtime {
 public:
  TimePoint GetTime() override { return system_.GetTime(); }
  WallTime GetWallTime() override { return system_.GetWallTime(); }
  uint64_t GenerateRandom() override { return system_.GenerateRandom(); }
  std::unique_ptr<Condition> CreateCondition() override {
    return std::make_unique<SlotReleasingCondition>();
  }
  void Spawn(Task task) override { system_.Spawn(std::move(task)); }
  bool TrySpawn(Task task) override { return system_.TrySpawn(std::move(task)); }
  size_t GetIdleCpuCount() override {
    return std::min(system_.GetIdleCpuCount(), AdmissionController::GetIdleCpuCount());
  }
  TimerId StartTimer(Duration delay, Task task) override {
    return system_.StartTimer(delay, std::move(task));
  }
  bool CancelTimer(TimerId timer) override { return system_.CancelTimer(timer); }

 private:
  Runtime& system_ = GetSystemRuntime();
};

}  // namespace

Runtime& GetSlotReleasingRuntime() {
  static auto* const runtime = new SlotReleasingRuntime;
  return *runtime;
}

}  // namespace coldpage
