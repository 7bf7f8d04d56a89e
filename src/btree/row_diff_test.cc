// Compares the changed rows of random transactions with the tables that SQLite reads.

#include "btree/row_diff.h"

#include <gmock/gmock.h>

#include <random>

#include "btree/text_encoding.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_page_source.h"
#include "tests/support/test_files.h"
#include "util/environment.h"
#include "util/sqlite_api.h"
#include "util/text.h"

namespace coldpage {
namespace {

using RowText = std::string;
using RowSet = std::multiset<RowText>;

std::string FormatBytes(char type, std::string_view bytes) {
  return fmt::format("{}{}:{}|", type, bytes.size(), bytes);
}

RowText FormatTableRow(const TableRow& row, TextEncoding encoding) {
  RowText text = fmt::format("i{}|", row.rowid);
  for (const Value& value : row.values) {
    if (value.type == ValueType::kInteger) text += fmt::format("i{}|", value.integer);
    if (value.type == ValueType::kReal) text += fmt::format("r{}|", value.real);
    if (value.type == ValueType::kText)
      text += FormatBytes('t', ConvertToUtf8(value.bytes, encoding));
    if (value.type == ValueType::kBlob) text += FormatBytes('b', value.bytes);
    if (value.type == ValueType::kNull) text += "n|";
  }
  return text;
}

// A database in memory, whose commits are compared.
class ComparedDatabase {
 public:
  explicit ComparedDatabase(const std::string& sql) {
    sqlite3* connection = nullptr;
    sqlite3_open(directory_.GetPath("test.db").c_str(), &connection);
    connection_.reset(connection);
    // An order that the comparison does not know.
    sqlite3_create_collation(
        connection, "reverse", SQLITE_UTF8, nullptr,
        [](void*, int left_size, const void* left, int size, const void* right) {
          return std::string_view(static_cast<const char*>(right), size)
              .compare({static_cast<const char*>(left), size_t(left_size)});
        });
    RunSql("PRAGMA synchronous=OFF; PRAGMA journal_mode=MEMORY;" + sql);
  }

  void RunSql(const std::string& sql) {
    ASSERT_EQ(sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr), SQLITE_OK)
        << sqlite3_errmsg(connection_.get()) << " in " << sql;
  }

  RowSet QueryRows(const std::string& table_name, const TableLayout& layout) {
    std::string sql = layout.is_without_rowid ? "SELECT 0" : "SELECT rowid";
    for (const TableLayout::Column& column : layout.columns) sql += ", " + column.name;
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(connection_.get(), (sql + " FROM " + table_name).c_str(), -1, &statement,
                       nullptr);
    const StatementHandle handle(statement);
    RowSet rows;
    while (sqlite3_step(statement) == SQLITE_ROW) {
      RowText text;
      for (int index = 0; index < sqlite3_column_count(statement); ++index) {
        const int type = sqlite3_column_type(statement, index);
        if (type == SQLITE_INTEGER) {
          text += fmt::format("i{}|", sqlite3_column_int64(statement, index));
        } else if (type == SQLITE_FLOAT) {
          text += fmt::format("r{}|", sqlite3_column_double(statement, index));
        } else if (type == SQLITE_NULL) {
          text += "n|";
        } else {
          const void* const data = type == SQLITE_TEXT ? sqlite3_column_text(statement, index)
                                                       : sqlite3_column_blob(statement, index);
          text += FormatBytes(
              type == SQLITE_TEXT ? 't' : 'b',
              {static_cast<const char*>(data), size_t(sqlite3_column_bytes(statement, index))});
        }
      }
      rows.insert(text);
    }
    return rows;
  }

  std::string ReadFile() const { return ReadTestFile(directory_.GetPath("test.db")); }

