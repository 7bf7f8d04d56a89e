#include "pack/tree_layout.h"

#include "btree/tree.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_page_source.h"
#include "tests/support/packed_database.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

class TreeLayoutTest : public testing::Test {
 protected:
  static constexpr uint32_t kPageSize = 1024;

  // Runs `sql`, in which n(i) has the numbers from 1 to `row_count`.
  void RunSql(const std::string& sql, int row_count = 0) {
    RunSqlOnFile(path_, fmt::format(R"(
        PRAGMA page_size={}; PRAGMA synchronous=OFF;
        CREATE TEMP VIEW n AS
        WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c LIMIT {}) SELECT i FROM c; {})",
                                    kPageSize, row_count, sql));
    file_ = ReadTestFile(path_);
  }

  void ImportSql(const std::string& sql, int row_count) {
    RunSql(sql, row_count);
    database_.ImportFile(path_);
  }

  TreePages ListPages(const std::string& name) const {
    MemoryPageSource source(file_);
    const auto schema =
        GetValueOrThrow(ReadSchema(source, GetValueOrThrow(ReadDatabaseHeader(source))));
    const PageNumber root_page = std::ranges::find(schema, name, &SchemaEntry::name)->root_page;
    return GetValueOrThrow(ListTreePages(source, kPageSize, root_page));
  }

  std::vector<PageNumber> ListLeaves(const std::string& name) const {
    std::vector<PageNumber> leaves;
    for (const TreeLeaf& leaf : ListPages(name).leaves) leaves.push_back(leaf.page_number);
    return leaves;
  }

  BtreePage ParsePage(PageNumber page_number) const {
    const auto image =
        std::string_view(file_).substr(size_t{page_number - 1} * kPageSize, kPageSize);
    return BtreePage::Parse(image, page_number, kPageSize).value_or(BtreePage());
  }

  std::vector<PageNumber> ListOverflow(std::span<const PageNumber> page_numbers) const {
    MemoryPageSource source(file_);
    std::vector<PageNumber> overflow_pages;
    for (const PageNumber page_number : page_numbers) {
      const BtreePage page = ParsePage(page_number);
      for (size_t index = 0; index < page.GetCellCount(); ++index) {
        const Cell cell = page.GetCell(index).value_or(Cell());
        std::ranges::copy(GetValueOrThrow(ListOverflowPages(source, cell)),
                          std::back_inserter(overflow_pages));
      }
    }
    return overflow_pages;
  }

  std::set<FrameLocation> ListFrames(const std::vector<PageNumber>& page_numbers) const {
    std::set<FrameLocation> frames;
    for (const PageNumber page_number : page_numbers) {
      const auto frame = GetValueOrThrow(GetView().FindFrame(page_number));
      if (frame) frames.insert(*frame);
    }
    return frames;
  }

  // Returns the number of byte ranges without gaps that hold the pages.
  size_t CountRanges(const std::vector<PageNumber>& page_numbers) const {
    size_t range_count = 0;
    std::pair<uint64_t, uint64_t> end;
    for (const FrameLocation& frame : ListFrames(page_numbers)) {
      range_count += end == std::pair(frame.object_identity, frame.offset) ? 0 : 1;
      end = {frame.object_identity, frame.offset + frame.length};
    }
    return range_count;
  }

  const ContentView& GetView() const { return database_.GetSnapshot()->GetView(); }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath("db");
  std::string file_;
  PackedDatabase database_{{.frame_bytes = 2 * kKiB}};
};

TEST_F(TreeLayoutTest, LeavesAndOverflowPagesAreOneRangeEachAfterEveryRewrite) {
  ImportSql("CREATE TABLE note AS SELECT i AS title, hex(randomblob(1600)) AS body FROM n", 300);
  const auto expect_two_ranges = [&] {
    EXPECT_EQ(CountRanges(ListLeaves("note")), 1);
    EXPECT_EQ(CountRanges(ListOverflow(ListLeaves("note"))), 1);
  };
  expect_two_ranges();
  const std::string old_file = file_;
  RunSql("UPDATE note SET body = lower(body)");
  auto changes = MemoryPageChanges::CompareFiles(old_file, file_, kPageSize);
  database_.Commit(changes, {.max_inline_commit_bytes = 4 * kMiB});
  for (const RewriteKind kind : {RewriteKind::kFlush, RewriteKind::kCompaction}) {
    database_.Rewrite(kind);
    expect_two_ranges();
  }
}

TEST_F(TreeLayoutTest, IndexesAndShadowTablesKeepOverflowPagesBesideTheirLeaves) {
  ImportSql(R"(CREATE TABLE note AS SELECT hex(randomblob(700)) AS body FROM n;
               CREATE INDEX note_body ON note(body);
               CREATE VIRTUAL TABLE search USING fts5(body);
               INSERT INTO search SELECT body FROM note)",
            100);
  for (const char* name : {"note_body", "search_content", "search_data"}) {
    for (const PageNumber leaf : ListLeaves(name)) {
      std::vector<PageNumber> pages = ListOverflow({&leaf, 1});
      pages.push_back(leaf);
      ASSERT_LE(CountRanges(pages), 1) << name;
    }
  }
}

