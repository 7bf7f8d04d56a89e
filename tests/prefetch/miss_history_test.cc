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

ReplayResult ReplayRandomLookups(int lookup_count,
                                 const ReplayOptions& options = kUnplannedOptions) {
  return GetChunkDatabase().Replay(
      {{fmt::format("WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series "
                    "LIMIT {}) SELECT bytes FROM series CROSS JOIN chunks ON id = n * 2473 % 4000",
                    lookup_count)}},
      options);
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

// The table `chunks` is several times as large as the memory for prefetched frames.
constexpr ReplayOptions kSmallMemoryOptions{.costs = kUnplannedOptions.costs,
                                            .max_prefetch_bytes = 2 * kMiB};

// Returns the rounds that a download of `byte_count` is worth.
double GetDownloadRoundCount(uint64_t byte_count) {
  const CostModel model(kSmallMemoryOptions.costs);
  return static_cast<double>(byte_count) /
         static_cast<double>(model.GetSpeculationBudget(model.EstimateRoundTime()));
}

void ExpectRoundsBoundedByDownload(const std::vector<BoundStatement>& statements) {
  // It has so many leaves that random ones are rarely close, and so do not look like a scan.
  static TestDatabase database(R"(
    PRAGMA page_size = 512;
    CREATE TABLE chunks(id INTEGER PRIMARY KEY, bytes BLOB);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 40000)
    INSERT INTO chunks SELECT n, randomblob(300) FROM series;)");
  constexpr int kMaxFixedRoundCount = 9;  // Round 1, the dependent rounds and the first misses.
  const ReplayResult result = database.Replay(statements, kSmallMemoryOptions);
  EXPECT_GT(result.read_page_count, 250U);
  EXPECT_GT(std::ranges::count(result.reasons, "blocks around a miss"), 0) << result;
  EXPECT_LE(result.round_count, kMaxFixedRoundCount + GetDownloadRoundCount(result.requested_bytes))
      << result;
}

TEST(MissHistoryTest, DownloadsATreeThatExceedsMemoryForUnknownKeys) {
  ExpectRoundsBoundedByDownload({{R"(
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 500)
    SELECT bytes FROM series CROSS JOIN chunks ON id = n * n * 24733 % 39989 + changes())"}});
}

TEST(MissHistoryTest, UsesTheSpareBandwidthUnderLoadOnlyAfterSeveralMisses) {
  constexpr ReplayOptions kOptions{.knows_statements = false,
                                   .costs = {.spare_fraction = 1.0 / 32}};
  EXPECT_LT(ReplayRandomLookups(3, kOptions).requested_bytes, 2 * kMiB);
  EXPECT_LE(ReplayRandomLookups(1000, kOptions).round_count, 12);
}

TEST(MissHistoryTest, CountsTheDependentRoundsOfARecursion) {
  ExpectRoundsBoundedByDownload({{R"(
    WITH RECURSIVE path(next_id) AS (SELECT 1 UNION ALL
      SELECT (id * 24733 + length(bytes) / 100) % 39989 + 1 FROM path JOIN chunks ON id = next_id
      LIMIT 500)
    SELECT * FROM path)"}});
}

TEST(MissHistoryTest, CountsTheMissesOfAllStatementsOfARequest) {
  // The planner compiles 128 statements at once, and these keys are unknown to it.
  std::vector<BoundStatement> statements;
  for (int64_t index = 0; index < 500; ++index) {
    statements.push_back(
        {"SELECT bytes FROM chunks WHERE id = ? + changes()", {index * index * 24733 % 39989}});
  }
  ExpectRoundsBoundedByDownload(statements);
}

TEST(MissHistoryTest, DownloadsNoMoreThanTheMissesAreWorth) {
  for (const int lookup_count : {1, 3, 5, 8}) {
    const ReplayResult result = ReplayRandomLookups(lookup_count);
    // A whole tree is fetched once the misses are worth its remaining pages too.
    EXPECT_LE(GetDownloadRoundCount(result.requested_bytes), 2 * (result.round_count - 1))
        << result;
  }
}

TEST(MissHistoryTest, FetchesAValueInReusedPagesByStorageOrder) {
  TestDatabase database(R"(
    PRAGMA page_size = 1024;
    CREATE TABLE files(id INTEGER PRIMARY KEY, bytes BLOB);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 12000)
    INSERT INTO files SELECT n, randomblob(1300) FROM series;
    DELETE FROM files WHERE id * id % 99991 < 5250;
    INSERT INTO files VALUES (0, randomblob(500000));)");
  const ReplayResult result =
      database.Replay({{"SELECT hex(bytes) FROM files WHERE id = 0"}}, kSmallMemoryOptions);
  EXPECT_GT(result.read_page_count, 450U);
  EXPECT_LE(result.round_count, 9) << result;
}

TEST(MissHistoryTest, FetchesEachValueInOneRoundAfterEvictions) {
  TestDatabase database(R"(
    CREATE TABLE files(id INTEGER PRIMARY KEY, bytes BLOB);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 400)
    INSERT INTO files SELECT n, randomblob(30000) FROM series;)");
  constexpr int kLookupCount = 200;
  ReplayOptions options = kSmallMemoryOptions;
  options.knows_statements = false;
  options.evicts_earlier_rounds = true;
  const ReplayResult result = database.Replay(
      {{fmt::format("WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series "
                    "LIMIT {}) SELECT bytes FROM series CROSS JOIN files ON id = n * 173 % 400",
                    kLookupCount)}},
      options);
  EXPECT_GT(result.read_page_count, 7U * kLookupCount);
  // A leaf, and then its overflow pages.
  EXPECT_LE(result.round_count, 2 * kLookupCount + 5) << result;
}

}  // namespace
}  // namespace coldpage
