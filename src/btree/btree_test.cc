#include <gmock/gmock.h>

#include <random>
#include <set>

#include "btree/compare.h"
#include "btree/page_source_connection.h"
#include "btree/record.h"
#include "btree/text_encoding.h"
#include "btree/tree.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_page_source.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

constexpr char kSampleSql[] = R"(
  CREATE TABLE items(id INTEGER PRIMARY KEY, code TEXT, amount, body BLOB);
  CREATE INDEX items_code ON items(code, body);
  WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1500)
  INSERT INTO items SELECT i * 3 - 900, 'é' || i, i * i * i * -7919,
    zeroblob(CASE WHEN i % 300 = 0 THEN 70000 ELSE i % 200 END) FROM n;)";

std::string CreateDatabaseFile(const std::string& sql) {
  const TemporaryDirectory directory;
  RunSqlOnFile(directory.GetPath("test.db"), "PRAGMA synchronous=OFF;" + sql);
  return ReadTestFile(directory.GetPath("test.db"));
}

// Returns the first column of the first row, or the error message.
std::string QueryText(sqlite3* connection, const std::string& sql) {
  sqlite3_stmt* raw_statement = nullptr;
  sqlite3_prepare_v2(connection, sql.c_str(), -1, &raw_statement, nullptr);
  const StatementHandle statement(raw_statement);
  if (!statement || sqlite3_step(raw_statement) != SQLITE_ROW) return sqlite3_errmsg(connection);
  return reinterpret_cast<const char*>(sqlite3_column_text(raw_statement, 0));
}

// Returns the pages of all trees, and parses every record.
Result<std::set<PageNumber>> WalkDatabase(PageSource& pages) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  schema.push_back({.root_page = 1});
  std::set<PageNumber> visited;
  for (const SchemaEntry& entry : schema) {
    ASSIGN_OR_RETURN(const TreePages tree,
                     ListTreePages(pages, header.usable_size, entry.root_page));
    std::vector<PageNumber> page_numbers = tree.interior_pages;
    for (const TreeLeaf& leaf : tree.leaves) page_numbers.push_back(leaf.page_number);
    for (const PageNumber page_number : page_numbers) {
      visited.insert(page_number);
      ASSIGN_OR_RETURN(const Bytes image, pages.ReadPage(page_number));
      const auto page = BtreePage::Parse(image.view(), page_number, header.usable_size);
      for (size_t index = 0; page && index < page->GetCellCount(); ++index) {
        const Cell cell = page->GetCell(index).value_or(Cell{});
        ReadLastRecordColumn(cell.local_payload);
        ASSIGN_OR_RETURN(const auto chain, ListOverflowPages(pages, cell));
        visited.insert(chain.begin(), chain.end());
      }
    }
  }
  return visited;
}

class BtreeFormatTest : public testing::TestWithParam<std::tuple<int, const char*>> {};

TEST_P(BtreeFormatTest, FindsEveryPageAndRow) {
  const auto [page_size, encoding] = GetParam();
  MemoryPageSource pages(CreateDatabaseFile(fmt::format(
      "PRAGMA page_size={}; PRAGMA encoding='{}'; {}", page_size, encoding, kSampleSql)));
  const DatabaseHeader header = GetValueOrThrow(ReadDatabaseHeader(pages));
  EXPECT_EQ(GetValueOrThrow(WalkDatabase(pages)).size(),
            header.page_count - header.freelist_page_count);

  const SchemaEntry table = GetValueOrThrow(ReadSchema(pages, header)).at(0);
  EXPECT_EQ(table.name, "items");
  int64_t row = 0;
  const TreePages tree = GetValueOrThrow(ListTreePages(pages, header.usable_size, table.root_page));
  for (const TreeLeaf& leaf : tree.leaves) {
    const Bytes image = GetValueOrThrow(pages.ReadPage(leaf.page_number));
    const auto page = BtreePage::Parse(image.view(), leaf.page_number, header.usable_size).value();
    for (size_t index = 0; index < page.GetCellCount(); ++index) {
      const Cell cell = page.GetCell(index).value();
      ASSERT_EQ(cell.rowid, ++row * 3 - 900);
      ASSERT_TRUE(cell.rowid >= leaf.min_rowid && cell.rowid <= leaf.max_rowid);
      ASSERT_EQ(page.FindRowidLowerBound(cell.rowid), index);
      const std::string code = ConvertFromUtf8(fmt::format("é{}", row), header.encoding);
      ASSERT_EQ(ReadRecordColumn(cell.local_payload, 1), Value::CreateText(code));
      ASSERT_EQ(ReadRecordColumn(cell.local_payload, 2),
                Value::CreateInteger(row * row * row * -7919));
      ASSERT_EQ(ReadRecordColumn(cell.local_payload, 4), std::nullopt);
      ASSERT_EQ(CountLocalColumns(cell.local_payload), row % 300 == 0 ? 3U : 4U);
      const std::string payload = GetValueOrThrow(ReadPayload(pages, header.usable_size, cell));
      ASSERT_EQ(std::ssize(ReadLastRecordColumn(payload).bytes),
                row % 300 == 0 ? 70000 : row % 200);
    }
  }
  EXPECT_EQ(row, 1500);
}

