// Statements without a plan, on trees that exceed the budget of one round.

#include <gtest/gtest.h>

#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

// On a slow network, one round is worth about a tenth of the table `chunks`.
constexpr ReplayOptions kUnplannedOptions{.knows_statements = false,
                                          .costs = {.node_bytes_per_second = 10e6}};

TestDatabase& GetChunkDatabase() {
  static TestDatabase database(R"(
    CREATE TABLE chunks(id INTEGER PRIMARY KEY, bytes BLOB);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 4000)
    INSERT INTO chunks SELECT n, randomblob(2000) FROM series;
    CREATE TABLE vectors AS SELECT randomblob(2000000) AS bytes FROM chunks LIMIT 4;)");
  return database;
}

ReplayResult ReplayRandomLookups(int lookup_count) {
  return GetChunkDatabase().Replay(
      {{fmt::format("WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series "
                    "LIMIT {}) SELECT bytes FROM series CROSS JOIN chunks ON id = n * 2473 % 4000",
                    lookup_count)}},
      kUnplannedOptions);
}

TEST(MissHistoryTest, FetchesALargeTreeInPartsForManyRandomLookups) {
  const ReplayResult result = ReplayRandomLookups(1000);
  EXPECT_GT(result.read_page_count, 500U);
  EXPECT_LE(result.round_count, 8) << result;
}

TEST(MissHistoryTest, WastesLittleOnTwoRandomLookups) {
  const ReplayResult result = ReplayRandomLookups(2);
  EXPECT_EQ(result.round_count, 3) << result;
  EXPECT_LT(result.requested_page_count, 200U) << result;
}

TEST(MissHistoryTest, ReadsAheadInLongOverflowChains) {
  const ReplayResult result =
      GetChunkDatabase().Replay({{"SELECT bytes FROM vectors"}}, kUnplannedOptions);
  EXPECT_GT(result.read_page_count, 1900U);
  EXPECT_LE(result.round_count, 7) << result;
}

}  // namespace
}  // namespace coldpage
