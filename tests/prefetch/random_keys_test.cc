// Joins and small writes on keys that no foreign key, column name or earlier plan reveals.

#include <gtest/gtest.h>

#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

struct KeyFormat {
  const char* name;
  const char* column_type;
  const char* expression;  // Computes a key from the hash {0} of a row number.
  const char* table_option = "";
};

class RandomKeysTest : public testing::TestWithParam<KeyFormat> {
 protected:
  // Returns the SQL for the key of row `number`. The rows of all tables have distinct numbers.
  static std::string FormatKey(std::string_view number) {
    return fmt::format(fmt::runtime(GetParam().expression),
                       fmt::format("(({0}) * ({0}) * 2654435761 % 4294967291)", number));
  }

  static std::string GetSchemaSql() {
    return fmt::format(
        R"(PRAGMA page_size = 1024;
        CREATE TABLE osoby(klic {0} PRIMARY KEY, posta TEXT UNIQUE, popis);
        CREATE TABLE faktury(klic {0} PRIMARY KEY, platce {0}, cas INT, popis) {1};
        CREATE TABLE radky(klic {0} PRIMARY KEY, doklad {0}, druh, cil {0}, autor TEXT, popis) {1};
        CREATE INDEX faktury_platce ON faktury(platce);
        CREATE INDEX faktury_cas ON faktury(cas);
        CREATE INDEX radky_doklad ON radky(doklad);
        CREATE TEMP TABLE numbers AS WITH RECURSIVE series(n) AS
          (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 6000) SELECT n FROM series;
        INSERT INTO osoby SELECT {2}, (n * 7919 % 10007) || '@example.org', zeroblob(150)
          FROM numbers LIMIT 1000;
        INSERT INTO faktury SELECT {3}, {4}, 1700000000 + n * n % 9973 * 600, zeroblob(90)
          FROM numbers LIMIT 3000;
        INSERT INTO radky SELECT {5}, {6}, n % 2, {7},
          ((1 + n % 997) * 7919 % 10007) || '@example.org', zeroblob(300) FROM numbers;
        CREATE TRIGGER radky_insert AFTER INSERT ON radky BEGIN
          UPDATE osoby SET popis = '' WHERE klic = (SELECT platce FROM faktury WHERE klic = new.doklad);
        END)",
        GetParam().column_type, GetParam().table_option, FormatKey("n"), FormatKey("10000 + n"),
        FormatKey("1 + n * n % 997"), FormatKey("20000 + n"), FormatKey("10001 + n * 7 % 2999"),
        FormatKey("n % 2 * 10000 + 1 + n * 13 % 991"));
  }

  void ExpectTwoRounds(const std::string& sql) {
    const ReplayResult result = database_.Replay({{sql}});
    EXPECT_EQ(result.round_count, 2) << sql << ": " << result;
    // A write also requests the siblings of its leaves.
    EXPECT_LE(result.requested_page_count, 6 * result.read_page_count) << sql << ": " << result;
  }

  TestDatabase database_{GetSchemaSql()};
};

TEST_P(RandomKeysTest, JoinsAndWritesTakeTwoRounds) {
  const std::string person = FormatKey("50");
  const std::string invoice = FormatKey("10123");
  ExpectTwoRounds(R"(SELECT r.popis, o.popis, g.popis FROM faktury f
      JOIN radky r ON r.doklad = f.klic JOIN osoby o ON o.posta = r.autor
      LEFT JOIN faktury g ON g.platce = o.klic WHERE f.platce = )" +
                  person);
  ExpectTwoRounds(R"(SELECT o.popis, f.popis FROM radky r
      LEFT JOIN osoby o ON druh = 0 AND o.klic = cil LEFT JOIN faktury f ON druh = 1 AND f.klic = cil
      WHERE doklad = )" +
                  invoice);
  ExpectTwoRounds(R"(SELECT o.popis FROM faktury f CROSS JOIN osoby o ON o.klic = f.platce
      ORDER BY cas DESC LIMIT 20)");
  // The trigger follows a key of the row that the first statement inserts.
  ExpectTwoRounds(fmt::format(R"(INSERT INTO faktury VALUES ({0}, {1}, 5, '');
      INSERT INTO radky(klic, doklad) VALUES ({2}, {0}))",
                              FormatKey("19000"), person, FormatKey("29000")));
  ExpectTwoRounds("UPDATE faktury SET cas = 7 WHERE klic = " + invoice);
  ExpectTwoRounds(
      fmt::format("DELETE FROM faktury WHERE platce IN ({}, {})", person, FormatKey("65")));
}

INSTANTIATE_TEST_SUITE_P(
    Formats, RandomKeysTest,
    testing::Values(KeyFormat{"Uuid", "TEXT", "printf('%08x-0000-4000-8000-%012x', {0}, {0} * 31)"},
                    KeyFormat{"VariableSize", "TEXT", "'urn: item ' || {0} || ' of a catalog'",
                              "WITHOUT ROWID"},
                    KeyFormat{"Blob", "BLOB", "CAST(printf('%08x%08x', {0}, {0} / 3) AS BLOB)",
                              "WITHOUT ROWID"},
                    KeyFormat{"SparseRowid", "INTEGER", "({0} - 2147483648) * 4000000007"},
                    KeyFormat{"SparseInteger", "BIGINT", "({0} - 2147483648) * 4000000007"}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace coldpage