INSTANTIATE_TEST_SUITE_P(Formats, BtreeFormatTest,
                         testing::Combine(testing::Values(512, 4096, 65536),
                                          testing::Values("UTF-8", "UTF-16le", "UTF-16be")));

TEST(BtreeTest, DamagedPagesGiveCorruptOrSucceed) {
  const std::string file = CreateDatabaseFile(std::string("PRAGMA page_size=512;") + kSampleSql);
  std::mt19937 random(1);
  int error_count = 0;
  for (int trial = 0; trial < 100; ++trial) {
    std::string damaged = file;
    for (int index = 0; index < 200; ++index)
      damaged[512 + random() % (file.size() - 512)] ^= char(random());
    MemoryPageSource pages(std::move(damaged));
    const auto result = WalkDatabase(pages);
    if (result.ok()) continue;
    EXPECT_STATUS(result, kCorrupt);
    ++error_count;
  }
  EXPECT_GT(error_count, 0);
}

TEST(BtreeTest, RejectsCycle) {
  std::string file = CreateDatabaseFile(kSampleSql);
  file.replace(4096 + 8, 4, std::string("\0\0\0\2", 4));  // The rightmost child of root page 2.
  MemoryPageSource pages(std::move(file));
  EXPECT_STATUS(ListTreePages(pages, 4096, 2), kCorrupt);
}

// Checks the order of two texts and of all their prefixes.
void ExpectTextOrder(const std::string& left, const std::string& right, Collation collation,
                     TextEncoding encoding, std::partial_ordering expected) {
  for (size_t left_size = 0; left_size <= left.size(); ++left_size) {
    for (size_t right_size = 0; right_size <= right.size(); ++right_size) {
      Value left_value = Value::CreateText(std::string_view(left).substr(0, left_size));
      Value right_value = Value::CreateText(std::string_view(right).substr(0, right_size));
      left_value.is_prefix = left_size < left.size();
      right_value.is_prefix = right_size < right.size();
      const auto order = CompareValues(left_value, right_value, collation, encoding);
      const bool has_prefix = left_value.is_prefix || right_value.is_prefix;
      ASSERT_TRUE(order == expected || (has_prefix && order == std::partial_ordering::unordered));
    }
  }
}

TEST(CompareTest, TextOrderMatchesSqlite) {
  const std::vector<std::string> texts = {"",   " ", "a", "A", "a ",     "a  b", "a\t",
                                          "Ab", "_", "é", "Ā", "\uffee", "😀",    "😁"};
  for (const char* encoding_name : {"UTF-8", "UTF-16le", "UTF-16be"}) {
    MemoryPageSource pages(
        CreateDatabaseFile(fmt::format("PRAGMA encoding='{}'; CREATE TABLE t(a)", encoding_name)));
    const TextEncoding encoding = GetValueOrThrow(ReadDatabaseHeader(pages)).encoding;
    const SqliteHandle connection = GetValueOrThrow(OpenPageSourceConnection(pages));
    ASSERT_EQ(QueryText(connection.get(), "SELECT count(*) FROM t"), "0");
    for (const char* collation : {"BINARY", "NOCASE", "RTRIM"}) {
      for (const std::string& left : texts) {
        ASSERT_EQ(ConvertToUtf8(ConvertFromUtf8(left, encoding), encoding), left);
        for (const std::string& right : texts) {
          const std::string sql =
              fmt::format("SELECT ('{0}' > '{1}' COLLATE {2}) - ('{0}' < '{1}' COLLATE {2})", left,
                          right, collation);
          SCOPED_TRACE(sql);
          ExpectTextOrder(ConvertFromUtf8(left, encoding), ConvertFromUtf8(right, encoding),
                          ParseCollation(collation), encoding,
                          std::stoi(QueryText(connection.get(), sql)) <=> 0);
        }
      }
    }
  }
}

