// Cold queries on a database that has had inserts, updates, deletes and schema changes. Each check
// sees the version that a crash would leave: a rewrite that is due has not run yet.

#include <random>

#include "tests/prefetch/shop_database.h"
#include "tests/support/assertions.h"

namespace coldpage {
namespace {

class AgedDatabaseTest : public testing::Test {
 protected:
  void ExpectTwoRounds(const std::string& sql) {
    const ReplayResult result = database_.Replay({{sql}});
    EXPECT_LE(result.round_count, 2) << sql << ": " << result;
  }

  void ExpectTwoRoundsForJoins() {
    ExpectTwoRounds(R"(SELECT o.memo, c.name, i.memo FROM orders o
        JOIN customers c ON c.id = o.customer_id JOIN items i ON i.order_id = o.id
        ORDER BY o.created_at DESC LIMIT 20)");
    ExpectTwoRounds(fmt::format(R"(SELECT o.body, i.memo, p.name FROM orders o
        JOIN items i ON i.order_id = o.id JOIN products p ON p.code = i.code
        WHERE o.customer_id = {})",
                                1 + random_() % 3500));
  }

  void RunDueRewrites() {
    PackedDatabase& packed = database_.GetPacked();
    const PackLimits limits{.compaction_overlay_bytes = 32 * kKiB};
    for (RewriteKind kind = GetDueRewrite(packed.GetContent(), limits); kind != RewriteKind::kNone;
         kind = GetDueRewrite(packed.GetContent(), limits)) {
      packed.Rewrite(kind);
      ++rewrite_counts_[kind];
    }
  }

  void CommitRowChanges(int step) {
    database_.Commit(fmt::format(R"(BEGIN;
        INSERT INTO orders(customer_id, created_at, body)
          SELECT customer_id, 1800000000 + {0} * 100 + id % 100, body FROM orders WHERE id > {1} LIMIT 12;
        INSERT INTO items(order_id, code) SELECT id, 'P00007' FROM orders ORDER BY id DESC LIMIT 12;
        UPDATE orders SET customer_id = {2} WHERE id BETWEEN {1} AND {1} + 4;
        DELETE FROM items WHERE id BETWEEN {3} AND {3} + 25;
        COMMIT)",
                                 step, random_() % 11000, 1 + random_() % 3500, random_() % 24000));
  }

  TestDatabase database_{GetShopSql()};
  std::mt19937 random_{1};
  std::map<RewriteKind, int> rewrite_counts_;
};

TEST_F(AgedDatabaseTest, RowChangesKeepTwoRounds) {
  for (int step = 0; step < 40; ++step) {
    SCOPED_TRACE(step);
    CommitRowChanges(step);
    if (step % 3 == 0) ExpectTwoRoundsForJoins();
    RunDueRewrites();
  }
  EXPECT_GT(rewrite_counts_[RewriteKind::kFlush], 2);
  EXPECT_GT(rewrite_counts_[RewriteKind::kCompaction], 0);
}

TEST_F(AgedDatabaseTest, SchemaChangesKeepTwoRounds) {
  for (const char* sql :
       {"ALTER TABLE orders ADD COLUMN note TEXT", "CREATE INDEX orders_memo ON orders(memo)",
        "DROP INDEX customers_upper", "ALTER TABLE customers RENAME COLUMN email TO address",
        "ALTER TABLE customers DROP COLUMN referrer_id", "VACUUM"}) {
    SCOPED_TRACE(sql);
    database_.Commit(fmt::format("DROP INDEX IF EXISTS customers_referrer; {}", sql));
    ExpectTwoRoundsForJoins();
    RunDueRewrites();
    ExpectTwoRoundsForJoins();
  }
}

TEST_F(AgedDatabaseTest, TableThatIsNewerThanTheBootSegmentTakesTwoRounds) {
  database_.Commit(R"(CREATE TABLE reviews(id INTEGER PRIMARY KEY, order_id REFERENCES orders,
        author_id REFERENCES customers, body); CREATE INDEX reviews_order ON reviews(order_id))");
  for (int step = 0; step < 12; ++step) {
    SCOPED_TRACE(step);
    database_.Commit(fmt::format(R"(INSERT INTO reviews(order_id, author_id, body)
        SELECT id % 50, customer_id, printf('%0150d', id) FROM orders WHERE id > {} LIMIT 60)",
                                 step * 60));
    ExpectTwoRounds(R"(SELECT r.body, c.name FROM reviews r JOIN customers c ON c.id = r.author_id
        WHERE r.order_id = 7)");
    RunDueRewrites();
  }
}

}  // namespace
}  // namespace coldpage