TEST_F(TreeLayoutTest, SmallTableIsAdjacentToItsIndex) {
  ImportSql(R"(CREATE TABLE a AS SELECT hex(randomblob(40)) AS x FROM n;
               CREATE TABLE b AS SELECT * FROM a;
               CREATE INDEX a_x ON a(x); CREATE INDEX b_x ON b(x))",
            1000);
  std::vector<PageNumber> pages = ListLeaves("a");
  std::ranges::copy(ListLeaves("a_x"), std::back_inserter(pages));
  EXPECT_EQ(CountRanges(pages), 1);
}

TEST_F(TreeLayoutTest, LongValuesHaveLargeFramesAndAccurateEstimates) {
  ImportSql(R"(CREATE TABLE file AS SELECT hex(randomblob(40000)) FROM n LIMIT 10;
               CREATE TABLE note AS SELECT hex(randomblob(100)) FROM n)",
            2000);
  const std::vector<PageNumber> overflow_pages = ListOverflow(ListLeaves("file"));
  EXPECT_LT(ListFrames(overflow_pages).size(), overflow_pages.size() / 15);
  for (const std::vector<PageNumber>& pages : {overflow_pages, ListLeaves("note")}) {
    double byte_count = 0;
    for (const FrameLocation& frame : ListFrames(pages)) byte_count += frame.length;
    EXPECT_NEAR(GetView().EstimateStoredBytes(pages), byte_count, byte_count / 20);
  }
  EXPECT_EQ(GetView().EstimateStoredBytes(ListPages("note").interior_pages), 0);
  EXPECT_TRUE(ReadAllPages(database_.LoadColdSnapshot()) == file_);
}

TEST_F(TreeLayoutTest, InteriorPageIsEmbeddedWithoutItsLongValues) {
  ImportSql(R"(CREATE TABLE item(id PRIMARY KEY, value) WITHOUT ROWID;
               INSERT INTO item SELECT i, zeroblob(8700) FROM n)",
            2800);
  const std::vector<PageNumber> interior_pages = ListPages("item").interior_pages;
  EXPECT_TRUE(ListFrames(interior_pages).empty());
  EXPECT_TRUE(ListFrames(ListOverflow({&interior_pages.front(), 1})).empty());
  EXPECT_EQ(ListFrames(ListOverflow({&interior_pages.back(), 1})).size(), 1);
}

TEST_F(TreeLayoutTest, InteriorPageIsEmbeddedWithAColumnAfterALongValue) {
  ImportSql(R"(CREATE TABLE item(id PRIMARY KEY, value, parent_id) WITHOUT ROWID;
               INSERT INTO item SELECT i, zeroblob(8700), i / 2 FROM n)",
            2800);
  EXPECT_TRUE(ListFrames(ListOverflow(ListPages("item").interior_pages)).empty());
}

TEST_F(TreeLayoutTest, InteriorPageThatIsNotEmbeddedSharesAFrameWithItsSubtree) {
  RunSql(R"(CREATE TABLE item(id PRIMARY KEY, value) WITHOUT ROWID;
            INSERT INTO item SELECT i * 7919 % 5003, zeroblob(iif(i % 20, 210, 500)) FROM n)",
         5000);
  PackedDatabase database({.max_small_fanout_embedded_bytes = 50 * kKiB});
  database.ImportFile(path_);
  const auto find_frame = [&](PageNumber page_number) {
    return GetValueOrThrow(database.GetSnapshot()->GetView().FindFrame(page_number));
  };
  const std::vector<PageNumber> interior_pages = ListPages("item").interior_pages;
  ASSERT_TRUE(find_frame(interior_pages.back()));
  for (const PageNumber page_number : interior_pages) {
    if (!find_frame(page_number)) continue;
    const BtreePage page = ParsePage(page_number);
    std::vector<PageNumber> dependent_pages = ListOverflow({&page_number, 1});
    for (size_t index = 0; index <= page.GetCellCount(); ++index) {
      dependent_pages.push_back(page.GetChild(index));
    }
    for (const PageNumber other : dependent_pages) {
      // The leaves that SQLite's first read spans are embedded.
      if (other <= kDefaultPageSize / database.GetContent().page_size()) continue;
      ASSERT_EQ(find_frame(other), find_frame(page_number));
    }
  }
  database.Rewrite(RewriteKind::kCompaction);
  EXPECT_TRUE(ReadAllPages(database.LoadColdSnapshot()) == file_);
}

}  // namespace
}  // namespace coldpage
