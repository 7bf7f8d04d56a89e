// Term sections agree with the full-text modules, and let a search take two rounds.

#include "join_index/format/term_section.h"

#include <gmock/gmock.h>
#include <sqlite3.h>

#include <random>

#include "btree/page_source_connection.h"
#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

constexpr LayoutOptions kTermSectionLayout{.allows_term_sections = true};
constexpr int kVocabularySize = 3000;

std::string FormatWord(int word_index) {
  return fmt::format("{:c}{:c}{}", 'a' + word_index % 7, 'a' + word_index % 23, word_index);
}

// The frequency of a word is about inversely proportional to its index.
std::string GenerateText(std::mt19937& random, size_t word_count) {
  std::string text;
  for (; word_count > 0; --word_count) {
    const double exponent = static_cast<double>(random() % 10'000) / 10'000;
    text += FormatWord(static_cast<int>(std::pow(kVocabularySize, exponent))) + " ";
  }
  return text;
}

std::string FormatInserts(std::mt19937& random, const char* table_name, int first_id, int last_id) {
  std::string sql = "BEGIN;";
  for (int id = first_id; id <= last_id; ++id) {
    const std::string title = GenerateText(random, 3);
    sql += fmt::format("INSERT INTO {}(rowid, title, body) VALUES ({}, '{}', '{}');", table_name,
                       id, title, GenerateText(random, 20 + random() % 90));
  }
  return sql + "COMMIT;";
}

std::vector<int64_t> QueryIntegers(sqlite3* connection, const std::string& sql) {
  sqlite3_stmt* statement = nullptr;
  EXPECT_EQ(sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr), SQLITE_OK) << sql;
  const StatementHandle handle(statement);
  std::vector<int64_t> integers;
  while (sqlite3_step(statement) == SQLITE_ROW)
    integers.push_back(sqlite3_column_int64(statement, 0));
  return integers;
}

class TermSectionContentTest : public testing::TestWithParam<const char*> {};

// The index has segments on several levels, deleted and replaced rows, and an unfinished merge.
TEST_P(TermSectionContentTest, ListsTheRowsThatTheModuleFinds) {
  const std::string_view module = GetParam();
  const bool is_fts5 = module.starts_with("fts5");
  std::mt19937 random(module.size());
  std::string sql = fmt::format(
      "PRAGMA page_size = 512; PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY;"
      "CREATE VIRTUAL TABLE search USING {}; {}",
      module, is_fts5 ? "INSERT INTO search(search, rank) VALUES ('pgsz', 70);" : "");
  for (int first_id = -500; first_id < 2000; first_id += 100) {
    sql += FormatInserts(random, "search", first_id, first_id + 99);
    const unsigned remainder = random() % 97;
    sql += fmt::format(
        "DELETE FROM search WHERE rowid % 97 = {};"
        "UPDATE search SET body = '{}' WHERE rowid % 89 = {};",
        remainder, GenerateText(random, 200), remainder);
  }
  sql += is_fts5 ? "INSERT INTO search(search, rank) VALUES ('merge', -300);"
                 : "INSERT INTO search(search) VALUES ('merge=20,2');";
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("search.db");
  RunSqlOnFile(path, sql);
  PackedDatabase database(kTermSectionLayout);
  database.ImportFile(path);
  const auto join_index = database.GetSnapshot()->OpenJoinIndex();

  sqlite3* handle = nullptr;
  ASSERT_EQ(sqlite3_open_v2(path.c_str(), &handle, SQLITE_OPEN_READONLY, nullptr), SQLITE_OK);
  const SqliteHandle connection(handle);
  const auto root_page = static_cast<PageNumber>(QueryIntegers(
      handle,
      "SELECT rootpage FROM sqlite_schema WHERE name IN ('search_data', 'search_segments')")[0]);
  const auto documents =
      DecodeDocumentPart(join_index->FindTermPart(root_page, std::nullopt).view());
  ASSERT_TRUE(documents);
  EXPECT_EQ(documents->rowids, QueryIntegers(handle, "SELECT rowid FROM search ORDER BY 1"));
  const bool has_columns = module.find("none") == std::string_view::npos;
  for (int word_index = 1; word_index < kVocabularySize; word_index += 1 + word_index / 50) {
    const std::string word = FormatWord(word_index);
    const bool is_prefix = word_index % 3 == 0;
    const bool is_in_body = has_columns && word_index % 2 == 0;
    const auto postings = FindPostings(join_index->FindTermPart(root_page, word).view(), word,
                                       is_prefix, documents->rowids.size(), SIZE_MAX);
    ASSERT_TRUE(postings) << word;
    std::set<int64_t> rowids;
    for (const Posting& posting : *postings) {
      if (!is_in_body || posting.column == 1)
        rowids.insert(documents->rowids[posting.document_index]);
    }
    const std::string query =
        fmt::format("SELECT rowid FROM search WHERE {} MATCH '{}{}' ORDER BY 1",
                    is_in_body ? "body" : "search", word, is_prefix ? "*" : "");
    ASSERT_EQ(std::vector(rowids.begin(), rowids.end()), QueryIntegers(handle, query)) << query;
  }
}

