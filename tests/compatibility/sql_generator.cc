#include "tests/compatibility/sql_generator.h"

namespace coldpage {
namespace {

constexpr const char* kTableDefinition =
    "(id $id_type PRIMARY KEY, a $type $reference, b $type $constraint, c $type) $table_option";
constexpr const char* kIndexTemplate =
    "CREATE INDEX i$digit ON $table($index_term, $column) $index_filter";
constexpr const char* kBulkRows =
    "(id, a, b, c) WITH RECURSIVE n(i) AS (SELECT $key UNION ALL SELECT i + 1 FROM n "
    "LIMIT $row_count) SELECT i, i * 7919 % 50, $bulk_value, $bulk_value FROM n";

}  // namespace

std::string SqlGenerator::DrawBytes(size_t size) {
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(generator_());
  return bytes;
}

std::string SqlGenerator::DrawText(int word_count) {
  std::string text;
  for (int index = 0; index < word_count; ++index) {
    if (index > 0) text += ' ';
    text += DrawChoice({"alpha", "Alpha", "beta", "gamma", "żółć", "東京", "🙂", "it's", ""});
    if (DrawNumber(3) == 0) text += std::to_string(DrawNumber(20));
  }
  return text;
}

SqlValue SqlGenerator::DrawValue() {
  switch (DrawNumber(16)) {
    case 0:
      return {};
    case 1:
      return static_cast<int64_t>(generator_());
    case 2:
      return DrawNumber(2) == 0 ? INT64_MIN : INT64_MAX;
    case 3:
      return DrawKey() / 2.0;
    case 4:
      return std::to_string(DrawKey());
    case 5:
    case 6:
      return DrawText(1 + DrawNumber(2));
    case 7:
      return DrawText(DrawNumber(1500));
    case 8:
      return Blob{DrawBytes(DrawNumber(20))};
    case 9:
      return Blob{DrawBytes(DrawNumber(DrawNumber(20) == 0 ? 400'000 : 9000))};
    default:
      return DrawKey();
  }
}

std::string SqlGenerator::DrawPlaceholder(std::string_view name, std::vector<SqlValue>& arguments) {
  const auto bind = [&](auto value) {
    arguments.emplace_back(std::move(value));
    return fmt::format("?{}", arguments.size());
  };
  if (name == "value") return bind(DrawValue());
  if (name == "text") return bind(DrawText(DrawNumber(200)));
  if (name == "bytes") return bind(Blob{DrawBytes(20'000)});
  if (name == "key") return DrawNumber(2) == 0 ? bind(DrawKey()) : std::to_string(DrawKey());
  if (name == "table") return DrawTable();
  if (name == "digit") return std::to_string(DrawNumber(8));
  if (name == "column") return DrawChoice({"id", "a", "a", "b", "c"});
  if (name == "row_count") return DrawChoice({"3", "40", "300", "2000"});
  if (name == "type") return DrawChoice({"", "INTEGER", "TEXT", "REAL", "TEXT COLLATE NOCASE"});
  if (name == "id_type") return DrawChoice({"INTEGER", "INTEGER", "INTEGER", "TEXT", "INT"});
  if (name == "table_option") return DrawChoice({"", "", "WITHOUT ROWID"});
  if (name == "constraint") return DrawChoice({"", "", "", "UNIQUE", "NOT NULL DEFAULT 7"});
  if (name == "reference") return DrawChoice({"", "REFERENCES $table ON DELETE $action"});
  if (name == "action") {
    return DrawChoice({"CASCADE", "SET NULL", "NO ACTION DEFERRABLE INITIALLY DEFERRED"});
  }
  if (name == "index_term") {
    return DrawChoice({"a", "a DESC", "b", "b COLLATE NOCASE", "c COLLATE RTRIM", "length(c)"});
  }
  if (name == "index_filter") return DrawChoice({"", "", "WHERE a > 20"});
  if (name == "conflict")
    return DrawChoice({"", "OR REPLACE", "OR IGNORE", "OR IGNORE", "OR FAIL"});
  if (name == "direction") return DrawChoice({"ASC", "DESC"});
  if (name == "operator") return DrawChoice({"=", "=", "IS", "<", ">=", "!="});
  if (name == "bulk_value") {
    return DrawChoice({"i * 31 % 3000", "printf('Key %08x', i * 2654435761 % 4294967296)",
                       "substr($bytes, i * 7 % 9000, i % 300)", "printf('%.*c', i % 1500, 'x')",
                       "iif(i % 50, i / 4.0, zeroblob(9000))"});
  }
  COLDPAGE_CHECK(name == "filter");
  return DrawChoice({"x.id = $key", "x.id = $value", "x.id % 7 = $digit", "x.a = $key",
                     "x.id BETWEEN $key AND $key", "x.$column $operator $value",
                     "x.$column IN ($key, $key, $value)", "x.b LIKE 'key $digit%'",
                     "(x.a, x.b) > ($key, $value)", "(x.a = $key OR x.id = $key)",
                     "x.a IN (SELECT id FROM $table WHERE a = $key)", "length(x.c) = $key"});
}

BoundStatement SqlGenerator::ExpandTemplate(std::string_view sql_template) {
  BoundStatement statement{std::string(sql_template)};
  std::string& sql = statement.sql;
  for (size_t start = 0; (start = sql.find('$', start)) != std::string::npos;) {
    const size_t end =
        std::min(sql.find_first_not_of("abcdefghijklmnopqrstuvwxyz_", start + 1), sql.size());
    sql.replace(start, end - start,
                DrawPlaceholder(sql.substr(start + 1, end - start - 1), statement.arguments));
  }
  return statement;
}

std::vector<BoundStatement> SqlGenerator::GenerateSetup() {
  std::vector<BoundStatement> statements;
  for (int index = 0; index < kTableCount; ++index) {
    statements.push_back(
        ExpandTemplate(fmt::format("CREATE TABLE t{}{}", index, kTableDefinition)));
    statements.push_back(ExpandTemplate(kIndexTemplate));
    statements.push_back(ExpandTemplate(fmt::format("REPLACE INTO t{}{}", index, kBulkRows)));
  }
  statements.push_back({"CREATE TABLE audit(id INTEGER PRIMARY KEY AUTOINCREMENT, a)"});
  statements.push_back({"CREATE TABLE files(id INTEGER PRIMARY KEY, body BLOB)"});
  statements.push_back({"CREATE VIRTUAL TABLE documents USING fts5(body, prefix=2)"});
  statements.push_back({"CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)"});
  return statements;
}

// NOLINTBEGIN(bugprone-suspicious-missing-comma): long statements span lines.
BoundStatement SqlGenerator::GenerateSchemaChange() {
  const std::string create_table = std::string("CREATE TABLE $table") + kTableDefinition;
  return ExpandTemplate(DrawChoice({
      create_table,
      create_table,
      create_table,
      create_table,
      kIndexTemplate,
      kIndexTemplate,
      "DROP TABLE $table",
      "DROP INDEX i$digit",
      "CREATE UNIQUE INDEX i$digit ON $table(b, id DESC)",
      "ALTER TABLE $table ADD COLUMN d$digit DEFAULT 'added'",
      "ALTER TABLE $table ADD COLUMN d$digit AS (a + 1)",
      "ALTER TABLE $table DROP COLUMN d$digit",
      "ALTER TABLE $table RENAME TO $table",
      "CREATE VIEW v$digit AS SELECT x.id, y.a FROM $table x JOIN $table y ON y.id = x.a",
      "DROP VIEW v$digit",
      "CREATE TRIGGER g$digit AFTER UPDATE ON $table BEGIN INSERT INTO audit(a) VALUES (new.a); "
      "END",
      "CREATE TRIGGER g$digit AFTER DELETE ON $table BEGIN DELETE FROM audit WHERE id = old.id; "
      "END",
      "CREATE TRIGGER g$digit AFTER INSERT ON $table WHEN new.id % 997 = $digit "
      "BEGIN SELECT raise(ROLLBACK, 'refused'); END",
      "DROP TRIGGER g$digit",
      "CREATE TEMP TABLE copy$digit AS SELECT * FROM $table",
      "REINDEX",
      "ANALYZE",
  }));
}

BoundStatement SqlGenerator::GenerateWrite() {
  return ExpandTemplate(DrawChoice({
      "INSERT $conflict INTO $table(id, a, b, c) VALUES ($key, $key, $value, $value)",
      "INSERT INTO $table(id, a, b, c) VALUES ($key, $value, $value, $value) "
      "ON CONFLICT(id) DO UPDATE SET c = excluded.c RETURNING id, a",
      std::string("INSERT $conflict INTO $table") + kBulkRows,
      std::string("INSERT $conflict INTO $table") + kBulkRows,
      "REPLACE INTO $table(id, a, b, c) SELECT id, a, b, c FROM $table x WHERE $filter ORDER BY id",
      "UPDATE $table SET c = $value WHERE id = $key",
      "UPDATE $table AS x SET a = $key, c = substr(c, 2) WHERE $filter",
      "UPDATE $conflict $table SET id = $key, b = $value WHERE id = $key",
      "UPDATE $table AS x SET a = a WHERE $filter",
      "DELETE FROM $table AS x WHERE $filter",
      "DELETE FROM $table WHERE id = $key RETURNING *",
      "REPLACE INTO files VALUES ($digit, zeroblob($key * 100))",
      "REPLACE INTO documents(rowid, body) VALUES ($key, $text)",
      "REPLACE INTO documents(rowid, body) SELECT id + 0, 'beta row ' || id FROM $table x "
      "WHERE $filter ORDER BY id",
      "DELETE FROM documents WHERE rowid % 7 = $digit",
      "INSERT INTO documents(documents) VALUES ('optimize')",
      "REPLACE INTO boxes VALUES ($key, $digit, 10 + $key)",
  }));
}

BoundStatement SqlGenerator::GenerateQuery() {
  return ExpandTemplate(DrawChoice({
      "SELECT * FROM $table x WHERE $filter",
      "SELECT * FROM $table x WHERE $filter AND $filter",
      "SELECT * FROM $table x WHERE $filter ORDER BY $column $direction, id LIMIT 5 OFFSET $digit",
      "SELECT x.id, y.b, z.c FROM $table x JOIN $table y ON y.id = x.a "
      "LEFT JOIN $table z ON z.id = y.$column WHERE $filter",
      "SELECT count(*) FROM $table x JOIN $table y ON y.a = x.id WHERE $filter",
      "SELECT count(*) FROM $table x FULL JOIN (SELECT id FROM $table ORDER BY id LIMIT 20) USING "
      "(id)",
      "SELECT count(*), sum(length(c)) FROM $table x WHERE $filter GROUP BY a HAVING count(*) > 1",
      "SELECT min(id), (SELECT max(id) FROM $table), (SELECT count(*) FROM $table) FROM $table",
      "SELECT id FROM $table x WHERE $filter AND NOT EXISTS (SELECT 1 FROM $table WHERE id = x.a)",
      "SELECT id FROM $table x WHERE $filter EXCEPT SELECT id FROM $table x WHERE $filter",
      "SELECT id, rank() OVER (PARTITION BY a ORDER BY id) FROM $table x WHERE $filter",
      "WITH RECURSIVE r(id) AS (SELECT $key UNION SELECT a FROM $table JOIN r USING (id)) "
      "SELECT count(*) FROM r",
      "SELECT * FROM $table WHERE id IN (SELECT value FROM json_each(json_array($key, $key)))",
      "SELECT * FROM v$digit WHERE id = $key",
      "SELECT rowid, snippet(documents, 0, '[', ']', '', 3) FROM documents('alpha OR gam*')",
      "SELECT rowid FROM documents('beta') ORDER BY rank, rowid LIMIT 3",
      "SELECT * FROM boxes WHERE high > $key",
      "SELECT * FROM files WHERE id = $digit",
  }));
}
// NOLINTEND(bugprone-suspicious-missing-comma)

BoundStatement SqlGenerator::GenerateTransactionControl() {
  return {DrawChoice({"BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE", "COMMIT", "COMMIT", "COMMIT",
                      "COMMIT", "ROLLBACK", "ROLLBACK", "SAVEPOINT s1", "SAVEPOINT s2",
                      "ROLLBACK TO s1", "ROLLBACK TO s2", "RELEASE s1", "RELEASE s2"})};
}

BoundStatement SqlGenerator::GeneratePragma() {
  return ExpandTemplate("PRAGMA " + DrawChoice({"cache_size = 5",
                                                "cache_size = 5",
                                                "cache_size = 2000",
                                                "cache_spill = $digit",
                                                "foreign_keys = ON",
                                                "foreign_keys = OFF",
                                                "synchronous = OFF",
                                                "synchronous = EXTRA",
                                                "secure_delete = ON",
                                                "secure_delete = OFF",
                                                "temp_store = $digit",
                                                "user_version = $digit",
                                                "application_id = $digit",
                                                "incremental_vacuum",
                                                "incremental_vacuum($digit)",
                                                "auto_vacuum = FULL",
                                                "auto_vacuum = INCREMENTAL",
                                                "auto_vacuum = NONE",
                                                "max_page_count = 500",
                                                "max_page_count = 1000000",
                                                "max_page_count = 1000000",
                                                "shrink_memory",
                                                "page_count",
                                                "freelist_count",
                                                "quick_check",
                                                "foreign_key_check"}));
}

}  // namespace coldpage
