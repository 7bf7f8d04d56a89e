// The rounds of each kind of statement on virtual tables, which docs/guides/cold-queries.md
// summarizes.

#include <gmock/gmock.h>
#include <sqlite3.h>

#include <cstring>

#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

// Small pages give FTS3 segments interior nodes, and R-trees four levels.
constexpr char kSearchSchemaSql[] = R"(
  PRAGMA page_size = 512; PRAGMA journal_mode = MEMORY;
  CREATE TABLE documents(id INTEGER PRIMARY KEY, code UNIQUE, title TEXT, body TEXT);
  CREATE TABLE saved_queries AS SELECT 'w123' AS query;
  CREATE VIEW pairs AS SELECT a.id, a.title, b.body FROM documents a
    LEFT JOIN documents b ON b.id = a.id / 2 + 1;
  CREATE VIRTUAL TABLE "own 5" USING fts5(title, body, document_id UNINDEXED,
    tokenize = 'porter ascii', prefix = '3');
  CREATE VIRTUAL TABLE external5 USING fts5(title, body, content = documents, content_rowid = id);
  CREATE VIRTUAL TABLE indexed5 USING fts5(title, content = documents, content_rowid = code);
  CREATE VIRTUAL TABLE view5 USING fts5(title, body UNINDEXED, content = pairs, content_rowid = id);
  CREATE VIRTUAL TABLE trigram5 USING fts5(title, tokenize = trigram);
  CREATE VIRTUAL TABLE own4 USING fts4(title, body, prefix="3", tokenize=unicode61 "tokenchars=_");
  CREATE VIRTUAL TABLE external4 USING fts4(content="documents", title, body, order=desc);
  CREATE VIRTUAL TABLE contentless4 USING fts4(content="", title, languageid="language");
  CREATE VIRTUAL TABLE own3 USING fts3(title VARCHAR(20), body, tokenize porter);
  CREATE VIRTUAL TABLE boxes USING rtree(id, x0, x1, y0, y1, +label);
  CREATE VIRTUAL TABLE spans USING rtree_i32(id, first, last);
  CREATE VIRTUAL TABLE terms5 USING fts5vocab(external5, row);
  CREATE VIRTUAL TABLE terms4 USING fts4aux(own4);
  INSERT INTO external5(external5, rank) VALUES ('pgsz', 200);
  CREATE TRIGGER inserted AFTER INSERT ON documents BEGIN
    INSERT INTO external5(rowid, title, body) VALUES (new.id, new.title, new.body);
    INSERT INTO external4(docid, title, body) SELECT id, title, body FROM documents
      WHERE id = new.id;
  END;
  CREATE TRIGGER deleted BEFORE DELETE ON documents BEGIN
    INSERT INTO external5(external5, rowid, title, body)
      VALUES ('delete', old.id, old.title, old.body);
    DELETE FROM external4 WHERE docid = old.id;
  END;)";

// The bundled SQLite has this module, and Debian's does not.
bool HasGeopolyModule() { return sqlite3_compileoption_used("ENABLE_GEOPOLY") != 0; }

std::string FormatSearchSchema() {
  // Before SQLite 3.43, only a table that stores its content supports DELETE.
  const bool has_contentless_delete = sqlite3_libversion_number() >= 3'043'000;
  return fmt::format("{} CREATE VIRTUAL TABLE contentless5 USING fts5(title{}); {}",
                     kSearchSchemaSql,
                     has_contentless_delete ? ", content = '', contentless_delete = 1" : "",
                     HasGeopolyModule() ? "CREATE VIRTUAL TABLE shapes USING geopoly(label);" : "");
}

constexpr char kInsertShapesSql[] = R"(
  INSERT INTO shapes(rowid, _shape, label) SELECT id, geopoly_regular(x, y, 2, 3), title
    FROM batch;)";