INSTANTIATE_TEST_SUITE_P(Modules, TermSectionContentTest,
                         testing::Values("fts5(title, body, prefix = '2')",
                                         "fts5(title, body, detail = column)",
                                         "fts5(title, body, detail = none)",
                                         "fts4(title, body, prefix=\"2\")",
                                         "fts4(title, body, order=desc)", "fts3(title, body)"));

constexpr int kNoteCount = 4000;

std::string FormatNotesSql(std::mt19937& random) {
  std::string sql = R"(
    PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY;
    CREATE TABLE notes(id INTEGER PRIMARY KEY, title TEXT, body TEXT);
    CREATE VIRTUAL TABLE own5 USING fts5(title, body, tokenize = porter);
    CREATE VIRTUAL TABLE external5 USING fts5(title, body, content = notes, prefix = '3');
    CREATE VIRTUAL TABLE contentless5 USING fts5(title, body, content = '');
    CREATE VIRTUAL TABLE own4 USING fts4(title, body);
    CREATE VIRTUAL TABLE external4 USING fts4(title, body, content="notes");
    INSERT INTO own5(own5, rank) VALUES ('rank', 'bm25(10.0, 0.5)');)";
  for (const char* name : {"own5", "external5", "contentless5", "own4", "external4"}) {
    sql += fmt::format(
        "CREATE TRIGGER insert_{0} AFTER INSERT ON notes BEGIN INSERT INTO "
        "{0}(rowid, title, body) VALUES (new.id, new.title, new.body); END;",
        name);
  }
  for (int first_id = 1; first_id < kNoteCount; first_id += 200) {
    sql += FormatInserts(random, "notes", first_id, first_id + 199);
  }
  return sql;
}

// `{0}` is a frequent word, and `{1}` a rarer one.
constexpr const char* kSearchFormats[] = {
    "SELECT snippet(external5, 1, '[', ']', '', 8) FROM external5('{0}') ORDER BY rank LIMIT 10",
    "SELECT highlight(own5, 0, '[', ']') FROM own5('{0} OR {1}') ORDER BY rank LIMIT 10",
    "SELECT title FROM external5('{0} {1}') ORDER BY rank LIMIT 10",
    "SELECT title FROM external5('{1}*') ORDER BY rank LIMIT 10 OFFSET 5",
    "SELECT title FROM external5('({1} OR title: {0}) NOT {{title}}: bb1') ORDER BY rank LIMIT 10",
    "SELECT title FROM external5('{0}') WHERE rank MATCH 'bm25(9)' ORDER BY rank LIMIT 10",
    "SELECT title FROM external5('{0} OR {1}') ORDER BY bm25(external5, 4.0, 1) LIMIT 10",
    "SELECT n.body FROM contentless5('{0}') c JOIN notes n ON n.id = c.rowid ORDER BY rank LIMIT "
    "10",
    "SELECT body FROM notes WHERE id IN (SELECT rowid FROM contentless5('-title: {1}'))",
    "SELECT n.body FROM (SELECT rowid AS id FROM external5('{0}') ORDER BY rank LIMIT 10) "
    "JOIN notes n USING (id)",
    "SELECT body FROM own5 WHERE body MATCH '{1}' ORDER BY rowid DESC LIMIT 10",
    "SELECT snippet(external4), matchinfo(external4, 'pcnalx') FROM external4 "
    "WHERE external4 MATCH '{0} {1}'",
    "SELECT offsets(own4) FROM own4 WHERE own4 MATCH 'title:{1}* OR {1}'",
    "SELECT snippet(own4) FROM own4 WHERE own4 MATCH '{0}' LIMIT 10",
};

