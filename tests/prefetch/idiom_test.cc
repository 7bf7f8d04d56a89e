// Common statements whose keys come from aggregates, or that follow a schema change.

#include <gtest/gtest.h>

#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

TestDatabase& GetSalesDatabase() {
  static TestDatabase database(R"(
    CREATE TABLE products(id INTEGER PRIMARY KEY, name TEXT, image BLOB);
    CREATE TABLE sales(id INTEGER PRIMARY KEY, product_id INTEGER REFERENCES products,
      shop_id INTEGER, amount REAL, CHECK (amount >= 0));
    CREATE TEMP TABLE numbers AS WITH RECURSIVE series(n) AS
      (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 40000) SELECT n FROM series;
    INSERT INTO products SELECT n, 'product ' || n, zeroblob(300) FROM numbers;
    INSERT INTO sales SELECT n, n * 7919 % 30011 + 1, n % 50, nullif(n * n % 99991, 1)
      FROM numbers;)");
  return database;
}

void ExpectJoinRoundCount(const std::string& subquery, int max_round_count) {
  const ReplayResult result = GetSalesDatabase().Replay(
      {{"SELECT name FROM (" + subquery + ") CROSS JOIN products ON products.id = product_id"}});
  EXPECT_GT(result.read_page_count, 40U);
  EXPECT_LE(result.round_count, max_round_count) << result;
}

TEST(IdiomTest, JoinsTheRowOfEachExtremum) {
  for (const char* function : {"min", "max"}) {
    ExpectJoinRoundCount(
        fmt::format("SELECT product_id, {}(amount) FROM sales WHERE id <= 1000 GROUP BY shop_id",
                    function),
        3);
  }
}

TEST(IdiomTest, JoinsTheLargestAggregatesOfManyRows) {
  for (const char* function : {"sum", "total", "avg"}) {
    ExpectJoinRoundCount(
        fmt::format("SELECT product_id FROM sales GROUP BY 1 ORDER BY {}(amount) DESC LIMIT 50",
                    function),
        3);
  }
}

TEST(IdiomTest, PlansABackfillOfColumnsThatItsTransactionAdds) {
  const ReplayResult result =
      GetSalesDatabase().Replay({{"ALTER TABLE sales ADD COLUMN label TEXT"},
                                 {"ALTER TABLE sales ADD COLUMN \"is \"\"copied\"\"\" INTEGER"},
                                 {R"(UPDATE OR FAIL main.Sales AS s SET "is ""copied""" = 1,
             label = (SELECT name FROM products WHERE id = product_id)
           WHERE id <= 100 AND s.label IS NULL)"}});
  EXPECT_GT(result.read_page_count, 90U);
  EXPECT_LE(result.round_count, 3) << result;
}

}  // namespace
}  // namespace coldpage