// Returns one transaction, which adds a segment to each full-text index.
std::string FormatDocumentBatch(int first_id, int last_id) {
  return fmt::format(R"(
    BEGIN;
    CREATE TEMP TABLE batch AS
      WITH RECURSIVE series(n) AS (SELECT {} UNION ALL SELECT n + 1 FROM series WHERE n < {})
      SELECT n AS id, n * 7919 % 100003 AS code, 'Title' || (n % 400) AS title,
             printf('common running w%d x%d u_%x %.*c', n * 31 % 900, n * 17 % 700,
                    n * 2654435761, 60, '.') AS body, n * n % 1009 AS x, n * n * n % 1013 AS y
      FROM series;
    INSERT INTO documents SELECT id, code, title, body FROM batch;
    INSERT INTO "own 5"(rowid, title, body, document_id) SELECT id, title, body, x * 5 FROM batch;
    INSERT INTO indexed5(rowid, title) SELECT code, title FROM batch ORDER BY code;
    INSERT INTO view5(rowid, title) SELECT id, title FROM batch;
    INSERT INTO contentless5(rowid, title) SELECT id, title FROM batch;
    INSERT INTO trigram5(rowid, title) SELECT id, title FROM batch;
    INSERT INTO own4(docid, title, body) SELECT id, title, body FROM batch;
    INSERT INTO contentless4(docid, title, language) SELECT id, title, 2 FROM batch;
    INSERT INTO own3(docid, title, body) SELECT id, title, body FROM batch;
    INSERT INTO boxes SELECT id, x, x + 3, y, y + 3, title FROM batch;
    INSERT INTO spans SELECT id, code, code + 50 FROM batch;
    {}
    DROP TABLE batch;
    COMMIT;)",
                     first_id, last_id, HasGeopolyModule() ? kInsertShapesSql : "");
}

constexpr int kDocumentCount = 6000;

TestDatabase& GetImportedSearchDatabase() {
  static TestDatabase database(FormatSearchSchema() + FormatDocumentBatch(1, kDocumentCount));
  return database;
}

// It has segments on several levels and tombstones. Its last commits are in an overlay and the log.
std::unique_ptr<TestDatabase> CreateAgedSearchDatabase() {
  constexpr int kBatchSize = 100;
  std::string sql = FormatSearchSchema();
  for (int last_id = kBatchSize; last_id < kDocumentCount; last_id += kBatchSize) {
    sql += FormatDocumentBatch(last_id - kBatchSize + 1, last_id);
  }
  auto database = std::make_unique<TestDatabase>(sql + R"(
    DELETE FROM documents WHERE id % 101 = 0; DELETE FROM boxes WHERE id % 101 = 0;
    DELETE FROM contentless5 WHERE rowid % 101 = 0;)");
  database->Commit(FormatDocumentBatch(kDocumentCount - kBatchSize + 1, kDocumentCount - 1));
  database->GetPacked().Rewrite(RewriteKind::kFlush);
  database->Commit(FormatDocumentBatch(kDocumentCount, kDocumentCount));
  return database;
}

struct RoundCase {
  const char* sql;
  int small_round_count;  // Whole trees are cheaper than a round.
  int large_round_count;  // No speculation is.
};

