#include "explain/index_advisor.h"

#include <gmock/gmock.h>

#include "btree/page_source_connection.h"
#include "explain/schema_copy.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_page_source.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

struct ObservedPageSource final : PageSource {
  explicit ObservedPageSource(const std::string& file) : pages(file) {}

  uint32_t GetPageSize() const override { return pages.GetPageSize(); }
  uint32_t GetPageCount() const override { return pages.GetPageCount(); }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    read_pages.insert(page_number);
    return pages.ReadPage(page_number);
  }

  MemoryPageSource pages;
  std::set<PageNumber> read_pages;
};

class IndexAdvisorTest : public testing::Test {
 protected:
  IndexAdvisorTest() {
    RunSql(R"(
        PRAGMA page_size=2048;
        CREATE TABLE book(id INTEGER PRIMARY KEY, shelf INT, price INT, is_lent INT, code TEXT,
                          review TEXT);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1500)
        INSERT INTO book SELECT i, i % 101, i * 7919 % 1009, i % 2, 'c' || i, printf('%0600d', i)
        FROM n)");
  }

  void RunSql(const std::string& sql) { RunSqlOnFile(path_, "PRAGMA synchronous=OFF;" + sql); }

  // Also creates the advised indexes, and expects them to halve the pages read.
  std::vector<std::string> ApplyAdvice(const std::string& sql) {
    const auto [advice, page_count] = GetAdviceAndPageCount(sql);
    if (advice.empty()) return {};
    for (const std::string& statement : advice) RunSql(statement);
    const auto [later_advice, later_page_count] = GetAdviceAndPageCount(sql);
    EXPECT_LT(later_page_count, page_count / 2) << sql;
    EXPECT_THAT(later_advice, IsEmpty()) << sql;
    return advice;
  }

 private:
  std::pair<std::vector<std::string>, size_t> GetAdviceAndPageCount(const std::string& sql) const {
    const std::string file = ReadTestFile(path_);
    ObservedPageSource source(file);
    const SqliteHandle connection = GetValueOrThrow(OpenPageSourceConnection(source));
    const size_t row_count = GetValueOrThrow(QueryTextRows(connection.get(), sql)).size();
    const ObservedQuery query{sql, source.read_pages, row_count};
    return {GetValueOrThrow(AdviseIndexes(source, query, 100 * kKiB)), query.read_pages.size()};
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath("db");
};

TEST_F(IndexAdvisorTest, IgnoresTablesWithTheNamesOfPragmaFunctions) {
  for (const char* name : {"table_list", "table_xinfo", "index_list", "index_xinfo"}) {
    RunSql(fmt::format("CREATE TABLE pragma_{}(value)", name));
  }
  EXPECT_THAT(ApplyAdvice("SELECT review FROM book WHERE shelf = 7"),
              ElementsAre(EndsWith(R"(("shelf");)")));
}

TEST_F(IndexAdvisorTest, IndexesASelectiveFilter) {
  EXPECT_THAT(ApplyAdvice("SELECT review FROM book WHERE shelf = 7"),
              ElementsAre(R"(CREATE INDEX idx_book_shelf ON "book"("shelf");)"));
  EXPECT_THAT(ApplyAdvice("SELECT review FROM book WHERE price < 10"),
              ElementsAre(EndsWith(R"(("price");)")));
  EXPECT_THAT(ApplyAdvice("SELECT review FROM book WHERE code = 'C5' COLLATE NOCASE"),
              ElementsAre(EndsWith(R"(("code" COLLATE "nocase");)")));
}

TEST_F(IndexAdvisorTest, AdvisesNothingThatWouldNotHelp) {
  for (const char* sql : {"SELECT max(review) FROM book", "SELECT * FROM book WHERE is_lent = 1",
                          "SELECT id FROM book WHERE review LIKE '%x%'",
                          "SELECT * FROM book ORDER BY price LIMIT 100000",
                          "SELECT * FROM book NOT INDEXED WHERE shelf = 7"}) {
    EXPECT_THAT(ApplyAdvice(sql), IsEmpty()) << sql;
  }
}

