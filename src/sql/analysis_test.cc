#include "sql/analysis.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "util/sqlite_api.h"

namespace coldpage {
namespace {

TEST(SqlAnalysisTest, QueriesAreRepeatable) {
  for (const char* sql :
       {"select 1", "\ufeffSELECT 1", "/* DELETE */ VALUES (1); -- ; DELETE",
        "SELECT ';DELETE', \";DROP\", [;x]",
        "WITH a AS (SELECT replace(x, 'into', '')) SELECT * FROM a", "BEGIN; SELECT 1; COMMIT"}) {
    EXPECT_TRUE(AnalyzeSql(sql).is_repeatable) << sql;
  }
}

TEST(SqlAnalysisTest, RepeatablePragmasDoNotCommit) {
  const auto open_database = [](const char* sql) {
    sqlite3* connection = nullptr;
    sqlite3_open(":memory:", &connection);
    EXPECT_EQ(sqlite3_exec(connection, sql, nullptr, nullptr, nullptr), SQLITE_OK);
    return SqliteHandle(connection);
  };
  std::vector<std::string> statements;
  const auto add_statements = [](void* output, int, char** names, char**) {
    for (const char* suffix : {"", " = 2", "(t)"}) {
      static_cast<decltype(statements)*>(output)->push_back(std::string("PRAGMA ") + names[0] +
                                                            suffix);
    }
    return 0;
  };
  sqlite3_exec(open_database("").get(), "PRAGMA pragma_list", add_statements, &statements, nullptr);
  std::erase_if(statements, [](const auto& sql) { return !AnalyzeSql(sql).is_repeatable; });
  EXPECT_GT(statements.size(), 80U);
  for (const std::string& sql : statements) {
    for (const char* schema : {"",
                               "PRAGMA auto_vacuum = 2; CREATE TABLE t(a UNIQUE); INSERT INTO t "
                               "VALUES (1), (zeroblob(99999)); DELETE FROM t WHERE a > 1"}) {
      const SqliteHandle connection = open_database(schema);
      sqlite3_commit_hook(
          connection.get(), [](void*) { return 1; }, nullptr);
      EXPECT_NE(sqlite3_exec(connection.get(), sql.c_str(), nullptr, nullptr, nullptr),
                SQLITE_CONSTRAINT)
          << sql;
    }
  }
}

TEST(SqlAnalysisTest, WritesAndUnknownStatementsAreNotRepeatable) {
  for (const char* sql :
       {"SELECT 1; delete FROM t", "SELECT 'it''s'; DROP TABLE t", "PRAGMA user_version = 1",
        "WITH a AS (SELECT 1) REPLACE INTO t SELECT * FROM a",
        "WITH a AS (SELECT 1) \ufeffUPDATE t SET x = 1", "SELEKT 1",
        "SELECT $a(') ; DELETE FROM t; --'"}) {
    EXPECT_FALSE(AnalyzeSql(sql).is_repeatable) << sql;
  }
}

TEST(SqlAnalysisTest, FindsWritesOfTheCurrentTransaction) {
  EXPECT_TRUE(AnalyzeSql("ROLLBACK TO s; UPDATE t SET x = 1").writes_before_transaction_end);
  EXPECT_FALSE(AnalyzeSql("COMMIT; UPDATE t SET x = 1").writes_before_transaction_end);
  EXPECT_TRUE(AnalyzeSql("SELECT 1; END").ends_transaction);
}

TEST(SqlAnalysisTest, TriggerBodyEndsNeitherStatementNorTransaction) {
  const std::string trigger =
      "CREATE TEMP TRIGGER r AFTER INSERT ON t BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; SELECT 1; "
      "END";
  const std::string script = "; /* a */ " + trigger + " ; SELECT 2";
  std::string_view sql = script;
  EXPECT_EQ(ConsumeStatement(sql).text, trigger);
  EXPECT_EQ(sql, " SELECT 2");
  EXPECT_FALSE(AnalyzeSql(script).ends_transaction);
}

TEST(SqlAnalysisTest, ArgumentsOfVirtualTableCanHoldSemicolons) {
  EXPECT_FALSE(AnalyzeSql("CREATE VIRTUAL TABLE v USING m(a; END)").ends_transaction);
}

TEST(SqlAnalysisTest, RedactsMalformedLiterals) {
  EXPECT_EQ(RedactLiterals("SELECT .5, 12ab, 'it''s', 'unterminated", 100), "SELECT ?, ?, ?, ?");
}

TEST(SqlAnalysisTest, RedactsIdentifiersThatActAsValues) {
  EXPECT_EQ(RedactLiterals("CREATE TABLE t(a DEFAULT secret, b DEFAULT [x], c DEFAULT NULL)", 100),
            "CREATE TABLE t(a DEFAULT ?, b DEFAULT ?, c DEFAULT NULL)");
  EXPECT_EQ(RedactLiterals("SELECT 'O'Brien, 'a' b WHERE 'a'IS NULL", 100),
            "SELECT ??, ? b WHERE ?IS NULL");
}

TEST(SqlAnalysisTest, RedactsAllWordsOfUnpreparedValues) {
  for (const char* value :
       {"'it's secret'", "'O'secret and D'Arcy'", R"('it\'s secret')", "secret", "a@secret.com",
        "‘letter from secret’", R"("a "letter from secret" b")", "x'secret", "[secret", "`secret`",
        ":secret", "'dogs' from secret -- '", "'a'; secret'", "1 secret"}) {
    for (const char* format :
         {"INSERT INTO t VALUES (1, {})", "SELECT {} FROM t", "{}", "UPDATE t SET a = {}",
          "SELECT 1 IS DISTINCT FROM {}", "SELECT a FROM t WHERE a IN ({})", "PRAGMA key = {}"}) {
      const std::string sql = fmt::format(fmt::runtime(format), value);
      EXPECT_EQ(RedactLiterals(sql, 100, 0).find("secret"), std::string::npos) << sql;
    }
  }
}

TEST(SqlAnalysisTest, KeepsKeywordsAndTablesOfUnpreparedSql) {
  EXPECT_EQ(RedactLiterals("SELECT a, b FROM t WHERE a = 1", 100, 0),
            "SELECT ?, ? FROM t WHERE ...");
  EXPECT_EQ(RedactLiterals("ROLLBACK;", 100, 0), "ROLLBACK");
  EXPECT_EQ(RedactLiterals("SELECT a; UPDATE t SET a = b", 100, 9), "SELECT a; UPDATE t SET ...");
}

TEST(SqlAnalysisTest, RecognizesTransactionsThatStayOpen) {
  EXPECT_TRUE(AnalyzeSql("COMMIT; BEGIN; SELECT 1").may_leave_transaction_open);
  EXPECT_TRUE(AnalyzeSql("SAVEPOINT s").may_leave_transaction_open);
  EXPECT_FALSE(AnalyzeSql("BEGIN; SELECT 1; COMMIT").may_leave_transaction_open);
}

TEST(SqlAnalysisTest, RecognizesTransactionsThatBeginWithLock) {
  EXPECT_TRUE(AnalyzeSql("begin /**/ immediate transaction").begins_with_lock);
  EXPECT_FALSE(AnalyzeSql("BEGIN; SELECT immediate").begins_with_lock);
}

TEST(SqlAnalysisTest, RecognizesWritingOptimize) {
  for (const char* sql :
       {"SELECT optimize(f) FROM f", "SELECT 1, (\"OPTIMIZE\"(f.f)) FROM f",
        "WITH a AS (SELECT 1) SELECT * FROM a, (SELECT 1, optimize(f) FROM f)",
        "SELECT 1 FROM f WHERE (optimize(f))", "SELECT 1 FROM f ORDER BY 1, optimize(f)",
        "SELECT * FROM pragma_optimize", "SELECT * FROM t, main.pragma_optimize(0x10002)",
        "SELECT * FROM t JOIN (pragma_optimize('2'))"}) {
    EXPECT_TRUE(HasWritingOptimize(sql)) << sql;
  }
  for (const char* sql :
       {"WITH optimize(x) AS (SELECT 1) SELECT * FROM optimize",
        "WITH RECURSIVE a AS (SELECT 1), optimize(x) AS (SELECT 1) SELECT 1",
        "WITH pragma_optimize AS (SELECT 1) SELECT * FROM pragma_optimize",
        "SELECT 1 AS pragma_optimize, 1 IS DISTINCT FROM pragma_optimize FROM t",
        "SELECT * FROM t, main.optimize(t.query)", "SELECT CAST(1 AS optimize(2))",
        "SELECT * FROM pragma_optimize(-1)", "SELECT * FROM pragma_optimize(2 + 1)",
        "SELECT * FROM pragma_optimize(?)", "EXPLAIN SELECT optimize(f) FROM f",
        "SELECT 'optimize(f)'))"}) {
    EXPECT_FALSE(HasWritingOptimize(sql)) << sql;
  }
}

TEST(SqlAnalysisTest, RedactsDoubleQuotedTokensThatCanBeStrings) {
  EXPECT_EQ(
      RedactLiterals(R"(UPDATE "t" SET "a" = "x" WHERE "t"."b" IS DISTINCT FROM "y" OR "a")", 100),
      R"(UPDATE "t" SET "a" = ? WHERE "t"."b" IS DISTINCT FROM ? OR "a")");
  EXPECT_EQ(RedactLiterals(R"(INSERT INTO "t" ("a", "b") VALUES ("x", "y");)", 100),
            R"(INSERT INTO "t" ("a", "b") VALUES (?, ?);)");
}

TEST(SqlAnalysisTest, RedactsLiteralsAndComments) {
  EXPECT_EQ(RedactLiterals("SELECT a1,\n 'x', x'ff', 4e2 /* y */ FROM t WHERE b=\"z\"", 100),
            "SELECT a1, ?, ?, ? FROM t WHERE b=?");
}

}  // namespace
}  // namespace coldpage
