// Runs two-round queries through a FetchScheduler on virtual time, for several latency profiles.

#include "fetch/hedging_policy.h"

#include <gtest/gtest.h>

#include <utility>

#include "fetch/fetch_scheduler.h"
#include "tests/support/manual_runtime.h"
#include "tests/support/memory_store.h"
#include "util/checksum.h"
#include "util/future.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

enum class Profile { kUniform, kHeavyTail, kFastWithTail, kCorrelated };

struct Outcome {
  double median_ms = 0;
  double p99_ms = 0;
  double mean_request_count = 0;
  double mean_duplicate_count = 0;
};

class QuerySimulation {
 public:
  QuerySimulation(Profile profile, FetchSchedulerOptions options, std::vector<size_t> range_counts)
      : range_counts_(std::move(range_counts)), scheduler_(runtime_, store_, options) {
    store_->PutObject("manifest", "small");
    store_->PutObject("boot", std::string(100 * kKiB, 'x'));
    store_->PutObject("group", std::string(64 * kKiB, 'x'));
    store_->SetDelayFunction([this, profile](const StoreRequest& request) {
      uint64_t random_value = runtime_.GenerateRandom();
      if (profile == Profile::kFastWithTail) {
        const bool is_in_tail = runtime_.GenerateRandom() % 25 == 0;
        return 15ms + Duration(random_value % Duration(is_in_tail ? 985ms : 45ms).count());
      }
      if (profile == Profile::kCorrelated) {
        random_value = ComputeChecksum(request.key, runtime_.GetTime().time_since_epoch() / 1s);
      } else if (profile == Profile::kHeavyTail && runtime_.GenerateRandom() % 100 == 0) {
        return 150ms + Duration(random_value % Duration(850ms).count());
      }
      return 40ms + Duration(random_value % Duration(110ms).count());
    });
  }

  // Leaves only the duplicates of stragglers, as a lack of ready connections does.
  void DisableInitialDuplicates() { sends_initial_duplicates_ = false; }

  void AddBootParts(size_t part_count) { boot_part_count_ = part_count; }

  FetchScheduler& GetScheduler() { return scheduler_; }

  Outcome RunQueries(size_t query_count) {
    std::vector<double> latencies_ms;
    for (size_t index = 0; index < query_count; ++index) {
      latencies_ms.push_back(ToMilliseconds(RunQuery(range_counts_[index % range_counts_.size()])));
      runtime_.SleepFor(1s);
    }
    std::ranges::sort(latencies_ms);
    const FetchStats stats = scheduler_.GetStats();
    const Outcome outcome{latencies_ms[query_count / 2], latencies_ms[query_count * 99 / 100],
                          static_cast<double>(stats.request_count) / query_count,
                          static_cast<double>(stats.hedged_request_count) / query_count};
    fmt::print("p50 {:.0f} ms, p99 {:.0f} ms, {:.1f} requests\n", outcome.median_ms, outcome.p99_ms,
               outcome.mean_request_count);
    return outcome;
  }

 private:
  static constexpr Duration kPlanningTime = 5ms;

  Future<bool> StartRound(const std::string& key, size_t request_count, bool is_last_round) {
    const int copy_count =
        scheduler_.ChooseCopyCount({.request_count = request_count,
                                    .byte_count = request_count * 64 * kKiB,
                                    .elapsed_time = runtime_.GetTime() - trace_->GetStartTime(),
                                    .is_last_round = is_last_round});
    Future<bool> round(runtime_);
    const auto pending_count = std::make_shared<size_t>(request_count);
    for (size_t index = 0; index < request_count; ++index) {
      scheduler_.Submit(
          {.key = key},
          {.context = {.trace = trace_}, .copy_count = sends_initial_duplicates_ ? copy_count : 1},
          [round, pending_count](Result<StoreResponse>) {
            if (--*pending_count == 0) round.SetValue(true);
          });
    }
    return round;
  }

  Duration RunQuery(size_t range_count) {
    trace_ = std::make_shared<QueryTrace>(runtime_.GetTime());
    const Future<bool> manifest = StartRound("manifest", 1, true);
    StartRound("boot", boot_part_count_ + (range_count > 5 ? 3 : 1), false).WaitForValue();
    runtime_.SleepFor(kPlanningTime);
    StartRound("group", range_count, true).WaitForValue();
    manifest.WaitForValue();
    return runtime_.GetTime() - trace_->GetStartTime();
  }