TEST_F(IndexAdvisorTest, ExtendsAnUnselectiveIndex) {
  RunSql("CREATE INDEX lent ON book(is_lent)");
  EXPECT_THAT(ApplyAdvice("SELECT * FROM book WHERE is_lent = 1"), IsEmpty());
  EXPECT_THAT(ApplyAdvice("SELECT * FROM book WHERE is_lent = 1 ORDER BY price DESC, code LIMIT 5"),
              ElementsAre(EndsWith(R"(("is_lent", "price", "code" DESC);)")));
  EXPECT_THAT(ApplyAdvice("SELECT sum(shelf) FROM book WHERE is_lent = 1"),
              ElementsAre(EndsWith(R"(("is_lent", "shelf");)")));
}

TEST_F(IndexAdvisorTest, CoveringIndexKeepsTheRowOrderUnderALimit) {
  RunSql("CREATE INDEX lent ON book(is_lent)");
  EXPECT_THAT(ApplyAdvice("SELECT 1 FROM book WHERE is_lent = 1 AND shelf + price < 0 LIMIT 1"),
              ElementsAre(EndsWith(R"(("is_lent", "id", "shelf", "price");)")));
}

TEST_F(IndexAdvisorTest, IgnoresAnInnerLoopOverPagesThatAScanReadsToo) {
  RunSql("CREATE INDEX codes ON book(code)");
  EXPECT_THAT(
      ApplyAdvice("SELECT review, (SELECT price FROM book WHERE code = b.code) FROM book AS b"),
      IsEmpty());
}

TEST_F(IndexAdvisorTest, IndexesEachBranchOfAnOr) {
  EXPECT_THAT(ApplyAdvice("SELECT * FROM book WHERE code = 'c5' OR price = 3"),
              ElementsAre(EndsWith(R"(("code");)"), EndsWith(R"(("price");)")));
}

TEST_F(IndexAdvisorTest, OmitsAPrefixOfAnotherAdvisedIndex) {
  EXPECT_THAT(ApplyAdvice("SELECT * FROM book WHERE shelf BETWEEN 3 AND 4 UNION ALL "
                          "SELECT * FROM book WHERE shelf = 1 AND price > 9e999"),
              ElementsAre(EndsWith(R"(("shelf", "price");)")));
}

TEST_F(IndexAdvisorTest, CoversOnlyTheUsedColumnsOfAWideTable) {
  std::string sql = "BEGIN;";
  for (int index = 0; index < 70; ++index) sql += fmt::format("ALTER TABLE book ADD c{};", index);
  RunSql(sql + "COMMIT");
  EXPECT_THAT(ApplyAdvice("SELECT sum(c65) FROM book"), ElementsAre(EndsWith(R"(("c65");)")));
}

TEST_F(IndexAdvisorTest, FollowsViewsJoinsAndSubqueries) {
  RunSql(R"(CREATE TABLE loan(id INTEGER PRIMARY KEY, code TEXT); INSERT INTO loan VALUES(1, 'c9');
            CREATE VIRTUAL TABLE search USING fts5(text);
            CREATE VIEW lent AS SELECT loan.id, review FROM loan JOIN book USING(code); ANALYZE)");
  EXPECT_THAT(ApplyAdvice("SELECT review, (SELECT max(review) FROM book WHERE price = 3), "
                          "(SELECT count(*) FROM search('a')) FROM lent WHERE id = 1"),
              ElementsAre(EndsWith(R"(("code");)"), EndsWith(R"(("price");)")));
}

TEST_F(IndexAdvisorTest, QuotesNamesAndAvoidsNamesInUse) {
  RunSql(R"(CREATE TABLE "a""b"(id PRIMARY KEY, "order", [x y]) WITHOUT ROWID;
            INSERT INTO "a""b" SELECT id, 'it''s' || id, substr(review, 300) FROM book;
            CREATE TABLE IDX_a_b_order(x))");
  EXPECT_THAT(ApplyAdvice(R"(SELECT [x y] FROM "A""B" WHERE "order" = 'it''s5')"),
              ElementsAre(R"(CREATE INDEX idx_a_b_order_2 ON "a""b"("order");)"));
}

}  // namespace
}  // namespace coldpage
