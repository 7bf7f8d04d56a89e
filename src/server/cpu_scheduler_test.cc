#include "server/cpu_scheduler.h"

#include <atomic>
#include <thread>

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

// Time stands still, and timers run only on request.
class FakeClockRuntime final : public Runtime {
 public:
  TimePoint GetTime() override { return time_; }
  WallTime GetWallTime() override { return {}; }
  uint64_t GenerateRandom() override { return 0; }
  std::unique_ptr<Condition> CreateCondition() override {
    return GetSystemRuntime().CreateCondition();
  }
  void Spawn(Task /*task*/) override {}
  TimerId StartTimer(Duration /*delay*/, Task task) override {
    timer_task_ = std::move(task);
    return 1;
  }
  bool CancelTimer(TimerId /*timer*/) override { return false; }

  void AdvanceTime(Duration duration) { time_ = time_.load() + duration; }
  void RunTimer() {
    if (timer_task_) std::exchange(timer_task_, nullptr)();
  }

 private:
  std::atomic<TimePoint> time_;
  Task timer_task_;
};

class CpuSchedulerTest : public testing::Test {
 protected:
  ~CpuSchedulerTest() override {
    JoinRequests();
    runtime_.RunTimer();
  }

  // Returns when the request waits for a slot.
  void QueueRequest(const std::string& tenant_name) {
    const size_t waiting_count = scheduler_.GetStats().waiting_count;
    threads_.emplace_back([this, tenant_name] {
      CpuScheduler::Ticket ticket(scheduler_);
      ASSERT_OK(ticket.Admit(tenant_name));
      const std::lock_guard lock(run_order_mutex_);
      run_order_ += tenant_name;
    });
    while (scheduler_.GetStats().waiting_count == waiting_count) std::this_thread::yield();
  }

  void JoinRequests() { threads_.clear(); }

  FakeClockRuntime runtime_;
  CpuScheduler scheduler_{runtime_, {.slot_count = 1, .max_request_count = 600}};
  std::mutex run_order_mutex_;  // Short requests run concurrently.
  std::string run_order_;
  std::vector<std::jthread> threads_;
};

TEST_F(CpuSchedulerTest, TenantsTakeTurnsWhileARequestIsSuspended) {
  CpuScheduler::Ticket ticket(scheduler_);
  ASSERT_OK(ticket.Admit("x"));
  for (const char* tenant_name : {"a", "a", "a", "b", "c", "b"}) QueueRequest(tenant_name);
  ticket.Suspend();
  JoinRequests();
  ticket.Resume();
  EXPECT_EQ(run_order_, "abcaba");
}

TEST_F(CpuSchedulerTest, LongRunningRequestYieldsToANewOne) {
  CpuScheduler::Ticket ticket(scheduler_);
  ASSERT_OK(ticket.Admit("x"));
  QueueRequest("a");
  EXPECT_EQ(run_order_, "");
  ticket.Yield();
  EXPECT_EQ(run_order_, "a");
}

TEST_F(CpuSchedulerTest, LongRunningRequestDoesNotDelayANewOne) {
  CpuScheduler::Ticket ticket(scheduler_);
  ASSERT_OK(ticket.Admit("x"));
  ticket.Yield();
  EXPECT_OK(CpuScheduler::Ticket(scheduler_).Admit("a"));
}

TEST_F(CpuSchedulerTest, RequestThatNeverYieldsLosesItsSlot) {
  CpuScheduler::Ticket ticket(scheduler_);
  ASSERT_OK(ticket.Admit("x"));
  QueueRequest("a");
  runtime_.AdvanceTime(std::chrono::seconds(1));
  runtime_.RunTimer();
  JoinRequests();
  EXPECT_EQ(run_order_, "a");
}

TEST_F(CpuSchedulerTest, ShortRequestsHaveMoreSlots) {
  const auto run_requests = [&](Duration cpu_time) {
    for (int index = 0; index < 100; ++index) {
      CpuScheduler::Ticket ticket(scheduler_);
      ASSERT_OK(ticket.Admit("x"));
      ticket.SetCpuTime(cpu_time);
    }
  };
  run_requests(std::chrono::microseconds(30));
  {
    std::list<CpuScheduler::Ticket> tickets;
    for (int index = 0; index < 33; ++index) ASSERT_OK(tickets.emplace_back(scheduler_).Admit("a"));
    QueueRequest("a");
    for (int index = 0; index < 31; ++index) ASSERT_OK(tickets.emplace_back(scheduler_).Admit("b"));
    QueueRequest("c");
  }
  JoinRequests();

  run_requests(std::chrono::milliseconds(1));
  CpuScheduler::Ticket ticket(scheduler_);
  ASSERT_OK(ticket.Admit("x"));
  QueueRequest("d");
}

TEST_F(CpuSchedulerTest, SustainedBacklogRefusesOnlyTheTenantThatCausesIt) {
  CpuScheduler::Ticket ticket(scheduler_);
  ASSERT_OK(ticket.Admit("x"));
  for (int index = 0; index < 250; ++index) QueueRequest("a");  // A burst is admitted.
  runtime_.AdvanceTime(std::chrono::seconds(3));
  EXPECT_STATUS(CpuScheduler::Ticket(scheduler_).Admit("a"), kOverloaded);
  QueueRequest("b");
}

}  // namespace
}  // namespace coldpage
