// The planner parses only the reachable part of a schema, and compiles what only the host defines.

#include <gmock/gmock.h>

#include "btree/page_source_connection.h"
#include "prefetch/bytecode/planner_connection.h"
#include "sql/prepare.h"
#include "tests/prefetch/shop_database.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_page_source.h"

namespace coldpage {
namespace {

using testing::ElementsAre;

constexpr int kUnrelatedTableCount = 120;

constexpr char kRelatedTablesSql[] = R"(
  CREATE TABLE Teams(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE);
  CREATE TABLE members(id INTEGER PRIMARY KEY, team_id REFERENCES "teams" ON DELETE CASCADE, role);
  CREATE INDEX members_team ON members(team_id);
  CREATE INDEX members_role ON members(role);
  CREATE TABLE badges(member_id REFERENCES members ON DELETE SET NULL, title);
  CREATE TABLE invoices(id INTEGER PRIMARY KEY, team_id REFERENCES teams);
  CREATE TABLE payments(invoice_id REFERENCES invoices);
  CREATE TABLE "audit log"(entry PRIMARY KEY) WITHOUT ROWID;
  CREATE TRIGGER log_badge AFTER UPDATE ON badges BEGIN INSERT INTO [audit log] VALUES (1); END;
  CREATE VIEW roles AS SELECT id, role FROM members;
  CREATE VIEW leads AS SELECT id FROM roles WHERE role = 'lead';
  CREATE TRIGGER add_lead INSTEAD OF INSERT ON leads BEGIN DELETE FROM payments; END;
  CREATE VIRTUAL TABLE finder USING fts5(role, content='roles', content_rowid=id);
  INSERT INTO members WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c LIMIT 200)
  SELECT n, n, 'same' FROM c;)";

// The parameter holds the pragmas with which the database is created.
class SchemaSubsetTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    std::string sql = fmt::format("{}; BEGIN;", GetParam());
    for (int index = 0; index < kUnrelatedTableCount; ++index) {
      if (index == kUnrelatedTableCount / 2) sql += kRelatedTablesSql;
      sql +=
          fmt::format("CREATE TABLE other{0}(a UNIQUE); INSERT INTO other{0} VALUES (1);", index);
    }
    sql += fmt::format("CREATE TABLE {}(a); ANALYZE; COMMIT", long_name_);
    const TemporaryDirectory directory;
    RunSqlOnFile(directory.GetPath("file"), sql);
    file_ = ReadTestFile(directory.GetPath("file"));
    MemoryPageSource pages(file_);
    header_ = GetValueOrThrow(ReadDatabaseHeader(pages));
    schema_ = GetValueOrThrow(ReadSchema(pages, header_));
  }

  std::string CreateSubsetFile(const std::string& sql) const {
    SchemaSubset subset(schema_);
    subset.AddStatement(sql);
    MemoryPageSource pages(file_);
    std::string file = file_;
    for (const auto& [page_number, image] : GetValueOrThrow(subset.CreateOverlay(pages, header_))) {
      file.replace((page_number - 1) * image.size(), image.size(), image.view());
    }
    return file;
  }

  // Returns up to five columns of each row. The sixth column of EXPLAIN can hold an address.
  static std::vector<std::string> QueryFile(const std::string& file, const std::string& sql) {
    MemoryPageSource pages(file);
    const SqliteHandle connection = GetValueOrThrow(OpenPageSourceConnection(pages));
    sqlite3_db_config(connection.get(), SQLITE_DBCONFIG_ENABLE_FKEY, 1, nullptr);
    const StatementHandle statement = PrepareWithPlaceholderFunctions(connection.get(), sql);
    EXPECT_NE(statement, nullptr) << sql << ": " << sqlite3_errmsg(connection.get());
    std::vector<std::string> rows;
    while (sqlite3_step(statement.get()) == SQLITE_ROW) {
      std::string& row = rows.emplace_back();
      for (int column = 0; column < std::min(5, sqlite3_column_count(statement.get())); ++column) {
        row += FormatSql(column == 0 ? "%s" : " %s", sqlite3_column_text(statement.get(), column));
      }
    }
    return rows;
  }

  std::vector<std::string> ListParsedTables(const std::string& sql) const {
    return QueryFile(
        CreateSubsetFile(sql),
        "SELECT DISTINCT tbl_name FROM sqlite_schema WHERE tbl_name NOT LIKE 'sqlite%'");
  }

  const std::string long_name_ = std::string(700, 'n');  // It continues on an overflow page.
  std::string file_;
  DatabaseHeader header_;
  std::vector<SchemaEntry> schema_;
};

INSTANTIATE_TEST_SUITE_P(Formats, SchemaSubsetTest,
                         testing::Values("PRAGMA page_size=512", "PRAGMA page_size=65536",
                                         "PRAGMA encoding='UTF-16be'"));