// Nothing is speculated, so each search would take three or four rounds without a term section.
void ExpectSearchesInTwoRounds(TestDatabase& database, const ReplayOptions& options,
                               size_t max_unread_page_count) {
  for (const char* format : kSearchFormats) {
    for (const int word_index : {2, 9, 31}) {
      const std::string sql = fmt::format(fmt::runtime(format), FormatWord(word_index),
                                          FormatWord(100 + 11 * word_index));
      const ReplayResult result = database.Replay({{sql}}, options);
      EXPECT_EQ(result.round_count, 2) << sql << ": " << result;
      EXPECT_LE(result.requested_page_count, result.read_page_count + max_unread_page_count)
          << sql << ": " << result;
    }
  }
}

std::vector<uint64_t> ListTermPartChecksums(TestDatabase& database) {
  std::vector<uint64_t> checksums;
  for (const SectionInfo& part :
       database.GetPacked().GetSnapshot()->OpenJoinIndex()->ListSections()) {
    if (part.name.starts_with("external5_data-terms")) checksums.push_back(part.checksum);
  }
  return checksums;
}

TEST(TermSectionTest, SearchTakesTwoRoundsAndFewPages) {
  std::mt19937 random(1);
  TestDatabase database(FormatNotesSql(random), {}, kTermSectionLayout);
  ExpectSearchesInTwoRounds(database, {.costs = kSaturatedNodeCosts}, 40);
  ExpectSearchesInTwoRounds(database, {}, 40);
  // The section has no positions, and FTS4 searches the content for a very frequent term.
  for (const char* sql : {R"(SELECT body FROM own5('"bb1 cc2"') ORDER BY rank LIMIT 5)",
                          "SELECT body FROM external5('NEAR(bb1 ci100, 3)')",
                          "SELECT docid, title FROM own4 WHERE own4 MATCH 'bb1 gl1000'"}) {
    const ReplayResult result = database.Replay({{sql}}, {});
    EXPECT_EQ(result.round_count, 2) << sql << ": " << result;
  }
}

TEST(TermSectionTest, SearchTakesThreeRoundsIfRoundOneLacksTheParts) {
  std::mt19937 random(3);
  TestDatabase database(FormatNotesSql(random), {}, kTermSectionLayout);
  for (const char* format : kSearchFormats) {
    const std::string sql = fmt::format(fmt::runtime(format), FormatWord(9), FormatWord(200));
    const ReplayResult result =
        database.Replay({{sql}}, {.has_sections = false, .costs = kSaturatedNodeCosts});
    EXPECT_LE(result.round_count, 3) << sql << ": " << result;
  }
}

TEST(TermSectionTest, CoversAddedRowsUntilManyLeavesHaveChanged) {
  std::mt19937 random(2);
  TestDatabase database(FormatNotesSql(random), {}, kTermSectionLayout);
  const std::vector<uint64_t> imported_checksums = ListTermPartChecksums(database);
  ASSERT_FALSE(imported_checksums.empty());
  database.Commit(FormatInserts(random, "notes", kNoteCount + 1, kNoteCount + 20));
  database.GetPacked().Rewrite(RewriteKind::kCompaction);
  EXPECT_EQ(ListTermPartChecksums(database), imported_checksums);
  ExpectSearchesInTwoRounds(database, {}, 80);

  int last_id = kNoteCount + 20;
  for (; ListTermPartChecksums(database) == imported_checksums; last_id += 20) {
    ASSERT_LT(last_id, kNoteCount + kNoteCount / 16);
    database.Commit(FormatInserts(random, "notes", last_id + 1, last_id + 20));
    database.GetPacked().Rewrite(RewriteKind::kCompaction);
  }
  database.Commit(FormatInserts(random, "notes", last_id + 1, last_id + kNoteCount / 4));
  database.GetPacked().Rewrite(RewriteKind::kCompaction);
  ExpectSearchesInTwoRounds(database, {.costs = kSaturatedNodeCosts}, 40);
}

