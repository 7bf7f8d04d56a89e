#include "util/resource_budget.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

int64_t TakeWholeShare(ResourceBudget& budget, const std::string& tenant) {
  int64_t amount = 0;
  while (budget.TryAdd(tenant, 1)) ++amount;
  return amount;
}

TEST(ResourceBudgetTest, TenantsThatTakeTheirSharesLeaveSomeToTheNext) {
  ResourceBudget budget(2048, 0.75);
  EXPECT_EQ(TakeWholeShare(budget, "first"), 1536);
  EXPECT_EQ(TakeWholeShare(budget, "second"), 256);
  EXPECT_EQ(TakeWholeShare(budget, "third"), 64);
  for (int index = 0; index < 15; ++index)
    EXPECT_GT(TakeWholeShare(budget, std::to_string(index)), 0);
}

TEST(ResourceBudgetTest, ManyTenantsReachExactlyTheLimit) {
  ResourceBudget budget(100, 0.5);
  for (int index = 0; index < 100; ++index) EXPECT_TRUE(budget.TryAdd(std::to_string(index), 1));
  EXPECT_FALSE(budget.TryAdd("last", 1));
}

TEST(ResourceBudgetTest, ReservationAboveALoweredLimitCanOnlyShrink) {
  ResourceBudget budget(100, 0.5);
  {
    ResourceReservation reservation(&budget, "tenant");
    ASSERT_TRUE(reservation.TryResize(50));
    budget.SetLimit(10);
    EXPECT_TRUE(reservation.TryResize(40));
    EXPECT_FALSE(reservation.TryResize(41));
    EXPECT_EQ(budget.GetUsage("tenant"), 40);
  }
  EXPECT_EQ(budget.GetUsage(), 0);
}

}  // namespace
}  // namespace coldpage