  const std::vector<size_t> range_counts_;  // Of the last round of successive queries.
  bool sends_initial_duplicates_ = true;
  size_t boot_part_count_ = 0;
  ManualRuntime runtime_;
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>(runtime_);
  FetchScheduler scheduler_;
  std::shared_ptr<QueryTrace> trace_;
};

Outcome Simulate(Profile profile, FetchSchedulerOptions options = {}) {
  return QuerySimulation(profile, options, {1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5, 6, 8, 10, 30})
      .RunQueries(4500);
}

// A remote store with a fixed number of ready connections, which is never sent a request.
class PooledStore final : public ObjectStore {
 public:
  StoreRequestId Submit(StoreRequest, StoreCallback) override { std::abort(); }
  void Cancel(StoreRequestId) override {}
  StoreTraits GetTraits() const override {
    return {.is_remote = true, .ready_connection_count = 8};
  }
  void OpenConnections(size_t request_count) override { requested_count_ = request_count; }
  size_t TakeRequestedConnectionCount() { return std::exchange(requested_count_, 0); }

 private:
  size_t requested_count_ = 0;
};

TEST(HedgingPolicyTest, CutsUniformTailWithinRequestBudget) {
  const Outcome unhedged = Simulate(Profile::kUniform, {.max_copy_count = 1});
  EXPECT_EQ(unhedged.mean_duplicate_count, 0);
  const Outcome hedged = Simulate(Profile::kUniform, {.query_request_budget = 18});
  EXPECT_LT(hedged.p99_ms, unhedged.p99_ms - 30);
  EXPECT_LT(hedged.mean_request_count, 18.5);
}

TEST(HedgingPolicyTest, FollowsSmallerRequestBudget) {
  EXPECT_LT(Simulate(Profile::kUniform, {.query_request_budget = 14}).mean_request_count, 14.5);
}

// Round 1 of such a wake has five to seven objects, whose copies must leave some of the budget.
TEST(HedgingPolicyTest, CutsTheTailOfAWideSchemaWithinTheDefaultBudget) {
  QuerySimulation simulation(Profile::kUniform, {}, {1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 4, 5, 8, 20});
  simulation.AddBootParts(3);
  const Outcome outcome = simulation.RunQueries(4500);
  EXPECT_LT(outcome.p99_ms, 240);
  EXPECT_LT(outcome.mean_request_count, FetchSchedulerOptions().query_request_budget);
}

TEST(HedgingPolicyTest, ExtendsBudgetIfMostQueriesAreWide) {
  const Outcome outcome = QuerySimulation(Profile::kUniform, {}, {2, 10, 70}).RunQueries(600);
  EXPECT_LT(outcome.p99_ms, 280);
}

TEST(HedgingPolicyTest, SendsDuplicatesOnlyOnReadyConnections) {
  const FetchScheduler scheduler(GetSystemRuntime(), std::make_shared<PooledStore>());
  EXPECT_EQ(scheduler.ChooseCopyCount({.request_count = 2}), 3);
  EXPECT_EQ(scheduler.ChooseCopyCount({.request_count = 4}), 2);
  EXPECT_EQ(scheduler.ChooseCopyCount({.request_count = 9}), 1);
}

TEST(HedgingPolicyTest, OpensConnectionsForOmittedDuplicatesOnlyWithoutLoad) {
  const auto store = std::make_shared<PooledStore>();
  ManualRuntime runtime;
  const FetchScheduler scheduler(runtime, store, {.max_hedging_connection_count = 16});
  const auto count_requested_connections = [&](size_t request_count) {
    scheduler.ChooseCopyCount({.request_count = request_count});
    return store->TakeRequestedConnectionCount();
  };
  EXPECT_EQ(count_requested_connections(2), 0);
  EXPECT_EQ(count_requested_connections(4), 12);
  EXPECT_EQ(count_requested_connections(9), 16);
  scheduler.GetLoadMonitor().ReportLoad(LoadState::kBusy, Bottleneck::kLink);
  EXPECT_EQ(count_requested_connections(4), 0);
  runtime.SleepFor(2s);
}

