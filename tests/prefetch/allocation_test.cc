// Writes that read freelist trunks, the pointer map, and the pages that auto-vacuum moves.

#include <gtest/gtest.h>

#include "btree/database_header.h"
#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

// The updates scatter leaves and overflow chains over the file.
std::string GetFragmentedFileSql(std::string_view auto_vacuum) {
  return fmt::format(R"(PRAGMA page_size = 512; PRAGMA auto_vacuum = {};
      CREATE TABLE files(id INTEGER PRIMARY KEY, digest INT UNIQUE, content, size);
      WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 6000)
        INSERT INTO files SELECT n, n * 2654435761 % 4294967291, zeroblob(60), 60 FROM series;
      UPDATE files SET content = zeroblob(1800) WHERE digest % 7 = 0;
      UPDATE files SET content = zeroblob(200) WHERE digest % 7 = 1;
      UPDATE files SET content = zeroblob(3000) WHERE id % 50 = 0;
      DELETE FROM files WHERE id % 5 = 1)",
                     auto_vacuum);
}

TEST(AllocationTest, SplitsMergesAndOverflowChainsTakeTwoRounds) {
  for (const char* auto_vacuum : {"NONE", "INCREMENTAL", "FULL"}) {
    TestDatabase database(GetFragmentedFileSql(auto_vacuum));
    for (const char* sql : {
             // This value needs more pages than one freelist trunk lists.
             "INSERT INTO files VALUES (3001, 5, printf('%.*c', 62000, 'x'), 0)",
             "UPDATE files SET content = '' WHERE id = 2000",
             "DELETE FROM files WHERE id = 1500",
             "DELETE FROM files WHERE id BETWEEN 700 AND 740",
             "SELECT size FROM files WHERE id = 4000",
             "SELECT sum(size) FROM files",
         }) {
      const ReplayResult result = database.Replay({{sql}}, {.costs = kIdleNodeCosts});
      EXPECT_EQ(result.round_count, 2) << auto_vacuum << ", " << sql << ": " << result;
      EXPECT_LE(result.requested_page_count, 60 + 4 * result.read_page_count) << sql;
    }
  }
}

TEST(AllocationTest, PagesOfTheFirstReadAreEmbedded) {
  TestDatabase database(GetFragmentedFileSql("INCREMENTAL"));
  const std::shared_ptr<Snapshot> snapshot = database.GetPacked().LoadColdSnapshot();
  for (PageNumber page = 1; page <= kDefaultPageSize / snapshot->GetPageSize(); ++page)
    EXPECT_FALSE(snapshot->FindResidentPage(page).empty()) << page;
}

}  // namespace
}  // namespace coldpage
