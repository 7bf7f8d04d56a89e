#include "cluster/crash_table.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

constexpr TimePoint kCrashTime{std::chrono::hours(2)};

TEST(CrashTableTest, CompletionRemovesRecordUnlessRequestIsRefused) {
  CrashTable table;
  for (const uint8_t crash_count : {1, 2}) {
    table.MergeRecord({crash_count, crash_count}, kCrashTime);
    table.MergeRecord({crash_count, 0}, kCrashTime);
    EXPECT_EQ(table.FindEntry(crash_count, kCrashTime).crash_count,
              crash_count == 1 ? 0 : crash_count);
  }
}

TEST(CrashTableTest, ReportsOfOneDeathDoNotAccumulate) {
  CrashTable table;
  table.MergeRecord({7, 1}, kCrashTime);
  table.MergeRecord({7, 1}, kCrashTime);
  EXPECT_LT(table.FindEntry(7, kCrashTime).GetRefusalEndTime(), kCrashTime);
}

TEST(CrashTableTest, RecordExpires) {
  CrashTable table;
  table.MergeRecord({7, CrashRecord::kRefusedCount}, kCrashTime);
  const TimePoint expiry_time = kCrashTime + CrashTable::kRecordLifetime;
  EXPECT_EQ(table.FindEntry(7, kCrashTime).GetRefusalEndTime(), expiry_time);
  EXPECT_EQ(table.FindEntry(7, expiry_time).crash_count, 0);
  table.MergeRecord({7, 1}, expiry_time);
  EXPECT_EQ(table.FindEntry(7, expiry_time).crash_count, 1);
}

TEST(CrashTableTest, TruncatedReportIsRefused) {
  const std::string bytes = EncodeCrashRecords({{7, 1}, {8, 2}});
  EXPECT_EQ(DecodeCrashRecords(bytes)->back().crash_count, 2);
  EXPECT_FALSE(DecodeCrashRecords(bytes.substr(1)).ok());
}

}  // namespace
}  // namespace coldpage
