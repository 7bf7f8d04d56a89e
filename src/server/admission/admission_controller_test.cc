#include "server/admission/admission_controller.h"

#include "tests/support/assertions.h"
#include "tests/support/virtual_time_runtime.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class AdmissionControllerTest : public testing::Test {
 protected:
  using Ticket = AdmissionController::Ticket;

  ~AdmissionControllerTest() override {
    extra_ticket_.reset();
    WaitForRequests();
  }

  static AdmissionRequest MakeRequest(const std::string& tenant_name, Duration cost = 1ms) {
    return {.tenant_name = tenant_name, .measure_cost = [cost] { return cost; }};
  }
  // Wakes of equal cost have equal statements.
  static AdmissionRequest MakeWake(const std::string& tenant_name, Duration cost = 4ms,
                                   double step_count = 100) {
    AdmissionRequest request = MakeRequest(tenant_name, cost);
    request.wake = {static_cast<uint64_t>(cost / 1ms), step_count};
    return request;
  }

  // Returns when the request has blocked. Once admitted, it waits for `store_time`.
  void StartRequest(const AdmissionRequest& request, Duration store_time = 0ms) {
    runtime_.Spawn([=, this] {
      Ticket ticket(controller_, request);
      if (!ticket.Admit().ok()) {
        ++refusal_count_;
        return;
      }
      run_order_ += request.tenant_name;
      ++start_count_;
      ticket.Suspend();
      runtime_.SleepFor(store_time);
    });
    runtime_.SleepFor(1ns);
  }
  // Takes the slot that the controller has beyond its one CPU.
  void OccupyExtraSlot() {
    ASSERT_OK(extra_ticket_.emplace(controller_, MakeRequest("y")).Admit());
  }
  void StartWakes(int wake_count, Duration store_time) {
    for (int index = 0; index < wake_count; ++index) {
      StartRequest(MakeWake(std::to_string(next_tenant_index_++)), store_time);
    }
  }
  void RunRepeatedly(const AdmissionRequest& request) {
    for (int index = 0; index < 40; ++index) {
      ASSERT_OK(Ticket(controller_, request).Admit());
      runtime_.SleepFor(2s);
    }
  }
  void WaitForRequests() {
    while (controller_.GetStats().request_count > 0) runtime_.SleepFor(10ms);
  }

  VirtualTimeRuntime runtime_;
  LoadMonitor load_monitor_{runtime_};
  AdmissionController controller_{runtime_, load_monitor_, {.max_tenant_request_count = 300}};
  std::optional<Ticket> extra_ticket_;
  std::string run_order_;
  int start_count_ = 0;
  int refusal_count_ = 0;
  int next_tenant_index_ = 0;
};

TEST_F(AdmissionControllerTest, TenantsTakeTurnsWhileARequestIsSuspended) {
  OccupyExtraSlot();
  Ticket ticket(controller_, MakeRequest("x"));
  ASSERT_OK(ticket.Admit());
  for (const char* name : {"a", "a", "a", "b", "c", "b"}) StartRequest(MakeRequest(name));
  ticket.Suspend();
  runtime_.SleepFor(1ms);
  EXPECT_EQ(run_order_, "abcaba");
}

TEST_F(AdmissionControllerTest, RunningRequestYieldsToACheaperOne) {
  OccupyExtraSlot();
  Ticket ticket(controller_, MakeRequest("x", 10ms));
  ASSERT_OK(ticket.Admit());
  StartRequest(MakeRequest("a"));
  EXPECT_EQ(run_order_, "");
  ticket.AcquireSlot();
  EXPECT_EQ(run_order_, "a");
}

TEST_F(AdmissionControllerTest, WakeBacklogCountsRunningAndWaitingWakesAtTheirMeanCost) {
  EXPECT_EQ(controller_.GetWakeBacklog(), 5ms);
  StartWakes(30, 1s);
  EXPECT_LT(start_count_, 30);
  EXPECT_EQ(controller_.GetWakeBacklog(), 31 * 5ms);
  WaitForRequests();
  RunRepeatedly(MakeWake("a", 20ms));
  RunRepeatedly(MakeWake("b", 1s));
  EXPECT_NEAR(ToMilliseconds(controller_.GetWakeBacklog()), 13, 1);
  controller_.SetWakeSlowdown(3);
  EXPECT_NEAR(ToMilliseconds(controller_.GetWakeBacklog()), 39, 3);
}

