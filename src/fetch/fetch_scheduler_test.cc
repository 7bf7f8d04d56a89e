#include "fetch/fetch_scheduler.h"

#include <gmock/gmock.h>

#include <deque>

#include "tests/support/manual_runtime.h"
#include "tests/support/memory_store.h"
#include "tests/support/store_requests.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class FetchSchedulerTest : public testing::Test {
 protected:
  FetchSchedulerTest() {
    store_->SetDelay(100ms);
    store_->PutObject("small", "body");
    store_->PutObject("large", std::string(kMiB, 'x'));
  }

  // Applies `faults` to the next requests in turn.
  void InjectFaults(std::deque<StoreFault> faults) {
    store_->SetFaultHook([faults](const StoreRequest&) mutable {
      if (faults.empty()) return StoreFault();
      const StoreFault fault = faults.front();
      faults.pop_front();
      return fault;
    });
  }
  void SubmitReads(size_t count, Priority priority, const std::string& tenant,
                   const StoreRequest& request = {.key = "small"}) {
    for (size_t index = 0; index < count; ++index) {
      scheduler_.Submit(request, {.context = {priority}, .tenant = tenant},
                        [this, tenant](Result<StoreResponse> result) {
                          ++result_counts_[{tenant, result.status().code()}];
                        });
    }
  }
  size_t CountResults(const std::string& tenant, StatusCode code = StatusCode::kOk) {
    return result_counts_[{tenant, code}];
  }
  uint64_t CountRequests() const { return store_->GetCounters().request_count; }
  double GetSpareFraction() const { return scheduler_.GetCostModel().GetInputs().spare_fraction; }
  Duration GetElapsedTime() { return runtime_.GetTime() - start_time_; }

  ManualRuntime runtime_;
  const TimePoint start_time_ = runtime_.GetTime();
  std::map<std::pair<std::string, StatusCode>, size_t> result_counts_;
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>(runtime_);
  FetchScheduler scheduler_{runtime_, store_};
};

TEST_F(FetchSchedulerTest, RetriesOnlyTransientErrors) {
  InjectFaults({StoreFault::Fail(), StoreFault::Fail(StatusCode::kThrottled)});
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {}));
  EXPECT_EQ(scheduler_.GetStats().retry_count, 2);
  EXPECT_STATUS(scheduler_.Execute({.key = "missing"}, {}), kNotFound);
  InjectFaults({StoreFault::Fail(StatusCode::kThrottled)});
  EXPECT_STATUS(scheduler_.Execute({.key = "small"}, {.should_retry = false}), kThrottled);
  EXPECT_EQ(CountRequests(), 5);
}

TEST_F(FetchSchedulerTest, CancelEndsFetchOnceAndNeverInsideTheCall) {
  std::vector<StatusCode> codes;
  const FetchId fetch_id = scheduler_.Submit(
      {.key = "large"}, {.copy_count = 2},
      [&](const Result<StoreResponse>& result) { codes.push_back(result.status().code()); });
  scheduler_.Cancel(fetch_id);
  scheduler_.Cancel(fetch_id);
  EXPECT_THAT(codes, testing::IsEmpty());
  EXPECT_EQ(scheduler_.GetStats().in_flight_count, 0);
  runtime_.SleepFor(1s);
  EXPECT_THAT(codes, testing::ElementsAre(StatusCode::kCancelled));
  EXPECT_EQ(scheduler_.GetStats().received_bytes, 0);
}

TEST_F(FetchSchedulerTest, LoadDropsOptionalFetchesInEveryState) {
  SubmitReads(200, Priority::kOptional, "optional");
  SubmitReads(1, Priority::kBackground, "required");
  EXPECT_GT(scheduler_.GetStats().queued_count, 0);
  scheduler_.GetLoadMonitor().ReportLoad(LoadState::kSaturated);
  EXPECT_FALSE(scheduler_.AllowsOptionalWork());
  SubmitReads(1, Priority::kOptional, "optional");
  runtime_.SleepFor(1ms);
  EXPECT_EQ(CountResults("optional", StatusCode::kCancelled), 201);
  EXPECT_EQ(scheduler_.GetStats().in_flight_count, 1);

  runtime_.SleepFor(10s);
  EXPECT_EQ(CountResults("required"), 1);
  const uint64_t request_count = CountRequests();
  EXPECT_OK(
      scheduler_.Execute({.key = "small"}, {.context = {Priority::kOptional}, .copy_count = 3}));
  EXPECT_EQ(CountRequests(), request_count + 1);
}