TEST(HedgingPolicyTest, FirstRoundOfAWideQueryDoesNotRaiseThePriceOfItsSecond) {
  LatencyModel latency_model;
  for (int index = 0; index < 128; ++index) latency_model.AddSample(40ms + index * 41 % 111 * 1ms);
  HedgingPolicy policy(latency_model, {});
  const auto record_query = [&](int distinct_count, int copy_count) {
    policy.RecordQuery();
    for (int index = 0; index < distinct_count * copy_count; ++index) {
      policy.RecordRequest(true, index >= distinct_count);
    }
  };
  for (int index = 0; index < 100; ++index) record_query(45, 3);
  record_query(40, 6);
  EXPECT_EQ(policy.ChooseCopyCount({.request_count = 80, .byte_count = kMiB, .elapsed_time = 135ms},
                                   CostModel(), kIdleBudget),
            5);
}

TEST(HedgingPolicyTest, ExceededRequestBudgetRaisesOnlyThePriceOfRequests) {
  LatencyModel latency_model;
  for (int index = 0; index < 128; ++index) latency_model.AddSample(40ms + index * 41 % 111 * 1ms);
  HedgingPolicy policy(latency_model, {});
  policy.RecordQuery();
  for (int index = 0; index < 800; ++index) policy.RecordRequest(true, /*is_duplicate=*/true);
  RoundDescription round{.request_count = 8, .byte_count = 8 * kMiB, .elapsed_time = 120ms};
  EXPECT_GE(policy.ChooseCopyCount(round, CostModel(), kIdleBudget), 2);
  round.request_count = 90;
  round.byte_count = kMiB;
  EXPECT_EQ(policy.ChooseCopyCount(round, CostModel(), kIdleBudget), 1);
}

int ChooseIdleCopyCount(const RoundDescription& round) {
  LatencyModel latency_model;
  for (int index = 0; index < 128; ++index) latency_model.AddSample(40ms + index * 41 % 111 * 1ms);
  return HedgingPolicy(latency_model, {}).ChooseCopyCount(round, CostModel(), kIdleBudget);
}

TEST(HedgingPolicyTest, WideLastRoundGetsCopiesOnlyIfItsQueryWouldEndInTheTail) {
  RoundDescription round{.request_count = 90, .byte_count = kMiB, .elapsed_time = 80ms};
  EXPECT_EQ(ChooseIdleCopyCount(round), 1);
  round.elapsed_time = 115ms;
  EXPECT_EQ(ChooseIdleCopyCount(round), 4);
  round.elapsed_time = 80ms;
  round.processing_time = 35ms;
  EXPECT_EQ(ChooseIdleCopyCount(round), 4);
}

TEST(HedgingPolicyTest, NarrowLastRoundGetsMoreThanThreeCopiesOnlyIfItsQueryIsLate) {
  RoundDescription round{.request_count = 4, .byte_count = 256 * kKiB, .elapsed_time = 60ms};
  EXPECT_LE(ChooseIdleCopyCount(round), 3);
  round.elapsed_time = 130ms;
  EXPECT_EQ(ChooseIdleCopyCount(round), 6);
}

TEST(HedgingPolicyTest, CopiesLeaveTheLinkIdleForMostOfARound) {
  RoundDescription round{.request_count = 20, .is_last_round = false, .has_long_statement = true};
  round.byte_count = 2 * kMiB;
  EXPECT_EQ(ChooseIdleCopyCount(round), 6);
  round.byte_count = 13 * kMiB;
  EXPECT_EQ(ChooseIdleCopyCount(round), 2);
}

TEST(HedgingPolicyTest, CutsHeavyTail) {
  EXPECT_GT(Simulate(Profile::kHeavyTail, {.max_copy_count = 1}).p99_ms, 800);
  const Outcome hedged = Simulate(Profile::kHeavyTail, {.query_request_budget = 18});
  EXPECT_LT(hedged.p99_ms, 300);
  EXPECT_LT(hedged.mean_request_count, 18.5);
}