TEST_F(AdmissionControllerTest, WakeLimitRefusesOnlyWakesThatAreNotScans) {
  const auto find_excessive_backlog = [&](AdmissionRequest request, Duration max_backlog) {
    WakeLimit limit{max_backlog};
    request.wake_limit = &limit;
    const Status status = Ticket(controller_, request).Admit();
    EXPECT_EQ(status.ok(), !limit.excessive_backlog);
    return limit.excessive_backlog;
  };
  EXPECT_EQ(find_excessive_backlog(MakeWake("a", 5ms), 0ms), std::nullopt);
  StartWakes(3, 1s);
  EXPECT_EQ(find_excessive_backlog(MakeWake("a"), 19ms), 20ms);
  EXPECT_FALSE(controller_.HasRequests("a"));
  EXPECT_EQ(find_excessive_backlog(MakeWake("a"), 20ms), std::nullopt);
  EXPECT_EQ(find_excessive_backlog(MakeRequest("b"), 0ms), std::nullopt);
  EXPECT_EQ(find_excessive_backlog(MakeWake("0"), 0ms), std::nullopt);  // It has another request.
  EXPECT_EQ(find_excessive_backlog(MakeWake("c", 4ms, /*step_count=*/1e6), 0ms), std::nullopt);
}

TEST_F(AdmissionControllerTest, ScansDelayNoWake) {
  std::list<Ticket> scans;
  for (int index = 0; index < 200; ++index) {
    if (!scans.empty()) scans.back().Suspend();
    ASSERT_OK(scans.emplace_back(controller_, MakeWake(fmt::format("s{}", index), 1s)).Admit());
    scans.back().AcquireSlot();
    runtime_.SleepFor(1s);
  }
  StartWakes(1, 0ms);
  EXPECT_EQ(start_count_, 1);
  EXPECT_EQ(load_monitor_.GetState(), LoadState::kIdle);
}

TEST_F(AdmissionControllerTest, ManyScansEachRunEvery400MsWhileOthersFillTheCpu) {
  int slice_count = 0;
  const TimePoint end_time = runtime_.GetTime() + 1s;
  for (int index = 0; index < 44; ++index) {
    runtime_.Spawn([&, index] {
      const bool is_scan = index >= 4;
      Ticket ticket(controller_, MakeRequest(std::to_string(index), is_scan ? 1000ms : 1ms));
      ASSERT_OK(ticket.Admit());
      for (ticket.AcquireSlot(); runtime_.GetTime() < end_time; ticket.AcquireSlot()) {
        slice_count += is_scan;
        runtime_.SleepFor(1ms);
      }
    });
  }
  runtime_.SleepFor(2s);
  EXPECT_NEAR(slice_count, 100, 15);
}

TEST_F(AdmissionControllerTest, RequestThatNeverYieldsLosesItsSlot) {
  OccupyExtraSlot();
  Ticket ticket(controller_, MakeRequest("x"));
  ASSERT_OK(ticket.Admit());
  StartRequest(MakeRequest("a"));
  EXPECT_EQ(run_order_, "");
  runtime_.SleepFor(30ms);
  EXPECT_EQ(run_order_, "a");
}

TEST_F(AdmissionControllerTest, VeryCheapRequestsHaveMoreSlots) {
  RunRepeatedly(MakeRequest("x", 30us));
  std::list<Ticket> tickets;
  const auto admit_requests = [&](const std::string& name, int request_count) {
    for (int index = 0; index < request_count; ++index) {
      ASSERT_OK(tickets.emplace_back(controller_, MakeRequest(name)).Admit());
    }
  };
  const TimePoint start_time = runtime_.GetTime();
  admit_requests("a", 65);
  StartRequest(MakeRequest("a"));
  admit_requests("b", 63);
  StartRequest(MakeRequest("c"));
  EXPECT_EQ(controller_.GetStats().waiting_count, 2);
  EXPECT_LT(runtime_.GetTime() - start_time, 1ms);
}

TEST_F(AdmissionControllerTest, SustainedBacklogRefusesOnlyTheTenantThatCausesIt) {
  std::list<Ticket> tickets;
  for (int index = 0; index < 3; ++index) {
    ASSERT_OK(tickets.emplace_back(controller_, MakeRequest("a")).Admit());
  }
  for (int index = 0; index < 250; ++index) StartRequest(MakeRequest("a"));
  runtime_.SleepFor(3s);
  EXPECT_STATUS(Ticket(controller_, MakeRequest("a")).Admit(), kOverloaded);
  AdmissionRequest continuation = MakeRequest("a");
  continuation.can_be_refused = false;
  StartRequest(continuation);
  StartRequest(MakeRequest("b"));
  EXPECT_EQ(run_order_, "b");
  EXPECT_EQ(refusal_count_, 0);
}