TEST_F(FetchSchedulerTest, BacksOffUntilTimeoutAndNamesLastError) {
  store_->SetFaultHook([](const StoreRequest&) { return StoreFault::Fail(); });
  const Result<StoreResponse> result = scheduler_.Execute({.key = "small"}, {.timeout = 10s});
  EXPECT_STATUS(result, kUnavailable);
  EXPECT_THAT(result.status().message(), HasSubstr("injected fault"));
  EXPECT_EQ(GetElapsedTime(), 10s);
  EXPECT_LT(CountRequests(), 25);
}

TEST_F(FetchSchedulerTest, RetriesStalledWriteOnlyIfAllowed) {
  InjectFaults({StoreFault::HoldRequest(), {}, StoreFault::HoldRequest()});
  EXPECT_OK(scheduler_.Execute(MakePutRequest("key", "1"), {.copy_count = 3}));
  EXPECT_LT(GetElapsedTime(), 3s);
  EXPECT_STATUS(scheduler_.Execute(MakePutRequest("key", "2"), {.should_retry = false}),
                kUnavailable);
  EXPECT_EQ(CountRequests(), 3);
}

TEST_F(FetchSchedulerTest, TimeoutOfUploadExcludesWaitForLargerUploads) {
  const FetchOptions options{.context = {Priority::kLarge}, .timeout = 10s};
  const Bytes body(std::string(64 * kMiB, 'x'));
  InjectFaults({{.reply_delay = 40s}, {.reply_delay = 40s}});
  for (const char* key : {"first", "second"}) {
    scheduler_.Submit({.method = StoreMethod::kPut, .key = key, .body = body}, options,
                      [](const Result<StoreResponse>& result) { EXPECT_OK(result); });
  }
  EXPECT_OK(scheduler_.Execute(MakePutRequest("last", "1"), options));
  EXPECT_GT(GetElapsedTime(), 40s);
}

TEST_F(FetchSchedulerTest, SucceedsOnStoreSlowerThanStallTimeout) {
  store_->SetDelay(5s);
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {}));
}

TEST_F(FetchSchedulerTest, StallTimeoutsDoNotOutlastAnOutage) {
  store_->SetFaultHook([](const StoreRequest&) { return StoreFault::HoldRequest(); });
  SubmitReads(4, Priority::kBackground, "a");
  runtime_.SleepFor(17s);
  store_->SetFaultHook(nullptr);
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {}));
  runtime_.SleepFor(1200ms);
  EXPECT_EQ(CountResults("a"), 4);
}

TEST_F(FetchSchedulerTest, ReportsNoDefiniteFailureAfterWriteWithUnknownOutcome) {
  InjectFaults({StoreFault::LoseReply(), StoreFault::Fail(StatusCode::kPermissionDenied)});
  EXPECT_STATUS(scheduler_.Execute(MakePutRequest("key", "1"), {}), kUnavailable);
}

TEST_F(FetchSchedulerTest, UsesFastestCopyAndCancelsLargeDuplicates) {
  InjectFaults({{.reply_delay = 50ms}, {}, {.reply_delay = 20ms}});
  const auto trace = std::make_shared<QueryTrace>(start_time_);
  EXPECT_OK(scheduler_.Execute({.key = "large"}, {.context = {.trace = trace}, .copy_count = 3}));
  EXPECT_EQ(GetElapsedTime(), 100ms);
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {.context = {.trace = trace}}));
  EXPECT_EQ(store_->GetCounters().get_bytes, kMiB + 4);
  EXPECT_EQ(trace->GetTotals().request_count, 4);
  EXPECT_EQ(trace->GetTotals().round_count, 2);
}

TEST_F(FetchSchedulerTest, DrainsSmallDuplicatesUntilTheyStall) {
  InjectFaults({{}, {.reply_delay = 50ms}, StoreFault::HoldReply()});
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {.copy_count = 3}));
  EXPECT_EQ(scheduler_.GetStats().in_flight_count, 2);
  runtime_.SleepFor(2s);
  EXPECT_EQ(store_->GetCounters().get_bytes, 8);
  EXPECT_EQ(scheduler_.GetStats().in_flight_count, 0);
  EXPECT_EQ(CountRequests(), 3);
}