 private:
  TemporaryDirectory directory_;
  SqliteHandle connection_;
};

struct RowDifference {
  RowSet removed_rows;
  RowSet added_rows;
  size_t read_count = 0;
};

std::vector<PageNumber> ListDifferingPages(PageSource& base, PageSource& next) {
  std::vector<PageNumber> page_numbers;
  for (PageNumber page = 1; page <= next.GetPageCount(); ++page) {
    if (page > base.GetPageCount() || base.ReadPage(page)->view() != next.ReadPage(page)->view()) {
      page_numbers.push_back(page);
    }
  }
  return page_numbers;
}

const SchemaEntry& FindTable(const ComparedVersion& version, const std::string& name) {
  return *std::ranges::find(version.schema, name, &SchemaEntry::name);
}

TableLayout ReadFileLayout(const std::string& file, const std::string& table_name) {
  MemoryPageSource pages(file);
  const ComparedVersion version = GetValueOrThrow(ReadComparedVersion(pages));
  return GetValueOrThrow(
      TableLayoutParser(version.header).ParseLayout(FindTable(version, table_name)));
}

RowDifference CompareFiles(const std::string& base_file, const std::string& next_file,
                           const std::string& table_name, const TableLayout& layout) {
  MemoryPageSource base_pages(base_file);
  MemoryPageSource next_pages(next_file);
  const std::vector<PageNumber> changed_pages = ListDifferingPages(base_pages, next_pages);
  const size_t initial_read_count = base_pages.GetReadCount() + next_pages.GetReadCount();
  const ComparedVersion base = GetValueOrThrow(ReadComparedVersion(base_pages));
  const ComparedVersion next = GetValueOrThrow(ReadComparedVersion(next_pages));
  RecentPages recent_pages;
  TreeDiff diff(base, next, changed_pages, recent_pages);
  EXPECT_OK(diff.MarkAllOverflowOwners());
  const PageNumber base_root = FindTable(base, table_name).root_page;
  const PageNumber next_root = FindTable(next, table_name).root_page;
  const TreeDifference pages = GetValueOrThrow(diff.CompareTrees(base_root, next_root));
  RowDifference difference;
  const auto visit_change = [&](const TableRow* before, const TableRow* after) {
    EXPECT_TRUE(after != nullptr || difference.added_rows.empty()) << "a delete is not first";
    if (before != nullptr) {
      difference.removed_rows.insert(FormatTableRow(*before, next.header.encoding));
    }
    if (after != nullptr)
      difference.added_rows.insert(FormatTableRow(*after, next.header.encoding));
    return Status();
  };
  EXPECT_OK(VisitRowChanges(diff, {layout, base_root, next_root, pages},
                            {visit_change, [](uint64_t) { return Status(); }}));
  difference.read_count =
      base_pages.GetReadCount() + next_pages.GetReadCount() - initial_read_count;
  return difference;
}

RowSet SubtractRows(const RowSet& rows, const RowSet& removed_rows) {
  RowSet result;
  std::ranges::set_difference(rows, removed_rows, std::inserter(result, result.end()));
  return result;
}

class RandomWorkload {
 public:
  static constexpr int kTableCount = 3;

  explicit RandomWorkload(uint64_t seed) : random_(seed) {}

  std::string CreateSchema() {
    std::string sql = fmt::format(
        "PRAGMA page_size={}; PRAGMA encoding='{}'; PRAGMA auto_vacuum={}; PRAGMA "
        "secure_delete={};",
        Choose({"512", "1024", "4096"}), Choose({"UTF-8", "UTF-8", "UTF-16le", "UTF-16be"}),
        random_() % 3, random_() % 2);
    for (int index = 0; index < kTableCount; ++index) {
      const std::string key = Choose({"k INTEGER PRIMARY KEY, a)", "k, a)",
                                      "k TEXT PRIMARY KEY, a)", "k INTEGER PRIMARY KEY DESC, a)",
                                      "k TEXT PRIMARY KEY COLLATE NOCASE, a) WITHOUT ROWID",
                                      "k, a, PRIMARY KEY(a DESC, k)) WITHOUT ROWID",
                                      "k TEXT PRIMARY KEY COLLATE reverse, a) WITHOUT ROWID"});
      has_unknown_order[index] = key.find("reverse") != std::string::npos;
      sql += fmt::format(
          "CREATE TABLE t{0}(body, v AS (length(body)), r REAL, s AS (r * 2) STORED, flag, {1};"
          "CREATE INDEX i{0} ON t{0}({2});",
          index, key, Choose({"r", "body", "flag"}));
    }
    return sql;
  }