TEST_F(AdmissionControllerTest, WakesOfABurstStartInOrderOfTheirStepCounts) {
  RunRepeatedly(MakeWake("x", 30ms));
  for (int index = 0; index < 3; ++index) StartRequest(MakeWake("a", 30ms));
  StartRequest(MakeWake("e", 4ms, 1e9));
  StartRequest(MakeWake("d", 4ms, 4000));
  StartRequest(MakeWake("b", 4ms, 16));
  StartRequest(MakeWake("c", 4ms, 250));
  WaitForRequests();
  EXPECT_EQ(run_order_, "aaabcde");
}

TEST_F(AdmissionControllerTest, QueuesABurstAndBoundsTheWakesOnAStalledStore) {
  StartWakes(200, 10s);
  EXPECT_EQ(refusal_count_, 0);
  runtime_.SleepFor(5s);
  EXPECT_EQ(start_count_, 80);
  EXPECT_EQ(load_monitor_.GetState(), LoadState::kSaturated);
  EXPECT_STATUS(Ticket(controller_, MakeWake("cold")).Admit(), kOverloaded);
  EXPECT_OK(Ticket(controller_, MakeRequest("warm")).Admit());
  WaitForRequests();
  EXPECT_EQ(load_monitor_.GetState(), LoadState::kIdle);
}

TEST_F(AdmissionControllerTest, LastingBacklogLimitsQueuedScansThatNoWakeHasFinished) {
  StartWakes(81, 10s);
  runtime_.SleepFor(2s);
  for (int index = 0; index < 10; ++index) {
    StartRequest(MakeWake(fmt::format("scan{}", index), 1s, /*step_count=*/1e6));
  }
  StartWakes(1, 0s);
  EXPECT_EQ(refusal_count_, 2);
}

TEST_F(AdmissionControllerTest, AccumulatingWakesSaturateTheNodeBeforeAnyWakeQueues) {
  const auto start_periodic_wakes = [this](Duration store_time) {
    for (int index = 0; index < 300; ++index) {
      runtime_.SleepFor(10ms);
      StartWakes(1, store_time);
      ASSERT_EQ(controller_.GetStats().waiting_count, 0);
    }
  };
  start_periodic_wakes(200ms);
  EXPECT_EQ(load_monitor_.GetState(), LoadState::kBusy);
  // About 150 ms of reserved time does not start saturation, but continues it.
  start_periodic_wakes(320ms);
  EXPECT_EQ(load_monitor_.GetState(), LoadState::kBusy);
  start_periodic_wakes(500ms);
  EXPECT_EQ(load_monitor_.GetState(), LoadState::kSaturated);
  start_periodic_wakes(320ms);
  EXPECT_EQ(load_monitor_.GetState(), LoadState::kSaturated);
  start_periodic_wakes(200ms);
  EXPECT_EQ(load_monitor_.GetState(), LoadState::kBusy);
}

TEST_F(AdmissionControllerTest, ASmallSurgeStartsAtOnceAndOnlyALargeOneLacksCpuTime) {
  StartWakes(12, 1s);
  EXPECT_EQ(start_count_, 12);
  EXPECT_EQ(load_monitor_.GetBottleneck(), Bottleneck::kLink);
  for (int index = 0; index < 12; ++index) {
    runtime_.SleepFor(10ms);
    StartWakes(1, 1s);
  }
  EXPECT_EQ(load_monitor_.GetBottleneck(), Bottleneck::kCpu);
}

TEST_F(AdmissionControllerTest, WakesOfASurgeThatWaitForEachOtherDoNotLackCpuTime) {
  // Each wake holds a slot for 15 ms, so the last two wait for 45 ms.
  for (int index = 0; index < 8; ++index) {
    runtime_.Spawn([this, index] {
      Ticket ticket(controller_, MakeWake(std::to_string(index)));
      ASSERT_OK(ticket.Admit());
      runtime_.SleepFor(15ms);
    });
  }
  runtime_.SleepFor(100ms);
  EXPECT_EQ(load_monitor_.GetBottleneck(), Bottleneck::kLink);
}

TEST_F(AdmissionControllerTest, NoWakeStartsWhileTheStoreThrottles) {
  load_monitor_.SetThrottled(true);
  StartWakes(1, 0ms);
  runtime_.SleepFor(1s);
  EXPECT_EQ(start_count_, 0);
  load_monitor_.SetThrottled(false);
  runtime_.SleepFor(10ms);
  EXPECT_EQ(start_count_, 1);
}

}  // namespace
}  // namespace coldpage