TEST_F(FetchSchedulerTest, WaitsForOtherCopyWhenOneFails) {
  InjectFaults({StoreFault::Fail(), {.reply_delay = 50ms}});
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {.copy_count = 2, .should_retry = false}));
}

TEST_F(FetchSchedulerTest, HedgesRetryOfAQueryWithinTheBudgetForStragglers) {
  const FetchOptions options{.context = {.trace = std::make_shared<QueryTrace>(start_time_)}};
  InjectFaults({StoreFault::Fail(), StoreFault::Fail(), StoreFault::Fail()});
  EXPECT_OK(scheduler_.Execute({.key = "small"}, options));
  EXPECT_EQ(scheduler_.GetStats().retry_count, 1);
  EXPECT_EQ(CountRequests(), 4);

  store_->SetFaultHook([](const StoreRequest&) { return StoreFault::Fail(); });
  for (int index = 0; index < 100; ++index) {
    scheduler_.Submit({.key = "small"}, options, [](const Result<StoreResponse>&) {});
  }
  runtime_.SleepFor(10s);
  EXPECT_LT(scheduler_.GetStats().hedged_request_count, 16 + CountRequests() / 10);
}

TEST_F(FetchSchedulerTest, HedgesStragglerWithAtMostThreeCopies) {
  SubmitReads(32, Priority::kInteractive, "a");
  runtime_.SleepFor(1s);
  InjectFaults({StoreFault::HoldRequest()});
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {}));
  EXPECT_LT(GetElapsedTime(), 1s + 220ms);
  store_->ResetCounters();
  store_->SetDelay(900ms);
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {}));
  EXPECT_EQ(CountRequests(), 3);
}

TEST_F(FetchSchedulerTest, LowerClassesDoNotDelayInteractiveRequests) {
  const StoreRequest scan{.key = "large", .range = ByteRange{0, kMiB}};
  for (const Priority priority :
       {Priority::kLarge, Priority::kSpeculative, Priority::kBackground}) {
    SubmitReads(1000, priority, "scan", scan);
  }
  EXPECT_EQ(scheduler_.GetStats().in_flight_count, 32 + 32 + 96);
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {}));
  EXPECT_EQ(GetElapsedTime(), 100ms);
  runtime_.SleepFor(2s);
  EXPECT_EQ(CountResults("scan"), 3000);
}

TEST_F(FetchSchedulerTest, ServesTenantsFairly) {
  SubmitReads(5000, Priority::kSpeculative, "first");
  SubmitReads(100, Priority::kSpeculative, "second");
  runtime_.SleepFor(350ms);
  EXPECT_EQ(CountResults("second"), 100);
}

TEST_F(FetchSchedulerTest, RefusesPastQueueLimitsButNeverControlRequests) {
  SubmitReads(6000, Priority::kInteractive, "first");
  SubmitReads(10, Priority::kInteractive, "second");
  EXPECT_OK(scheduler_.Execute({.key = "small"}, {.context = {Priority::kControl}}));
  EXPECT_EQ(GetElapsedTime(), 100ms);
  runtime_.SleepFor(1s);
  EXPECT_EQ(CountResults("first", StatusCode::kOverloaded), 6000 - 1024 - 4096);
  EXPECT_EQ(CountResults("second"), 10);
}

TEST_F(FetchSchedulerTest, YieldsWhileThrottledAndRecovers) {
  store_->SetFaultHook(
      [](const StoreRequest&) { return StoreFault::Fail(StatusCode::kThrottled); });
  for (int index = 0; index < 100; ++index) {
    SubmitReads(1, Priority::kInteractive, std::to_string(index));
  }
  runtime_.SleepFor(2s);
  EXPECT_LT(GetSpareFraction(), 0.2);
  EXPECT_EQ(scheduler_.ChooseCopyCount({}), 1);
  EXPECT_EQ(scheduler_.GetLoadMonitor().GetState(), LoadState::kThrottled);
  EXPECT_EQ(scheduler_.GetLoadMonitor().GetBottleneck(), Bottleneck::kRequestRate);
  store_->SetFaultHook(nullptr);
  runtime_.SleepFor(5s);
  EXPECT_EQ(GetSpareFraction(), 1);
  EXPECT_TRUE(scheduler_.AllowsOptionalWork());
}

