#include "server/memory_budget.h"

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

TEST(MemoryBudgetTest, ExhaustedBudgetRefusesOnlyLargeAccounts) {
  MemoryBudget budget(40 * kMiB);
  {
    MemoryAccount first(budget, "a");
    MemoryAccount second(budget, "b");
    ASSERT_OK(first.Add(MemoryAccount::kAllowanceBytes + 20 * kMiB));
    ASSERT_OK(second.Add(MemoryAccount::kAllowanceBytes + 20 * kMiB));
    MemoryAccount small(budget, "c");
    EXPECT_OK(small.Add(MemoryAccount::kAllowanceBytes));
    EXPECT_STATUS(small.Add(MemoryAccount::kGranuleBytes), kOverloaded);
    EXPECT_STATUS(first.Add(7 * kMiB), kLimitExceeded);  // A retry could never succeed.
  }
  EXPECT_EQ(budget.GetUsedBytes(), 0);
}

TEST(MemoryBudgetTest, OneDatabaseLeavesAQuarterToTheOthers) {
  MemoryBudget budget(40 * kMiB);
  MemoryAccount large(budget, "a");
  ASSERT_OK(large.Add(29 * kMiB));
  MemoryAccount small(budget, "a");
  ASSERT_OK(small.Add(kMiB));
  EXPECT_STATUS(small.Add(kMiB), kOverloaded);
  EXPECT_OK(MemoryAccount(budget, "b").Add(MemoryAccount::kAllowanceBytes + 10 * kMiB));
}

TEST(MemoryBudgetTest, FreedMemoryCanBeUsedAgain) {
  MemoryBudget budget(kGiB);
  MemoryAccount account(budget, "a", 8 * kMiB);
  ASSERT_OK(account.Add(8 * kMiB));
  EXPECT_STATUS(account.Add(1), kLimitExceeded);
  EXPECT_TRUE(account.TryAdd(-static_cast<int64_t>(8 * kMiB)));
  EXPECT_EQ(budget.GetUsedBytes(), 0);
  EXPECT_OK(account.Add(8 * kMiB));
}

}  // namespace
}  // namespace coldpage