// clang-format off
constexpr RoundCase kRoundCases[] = {
    // FTS5 queries.
    {"SELECT count(*) FROM external5('common')", 2, 2},
    {"SELECT title FROM external5 WHERE external5 MATCH 'w123'", 2, 3},
    {"SELECT title FROM external5('w12*')", 2, 3},
    {"SELECT title FROM external5('(w5 OR X77) NOT x85')", 2, 3},
    {"SELECT title FROM external5('NEAR(running w123, 2) AND {title body}: ^common')", 2, 3},
    {"SELECT title FROM external5('common') LIMIT 5", 2, 3},
    {"SELECT title FROM external5('common') WHERE rowid BETWEEN 3000 AND 3020", 2, 3},
    {R"(SELECT body FROM "own 5"('"runs w123"') ORDER BY rowid DESC LIMIT 3)", 2, 3},
    {R"(SELECT body FROM "own 5"('x45* OR w7*'))", 2, 3},
    {R"(SELECT body FROM "own 5" WHERE rowid = 4321)", 2, 2},
    {R"(SELECT body FROM "own 5" WHERE rowid BETWEEN 100 AND 200)", 2, 2},
    {"SELECT title FROM trigram5 WHERE title LIKE '%le123%'", 2, 3},
    {"SELECT title FROM trigram5 WHERE title GLOB '[A-T]it*e123'", 2, 3},
    {"SELECT rowid FROM contentless5('title7')", 2, 2},
    {"SELECT title FROM indexed5('title7')", 2, 3},
    {"SELECT body FROM view5('title7')", 2, 3},
    // FTS5 ranking.
    {"SELECT highlight(external5, 0, '[', ']') FROM external5('w5') ORDER BY rank", 2, 3},
    {"SELECT snippet(external5, 1, '[', ']', '', 8) FROM external5('w5 OR x77') "
     "ORDER BY rank LIMIT 5", 2, 4},
    {"SELECT title FROM external5('common') ORDER BY rank LIMIT 5 OFFSET 10", 2, 4},
    {"SELECT title FROM external5('w1* OR title7') ORDER BY bm25(external5, 9.0, 1) LIMIT 5", 2, 4},
    {"SELECT title FROM external5('w1* OR title7') WHERE rank MATCH 'bm25(9.0)' "
     "ORDER BY rank LIMIT 5", 2, 4},
    // FTS5 joins.
    {"SELECT d.body FROM external5 e JOIN documents d ON d.id = e.rowid "
     "WHERE e.body MATCH 'w12*'", 2, 3},
    {"SELECT body FROM documents WHERE id IN (SELECT rowid FROM contentless5('title7'))", 2, 3},
    {"SELECT e.title FROM documents d CROSS JOIN external5 e ON e.rowid = d.id "
     "WHERE d.code < 1000 AND external5 MATCH 'w1*'", 2, 3},
    {"SELECT title FROM saved_queries JOIN external5 ON external5 MATCH query", 2, 3},
    {R"(SELECT d.body FROM "own 5"('w123') JOIN documents d ON d.id = document_id)", 2, 4},
    // FTS3 and FTS4 queries.
    {"SELECT docid FROM own4 WHERE own4 MATCH 'w123'", 2, 2},
    {"SELECT title FROM own4 WHERE own4 MATCH 'w123 OR u_9e3779b1'", 2, 3},
    {"SELECT title FROM own4 WHERE body MATCH 'x45* OR w7* OR u_1a*'", 2, 3},
    {"SELECT docid FROM own4 WHERE own4 MATCH 'common w123'", 2, 3},
    {R"(SELECT title FROM own4 WHERE own4 MATCH '"running w123" OR "running w124"')", 2, 3},
    {"SELECT title FROM own4 WHERE docid = 4321", 2, 2},
    {"SELECT title FROM own4 WHERE docid > 5900", 2, 2},
    {"SELECT snippet(own3) FROM own3 WHERE own3 MATCH 'runs NEAR/2 w123 NOT title:title7'", 2, 3},
    {"SELECT offsets(external4), matchinfo(external4, 'pcnalx') FROM external4 "
     "WHERE external4 MATCH 'common w123'", 2, 3},
    {"SELECT title FROM external4 WHERE external4 MATCH 'common' LIMIT 5", 2, 3},
    {"SELECT title FROM external4 WHERE title MATCH 'title7' OR body MATCH 'w5'", 2, 3},
    {"SELECT d.body FROM contentless4 c JOIN documents d ON d.id = c.docid "
     "WHERE c.title MATCH 'title7' AND language = 2", 2, 3},
    // Full-text writes.
    {R"(INSERT INTO "own 5" VALUES ('new', 'document', 1))", 2, 2},
    {R"(UPDATE "own 5" SET body = 'changed' WHERE rowid = 3000)", 2, 2},
    {R"(DELETE FROM "own 5" WHERE "own 5" MATCH 'w123')", 2, 3},
    {"DELETE FROM contentless5 WHERE rowid = 3000", 2, 2},
    {"INSERT INTO own4 VALUES ('new', 'document')", 2, 2},
    {"UPDATE own4 SET body = 'changed' WHERE docid = 3000", 2, 2},
    {"DELETE FROM own3 WHERE docid = 3000", 2, 2},
    {"INSERT INTO documents VALUES (NULL, -1, 'new', 'document')", 2, 2},
    {"DELETE FROM documents WHERE id = 3000", 2, 2},
    // R-trees.
    {"SELECT id FROM boxes WHERE x1 >= 400 AND x0 <= 500 AND y1 > 400 AND y0 < 500", 2, 3},
    {"SELECT label FROM boxes WHERE x0 >= 400 AND x1 <= 420", 2, 4},
    {"SELECT id FROM boxes WHERE y0 > 100 LIMIT 3", 2, 3},
    {"SELECT x0, label FROM boxes WHERE id = 4321", 2, 3},
    {"SELECT count(*) FROM boxes", 2, 3},
    {"SELECT d.title FROM spans JOIN documents d USING (id) "
     "WHERE first <= 50100 AND last >= 50000", 2, 3},
    {"SELECT b.id FROM documents d CROSS JOIN spans b "
     "WHERE d.id BETWEEN 10 AND 30 AND first <= d.code AND last >= d.code", 2, 3},
    {"SELECT label FROM shapes WHERE geopoly_overlap(_shape, "
     "'[[400,400],[500,400],[450,500],[400,400]]')", 2, 4},
    {"INSERT INTO boxes VALUES (NULL, 5, 6, 700, 701, 'new')", 2, 4},
    {"UPDATE boxes SET x0 = 5, x1 = 6, y0 = 7, y1 = 8 WHERE id = 4321", 2, 5},
    {"DELETE FROM boxes WHERE id = 4321", 2, 5},
};
// clang-format on

