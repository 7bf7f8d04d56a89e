#include "server/sql_text.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

TEST(SqlTextTest, QueriesAreRepeatable) {
  for (const char* sql :
       {"select 1", "/* DELETE */ VALUES (1); -- ; DELETE", "SELECT ';DELETE', \";DROP\", [;x]",
        "WITH a AS (SELECT replace(x, 'into', '')) SELECT * FROM a", "BEGIN; SELECT 1; COMMIT"}) {
    EXPECT_TRUE(ClassifySql(sql).is_repeatable) << sql;
  }
}

TEST(SqlTextTest, WritesAndUnknownStatementsAreNotRepeatable) {
  for (const char* sql :
       {"SELECT 1; delete FROM t", "SELECT 'it''s'; DROP TABLE t", "PRAGMA user_version = 1",
        "WITH a AS (SELECT 1) REPLACE INTO t SELECT * FROM a", "\xef\xbb\xbfSELECT 1",
        "SELECT $a(') ; DELETE FROM t; --'"}) {
    EXPECT_FALSE(ClassifySql(sql).is_repeatable) << sql;
  }
}

TEST(SqlTextTest, FindsWritesOfTheCurrentTransaction) {
  EXPECT_TRUE(ClassifySql("ROLLBACK TO s; UPDATE t SET x = 1").writes_before_transaction_end);
  EXPECT_FALSE(ClassifySql("COMMIT; UPDATE t SET x = 1").writes_before_transaction_end);
  EXPECT_TRUE(ClassifySql("SELECT 1; END").ends_transaction);
}

TEST(SqlTextTest, RecognizesReadOnlyTransactions) {
  EXPECT_EQ(GetStatementKind("begin /**/ transaction readonly"), StatementKind::kBeginReadOnly);
  EXPECT_EQ(GetStatementKind("BEGIN; SELECT readonly"), StatementKind::kOther);
}

TEST(SqlTextTest, RedactsLiteralsAndComments) {
  EXPECT_EQ(RedactLiterals("SELECT a1,\n 'x', x'ff', 4e2 /* y */ FROM t WHERE b=\"z\"", 100),
            "SELECT a1, ?, x?, ? FROM t WHERE b=?");
}

TEST(SqlTextTest, EstimatesCostClass) {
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
