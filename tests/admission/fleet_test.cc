// Runs wakes through the AdmissionController and FetchScheduler of many nodes on virtual time. The
// nodes share only the bandwidth of the store.

#include <gtest/gtest.h>
#include <sched.h>

#include "fetch/fetch_scheduler.h"
#include "server/admission/admission_controller.h"
#include "tests/support/shared_bandwidth_store.h"
#include "tests/support/virtual_time_runtime.h"
#include "util/future.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

enum WakeKind { kLookupWake, kJoinWake, kScanWake, kWakeKindCount };

struct WakeShape {
  FetchSize last_round;
  Duration step_cpu_time;
};

constexpr WakeShape kWakeShapes[kWakeKindCount] = {
    {{1, 8 * kKiB}, 200us}, {{6, 300 * kKiB}, 3ms}, {{16, 16 * kMiB}, 100ms}};
constexpr size_t kHydrationRangeCount = 8;

class SimulatedNode {
 public:
  SimulatedNode(Runtime& runtime, std::shared_ptr<ObjectStore> store)
      : runtime_(runtime), scheduler_(runtime, std::move(store)) {}

  // Returns false if the wake was refused.
  bool RunWake(WakeKind kind) {
    Wake wake{.trace = std::make_shared<QueryTrace>(runtime_.GetTime())};
    AdmissionController::Ticket ticket(
        controller_,
        {.tenant_name = std::to_string(runtime_.GenerateRandom()),
         .wake = WakeDescription{kind, ToSeconds(kWakeShapes[kind].step_cpu_time) * 1e6},
         .measure_cost = [&] {
           return wake.cpu_time + EstimateFetchCpuTime(wake.trace->GetFetchedSize());
         }});
    if (!ticket.Admit().ok()) return false;
    wake.ticket = &ticket;
    Compute(wake, 500us);
    RunRound(wake, {2, 300 * kKiB}, false);
    for (size_t index = 0; index < kHydrationRangeCount; ++index) {
      scheduler_.Submit({.range = ByteRange{0, 2 * kMiB}}, {.context = {Priority::kOptional}},
                        [this](const auto& result) { hydrated_range_count_ += result.ok(); });
    }
    Compute(wake, 1500us);
    RunRound(wake, kWakeShapes[kind].last_round, true);
    Compute(wake, kWakeShapes[kind].step_cpu_time);
    return true;
  }

  size_t GetHydratedRangeCount() const { return hydrated_range_count_; }

 private:
  static constexpr size_t kCpuCount = 2;

  struct Wake {
    std::shared_ptr<QueryTrace> trace;
    AdmissionController::Ticket* ticket = nullptr;
    Duration cpu_time{0};
  };

  void UseCpu(const Wake& wake, Duration cpu_time) {
    for (; cpu_time > 0ms; cpu_time -= 2ms) {
      TimePoint& idle_time = *std::ranges::min_element(cpu_idle_times_);
      idle_time = std::max(idle_time, runtime_.GetTime()) + std::min<Duration>(cpu_time, 2ms);
      runtime_.SleepFor(idle_time - runtime_.GetTime());
      if (cpu_time > 2ms) wake.ticket->AcquireSlot();
    }
  }

  void Compute(Wake& wake, Duration cpu_time) {
    wake.cpu_time += cpu_time;
    UseCpu(wake, cpu_time);
  }

  void RunRound(const Wake& wake, FetchSize size, bool is_last_round) {
    const Priority priority = size.byte_count > kMiB ? Priority::kLarge : Priority::kInteractive;
    const int copy_count = scheduler_.ChooseCopyCount(
        {size.request_count, size.byte_count, priority,
         runtime_.GetTime() - wake.trace->GetStartTime(), is_last_round});
    const Future<bool> round(runtime_);
    size_t pending_count = size.request_count;
    for (size_t index = 0; index < size.request_count; ++index) {
      scheduler_.Submit({.range = ByteRange{0, size.GetMaxRequestBytes()}},
                        {.context = {priority, wake.trace}, .copy_count = copy_count},
                        [&](const auto&) {
                          if (--pending_count == 0) round.SetValue(true);
                        });
    }
    wake.ticket->Suspend();
    round.WaitForValue();
    wake.ticket->AcquireSlot();
    UseCpu(wake, EstimateFetchCpuTime(size));
  }

  Runtime& runtime_;
  size_t hydrated_range_count_ = 0;
  std::array<TimePoint, kCpuCount> cpu_idle_times_;
  FetchScheduler scheduler_;
  AdmissionController controller_{runtime_, scheduler_.GetLoadMonitor(), {.cpu_count = kCpuCount}};
};

class AdmissionFleetTest : public testing::Test {
 protected:
  struct Phase {
    double GetP99Ms(WakeKind kind) {
      std::ranges::sort(latencies_ms[kind]);
      return latencies_ms[kind].at(latencies_ms[kind].size() * 99 / 100);
    }

    std::array<std::vector<double>, kWakeKindCount> latencies_ms;
    int refusal_count = 0;
  };