void ExpectRoundCounts(TestDatabase& database, const ReplayOptions& options,
                       int RoundCase::*max_round_count) {
  for (const RoundCase& test_case : kRoundCases) {
    if (!HasGeopolyModule() && std::strstr(test_case.sql, "geopoly") != nullptr) continue;
    const ReplayResult result = database.Replay({{test_case.sql}}, options);
    EXPECT_LE(result.round_count, test_case.*max_round_count) << test_case.sql << ": " << result;
  }
}

TEST(VirtualTableTest, BoundsRoundsOnSmallIndexes) {
  ExpectRoundCounts(GetImportedSearchDatabase(), {}, &RoundCase::small_round_count);
}

TEST(VirtualTableTest, BoundsRoundsOnLargeIndexes) {
  ExpectRoundCounts(GetImportedSearchDatabase(), {.costs = kSaturatedNodeCosts},
                    &RoundCase::large_round_count);
}

TEST(VirtualTableTest, BoundsRoundsOnAgedIndexes) {
  const std::unique_ptr<TestDatabase> database = CreateAgedSearchDatabase();
  ExpectRoundCounts(*database, {}, &RoundCase::small_round_count);
  ExpectRoundCounts(*database, {.costs = kSaturatedNodeCosts}, &RoundCase::large_round_count);
  database->GetPacked().Rewrite(RewriteKind::kCompaction);
  ExpectRoundCounts(*database, {.costs = kSaturatedNodeCosts}, &RoundCase::large_round_count);
}

TEST(VirtualTableTest, BoundsRoundsOfModulesThatAreNotPlanned) {
  for (const char* sql : {"SELECT * FROM terms5", "SELECT * FROM terms4 WHERE term > 'w'",
                          "SELECT count(*) FROM dbstat", "SELECT rtreecheck('boxes')",
                          "INSERT INTO external5(external5) VALUES ('rebuild')",
                          "INSERT INTO own4(own4) VALUES ('integrity-check')"}) {
    const ReplayResult result = GetImportedSearchDatabase().Replay({{sql}}, {});
    EXPECT_GT(result.read_page_count, 100U) << sql;
    EXPECT_LE(result.round_count, 3) << sql << ": " << result;
  }
}