  std::string CreateTransaction() {
    if (random_() % 15 == 0) {
      return fmt::format("PRAGMA page_size={}; VACUUM", Choose({"512", "1024", "4096"}));
    }
    std::string sql = "BEGIN;";
    for (uint64_t count = 1 + random_() % 3; count > 0; --count) sql += CreateStatement() + ";";
    return sql + "COMMIT";
  }

  std::array<bool, kTableCount> has_unknown_order{};

 private:
  std::string Choose(std::initializer_list<const char*> options) {
    return options.begin()[random_() % options.size()];
  }

  std::string CreateStatement() {
    const std::string table = fmt::format("t{}", random_() % kTableCount);
    const uint64_t modulus = 1 + random_() % 40;
    const std::string filter =
        fmt::format("CAST(k AS INT) % {} = {}", modulus, random_() % modulus);
    const std::string body = fmt::format("printf('%.*c', {} + (k + 0) % 7, 'é')",
                                         Choose({"1", "40", "300", "700", "5000"}));
    switch (random_() % 10) {
      case 0:
        return fmt::format("DELETE FROM {} WHERE {}", table, filter);
      case 1:
        return fmt::format("UPDATE {} SET body = {} WHERE {}", table, body, filter);
      case 2:  // It keeps the size, so it can write only an overflow page.
      case 3:
        return fmt::format("UPDATE {} SET flag = {} WHERE {}", table, 2 + random_() % 99, filter);
      case 4:
        return fmt::format("UPDATE OR REPLACE {} SET k = k + 3, r = r + 0.5 WHERE {}", table,
                           filter);
      case 5:
        return fmt::format(
            "DROP TABLE IF EXISTS other; CREATE TABLE other AS SELECT * FROM {} "
            "WHERE {}; PRAGMA incremental_vacuum",
            table, filter);
      default:
        return fmt::format(
            "WITH RECURSIVE n(k) AS (SELECT {0} UNION ALL SELECT k + 1 FROM n LIMIT {1}) "
            "REPLACE INTO {2}(k, a, body, r, flag) SELECT k, k % 5, {3}, k, 2 FROM n",
            random_() % 300, 1 + random_() % 40, table, body);
    }
  }

  std::mt19937_64 random_;
};

TEST(RowDiff, MatchesSqliteOnRandomSchemas) {
  const uint64_t seed_count = ParseUnsigned(GetProcessVariable("COLDPAGE_SEED_COUNT")).value_or(12);
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    RandomWorkload workload(seed);
    ComparedDatabase database(workload.CreateSchema());
    std::string file = database.ReadFile();
    std::array<RowSet, RandomWorkload::kTableCount> rows;
    std::vector<TableLayout> layouts;
    for (size_t index = 0; index < rows.size(); ++index) {
      layouts.push_back(ReadFileLayout(file, fmt::format("t{}", index)));
    }
    for (int commit_index = 0; commit_index < 40; ++commit_index) {
      const std::string sql = workload.CreateTransaction();
      SCOPED_TRACE(fmt::format("seed={} commit_index={}: {}", seed, commit_index, sql));
      database.RunSql(sql);
      const std::string base_file = std::exchange(file, database.ReadFile());
      for (size_t index = 0; index < rows.size(); ++index) {
        const std::string name = fmt::format("t{}", index);
        const RowSet base_rows =
            std::exchange(rows[index], database.QueryRows(name, layouts[index]));
        const auto [removed_rows, added_rows, read_count] =
            CompareFiles(base_file, file, name, layouts[index]);
        ASSERT_TRUE(SubtractRows(removed_rows, base_rows).empty());
        RowSet copied_rows = SubtractRows(base_rows, removed_rows);
        copied_rows.insert(added_rows.begin(), added_rows.end());
        ASSERT_TRUE(copied_rows == rows[index]) << name;
        if (workload.has_unknown_order[index]) continue;
        ASSERT_EQ(removed_rows.size(), SubtractRows(base_rows, rows[index]).size()) << name;
      }
    }
  }
}