TEST_F(FetchSchedulerTest, SaturationStopsDuplicatesGapsAndSpeculationForASecond) {
  const RoundDescription first_round{.byte_count = 256 * kKiB, .is_last_round = false};
  const std::vector<ObjectRange> ranges = {{1, {0, kKiB}}, {1, {200 * kKiB, kKiB}}};
  scheduler_.GetLoadMonitor().ReportLoad(LoadState::kSaturated);
  EXPECT_EQ(scheduler_.ChooseCopyCount(first_round), 1);
  EXPECT_EQ(scheduler_.ChooseCopyCount({.byte_count = 16 * kKiB}), 2);
  EXPECT_EQ(scheduler_.MergeRanges(ranges, Priority::kInteractive).size(), 2);
  EXPECT_LT(GetSpareFraction(), 0.1);
  runtime_.SleepFor(1s);
  EXPECT_EQ(scheduler_.ChooseCopyCount(first_round), 3);
  EXPECT_EQ(scheduler_.MergeRanges(ranges, Priority::kInteractive).size(), 1);
  EXPECT_EQ(GetSpareFraction(), 1);
}

TEST_F(FetchSchedulerTest, ReportsTheMostRestrictiveBottleneckUntilItExpires) {
  LoadMonitor& monitor = scheduler_.GetLoadMonitor();
  monitor.ReportLoad(LoadState::kBusy);
  EXPECT_EQ(monitor.GetBottleneck(), Bottleneck::kNone);
  for (const auto cause : {Bottleneck::kRequestRate, Bottleneck::kCpu, Bottleneck::kLink}) {
    monitor.ReportLoad(LoadState::kSaturated, cause);
    EXPECT_EQ(monitor.GetBottleneck(), Bottleneck::kRequestRate);
    runtime_.SleepFor(100ms);
  }
  runtime_.SleepFor(700ms);
  for (const auto expected : {Bottleneck::kCpu, Bottleneck::kLink, Bottleneck::kNone}) {
    EXPECT_EQ(monitor.GetBottleneck(), expected);
    runtime_.SleepFor(100ms);
  }
}

TEST_F(FetchSchedulerTest, SaturationLeavesAShareToScans) {
  scheduler_.GetLoadMonitor().ReportLoad(LoadState::kSaturated);
  SubmitReads(100, Priority::kSpeculative, "a");
  EXPECT_EQ(scheduler_.GetStats().in_flight_count, 32);
}

TEST_F(FetchSchedulerTest, FailQueryReadsSparesWritesAndOtherPriorities) {
  SubmitReads(600, Priority::kLarge, "query");
  SubmitReads(1, Priority::kControl, "other");
  SubmitReads(1, Priority::kBackground, "other");
  SubmitReads(1, Priority::kLarge, "other", MakePutRequest("key", "1"));
  scheduler_.FailQueryReads({StatusCode::kUnavailable, "the store is unreachable"});
  runtime_.SleepFor(1s);
  EXPECT_EQ(CountResults("query", StatusCode::kUnavailable), 600);
  EXPECT_EQ(CountResults("other"), 3);
}

TEST_F(FetchSchedulerTest, ShutdownCancelsActiveQueuedAndLaterRequests) {
  SubmitReads(600, Priority::kSpeculative, "a");
  scheduler_.Shutdown();
  EXPECT_EQ(CountResults("a", StatusCode::kCancelled), 600);
  EXPECT_STATUS(scheduler_.Execute({.key = "small"}, {}), kCancelled);
  runtime_.SleepFor(60s);
  EXPECT_EQ(CountRequests(), 512);
  EXPECT_EQ(CountResults("a"), 0);
}

TEST_F(FetchSchedulerTest, MeasurementsCorrectPriorsOfCostModel) {
  const auto get_inputs = [&] { return scheduler_.GetCostModel().GetInputs(); };
  EXPECT_EQ(get_inputs().median_latency, CostInputs().median_latency);
  store_->SetDelay(20ms);
  SubmitReads(3, Priority::kInteractive, "a");
  runtime_.SleepFor(1s);
  EXPECT_EQ(get_inputs().median_latency, 40ms);
  SubmitReads(13, Priority::kInteractive, "a");
  runtime_.SleepFor(1s);
  EXPECT_EQ(get_inputs().high_latency, 20ms);
  scheduler_.RecordCpuTime(1s, 3s);
  EXPECT_NEAR(get_inputs().cpu_slowdown, 3, 0.1);
}

