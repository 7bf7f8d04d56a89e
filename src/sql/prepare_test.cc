// With Debian's SQLite, these tests check the expected values against its native syntax.

#include "sql/prepare.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

class LimitedWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    sqlite3* connection = nullptr;
    ASSERT_EQ(sqlite3_open(":memory:", &connection), SQLITE_OK);
    connection_.reset(connection);
    RunScript("CREATE TABLE t(a, b); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0), (4, 0)");
  }

  // Binds each parameter to its number. Returns the values of all rows, and then any error.
  std::string RunScript(const std::string& script) {
    std::string output;
    for (std::string_view sql = script; !sql.empty();) {
      const PrepareResult result = PrepareFirstStatement(connection_.get(), sql);
      if (result.result_code != SQLITE_OK) return output + sqlite3_errmsg(connection_.get());
      sqlite3_stmt* statement = result.statement.get();
      for (int number = 1; number <= sqlite3_bind_parameter_count(statement); ++number) {
        sqlite3_bind_int(statement, number, number);
      }
      while (sqlite3_step(statement) == SQLITE_ROW) {
        for (int column = 0; column < sqlite3_column_count(statement); ++column) {
          output += std::to_string(sqlite3_column_int(statement, column)) + ' ';
        }
      }
    }
    return output;
  }

  bool HasNativeSyntax() {
    return sqlite3_exec(connection_.get(), "DELETE FROM t LIMIT 0", nullptr, nullptr, nullptr) ==
           SQLITE_OK;
  }

 private:
  SqliteHandle connection_;
};

TEST_F(LimitedWriteTest, DeletesInOrder) {
  EXPECT_EQ(RunScript("DELETE FROM t WHERE a > 1 -- c\n ORDER BY a DESC LIMIT 1 OFFSET 1 -- d\n;"
                      "delete from main.'t' limit (SELECT 1 LIMIT 1); SELECT a FROM t"),
            "2 4 ");
}

TEST_F(LimitedWriteTest, UpdatesWithAliasAndIndex) {
  EXPECT_EQ(RunScript("CREATE INDEX i ON t(a);"
                      "UPDATE OR IGNORE t AS u INDEXED BY i SET b = a IS DISTINCT FROM 0 "
                      "WHERE u.a > 1 LIMIT 2; SELECT b FROM t"),
            "0 1 1 0 ");
}

TEST_F(LimitedWriteTest, KeepsParameterNumbers) {
  EXPECT_EQ(RunScript("UPDATE t SET b = ? WHERE a > :low RETURNING a, b, ?, :name, :low "
                      "ORDER BY a * ? LIMIT :count - 5"),
            "3 1 3 4 2 ");
}

TEST_F(LimitedWriteTest, CountsRowsOfTargetInJoin) {
  EXPECT_EQ(
      RunScript("CREATE TABLE u(c, d); INSERT INTO u VALUES (4, 9), (4, 9), (2, 8), (1, 7);"
                "UPDATE t SET b = d + ? FROM u WHERE c = a OR ? = 0 ORDER BY d DESC LIMIT ? - 1;"
                "SELECT b FROM t"),
      "0 9 0 10 ");
}

TEST_F(LimitedWriteTest, JoinsTargetWithWholeFromList) {
  RunScript(
      "CREATE TABLE u(a, c); INSERT INTO u VALUES (7, 2), (8, 3), (9, 4);"
      "CREATE TABLE v(a, b); INSERT INTO v VALUES (7, 7), (8, 8), (9, 9)");
  for (const std::string tables :
       {"u AS x JOIN v USING (a)", "u AS x NATURAL JOIN v", "v RIGHT JOIN u AS x ON 0", "u AS x",
        "(u AS x)", "((u)) AS x", "(u AS x JOIN v ON b = x.a)", "u AS x, v ON b = x.a",
        "(SELECT a, c FROM u) AS x", "(u JOIN v USING (a)) AS x"}) {
    EXPECT_EQ(RunScript("UPDATE t SET b = 0; UPDATE t SET b = 1 FROM " + tables +
                        " WHERE x.c = t.a ORDER BY t.a LIMIT 2; SELECT b FROM t"),
              "0 1 1 0 ")
        << tables;
  }
  EXPECT_EQ(RunScript("UPDATE t SET b = value FROM json_each(t.a) ORDER BY t.a LIMIT 2;"
                      "SELECT b FROM t"),
            "1 2 1 0 ");
}