TEST(HedgingPolicyTest, LateHedgesAloneCutATailOfFourPercent) {
  QuerySimulation simulation(Profile::kFastWithTail, {}, {1, 1, 2, 3, 6, 10, 30});
  simulation.DisableInitialDuplicates();
  EXPECT_LT(simulation.RunQueries(4500).p99_ms, 300);
}

TEST(HedgingPolicyTest, HedgesOnlyForTailLatencyUnderLoad) {
  const auto simulate_load = [](double spare_fraction) {
    FetchSchedulerOptions options;
    options.fixed_cost_inputs = CostInputs{.spare_fraction = spare_fraction};
    return QuerySimulation(Profile::kUniform, options, {4}).RunQueries(2000);
  };
  const Outcome idle = simulate_load(1);
  const Outcome loaded = simulate_load(0.999);  // The request price is nearly unchanged.
  EXPECT_LT(loaded.mean_duplicate_count, idle.mean_duplicate_count - 1);
  EXPECT_LT(loaded.p99_ms, 1.1 * idle.p99_ms);
}

TEST(HedgingPolicyTest, FullCpusHedgeOnlyTheLastRoundOfALateQuery) {
  QuerySimulation simulation(Profile::kUniform, {}, {4});
  simulation.RunQueries(100);
  FetchScheduler& scheduler = simulation.GetScheduler();
  scheduler.GetLoadMonitor().ReportLoad(LoadState::kSaturated, Bottleneck::kCpu);
  const auto choose_copy_count = [&](Duration elapsed_time, uint64_t byte_count = kMiB,
                                     bool is_last_round = true) {
    return scheduler.ChooseCopyCount({.request_count = 5,
                                      .byte_count = byte_count,
                                      .elapsed_time = elapsed_time,
                                      .is_last_round = is_last_round});
  };
  EXPECT_EQ(choose_copy_count(110ms), 1);
  EXPECT_EQ(choose_copy_count(150ms), 2);
  EXPECT_EQ(choose_copy_count(250ms), 1);
  EXPECT_EQ(choose_copy_count(150ms, 8 * kMiB), 1);
  EXPECT_EQ(choose_copy_count(150ms, kMiB, false), 1);
  // A backlog ends the duplicates of all rounds, until most of them start in time again.
  for (int count = 0; count < 16; ++count) choose_copy_count(180ms);
  EXPECT_EQ(choose_copy_count(150ms), 1);
  for (int count = 0; count < 100; ++count) choose_copy_count(110ms);
  EXPECT_EQ(choose_copy_count(150ms), 2);
  scheduler.GetLoadMonitor().ReportLoad(LoadState::kSaturated, Bottleneck::kRequestRate);
  EXPECT_EQ(choose_copy_count(150ms), 1);
}

TEST(HedgingPolicyTest, StopsWhenDuplicatesGainNothing) {
  EXPECT_LT(Simulate(Profile::kCorrelated).mean_duplicate_count, 0.3);
}

TEST(HedgingPolicyTest, HedgesOnlySmallUrgentRemoteRoundsWithoutObservations) {
  const auto store = std::make_shared<MemoryStore>();
  const FetchScheduler scheduler(GetSystemRuntime(), store);
  EXPECT_EQ(scheduler.ChooseCopyCount({.request_count = 2}), 1);
  store->SetDelay(1ms);
  EXPECT_EQ(scheduler.ChooseCopyCount({.request_count = 2}), 3);
  EXPECT_EQ(scheduler.ChooseCopyCount({.request_count = 100}), 1);
  EXPECT_EQ(scheduler.ChooseCopyCount({.is_first_traffic = true}), 2);
  EXPECT_EQ(scheduler.ChooseCopyCount({.request_count = 3, .is_first_traffic = true}), 1);
  EXPECT_EQ(scheduler.ChooseCopyCount({.request_count = 8, .byte_count = 32 * kMiB}), 1);
  EXPECT_EQ(scheduler.ChooseCopyCount({.is_last_round = false, .is_first_traffic = true}), 3);
  EXPECT_EQ(scheduler.ChooseCopyCount({.priority = Priority::kBackground}), 1);
}

}  // namespace
}  // namespace coldpage