  // Tasks are threads that run in turn, and a switch on one CPU is many times faster.
  AdmissionFleetTest() {
    sched_getaffinity(0, sizeof(cpu_set_t), &original_cpus_);
    cpu_set_t cpus{};
    CPU_SET(sched_getcpu(), &cpus);
    sched_setaffinity(0, sizeof(cpu_set_t), &cpus);
  }
  ~AdmissionFleetTest() override { sched_setaffinity(0, sizeof(cpu_set_t), &original_cpus_); }

  void StartNodes(size_t node_count) {
    while (nodes_.size() < node_count) nodes_.emplace_back(runtime_, store_);
  }

  // Offers Poisson arrivals to random nodes, and returns after about `duration`.
  Phase& OfferWakes(int wake_count, Duration duration) {
    Phase& phase = phases_.emplace_back();
    for (int index = 0; index < wake_count; ++index) {
      const double uniform = (runtime_.GenerateRandom() % 1'000'000 + 1) / 1e6;
      runtime_.SleepFor(Duration(std::llround(-std::log(uniform) * duration.count() / wake_count)));
      const WakeKind ordinary_kind = index % 4 == 0 ? kLookupWake : kJoinWake;
      ++running_count_;
      runtime_.Spawn([this, &phase, kind = index % 33 == 32 ? kScanWake : ordinary_kind] {
        const TimePoint start_time = runtime_.GetTime();
        if (nodes_[runtime_.GenerateRandom() % nodes_.size()].RunWake(kind)) {
          phase.latencies_ms[kind].push_back(ToMilliseconds(runtime_.GetTime() - start_time));
        } else {
          ++phase.refusal_count;
        }
        --running_count_;
      });
    }
    return phase;
  }

  Phase& RunWakes(int wake_count, Duration duration) {
    Phase& phase = OfferWakes(wake_count, duration);
    do {
      runtime_.SleepFor(2s);
    } while (running_count_ > 0);
    fmt::print("p99: lookups {:.0f} ms, joins {:.0f} ms; {:.0f} MB and {:.0f} hydrations so far\n",
               phase.GetP99Ms(kLookupWake), phase.GetP99Ms(kJoinWake), store_->GetSentBytes() / 1e6,
               CountHydrations());
    return phase;
  }

  double CountHydrations() const {
    double range_count = 0;
    for (const SimulatedNode& node : nodes_) range_count += node.GetHydratedRangeCount();
    return range_count / kHydrationRangeCount;
  }

  cpu_set_t original_cpus_{};
  VirtualTimeRuntime runtime_;
  const std::shared_ptr<SharedBandwidthStore> store_ =
      std::make_shared<SharedBandwidthStore>(runtime_, StoreBandwidth());
  std::deque<SimulatedNode> nodes_;
  std::list<Phase> phases_;
  int running_count_ = 0;
};

class AdmissionHerdTest : public AdmissionFleetTest,
                          public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(AdmissionHerdTest, AnswersEveryWakeInTime) {
  const auto [node_count, herd_seconds] = GetParam();
  StartNodes(node_count);
  RunWakes(node_count * 8, node_count * 8 * 40ms);
  Phase& herd = RunWakes(1500, herd_seconds * 1s);
  EXPECT_EQ(herd.refusal_count, 0);
  EXPECT_LT(herd.GetP99Ms(kLookupWake), 450);
  EXPECT_LT(herd.GetP99Ms(kJoinWake), 650);
}

INSTANTIATE_TEST_SUITE_P(NodesAndSeconds, AdmissionHerdTest,
                         testing::Values(std::tuple(16, 0), std::tuple(200, 0), std::tuple(200, 1),
                                         std::tuple(200, 5)));

TEST_F(AdmissionFleetTest, OrdinaryLoadKeepsItsOptionalWorkAndDuplicates) {
  StartNodes(2);
  Phase& phase = RunWakes(1500, 60s);
  EXPECT_GT(CountHydrations(), 0.98 * 1500);
  EXPECT_LT(phase.GetP99Ms(kJoinWake), 275);
}

TEST_F(AdmissionFleetTest, OverloadKeepsItsGoodputAndEndsWithinTwoSeconds) {
  StartNodes(1);
  std::vector<int> answer_counts;
  for (const int wakes_per_second : {500, 2500}) {
    OfferWakes(2 * wakes_per_second, 2s);
    const Phase& overload = OfferWakes(5 * wakes_per_second, 5s);
    OfferWakes(100, 2s);
    Phase& recovery = RunWakes(200, 4s);
    answer_counts.push_back(5 * wakes_per_second - overload.refusal_count);
    EXPECT_EQ(recovery.refusal_count, 0);
    EXPECT_LT(recovery.GetP99Ms(kJoinWake), 300);
  }
  const auto [lowest_count, highest_count] = std::ranges::minmax(answer_counts);
  EXPECT_GT(lowest_count, 0.9 * highest_count);
  EXPECT_GT(lowest_count, 5 * 190);  // The mean wake takes 10.5 ms of one of the two CPUs.
}

}  // namespace
}  // namespace coldpage
