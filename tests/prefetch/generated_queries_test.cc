// Compares the predicted pages with those that SQLite reads, on random schemas and queries.

#include <gtest/gtest.h>

#include <random>

#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

constexpr int kTableCount = 3;
constexpr int kRowCount = 2500;
constexpr int kQueryCount = 120;

// Formats with its arguments evaluated from left to right, so that compilers agree on the draws.
struct Format {
  template <typename... Args>
  Format(std::string_view format, const Args&... args)
      : text(fmt::vformat(format, fmt::make_format_args(args...))) {}
  std::string text;
};

// Table tN has the key `id`, a reference `parent` to the next table, the indexed columns `a` and
// `b`, and the unindexed columns `c` and `body`.
class QueryGenerator {
 public:
  explicit QueryGenerator(uint32_t seed) : random_(seed) {
    for (bool& has_text_key : has_text_keys_) has_text_key = Draw(2) == 0;
  }

  std::string GenerateSchema() {
    std::string sql =
        Format{"PRAGMA page_size = {}; PRAGMA encoding = '{}'; BEGIN;",
               Choose({"512", "1024", "2048"}), Choose({"UTF-8", "UTF-16le", "UTF-16be"})}
            .text;
    for (int table = 0; table < kTableCount; ++table) {
      const int next = (table + 1) % kTableCount;
      sql +=
          Format{
              "CREATE TABLE t{0}(id {1} PRIMARY KEY, parent {2} REFERENCES t{3}, a INTEGER, b TEXT "
              "{4},"
              "  c INTEGER, body TEXT) {5};"
              "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < "
              "{6})"
              "INSERT INTO t{0} SELECT {7}, iif(n % 9 = 0, NULL, {8}), n * 131 % 500, 'b' || n * "
              "17 % "
              "700,"
              "  n * 7 % 10, printf('%.*c', iif(n % 50 = 0, 3000, 40), 'x') FROM series;",
              table,
              GetKeyType(table),
              GetKeyType(next),
              next,
              Choose({"", "COLLATE NOCASE"}),
              Choose({"", "", "WITHOUT ROWID"}),
              kRowCount,
              FormatKey(table, "n"),
              FormatKey(next, fmt::format("n * 769 % {} + 1", kRowCount))}
              .text;
      sql +=
          Format{
              "CREATE INDEX t{0}_parent ON t{0}(parent{1}); CREATE INDEX t{0}_a ON t{0}({2});"
              "CREATE INDEX t{0}_b ON t{0}(b{3});",
              table, Choose({"", ", a"}), Choose({"a", "a DESC", "a, b", "a, c DESC"}),
              Choose({"", " DESC"})}
              .text;
    }
    return sql + Choose({"ANALYZE; COMMIT", "COMMIT"});
  }

  std::string GenerateQuery() {
    int table = Draw(kTableCount);
    std::string columns = "r0." + Choose({"c", "body", "id"});
    std::string source = fmt::format("t{} r0", table);
    const auto [condition, order] = GenerateAccess(table);
    const int join_count = Draw(4);
    for (int alias = 1; alias <= join_count; ++alias) {
      const bool is_parent = Draw(3) != 0;
      table = (table + (is_parent ? 1 : kTableCount - 1)) % kTableCount;
      source += Format{" {0} t{1} r{2} ON r{2}.{3} = r{4}.{5}",
                       Choose({"CROSS JOIN", "LEFT JOIN"}),
                       table,
                       alias,
                       is_parent ? "id" : "parent",
                       alias - 1,
                       is_parent ? "parent" : "id"}
                    .text;
      columns += Format{", r{}.{}", alias, Choose({"c", "body", "a"})}.text;
    }
    const std::string filter =
        Draw(4) == 0 ? Format{" AND r{}.c < 7", Draw(join_count + 1)}.text : "";
    const std::string limit =
        Draw(2) == 0 ? ""
                     : Format{" ORDER BY {} {} LIMIT {} OFFSET {}", order, Choose({"ASC", "DESC"}),
                              1 + Draw(20), Draw(2) * Draw(10)}
                           .text;
    return fmt::format("SELECT {} FROM {} WHERE ({}){}{}", columns, source, condition, filter,
                       limit);
  }

 private:
  int Draw(int count) { return static_cast<int>(random_() % count); }
  std::string Choose(std::initializer_list<const char*> options) {
    return options.begin()[Draw(static_cast<int>(options.size()))];
  }
  const char* GetKeyType(int table) const { return has_text_keys_[table] ? "TEXT" : "INTEGER"; }
  std::string FormatKey(int table, const std::string& number) const {
    return has_text_keys_[table]
               ? fmt::format("printf('%08x-key', ({}) * 2654435761 % 4294967296)", number)
               : number;
  }
  std::string DrawKey(int table) { return FormatKey(table, std::to_string(1 + Draw(kRowCount))); }

  // Returns a condition on r0 that an index serves, and the column that it orders.
  std::pair<std::string, std::string> GenerateAccess(int table) {
    const int number = Draw(490);
    switch (Draw(7)) {
      case 0:
        return {"r0.id = " + DrawKey(table), "r0.id"};
      case 1:
        return {"r0.id IN (" + DrawKey(table) + ", " + FormatKey(table, "50") + ")", "r0.id"};
      case 2:
        return {fmt::format("r0.a = {}", number), "r0." + Choose({"a", "b", "c"})};
      case 3:
        return {Format{"r0.a > {} AND r0.a <= {}", number, number + Draw(10)}.text, "r0.a"};
      case 4:
        return {fmt::format("r0.b BETWEEN 'b{0}' AND 'b{0}9'", 50 + number), "r0.b"};
      case 5:
        return {fmt::format("r0.a = {0} OR r0.b = 'b{0}'", number), "r0.c"};
      default:
        return {"r0.parent = " + DrawKey((table + 1) % kTableCount), "r0.a"};
    }
  }

  std::mt19937 random_;
  bool has_text_keys_[kTableCount];
};

class GeneratedQueriesTest : public testing::TestWithParam<uint32_t> {};

TEST_P(GeneratedQueriesTest, NamesThePagesAfterRoundOne) {
  QueryGenerator generator(GetParam());
  const std::string schema = generator.GenerateSchema();
  TestDatabase database(schema);
  ReplayResult total;
  double mean_precision = 0;
  int slow_query_count = 0;
  std::string slow_queries;
  for (int index = 0; index < kQueryCount; ++index) {
    const std::string sql = generator.GenerateQuery();
    const ReplayResult result = database.Replay({{sql}});
    total.read_page_count += result.read_page_count;
    mean_precision += result.GetPrecision() / kQueryCount;
    total.first_round_hit_count += result.first_round_hit_count;
    if (result.round_count <= 2) continue;
    ++slow_query_count;
    slow_queries += sql + "\n  " + testing::PrintToString(result) + "\n";
  }
  RecordProperty("figures",
                 fmt::format("recall {:.4f}, precision {:.3f}, {} queries above 2 rounds",
                             total.GetRecall(), mean_precision, slow_query_count));
  EXPECT_LE(slow_query_count, 1) << schema << "\n" << slow_queries;
  EXPECT_GE(total.GetRecall(), 0.995);
  EXPECT_GE(mean_precision, 0.7);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedQueriesTest, testing::Range(1U, 9U));

}  // namespace
}  // namespace coldpage
