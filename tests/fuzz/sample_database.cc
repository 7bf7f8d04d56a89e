#include "tests/fuzz/sample_database.h"

#include "format/keys.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_page_source.h"
#include "tests/support/test_files.h"

namespace coldpage::fuzz {

std::string ChangeSampleFile(const std::string& file, const std::string& sql) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("sample.db");
  WriteTestFile(path, file);
  RunSqlOnFile(path, "PRAGMA synchronous = OFF;" + sql);
  return ReadTestFile(path);
}

std::string CreateSampleFile(int row_count, const std::string& settings) {
  return ChangeSampleFile("", fmt::format(R"(
      PRAGMA page_size = {}; {}
      CREATE TABLE a(id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE, body);
      CREATE TABLE b(key TEXT PRIMARY KEY, a_id REFERENCES a, price REAL) WITHOUT ROWID;
      CREATE INDEX a_name ON a(name DESC);
      CREATE INDEX b_a_id ON b(a_id, price);
      CREATE VIRTUAL TABLE f USING fts5(body);
      CREATE VIRTUAL TABLE g USING fts4(name, content=a, matchinfo=fts3);
      CREATE VIRTUAL TABLE r USING rtree(id, low, high);
      WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {})
        INSERT INTO a SELECT i * 2, printf('name %020x', i * 7919), zeroblob((i % 40 = 9) * 1200)
        FROM n;
      INSERT INTO b SELECT name, id * 6 % 700, id / 4.0 FROM a;
      INSERT INTO f SELECT name FROM a;
      INSERT INTO g(g) VALUES ('rebuild');
      INSERT INTO r SELECT id, id % 97, id % 97 + 2 FROM a;
      CREATE TABLE j AS SELECT json_object('b', json_object('key', name), 'c', json_array(id)) AS doc
        FROM a;
      DELETE FROM a WHERE id = 98;)",
                                          kSamplePageSize, settings, row_count));
}

std::vector<BoundStatement> ListSampleStatements() {
  return {
      {"SELECT * FROM b JOIN a ON a.id = b.a_id WHERE b.key > ? LIMIT 20", {"name 0"}},
      {"SELECT body FROM a WHERE name IN (SELECT key FROM b WHERE a_id BETWEEN 10 AND 60)"},
      {"SELECT max(price), count(*) FROM a LEFT JOIN b ON a_id = id GROUP BY id % 3 ORDER BY 1"},
      {"WITH RECURSIVE r(i) AS (SELECT 18 UNION SELECT a_id FROM r, a, b WHERE id = i AND "
       "key = name) SELECT * FROM r"},
      {"SELECT rowid FROM f('name OR 0000*') ORDER BY rank LIMIT 3"},
      {"SELECT offsets(g) FROM g WHERE g MATCH '00000000000000001* OR name' LIMIT 3"},
      {"SELECT name FROM r JOIN a USING (id) WHERE low <= 9 AND high >= 9"},
      {"INSERT INTO f VALUES ('x'); DELETE FROM g WHERE docid = 4; REPLACE INTO r VALUES (4, 1, "
       "2)"},
      {"SELECT price FROM j CROSS JOIN b ON key = doc ->> '$.b.key' LIMIT 5"},
      {"UPDATE a SET name = substr(name, 2) WHERE id = abs(?)", {int64_t{18}}},
      {"INSERT INTO b VALUES ('name 1', 4, 0.5) ON CONFLICT DO UPDATE SET price = price + 1"},
      {"DELETE FROM b WHERE a_id < 30 AND key LIKE 'name%'"}};
}

PackedDatabase& GetSampleDatabase() {
  static PackedDatabase* const database = [] {
    auto* packed = new PackedDatabase({}, 1);
    std::string file = CreateSampleFile(1200, "PRAGMA auto_vacuum = FULL;");
    MemoryPageSource pages(file);
    packed->ImportPages(pages);
    for (int index = 1; index <= 4; ++index) {
      std::string changed = ChangeSampleFile(
          file, fmt::format("REPLACE INTO a VALUES ({0} * 151, 'new {0}', zeroblob({0} * 300));"
                            "DELETE FROM b WHERE a_id = {0} * 12",
                            index));
      auto changes = MemoryPageChanges::CompareFiles(file, changed, kSamplePageSize);
      packed->Commit(changes);
      if (index == 2) packed->Rewrite(RewriteKind::kFlush);
      file = std::move(changed);
    }
    return packed;
  }();
  return *database;
}

Inputs ListSampleSegments() {
  PackedDatabase& database = GetSampleDatabase();
  const auto& objects = database.GetContent().objects();
  Inputs segments;
  for (const SegmentRef& segment : ListSegments(database.GetContent())) {
    const auto object = std::ranges::find(objects, segment.object_identity(), &ObjectRef::identity);
    const Bytes bytes = database.GetStore()
                            .GetObject(GetObjectKey(database.GetName(), object->name()))
                            .value_or(Bytes());
    segments.emplace_back(bytes.view().substr(segment.offset(), segment.length()));
  }
  return segments;
}

void RunInterpreter(PackedDatabase& database, std::span<const BoundStatement> statements) {
  const std::shared_ptr<FleetState> fleet_state = FleetState::Create(database.GetScheduler());
  const auto prefetcher = Prefetcher::Create(database.GetScheduler(), *fleet_state, {});
  // The writer's snapshot has resident leaves, and the cold one has only their summaries.
  for (const auto& snapshot : {database.LoadColdSnapshot(), database.GetSnapshot()}) {
    prefetcher->PrefetchStatements(snapshot, statements, {});
    if (snapshot->GetPageCount() > 0) {
      prefetcher->HandleMiss(snapshot, snapshot->GetPageCount(), statements, {});
    }
    prefetcher->Reset();
  }
}

}  // namespace coldpage::fuzz
