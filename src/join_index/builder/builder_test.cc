#include "join_index/builder/builder.h"

#include "tests/support/indexed_database.h"

namespace coldpage {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

// The join index of this database exceeds kMaxEmbeddedJoinIndexBytes.
std::string CreateLargeDatabase() {
  std::string sql;
  for (const char* name : {"events", "visits"}) {
    sql += fmt::format(
        "CREATE TABLE {0}(id INTEGER PRIMARY KEY, device_id, padding); CREATE INDEX {0}_device ON "
        "{0}(device_id);",
        name);
    sql += RepeatSql(
        30000, fmt::format(
                   "INSERT INTO {} SELECT i, rand(1 << 36), zeroblob(iif(i % 3000 = 0, 9000, 130))",
                   name));
  }
  return sql;
}

TEST(BuilderTest, InfersJoinAndFilterColumns) {
  IndexedDatabase database(
      R"(
    CREATE TABLE teams(id INTEGER PRIMARY KEY);
    CREATE TABLE people(id INTEGER PRIMARY KEY, bio);
    CREATE TABLE tasks(id INTEGER PRIMARY KEY, ownerId, reviewer, weight, state, deleted_at, title,
                       team_id REFERENCES teams, body);)" +
      RepeatSql(90, "INSERT INTO teams SELECT i") +
      RepeatSql(2000, "INSERT INTO people SELECT i, filler(90)") +
      RepeatSql(2000,
                R"(INSERT INTO tasks SELECT i, 1 + rand(2000), 1 + rand(2000), rand(1 << 30),
        'state ' || rand(3),
        iif(rand(9) = 0, i, NULL), filler(30), 1 + rand(90), filler(300))"));
  database.options.resident_roots = {database.GetRoot("teams")};
  database.Build();
  EXPECT_THAT(database.ListIndexedColumns("tasks"), ElementsAre(1, 2, 4, 5, 7));
  database.options.observed_columns = {{"Tasks", 3}, {"tasks", 99}, {"absent", 0}};
  database.Build(true);
  EXPECT_THAT(database.ListIndexedColumns("tasks"), ElementsAre(1, 2, 3, 4, 5, 7));
  ExpectExactSummaries(database);
}

TEST(BuilderTest, InfersForeignKeysFromValuesThatAUniqueKeyHolds) {
  IndexedDatabase database(
      R"(
    CREATE TABLE parents(id INTEGER PRIMARY KEY, a UNIQUE, b, body);
    CREATE UNIQUE INDEX parents_b ON parents(b COLLATE NOCASE DESC);
    CREATE TABLE children(u, v, w, parent_id, a, body);)" +
      RepeatSql(
          2000,
          "INSERT INTO parents SELECT rand(1 << 60), filler(5 + rand(9)), filler(8), filler(90)") +
      R"(INSERT INTO children SELECT a, upper(b), id, rand(1 << 59), filler(5 + rand(9)), filler(300)
        FROM parents)");
  database.Build();
  // The last two have the names and the types of keys, but not their values.
  EXPECT_THAT(database.ListIndexedColumns("children"), ElementsAre(0, 1, 2));
  ExpectExactSummaries(database);
}

TEST(BuilderTest, InfersReferencesToIndexesThatAreNotUniqueAndToRowidsAsText) {
  IndexedDatabase database(
      R"(
    CREATE TABLE parents(code, body);
    CREATE INDEX parents_code ON parents(code);
    CREATE TABLE children(u, v TEXT, body);)" +
      RepeatSql(800, "INSERT INTO parents SELECT filler(6 + rand(5)), filler(90)") +
      "INSERT INTO children SELECT code, rowid, filler(300) FROM parents");
  database.Build();
  EXPECT_THAT(database.ListIndexedColumns("children"), ElementsAre(0, 1));
}

TEST(BuilderTest, InfersReferenceToFurtherKeyColumnFromItsSize) {
  IndexedDatabase database(
      R"(
    CREATE TABLE parents(account, code, PRIMARY KEY(account, code));
    CREATE TABLE children(u, v, body);)" +
      RepeatSql(2000, "INSERT INTO parents SELECT rand(9), filler(26)") +
      "INSERT INTO children SELECT code, filler(27), filler(300) FROM parents");
  database.Build();
  EXPECT_THAT(database.ListIndexedColumns("children"), ElementsAre(0));
}

TEST(BuilderTest, ReadsJoinColumnsFromOverflowPages) {
  IndexedDatabase database(
      "CREATE TABLE posts(id INTEGER PRIMARY KEY, body, author_id REFERENCES posts, state);" +
      RepeatSql(
          300,
          "INSERT INTO posts SELECT i, filler(iif(i > 290, 300000, 9000)), 100 + i, 2 + i % 3"));
  database.Build();
  database.Commit("INSERT INTO posts VALUES (301, filler(9000), 401, 2)");
  const auto reader = database.CreateReader();
  for (const LeafAddress& leaf : database.ListLeaves(database.GetRoot("posts"))) {
    LeafSummary* summary = reader->FindLeafSummary(leaf);
    ASSERT_NE(summary, nullptr);
    const size_t last_index = summary->GetCellCount() - 1;
    EXPECT_EQ(summary->GetColumn(last_index, 2),
              Value::CreateInteger(100 + summary->GetColumn(last_index, kRowidColumn).integer));
    // An update of the state would not write the leaf.
    EXPECT_FALSE(summary->GetColumn(last_index, 3).IsExact());
  }
}

