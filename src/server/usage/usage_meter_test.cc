#include "server/usage/usage_meter.h"

#include "db/manifest/version_selector.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_store.h"
#include "tests/support/virtual_time_runtime.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class UsageMeterTest : public testing::Test {
 protected:
  UsageHour GetHour() { return std::chrono::floor<std::chrono::hours>(runtime_.GetWallTime()); }
  UsageRange GetWholeRange() { return {UsageHour(), GetHour() + 1h}; }
  RowCounts ReadCounts(const std::string& database_name, const UsageRange& range) {
    return GetValueOrThrow(ReadUsageTotals(scheduler_, database_name, range))[database_name];
  }

  VirtualTimeRuntime runtime_;
  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>(runtime_);
  FetchScheduler scheduler_{runtime_, store_};
  UsageMeter meter_{scheduler_, "a"};
};

TEST_F(UsageMeterTest, WritesOneObjectForEachIntervalAndNothingWhileIdle) {
  for (int second = 0; second < 600; ++second) {
    if (second < 120) meter_.RecordRows(fmt::format("t{}", second), {1, 1});
    runtime_.SleepFor(1s);
    meter_.StoreDueCounts();
  }
  EXPECT_EQ(store_->GetCounters().put_count, 2);
  EXPECT_EQ(store_->GetCounters().request_count, 3);
  EXPECT_EQ(GetValueOrThrow(ReadUsageTotals(scheduler_, "", GetWholeRange())).size(), 120);
}

TEST_F(UsageMeterTest, AdjacentRangesCountEachHourOnce) {
  const UsageHour start_hour = GetHour();
  for (int hour = 0; hour < 50; ++hour) {
    meter_.RecordRows("t", {2, 1});
    runtime_.AdvanceWallTime(1h);
  }
  ASSERT_OK(meter_.StoreCounts());
  for (const uint64_t hour_count : {1, 23, 24, 49}) {
    const UsageHour boundary = start_hour + std::chrono::hours(hour_count);
    EXPECT_EQ(ReadCounts("t", {start_hour, boundary}).read_count, 2 * hour_count);
    EXPECT_EQ(ReadCounts("t", {boundary, GetHour()}).written_count, 50 - hour_count);
  }
}

TEST_F(UsageMeterTest, LostRepliesAndLateWritesChangeNoCount) {
  for (const StoreFault& fault : {StoreFault::LoseReply(), StoreFault::ApplyLate(1min)}) {
    store_->SetFaultHook([fault](const StoreRequest&) { return fault; });
    meter_.RecordRows("t", {1, 0});
    EXPECT_STATUS(meter_.StoreCounts(), kUnavailable);
    store_->SetFaultHook(nullptr);
    meter_.RecordRows("t", {0, 1});
    ASSERT_OK(meter_.StoreCounts("t"));
    runtime_.SleepFor(2min);
  }
  EXPECT_EQ(ReadCounts("t", GetWholeRange()), (RowCounts{2, 2}));
}

TEST_F(UsageMeterTest, BoundsUnstoredCountsAndReadsOneBucket) {
  constexpr size_t kKeptCount = UsageMeter::kMaxRecordCount * UsageMeter::kMaxUnstoredObjectCount;
  for (size_t index = 0; index < kKeptCount + UsageMeter::kMaxRecordCount; ++index) {
    meter_.RecordRows(fmt::format("t{}", index), {index, 1});
  }
  ASSERT_OK(meter_.StoreCounts());
  EXPECT_EQ(ReadCounts("t50000", GetWholeRange()), (RowCounts{50'000, 1}));
  EXPECT_LT(store_->GetCounters().get_bytes, store_->GetCounters().put_bytes / 32);
  EXPECT_EQ(GetValueOrThrow(ReadUsageTotals(scheduler_, "", GetWholeRange())).size(), kKeptCount);
}

TEST_F(UsageMeterTest, ExpiresOldObjectsAndReportsDamage) {
  for (int step = 0; step < 3; ++step) {
    runtime_.AdvanceWallTime(std::chrono::days(300));
    meter_.RecordRows("t", {1, 0});
    runtime_.SleepFor(UsageMeter::kStoreDelay);
    meter_.StoreDueCounts();
  }
  EXPECT_EQ(ReadCounts("t", GetWholeRange()).read_count, 2);
  for (const uint64_t offset : {0, 100, 300}) {
    store_->SetFaultHook([offset](const StoreRequest&) { return StoreFault::DamageBody(offset); });
    EXPECT_STATUS(ReadUsageTotals(scheduler_, "t", GetWholeRange()), kCorrupt);
  }
}

TEST(UsageRangeTest, DefaultsToTheMonthOfTheLastHour) {
  const UsageRange range = GetValueOrThrow(ParseUsageRange("", "2030-03-01", {}));
  EXPECT_EQ(FormatWallTime(range.start_hour), "2030-02-01T00:00:00.000Z");
  EXPECT_EQ(FormatWallTime(range.end_hour), "2030-03-01T00:00:00.000Z");
}

}  // namespace
}  // namespace coldpage