TEST_P(SchemaSubsetTest, ProgramsEqualThoseOfTheWholeSchema) {
  for (const std::string& sql : std::vector<std::string>{
           "SELECT 1", "SELECT * FROM sqlite_master", "SELECT * FROM other0, main.'OTHER119'",
           "SELECT * FROM members WHERE team_id = 1 AND role = 'same'", "SELECT * FROM `leads`",
           "SELECT * FROM finder('lead')", "SELECT 1 WHERE 5 IN other7",
           "SELECT * FROM " + long_name_, "INSERT INTO teams(name) VALUES (1)",
           "REPLACE INTO teams VALUES (1, 2)",
           "WITH c AS (SELECT 1) DELETE FROM teams WHERE id IN c", "UPDATE members SET team_id = 2",
           "INSERT INTO leads VALUES (1)", "CREATE INDEX i ON badges(title)",
           "DROP INDEX members_role", "ANALYZE", "PRAGMA main.quick_check"}) {
    EXPECT_EQ(QueryFile(CreateSubsetFile(sql), "EXPLAIN " + sql),
              QueryFile(file_, "EXPLAIN " + sql))
        << sql;
  }
}

TEST_P(SchemaSubsetTest, OmitsUnreachableTablesAndTheirStatistics) {
  EXPECT_THAT(ListParsedTables("PRAGMA foreign_keys=ON"), ElementsAre());
  EXPECT_THAT(ListParsedTables("SELECT * FROM leads"), ElementsAre("members", "roles", "leads"));
  EXPECT_THAT(ListParsedTables("DELETE FROM teams"),
              ElementsAre("Teams", "members", "badges", "invoices", "audit log"));
  EXPECT_THAT(ListParsedTables("SELECT * FROM finder"),
              testing::IsSupersetOf({"finder_config", "roles", "members"}));
  EXPECT_THAT(QueryFile(CreateSubsetFile("SELECT * FROM other77"), "SELECT tbl FROM sqlite_stat1"),
              ElementsAre("other77"));
}

TEST_P(SchemaSubsetTest, RepeatedGrowthEndsInTheWholeSchema) {
  SchemaSubset subset(schema_);
  int change_count = 0;
  for (int index = 0; index < kUnrelatedTableCount; ++index) {
    change_count += subset.AddStatement(fmt::format("SELECT * FROM other{}", index)) ? 1 : 0;
  }
  EXPECT_LT(change_count, 20);
  EXPECT_TRUE(subset.ContainsTable("payments"));
}

TEST(SharedSchemaTest, OnlyConnectionsOfOneSnapshotShareAndKeepItsSchema) {
  const std::shared_ptr<Snapshot> snapshot = GetShopDatabase().GetPacked().LoadColdSnapshot();
  const std::shared_ptr<Snapshot> other_snapshot = GetShopDatabase().GetPacked().LoadColdSnapshot();
  {
    PlannerConnection first;
    PlannerConnection second;
    ASSERT_TRUE(first.Attach(snapshot, {}));
    ASSERT_TRUE(second.Attach(snapshot, {}));
    EXPECT_EQ(&first.GetSchema(), snapshot->FindSharedSchema().get());
    EXPECT_EQ(&first.GetSchema(), &second.GetSchema());
    // The parsed schema remains, but was not read from that snapshot.
    ASSERT_TRUE(second.Attach(other_snapshot, {}));
    EXPECT_EQ(other_snapshot->FindSharedSchema(), nullptr);
  }
  EXPECT_EQ(snapshot->FindSharedSchema(), nullptr);
}

TEST(HostDefinitionTest, StatementsArePlannedWithPlaceholders) {
  const TemporaryDirectory directory;
  RunSqlOnFile(directory.GetPath("file"), R"sql(
    CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
    PRAGMA writable_schema=ON;
    INSERT INTO sqlite_schema VALUES
      ('table', 'vectors', 'vectors', 0, 'CREATE VIRTUAL TABLE vectors USING Host_Module(a)'))sql");
  PackedDatabase database;
  database.ImportFile(directory.GetPath("file"));
  PlannerConnection connection;
  ASSERT_TRUE(connection.Attach(database.GetSnapshot(), {}));
  const auto count_programs = [&](const char* sql) {
    CompileBudget budget;
    return connection.ExplainStatement({sql}, budget).size();
  };
  for (const char* sql :
       {"SELECT host_scalar(body) FROM notes ORDER BY body COLLATE host_collation",
        "SELECT host_window(id) OVER (ORDER BY id) FROM notes",
        "SELECT host_aggregate(id) FILTER (WHERE id > 1) FROM notes",
        "SELECT body FROM host_series(1, 5) s JOIN notes ON id = s.value",
        "SELECT body FROM notes WHERE id IN (SELECT note_id FROM host_temporary_table)",
        "SELECT distance FROM vectors v JOIN notes ON id = v.rowid WHERE v.a MATCH 'x' AND k = 3",
        "INSERT INTO vectors(rowid, b) SELECT id, body FROM notes"}) {
    EXPECT_EQ(count_programs(sql), 1U) << sql << ": " << sqlite3_errmsg(connection.GetHandle());
  }
  EXPECT_EQ(count_programs("SELECT missing_column FROM notes"), 0U);
}

}  // namespace
}  // namespace coldpage