TEST(TermSectionTest, FindsAWordThatAnUpdateHasAddedToAnOldRow) {
  std::mt19937 random(5);
  TestDatabase database(FormatNotesSql(random), {}, kTermSectionLayout);
  database.Commit(R"(
    UPDATE own5 SET body = body || ' zebra' WHERE rowid = 1234;
    UPDATE own4 SET body = body || ' zebra' WHERE rowid = 1234;
    DELETE FROM external5 WHERE rowid = 1234;
    UPDATE notes SET body = body || ' zebra' WHERE id = 1234;
    INSERT INTO external5(rowid, title, body) SELECT * FROM notes WHERE id = 1234;)");
  for (const bool is_flushed : {false, true}) {
    if (is_flushed) database.GetPacked().Rewrite(RewriteKind::kFlush);
    for (const char* sql : {"SELECT body FROM own5('zebra') ORDER BY rank LIMIT 5",
                            "SELECT body FROM external5('zebra OR ci100') ORDER BY rank LIMIT 5",
                            "SELECT snippet(own4) FROM own4 WHERE own4 MATCH 'zebra'"}) {
      const ReplayResult result = database.Replay({{sql}}, {});
      EXPECT_EQ(result.round_count, 2) << sql << ": " << result;
    }
  }
}

constexpr const char* kRowCountSql =
    "WITH RECURSIVE numbers(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM numbers LIMIT {})";

std::vector<SectionInfo> ListLogTermParts(PackedDatabase& database) {
  std::vector<SectionInfo> parts = database.GetSnapshot()->OpenJoinIndex()->ListSections();
  std::erase_if(parts,
                [](const SectionInfo& part) { return !part.name.starts_with("log_data-terms"); });
  return parts;
}

// A row takes two bytes in the index, and about a hundred in a build.
TEST(TermSectionTest, IndexThatExceedsItsMemoryGetsAnEmptySection) {
  TestDatabase database(
      "CREATE VIRTUAL TABLE log USING fts5(line, content = '', columnsize = 0, detail = none);" +
          fmt::format(kRowCountSql, 200'000) +
          "INSERT INTO log(rowid, line) SELECT value, 'get ok' FROM numbers",
      {}, kTermSectionLayout);
  const std::vector<SectionInfo> parts = ListLogTermParts(database.GetPacked());
  ASSERT_EQ(parts.size(), 5);
  EXPECT_EQ(parts[0].size, EncodeDocumentPart({}).size());
  EXPECT_LE(database.Replay({{"SELECT rowid FROM log('ok') LIMIT 5"}}, {}).round_count, 2);
}

TEST(TermSectionTest, CountsTheLeavesOfAKeptPatchOnce) {
  std::mt19937 random(4);
  TestDatabase database("PRAGMA page_size = 1024;" + FormatNotesSql(random), {},
                        {.allows_term_sections = true, .min_kept_part_bytes = 1});
  const std::vector<uint64_t> imported_checksums = ListTermPartChecksums(database);
  ASSERT_FALSE(imported_checksums.empty());
  database.Commit(FormatInserts(random, "notes", kNoteCount + 1, kNoteCount + 1));
  for (int count = 0; count < 20; ++count) {
    database.Commit(fmt::format("PRAGMA user_version = {}", count + 1));
    database.GetPacked().Rewrite(RewriteKind::kCompaction);
  }
  EXPECT_EQ(ListTermPartChecksums(database), imported_checksums);
}

}  // namespace
}  // namespace coldpage
