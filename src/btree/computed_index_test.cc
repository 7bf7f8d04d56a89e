#include "btree/computed_index.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace coldpage {
namespace {

std::vector<ComputedIndex> ClassifyIndexSql(const std::string& more_columns,
                                            const std::string& index_sql) {
  const std::vector<SchemaEntry> schema = {
      {"table", "t", "t", 2,
       "CREATE TABLE t(id INTEGER PRIMARY KEY, name VARCHAR(9), price DECIMAL(9, 2), untyped" +
           more_columns + ")"},
      {"index", "i", "T", 3, index_sql}};
  return ListComputedIndexes(schema);
}

TEST(ComputedIndexTest, OmitsStableExpressions) {
  for (const std::string keys :
       {"(price DESC, name COLLATE NOCASE, untyped)", "(lower(\"name\"), price)",
        "(price * id + 1)", "(substr(name, -3) || 'x')",
        "(price) WHERE name IN ('round(', '1.5') AND (id IS NOT NULL)", "(coalesce(untyped, 0))",
        "(folded)", "(id) WHERE name = 'a' AND price > 1700000000000"}) {
    EXPECT_THAT(ClassifyIndexSql(", folded TEXT AS (lower(name)), rounded AS (round(price))",
                                 "CREATE INDEX i ON t" + keys),
                testing::IsEmpty())
        << keys;
  }
}

TEST(ComputedIndexTest, ListsVersionDependentExpressions) {
  for (const std::string keys :
       {"(id, ROUND(price, 2))", "(\"round\"(price))", "(price || '')", "(length(untyped))",
        "(name + 0)", "(CAST(price AS TEXT))", "(name ->> 'a')", "(date(name))", "(price * 1.1)",
        "(id) WHERE price > 1e-7", "(id) WHERE price LIKE '%5'", "([Label])", "(forward)",
        "(substr(name, 2, 3000000000))", "(id) WHERE name IN (price)",
        "(id) WHERE name BETWEEN 1 AND price"}) {
    EXPECT_THAT(ClassifyIndexSql(", forward AS (label), label TEXT AS (price)",
                                 "CREATE INDEX i ON t" + keys),
                testing::SizeIs(1))
        << keys;
  }
}

TEST(ComputedIndexTest, ListsConstraintIndexOnlyForUniqueGeneratedColumn) {
  EXPECT_THAT(ClassifyIndexSql(", g AS (round(price)), UNIQUE(name)", ""), testing::IsEmpty());
  EXPECT_THAT(ClassifyIndexSql(", g AS (round(price)), CONSTRAINT c UNIQUE(name, g)", ""),
              testing::ElementsAre(testing::Field(&ComputedIndex::uses_stored_column, false)));
  EXPECT_THAT(ClassifyIndexSql(", g GENERATED ALWAYS AS (round(price)) STORED UNIQUE", ""),
              testing::ElementsAre(testing::Field(&ComputedIndex::uses_stored_column, true)));
}

// A table with a generated column is always analyzed in full.
TEST(ComputedIndexTest, UnrelatedGeneratedColumnDoesNotChangeTheResult) {
  std::mt19937 random(1);
  const auto choose = [&](std::initializer_list<const char*> texts) {
    return std::string(std::data(texts)[random() % texts.size()]);
  };
  const auto generate_key = [&] {
    return choose({"name", "price", "c", "[c]", "'c'", "desc", "like", "1.5", "round(price)", ""}) +
           choose({"", "", "", " DESC", " asc", " COLLATE NOCASE", " IS price", " IN name", "||1"});
  };
  constexpr int kCaseCount = 20'000;
  int computed_count = 0;
  for (int index = 0; index < kCaseCount; ++index) {
    const std::string column =
        ", c" + choose({"", " TEXT", " REAL"}) +
        choose({"", "", " DEFAULT 0", " default TRUE", " DEFAULT (-1.0000000001)",
                " DEFAULT (CAST(1 AS TEXT))", " as(round(price))", " AS (price) UNIQUE"});
    std::string index_sql;
    if (random() % 10 != 0) {
      index_sql = "CREATE INDEX " + choose({"i", "\"(\""}) + " ON t(" + generate_key() +
                  (random() % 2 == 0 ? "" : ", " + generate_key()) +
                  choose({")", ")", ") -- x", ") WHERE price > 0.5", ") WHERE c", ""});
    }
    const size_t count = ClassifyIndexSql(column, index_sql).size();
    ASSERT_EQ(count, ClassifyIndexSql(column + ", unrelated AS (1)", index_sql).size())
        << column << "; " << index_sql;
    computed_count += static_cast<int>(count);
  }
  EXPECT_GT(computed_count, kCaseCount / 4);
  EXPECT_LT(computed_count, kCaseCount * 3 / 4);
}

TEST(ComputedIndexTest, ParsesExpressionsWithoutOrderAndComments) {
  const IndexExpressions expressions = ParseIndexExpressions(
      "CREATE INDEX \"(\" ON t(max(a, ',') DESC, desc -- x\n) WHERE (b) -- y");
  EXPECT_THAT(expressions.keys, testing::ElementsAre("max(a, ',')", "desc"));
  EXPECT_EQ(expressions.condition, "(b)");
}

}  // namespace
}  // namespace coldpage
