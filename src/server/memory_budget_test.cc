#include "server/memory_budget.h"

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

TEST(MemoryBudgetTest, ExhaustedBudgetRefusesOnlyLargeAccounts) {
  MemoryBudget budget(10 * kMiB);
  {
    MemoryAccount large(budget);
    ASSERT_OK(large.Add(MemoryAccount::kAllowanceBytes + 10 * kMiB));
    MemoryAccount small(budget);
    EXPECT_OK(small.Add(MemoryAccount::kAllowanceBytes));
    EXPECT_STATUS(small.Add(1), kOverloaded);
    EXPECT_STATUS(large.Add(1), kLimitExceeded);  // A retry could never succeed.
  }
  EXPECT_EQ(budget.GetUsedBytes(), 0);
}

TEST(MemoryBudgetTest, FreedMemoryCanBeUsedAgain) {
  MemoryBudget budget(kGiB);
  MemoryAccount account(budget, 8 * kMiB);
  ASSERT_OK(account.Add(8 * kMiB));
  EXPECT_STATUS(account.Add(1), kLimitExceeded);
  EXPECT_TRUE(account.TryAdd(-static_cast<int64_t>(8 * kMiB)));
  EXPECT_EQ(budget.GetUsedBytes(), 0);
  EXPECT_OK(account.Add(8 * kMiB));
}

}  // namespace
}  // namespace coldpage