TEST(BuilderTest, DescribesFts5ShadowTables) {
  IndexedDatabase database(
      "CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search(search, rank) "
      "VALUES('pgsz', 64);" +
      RepeatSql(3000, "INSERT INTO search SELECT filler(5) || ' ' || filler(9)"));
  database.Build();
  const auto reader = database.CreateReader();
  for (const int column : {0, 1, 2}) {
    EXPECT_EQ(reader->FindSectionInfo(database.GetRoot("search_idx"), column)
                  .value_or(SectionInfo{})
                  .name,
              "search_idx-0");
  }
  ExpectExactSummaries(database);
}

TEST(BuilderTest, StoresLargeSectionsExternally) {
  IndexedDatabase database(CreateLargeDatabase());
  database.Build();
  EXPECT_THAT(
      database.store.stored_names,
      testing::UnorderedElementsAre("events-1", "events_device-0", "visits-1", "visits_device-0"));
  EXPECT_LT(database.directory.size(), kKiB);
  ExpectExactSummaries(database);

  // One reader picks up a section that arrives after its first lookup.
  const auto reader = database.CreateReader();
  const LeafAddress leaf = database.ListLeaves(database.GetRoot("events_device"))[3];
  auto section = database.store.sections.extract("events_device-0");
  EXPECT_EQ(reader->FindLeafSummary(leaf), nullptr);
  database.store.sections.insert(std::move(section));
  EXPECT_NE(reader->FindLeafSummary(leaf), nullptr);
}

TEST(BuilderTest, RebuildReadsAndStoresOnlyWhatChanged) {
  IndexedDatabase database(CreateLargeDatabase());
  const size_t full_read_count = database.Build();
  const Bytes first_directory = database.directory;
  EXPECT_LT(database.Build(true), full_read_count / 50);
  EXPECT_EQ(database.directory.view(), first_directory.view());
  EXPECT_THAT(database.store.stored_names, IsEmpty());

  database.Commit("UPDATE visits SET device_id = 5 WHERE id = 777");
  EXPECT_LT(database.Build(true), full_read_count / 50);
  EXPECT_THAT(database.store.stored_names,
              testing::UnorderedElementsAre("visits-1", "visits_device-0"));
  const Bytes incremental_directory = database.directory;
  database.Build();
  EXPECT_EQ(database.directory.view(), incremental_directory.view());

  database.Commit("DELETE FROM visits WHERE id = 9");
  database.store.sections.erase("visits-1");
  EXPECT_GT(database.Build(true), full_read_count / 4);
  EXPECT_THAT(database.store.stored_names, Not(Contains("events-1")));
  ExpectExactSummaries(database);
}

TEST(BuilderTest, SectionNamesAreDistinctAndSafeInKeys) {
  IndexedDatabase database(
      R"(CREATE TABLE "a/b"(x_id); CREATE TABLE "a?b"(x_id); CREATE TABLE "a'b"(x_id);)");
  database.Build();
  std::set<std::string> names;
  for (const SectionInfo& section : database.CreateReader()->ListSections()) {
    EXPECT_THAT(section.name, testing::MatchesRegex("[A-Za-z0-9_-]+"));
    names.insert(section.name);
  }
  EXPECT_EQ(names.size(), 6U);
}

class FailingPageSource : public MemoryPageSource {
 public:
  FailingPageSource(std::string file, PageNumber failing_page)
      : MemoryPageSource(std::move(file)), failing_page_(failing_page) {}

  Result<Bytes> ReadPage(PageNumber page_number) override {
    if (page_number == failing_page_) return MakeError(StatusCode::kUnavailable, "injected");
    return MemoryPageSource::ReadPage(page_number);
  }

 private:
  PageNumber failing_page_;
};

TEST(BuilderTest, ReturnsErrorOfEachFailedRead) {
  IndexedDatabase database("CREATE TABLE t(a_id); CREATE INDEX t_a ON t(a_id);" +
                           RepeatSql(2000, "INSERT INTO t SELECT i"));
  std::string file;
  const uint32_t page_count = database.pages->GetPageCount();
  for (PageNumber page_number = 1; page_number <= page_count; ++page_number)
    file.append(database.pages->ReadPage(page_number)->view());
  for (PageNumber page_number = 1; page_number <= page_count; ++page_number) {
    FailingPageSource pages(file, page_number);
    EXPECT_STATUS(BuildJoinIndex(GetSystemRuntime(), pages, {}), kUnavailable);
  }
}

TEST(BuilderTest, ReturnsErrorOfFailedStore) {
  IndexedDatabase database(CreateLargeDatabase());
  const auto store_section = [](const SectionInfo&, Bytes) {
    return MakeError(StatusCode::kThrottled, "injected");
  };
  EXPECT_STATUS(
      BuildJoinIndex(GetSystemRuntime(), *database.pages, {.store_section = store_section}),
      kThrottled);
}

TEST(BuilderTest, EmptyDatabaseHasNoSections) {
  MemoryPageSource pages("");
  MemorySectionStore store;
  const Bytes directory = GetValueOrThrow(BuildJoinIndex(GetSystemRuntime(), pages, {}));
  EXPECT_THAT(JoinIndexReader::Create(directory, {}, store)->ListSections(), IsEmpty());
}

}  // namespace
}  // namespace coldpage
