#include "btree/virtual_table_definition.h"

#include <gtest/gtest.h>

#include <set>

#include "util/sqlite_api.h"

namespace coldpage {
namespace {

class ShadowTableTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    sqlite3* connection = nullptr;
    ASSERT_EQ(sqlite3_open(":memory:", &connection), SQLITE_OK);
    connection_.reset(connection);
  }

  void RunSql(const std::string& sql) {
    ASSERT_EQ(sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr), SQLITE_OK)
        << sql << ": " << sqlite3_errmsg(connection_.get());
  }

  std::vector<SchemaEntry> QuerySchema() {
    std::vector<SchemaEntry> schema;
    const auto add_row = [](void* entries, int, char** row, char**) {
      static_cast<std::vector<SchemaEntry>*>(entries)->push_back(
          {row[0], row[1], row[2], static_cast<PageNumber>(std::stoul(row[3])), row[4]});
      return 0;
    };
    sqlite3_exec(connection_.get(), "SELECT * FROM sqlite_schema WHERE sql NOT NULL", add_row,
                 &schema, nullptr);
    return schema;
  }

  SqliteHandle connection_;
};

TEST_P(ShadowTableTest, FindsExactlyTheTablesThatTheModuleCreates) {
  const std::string module = GetParam();
  if ((module.find("contentless") != std::string::npos && sqlite3_libversion_number() < 3047000) ||
      (module.starts_with("geopoly") && sqlite3_compileoption_used("ENABLE_GEOPOLY") == 0)) {
    GTEST_SKIP() << "this SQLite lacks " << module;
  }
  RunSql(fmt::format(R"(CREATE VIRTUAL TABLE "My ""d_x" USING {})", GetParam()));
  std::set<std::string> expected_names;
  for (const SchemaEntry& entry : QuerySchema()) {
    if (!IsVirtualTable(entry)) expected_names.insert(entry.name);
  }
  for (const char* suffix : {"content", "DATA", "idx", "config", "docsize", "Segments", "segdir",
                             "stat", "node", "rowid", "parent", "log", "old_data", ""}) {
    RunSql(fmt::format(R"(CREATE TABLE IF NOT EXISTS "my ""D_x_{}"(a))", suffix));
  }
  const std::vector<SchemaEntry> schema = QuerySchema();
  std::set<std::string> names;
  for (const auto& [name, owner] : FindShadowTables(schema)) {
    EXPECT_EQ(owner.virtual_table->name, "My \"d_x");
    if (owner.is_verified) names.emplace(name);
  }
  EXPECT_EQ(names, expected_names);
}

INSTANTIATE_TEST_SUITE_P(
    Modules, ShadowTableTest,
    testing::Values("fts3(a)", "fts3(a, content=t)", "FTS4", "fts4(a, content=t)",
                    "fts4(a, CONTENT=)", "fts4(a, content=my table)", "fts4(a, matchinfo=fts3)",
                    "\"fts5\"(a)", "fts5(content, columnsize)", "fts5(a, content='')",
                    "fts5(a, C = [t])", "fts5(a, content_rowid=id)", "fts5(a, col='0')",
                    "fts5(a, columnsize=0, columnsize=1)", "fts5(a, b UNINDEXED, content='')",
                    "fts5(a, b 'unindexed', content='', contentless_u=1)",
                    "fts5(a, content='', contentless_unindexed=1)",
                    "fts5(a, b UNINDEXED, content='', contentless=1)", "rtree(id, x, y)",
                    "rtree_i32(id, x, y, +a)", "geopoly(a)", "fts5vocab(f, row)", "dbstat"));

}  // namespace
}  // namespace coldpage