TEST(RowDiff, ReadsFewPagesForChangeOfOverflowPageOnly) {
  ComparedDatabase database(R"(
    CREATE TABLE notes(id INTEGER PRIMARY KEY, body, flag);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2000)
    INSERT INTO notes SELECT i, zeroblob(11000), 2 FROM n)");
  const std::string base_file = database.ReadFile();
  database.RunSql("UPDATE notes SET flag = 3 WHERE id = 1500");
  const RowDifference difference =
      CompareFiles(base_file, database.ReadFile(), "notes", ReadFileLayout(base_file, "notes"));
  ASSERT_EQ(difference.added_rows.size(), 1U);
  EXPECT_THAT(*difference.added_rows.begin(), testing::StartsWith("i1500|"));
  EXPECT_LT(difference.read_count, 100U);  // The file has 6,000 pages.
}

TEST(TableLayoutParser, AcceptsUnknownNamesAndRunsNoStatement) {
  TableLayoutParser parser(DatabaseHeader{.schema_format = 4});
  const auto parse_layout = [&](const char* sql) {
    return parser.ParseLayout({"table", "it's", "it's", 1000, sql});
  };
  const TableLayout layout = GetValueOrThrow(
      parse_layout("CREATE TABLE \"it's\"(a REAL DEFAULT 1 CHECK (unknown(a)), b REAL DEFAULT 1 "
                   "UNIQUE REFERENCES other, c COLLATE unknown PRIMARY KEY) WITHOUT ROWID"));
  EXPECT_THAT(layout.record_column_indexes, testing::ElementsAre(2, 0, 1));
  EXPECT_EQ(layout.columns[1].name, "b");
  EXPECT_EQ(layout.columns[1].default_value, layout.columns[0].default_value);
  for (const char* sql : {"CREATE TABLE \"it's\" AS SELECT 1", "CREATE TABLE other(a)", "VACUUM"}) {
    EXPECT_STATUS(parse_layout(sql), kUnsupported) << sql;
  }
}

TEST(RowDiff, ReadsDefaultsOfAddedColumnsAsSqliteDoes) {
  for (const char* options : {"", "STRICT"}) {
    ComparedDatabase database(fmt::format(
        "PRAGMA encoding='UTF-16be'; CREATE TABLE t(id INTEGER PRIMARY KEY) {}", options));
    const std::string base_file = database.ReadFile();
    database.RunSql("INSERT INTO t VALUES (1)");
    int column_number = 0;
    for (const char* definition :
         {"REAL DEFAULT 1", "TEXT DEFAULT 1.50", "INT DEFAULT '7'", "ANY DEFAULT '7'",
          "INT DEFAULT -5", "INT DEFAULT true", "TEXT DEFAULT word", "TEXT DEFAULT 'é'",
          "BLOB DEFAULT x'00ff'", "TEXT DEFAULT ''", "TEXT DEFAULT (CAST(2 AS TEXT))", "TEXT",
          "BLOB DEFAULT (CAST('é' AS BLOB))", "TEXT DEFAULT (CAST(x'0041' AS TEXT))",
          "INT DEFAULT (\n30 -- days\n)", "INT DEFAULT (-30 -- days\n)"}) {
      database.RunSql(fmt::format("ALTER TABLE t ADD COLUMN c{} {}", ++column_number, definition));
    }
    const std::string file = database.ReadFile();
    const TableLayout layout = ReadFileLayout(file, "t");
    EXPECT_TRUE(layout.IsExtensionOf(ReadFileLayout(base_file, "t")));
    EXPECT_EQ(CompareFiles(base_file, file, "t", layout).added_rows,
              database.QueryRows("t", layout));
  }
}

}  // namespace
}  // namespace coldpage