TEST_F(FetchSchedulerTest, FixedCostInputsIgnoreLoad) {
  FetchScheduler scheduler(runtime_, store_, {.fixed_cost_inputs = CostInputs()});
  scheduler.GetLoadMonitor().ReportLoad(LoadState::kSaturated);
  EXPECT_EQ(scheduler.GetCostModel().GetInputs().spare_fraction, 1);
}

TEST_F(FetchSchedulerTest, TraceCountsBoundedRangesWhileTheyAreInFlight) {
  const auto trace = std::make_shared<QueryTrace>(runtime_.GetTime());
  for (const ByteRange range : {ByteRange{0, 1000}, ByteRange{5000, 200}, ByteRange{}}) {
    scheduler_.Submit({.key = "large", .range = range}, {.context = {.trace = trace}},
                      [](const Result<StoreResponse>&) {});
  }
  EXPECT_EQ(trace->GetPendingBytes(), 1200);
  runtime_.SleepFor(1s);
  EXPECT_EQ(trace->GetPendingBytes(), 0);
}

TEST_F(FetchSchedulerTest, ListsAllPages) {
  size_t page_count = 0;
  EXPECT_OK(scheduler_.ListAll({.max_key_count = 1}, {}, [&](const StoreResponse&) {
    ++page_count;
    return Status();
  }));
  EXPECT_EQ(page_count, 2);
}

TEST_F(FetchSchedulerTest, ListsFirstEntriesAcrossShortPages) {
  for (const size_t min_entry_count : {1, 2, 3}) {
    const StoreResponse page =
        GetValueOrThrow(scheduler_.ListFirstEntries({.max_key_count = 1}, {}, min_entry_count));
    EXPECT_EQ(page.objects.size(), std::min<size_t>(min_entry_count, 2));
    EXPECT_EQ(page.continuation_token.empty(), min_entry_count > 1);
  }
}

TEST_F(FetchSchedulerTest, ProbeToleratesLostRepliesAndRemovesItsObject) {
  InjectFaults({StoreFault::LoseReply(), {}, {}, {}, {}, StoreFault::LoseReply()});
  EXPECT_OK(ProbeConditionalWrites(scheduler_));
  EXPECT_THAT(store_->ListKeys("probes/"), testing::IsEmpty());
}

TEST_F(FetchSchedulerTest, ProbeReportsDamagedReplyAsTemporaryError) {
  InjectFaults({StoreFault::LoseReply(), {}, StoreFault::DamageBody()});
  EXPECT_EQ(ProbeConditionalWrites(scheduler_).code(), StatusCode::kUnavailable);
}

// Changes each request before a MemoryStore sees it.
class RewritingStore final : public ObjectStore {
 public:
  explicit RewritingStore(std::function<void(StoreRequest&)> rewrite)
      : rewrite_(std::move(rewrite)) {}
  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    rewrite_(request);
    return store_.Submit(std::move(request), std::move(callback));
  }
  void Cancel(StoreRequestId request_id) override { store_.Cancel(request_id); }

 private:
  std::function<void(StoreRequest&)> rewrite_;
  MemoryStore store_;
};

std::string GetProbeError(std::function<void(StoreRequest&)> rewrite) {
  FetchScheduler scheduler(GetSystemRuntime(),
                           std::make_shared<RewritingStore>(std::move(rewrite)));
  const Status status = ProbeConditionalWrites(scheduler);
  EXPECT_STATUS(status, kUnsupported);
  return status.message();
}

TEST(ConditionalWriteProbeTest, NamesTheConditionThatFails) {
  EXPECT_THAT(GetProbeError([](StoreRequest& request) { request.if_match.clear(); }),
              HasSubstr("ignores If-Match"));
  EXPECT_THAT(GetProbeError([](StoreRequest& request) { request.if_none_match.clear(); }),
              HasSubstr("ignores If-None-Match"));
  EXPECT_THAT(GetProbeError([](StoreRequest& request) {
                if (!request.if_match.empty()) request.if_match = '"' + request.if_match + '"';
              }),
              HasSubstr("COLDPAGE_S3_BARE_ETAGS"));
}

}  // namespace
}  // namespace coldpage