TEST(VirtualTableTest, BoundsRoundsInUtf16) {
  TestDatabase database("PRAGMA encoding = UTF16le;" +
                        (FormatSearchSchema() + FormatDocumentBatch(1, kDocumentCount)));
  ExpectRoundCounts(database, {.costs = kSaturatedNodeCosts}, &RoundCase::large_round_count);
}

class SegmentMergeTest : public testing::TestWithParam<const char*> {};

// Both modules merge a level of 16 segments, and FTS5 also merges after each 64 leaves.
TEST_P(SegmentMergeTest, TakesTwoRounds) {
  const auto format_insert = [](int row_number) {
    return fmt::format(
        "INSERT INTO search VALUES (replace('{}', '_', ' w{}'));",
        "_alpha_bravo_charlie_delta_echo_foxtrot_golf_hotel_india_juliett_kilo_lima_mike_november",
        row_number * 7919 % 1009);
  };
  std::string sql = fmt::format(
      "PRAGMA page_size = 512; PRAGMA journal_mode = MEMORY;"
      "CREATE VIRTUAL TABLE search USING {}(body);",
      GetParam());
  for (int row_number = 0; row_number < 500; ++row_number) sql += format_insert(row_number);
  TestDatabase database(sql);
  size_t max_read_page_count = 0;
  for (int row_number = 500; row_number < 580; ++row_number) {
    const ReplayResult result = database.Replay({{format_insert(row_number)}});
    EXPECT_LE(result.round_count, 2) << row_number << ": " << result;
    max_read_page_count = std::max(max_read_page_count, result.read_page_count);
    database.Commit(format_insert(row_number));
    database.GetPacked().Rewrite(RewriteKind::kFlush);
  }
  EXPECT_GT(max_read_page_count, 20U);
}

INSTANTIATE_TEST_SUITE_P(Modules, SegmentMergeTest, testing::Values("fts4", "fts5"));

// Each statement leaves valid B-trees whose rows are malformed. The last makes an R-tree a cycle.
TEST(VirtualTableTest, PlansOverMalformedShadowTables) {
  TestDatabase database(FormatSearchSchema() + FormatDocumentBatch(1, 1500));
  database.Commit(R"(
    UPDATE external5_data SET block = x'00000000ff7f7fff7f017fffffff7fffffff7f0001ffffffff7f'
      WHERE id = 10;
    UPDATE "own 5_idx" SET pgno = -pgno * 1000000000000;
    INSERT INTO "own 5_config" VALUES ('automerge', 9223372036854775807), ('crisismerge', -1);
    UPDATE own4_segdir SET root = x'7f01ffffffffffffffffff01', end_block = 9223372036854775807;
    UPDATE external4_segdir SET level = -9223372036854775808;
    UPDATE own3_segments SET block = x'0501017a7f7f';
    UPDATE spans_node SET data = x'00' WHERE nodeno > 1;)");
  std::string node_hex = "0028ffff";
  for (int cell_index = 0; cell_index < 18; ++cell_index) {
    node_hex += "0000000000000001ff0000007f000000ff0000007f000000";
  }
  database.Commit(fmt::format("UPDATE boxes_node SET data = x'{}' WHERE nodeno = 1", node_hex));
  PackedDatabase& packed = database.GetPacked();
  const auto fleet_state = FleetState::Create(packed.GetScheduler());
  const std::shared_ptr<Snapshot> snapshot = packed.LoadColdSnapshot();
  for (const RoundCase& test_case : kRoundCases) {
    const BoundStatement statements[] = {{test_case.sql}};
    Prefetcher::Create(packed.GetScheduler(), *fleet_state, {})
        ->LoadStatementPages(snapshot, statements, {});
  }
  EXPECT_TRUE(ReadAllPages(snapshot) == ReadAllPages(packed.GetSnapshot()));
}

}  // namespace
}  // namespace coldpage