TEST_F(LimitedWriteTest, RefusesOnlyGroupedValuesOfJoin) {
  if (HasNativeSyntax()) GTEST_SKIP() << "this SQLite has the syntax, so nothing is rewritten";
  const auto run_update = [&](const std::string& assignment, const std::string& order) {
    return RunScript("WITH q(c) AS (VALUES (1), (2)) UPDATE t SET " + assignment +
                     " FROM q ORDER BY " + order + " LIMIT 1");
  };
  for (const char* value : {"sum(c)", "sum(c) OR 1", "(SELECT max(c))", "rank() OVER () OR 1"}) {
    EXPECT_NE(run_update(std::string("b = ") + value, "a"), "") << value;
    EXPECT_NE(run_update("b = c", std::string(value) + " DESC"), "") << value;
  }
  for (const char* assignment : {"b = max(c, 1)", "b = (SELECT sum(c) FROM q), a = ?",
                                 "(a, b) = (c, 1)", "(a, b) = (SELECT c, count(*) OVER ())"}) {
    EXPECT_EQ(run_update(assignment, "a COLLATE NOCASE DESC NULLS LAST, 1"), "") << assignment;
  }
  EXPECT_EQ(run_update("b = d", "a"), "no such column: d");
}

TEST_F(LimitedWriteTest, UsesPrimaryKeyWithoutRowid) {
  EXPECT_EQ(RunScript("CREATE TABLE w(a, \"b\"\"\", c, PRIMARY KEY(\"b\"\"\", a)) WITHOUT ROWID;"
                      "INSERT INTO w VALUES (1, 1, 1), (1, 2, 2), (2, 1, 3);"
                      "DELETE FROM w ORDER BY c LIMIT 1; SELECT c FROM w ORDER BY c"),
            "2 3 ");
}

TEST_F(LimitedWriteTest, UsesCollationOfKey) {
  EXPECT_EQ(RunScript("CREATE TABLE w(a COLLATE NOCASE PRIMARY KEY, c) WITHOUT ROWID;"
                      "INSERT INTO w VALUES ('a', 1), ('B', 2);"
                      "DELETE FROM w ORDER BY a LIMIT 1; SELECT c FROM w"),
            "2 ");
}

TEST_F(LimitedWriteTest, IsNotMisledByShadowedNames) {
  EXPECT_EQ(RunScript("WITH t AS (SELECT 1) DELETE FROM t LIMIT 1; SELECT max(a) FROM t"), "4 ");
  EXPECT_EQ(RunScript("CREATE TEMP TABLE t(_ROWID_, rowid); INSERT INTO t VALUES (1, 1), (1, 1);"
                      "DELETE FROM t LIMIT 1; SELECT count(*) FROM t"),
            "1 ");
}

TEST_F(LimitedWriteTest, UnterminatedTokenDoesNotExtendIntoGeneratedText) {
  for (const char* sql : {"DELETE FROM t RETURNING ')--' LIMIT 1 + '",
                          "DELETE FROM t RETURNING '))--' LIMIT (1 + '", "DELETE FROM t LIMIT ["}) {
    // A parser that has the LIMIT syntax reaches the unterminated token.
    const std::string error = RunScript(sql);
    EXPECT_TRUE(error.ends_with("syntax error") || error.starts_with("unrecognized token"))
        << sql << ": " << error;
  }
  EXPECT_EQ(RunScript("DELETE FROM t RETURNING a ORDER BY a LIMIT 1 /* comment"), "1 ");
  EXPECT_EQ(RunScript("SELECT count(*) FROM t"), "3 ");
}

TEST_F(LimitedWriteTest, ReportsErrors) {
  EXPECT_EQ(RunScript("DELETE FROM missing LIMIT 1"), "no such table: missing");
  EXPECT_EQ(RunScript("DELETE FROM t ORDER BY c LIMIT 1"), "no such column: c");
  EXPECT_EQ(RunScript("DELETE FROM t GROUP BY a LIMIT 1"), "near \"GROUP\": syntax error");
  for (const char* sql : {"DELETE FROM t LIMIT 1) OR (1", "DELETE FROM t LIMIT 1 WHERE a = 1",
                          "DELETE FROM t WHERE LIMIT 1", "DELETE FROM t (a = 1) LIMIT 1"}) {
    // A parser that has the LIMIT syntax reaches the unterminated token.
    const std::string error = RunScript(sql);
    EXPECT_TRUE(error.ends_with("syntax error") || error.starts_with("unrecognized token"))
        << sql << ": " << error;
  }
  EXPECT_EQ(RunScript("SELECT count(*) FROM t"), "4 ");
}

}  // namespace
}  // namespace coldpage