TEST(CompareTest, NoCaseComparesUtf8LengthsAfterNul) {
  const std::string prefix("a\0", 2);
  for (const TextEncoding encoding :
       {TextEncoding::kUtf8, TextEncoding::kUtf16Le, TextEncoding::kUtf16Be}) {
    const auto encode_text = [&](const char* tail) {
      return ConvertFromUtf8(prefix + tail, encoding);
    };
    ExpectTextOrder(encode_text(""), encode_text("b"), Collation::kNoCase, encoding, 0 <=> 1);
    ExpectTextOrder(encode_text("é"), encode_text("bc"), Collation::kNoCase, encoding, 2 <=> 2);
    ExpectTextOrder(encode_text("€"), encode_text("bc"), Collation::kNoCase, encoding, 3 <=> 2);
  }
}

TEST(CompareTest, OrdersTypesAndNumbersExactly) {
  const std::vector<Value> ascending = {Value::CreateNull(),
                                        Value::CreateReal(-1e30),
                                        Value::CreateInteger(INT64_MIN),
                                        Value::CreateReal(-0.5),
                                        Value::CreateInteger(0),
                                        Value::CreateReal(0x1p53),
                                        Value::CreateInteger((int64_t{1} << 53) + 1),
                                        Value::CreateInteger(INT64_MAX),
                                        Value::CreateReal(0x1p63),
                                        Value::CreateText("a"),
                                        {.type = ValueType::kText, .is_prefix = true, .bytes = "b"},
                                        Value::CreateBlob("a")};
  for (size_t left = 0; left < ascending.size(); ++left) {
    for (size_t right = left + 1; right < ascending.size(); ++right) {
      EXPECT_TRUE(std::is_lt(CompareValues(ascending[left], ascending[right], Collation::kBinary,
                                           TextEncoding::kUtf8)));
      EXPECT_TRUE(std::is_gt(CompareValues(ascending[right], ascending[left], Collation::kBinary,
                                           TextEncoding::kUtf8)));
    }
  }
}

TEST(PageSourceConnectionTest, ToleratesUnknownCollationsAndModules) {
  MemoryPageSource pages(CreateDatabaseFile(R"(
    PRAGMA page_size=1024; PRAGMA journal_mode=WAL;
    CREATE TABLE t(a TEXT COLLATE NOCASE); CREATE INDEX t_a ON t(a); INSERT INTO t VALUES('x');
    PRAGMA writable_schema=ON;
    UPDATE sqlite_schema SET sql = replace(sql, 'NOCASE', 'german');
    INSERT INTO sqlite_schema VALUES('table', 'v', 'v', 0, 'CREATE VIRTUAL TABLE v USING vec(a)');
  )"));
  const SqliteHandle connection = GetValueOrThrow(OpenPageSourceConnection(pages));
  EXPECT_EQ(QueryText(connection.get(), "SELECT a FROM t WHERE a = 'x'"), "x");
  EXPECT_EQ(QueryText(connection.get(), "SELECT coll FROM pragma_index_xinfo('t_a')"), "german");
  EXPECT_EQ(QueryText(connection.get(), "EXPLAIN INSERT INTO t VALUES('y')"), "0");
  EXPECT_EQ(QueryText(connection.get(), "SELECT * FROM v"), "no such module: vec");
  EXPECT_THAT(QueryText(connection.get(), "DELETE FROM t"), testing::HasSubstr("readonly"));
  EXPECT_EQ(QueryText(connection.get(), "ATTACH ':memory:' AS other"), "not authorized");
  EXPECT_EQ(QueryText(connection.get(), "EXPLAIN PRAGMA soft_heap_limit=1"), "not authorized");
}

}  // namespace
}  // namespace coldpage
