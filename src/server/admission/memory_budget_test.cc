#include "server/admission/memory_budget.h"

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

TEST(MemoryBudgetTest, AccountsOfOneDatabaseHaveOneShare) {
  MemoryBudget budget(50 * kMiB);
  {
    MemoryAccount large(budget, "a");
    ASSERT_OK(large.Add(29 * kMiB));
    MemoryAccount small(budget, "a");
    ASSERT_OK(small.Add(kMiB));
    EXPECT_STATUS(small.Add(kMiB), kOverloaded);
    EXPECT_STATUS(large.Add(2 * kMiB), kLimitExceeded);  // A retry could never succeed.
    MemoryAccount other(budget, "b");
    EXPECT_OK(other.Add(5 * kMiB));
    EXPECT_TRUE(budget.IsMajorConsumer("a"));
    EXPECT_FALSE(budget.IsMajorConsumer("b"));
  }
  EXPECT_EQ(budget.GetUsage(), 0);
}

TEST(MemoryBudgetTest, FreedMemoryCanBeUsedAgain) {
  MemoryBudget budget(kGiB);
  MemoryAccount account(budget, "a", 8 * kMiB);
  ASSERT_OK(account.Add(8 * kMiB));
  EXPECT_STATUS(account.Add(1), kLimitExceeded);
  EXPECT_TRUE(account.TryAdd(-static_cast<int64_t>(8 * kMiB)));
  EXPECT_EQ(budget.GetUsage(), 0);
  EXPECT_OK(account.Add(8 * kMiB));
}

TEST(MemoryBudgetTest, StalledSendYieldsOnlyToSmallerDatabase) {
  MemoryBudget budget(100 * kMiB);
  MemoryAccount stalled(budget, "stalled");
  ASSERT_OK(stalled.Add(30 * kMiB));
  MemoryAccount larger(budget, "larger");
  ASSERT_OK(larger.Add(40 * kMiB));
  int abort_count = 0;
  const auto send = [&] {
    GetSystemRuntime().SleepFor(kMinReclaimedResponseAge);
    EXPECT_STATUS(larger.Add(10 * kMiB), kOverloaded);
    EXPECT_EQ(abort_count, 0);
    EXPECT_OK(MemoryAccount(budget, "smaller").Add(30 * kMiB));
    return Status();
  };
  EXPECT_STATUS(budget.RunReclaimableSend(stalled, send, [&] { ++abort_count; }), kOverloaded);
  EXPECT_EQ(abort_count, 1);
  EXPECT_EQ(budget.GetUsage("stalled"), 0);
}

TEST(MemoryBudgetTest, OnlyLargestAccountWaits) {
  MemoryBudget budget(100 * kMiB);
  MemoryAccount smaller(budget, "smaller");
  ASSERT_OK(smaller.Add(10 * kMiB));
  MemoryAccount larger(budget, "larger");
  ASSERT_OK(larger.Add(20 * kMiB));
  EXPECT_TRUE(budget.TryWait(smaller));
  EXPECT_TRUE(budget.TryWait(larger));
  EXPECT_FALSE(budget.TryWait(smaller));
  budget.EndWait(smaller);
  EXPECT_TRUE(budget.HasWaiter("larger"));
  EXPECT_FALSE(budget.HasWaiter("smaller"));
  budget.EndWait(larger);
  EXPECT_TRUE(budget.TryWait(smaller));
}

}  // namespace
}  // namespace coldpage
