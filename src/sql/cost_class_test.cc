#include "sql/cost_class.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

TEST(CostClassTest, IsEstimatedFromClauses) {
  EXPECT_EQ(EstimateCostClass("SELECT 1"), CostClass::kLookup);
  EXPECT_EQ(EstimateCostClass("BEGIN; select * from t where a = 'JOIN'; END"), CostClass::kLookup);
  EXPECT_EQ(EstimateCostClass("SELECT * FROM t JOIN u USING (a) WHERE b = ?"),
            CostClass::kModerate);
  EXPECT_EQ(EstimateCostClass("SELECT * FROM t ORDER BY a LIMIT 5"), CostClass::kModerate);
  EXPECT_EQ(EstimateCostClass("DELETE FROM t"), CostClass::kModerate);
  EXPECT_EQ(EstimateCostClass("SELECT 1; SELECT * FROM t WHERE a LIKE ?"), CostClass::kScan);
  EXPECT_EQ(EstimateCostClass("SELECT a FROM t GROUP BY a LIMIT 5"), CostClass::kScan);
}

}  // namespace
}  // namespace coldpage
