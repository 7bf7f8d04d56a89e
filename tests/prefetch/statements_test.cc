// One case for each kind of statement. Each must name all of its pages after round 1.

#include <gtest/gtest.h>

#include "tests/prefetch/shop_database.h"

namespace coldpage {
namespace {

struct StatementCase {
  std::string name;
  std::string sql;
  std::vector<SqlValue> arguments = {};
  double min_precision = 0.9;
  int max_round_count = 2;
};

void PrintTo(const StatementCase& test_case, std::ostream* stream) { *stream << test_case.sql; }

class StatementTest : public testing::TestWithParam<StatementCase> {};

TEST_P(StatementTest, PredictsItsPages) {
  const ReplayResult result = GetShopDatabase().Replay({{GetParam().sql, GetParam().arguments}});
  EXPECT_GT(result.read_page_count, 0U);
  EXPECT_LE(result.round_count, GetParam().max_round_count) << result;
  EXPECT_GE(result.GetPrecision(), GetParam().min_precision) << result;
}

std::string GetCaseName(const testing::TestParamInfo<StatementCase>& info) {
  return info.param.name;
}

const StatementCase kKeyCases[] = {
    {"Rowid", "SELECT * FROM orders WHERE id = ?", {int64_t{777}}},
    {"RowidAsFloat", "SELECT * FROM orders WHERE id = ?", {777.0}},
    {"RowidAsText", "SELECT * FROM orders WHERE id = ?", {" 777 "}},
    {"RowidRange", "SELECT memo FROM orders WHERE id BETWEEN 500.5 AND 700"},
    {"RowidRangeBackward",
     "SELECT memo FROM orders WHERE id < 9000 ORDER BY id DESC LIMIT ?",
     {40.0}},
    {"TextAffinity", "SELECT memo FROM orders WHERE customer_id = ?", {"42"}},
    {"Arithmetic",
     "SELECT memo FROM orders WHERE id = (? * 3 - 4) / 2 % 5000 + (1 << 10 | ~-4)",
     {int64_t{901}}},
    {"CastAndConcat",
     "SELECT name FROM products WHERE code = 'P0' || CAST(? AS INTEGER)",
     {1500.7}},
    {"TextKey", "SELECT * FROM customers WHERE email = 'user02000@example.com'"},
    {"BlobLiteral", "SELECT memo FROM orders WHERE token = x'4100303030303236'"},
    {"NocasePrefix",
     "SELECT * FROM customers WHERE name LIKE ? ORDER BY name COLLATE NOCASE LIMIT 20",
     {"B2%"},
     0.8},
    {"ExpressionIndex",
     "SELECT * FROM customers WHERE upper(email) = upper(trim(?))",
     {" user01234@example.com"}},
    {"VariadicFunction",
     "SELECT * FROM customers WHERE email = printf('user%05d@%s', ? + 1, ?)",
     {int64_t{99}, "example.com"}},
    {"DateFunction",
     "SELECT memo FROM orders WHERE created_at > unixepoch(?, '+1 day') "
     "ORDER BY created_at LIMIT 30",
     {"2023-12-20"}},
    {"PartialIndex",
     "SELECT body FROM orders INDEXED BY orders_open "
     "WHERE customer_id BETWEEN 100 AND 130 AND status = 'open'"},
    {"DescendingIndex",
     "SELECT memo FROM orders WHERE customer_id = 99 AND created_at < 1705000000 "
     "ORDER BY created_at DESC LIMIT 2",
     {},
     0.5},
    {"WithoutRowid", "SELECT * FROM products WHERE code >= 'P01000' LIMIT 100", {}, 0.8},
    {"SkipScan", "SELECT memo FROM items INDEXED BY items_quantity WHERE order_id = 4442"},
    {"OverflowRead", "SELECT body FROM orders WHERE id IN (100, 5000)"},
    {"OverflowNotRead", "SELECT memo, typeof(body) FROM orders WHERE id IN (100, 5000)"},
    {"AddedColumn",
     "SELECT c.name FROM items i JOIN customers c ON c.id = i.buyer_id WHERE i.id = 5"},
    {"JsonList",
     "SELECT memo FROM orders WHERE id IN (SELECT value FROM json_each(?))",
     {"[5, 900, 7001, 11999]"}},
};

const StatementCase kQueryCases[] = {
    {"Join",
     "SELECT c.name, r.name, o.memo, i.memo, p.name FROM customers c "
     "JOIN regions r ON r.id = c.region_id JOIN orders o ON o.customer_id = c.id "
     "JOIN items i ON i.order_id = o.id JOIN products p ON p.code = i.code WHERE c.id = 77"},
    {"View",
     "SELECT * FROM order_cards WHERE created_at < 1704000000 ORDER BY created_at DESC LIMIT 25"},
    {"Offset", "SELECT memo FROM orders ORDER BY created_at LIMIT 10 OFFSET 600"},
    {"InList", "SELECT memo FROM orders WHERE customer_id IN (7, 1900, 3000)"},
    {"InSubquery",
     "SELECT memo FROM items WHERE order_id IN (SELECT id FROM orders WHERE customer_id = 8)"},
    {"RowValue",
     "SELECT memo FROM orders WHERE (customer_id, created_at) > (3000, 1703000000) "
     "ORDER BY customer_id LIMIT 10",
     {},
     0.6},
    {"Or",
     "SELECT memo FROM orders WHERE customer_id = 5 OR created_at BETWEEN 1700060000 AND "
     "1700066000"},
    {"ScalarSubquery",
     "SELECT name FROM customers WHERE id = (SELECT customer_id FROM orders WHERE id = 9)"},
    {"MaxAsKey",
     "SELECT memo FROM items WHERE order_id = (SELECT max(id) FROM orders WHERE customer_id = 9)"},
    {"Coroutine",
     "SELECT c.name FROM (SELECT customer_id FROM orders ORDER BY created_at LIMIT 20) o "
     "JOIN customers c ON c.id = o.customer_id"},
    {"Exists",
     "SELECT name FROM customers c WHERE id > 3480 AND EXISTS "
     "(SELECT 1 FROM orders WHERE customer_id = c.id) LIMIT 10",
     {},
     0.35},
    {"NotExistsWithUnknownFilter",
     "SELECT (SELECT name FROM customers WHERE id = o.customer_id) FROM orders o "
     "WHERE id BETWEEN 50 AND 70 AND NOT EXISTS (SELECT 1 FROM items WHERE order_id = o.id AND "
     "memo < '0')"},
    {"AntiJoin",
     "SELECT c.name FROM orders o LEFT JOIN items i ON i.order_id = o.id AND i.memo = 'x' "
     "CROSS JOIN customers c ON c.id = o.customer_id WHERE o.id BETWEEN 50 AND 70 AND i.id IS "
     "NULL"},
    {"Case",
     "SELECT CASE WHEN memo = 'memo 3' THEN (SELECT name FROM customers WHERE id = customer_id) "
     "ELSE (SELECT max(memo) FROM items WHERE order_id = o.id) END FROM orders o WHERE id BETWEEN "
     "1 AND 30",
     {},
     0.5},
    {"OrFilter",
     "SELECT c.name FROM orders o CROSS JOIN customers c ON c.id = o.customer_id "
     "WHERE o.id BETWEEN 1 AND 40 AND (o.memo > 'a' OR o.id < 0)"},
    {"UnknownFilterUnderLimit",
     "SELECT id FROM orders WHERE memo < 'memo 5' ORDER BY created_at LIMIT 20",
     {},
     0.4},
    {"SelectiveFilterUnderLimit",
     "SELECT id FROM orders WHERE memo = 'memo 5' ORDER BY created_at LIMIT 20",
     {},
     0.25,
     3},
    {"FilterThatNoRowPasses",
     "SELECT id FROM orders WHERE memo = '' ORDER BY id DESC LIMIT 20",
     {},
     0.9,
     4},
    {"TopNWithUnknownKey",
     "SELECT c.name FROM orders o JOIN customers c ON c.id = o.customer_id "
     "WHERE o.created_at < 1700030000 ORDER BY o.memo LIMIT 5",
     {},
     0.8},
    {"JoinAfterTopN",
     "SELECT c.name FROM (SELECT customer_id FROM orders WHERE id BETWEEN 1 AND 30 "
     "ORDER BY memo LIMIT 5) o CROSS JOIN customers c ON c.id = o.customer_id",
     {},
     0.2},
    {"JoinAfterMaterializedTopN",
     "WITH top AS MATERIALIZED (SELECT customer_id, count(*) FROM orders WHERE id < 200 GROUP BY 1 "
     "ORDER BY 2 DESC, 1 LIMIT 5) SELECT name FROM top CROSS JOIN customers ON id = customer_id"},
    {"GroupBy",
     "SELECT customer_id, max(memo) FROM orders WHERE customer_id > 2000 GROUP BY 1 LIMIT 10"},
    {"GroupByUnknownKey", "SELECT memo, count(*) FROM orders WHERE customer_id < 30 GROUP BY memo"},
    {"Distinct", "SELECT DISTINCT memo FROM orders WHERE customer_id < 30"},
    {"Window",
     "SELECT (SELECT name FROM customers WHERE id = customer_id), sum(id) OVER "
     "(PARTITION BY customer_id ORDER BY id ROWS 1 PRECEDING) FROM orders "
     "INDEXED BY orders_time WHERE created_at < 1700020000"},
    {"Compound",
     "SELECT id, memo FROM orders WHERE customer_id = 4 UNION SELECT id, memo FROM items "
     "WHERE order_id = 4442 EXCEPT SELECT id, name FROM customers WHERE id = 7 ORDER BY 1"},
    {"AutomaticIndex",
     "SELECT o.memo FROM orders o JOIN (SELECT id, name FROM customers WHERE id < 300 LIMIT 200) c "
     "ON c.name = o.memo WHERE o.id < 400"},
    {"RightJoin",
     "SELECT c.name, r.name FROM (SELECT * FROM customers WHERE id < 50) c "
     "RIGHT JOIN regions r ON r.id = c.region_id"},
    {"MinMax", "SELECT (SELECT min(created_at) FROM orders), (SELECT max(id) FROM items)"},
    {"Count", "SELECT count(*) FROM orders"},
    {"FullScan", "SELECT sum(length(body)) FROM orders"},
    {"Ancestors",
     "WITH RECURSIVE chain(id) AS (SELECT 3999 UNION ALL SELECT referrer_id FROM customers "
     "JOIN chain USING (id)) SELECT name FROM chain JOIN customers USING (id)"},
    {"Descendants",
     "WITH RECURSIVE tree(id, name) AS (SELECT 100, '' UNION SELECT c.id, c.name FROM tree "
     "JOIN customers c ON c.referrer_id = tree.id ORDER BY 1 DESC) SELECT * FROM tree"},
    {"ApplicationFunction",
     "SELECT app_identity(memo) FROM orders WHERE customer_id = 5 "
     "ORDER BY memo COLLATE APP_ORDER"},
    {"SeveralStatements",
     "BEGIN; SELECT * FROM orders WHERE id = 1;; SELECT * FROM items WHERE id = 9000; END"},
};

// The forms that query builders and object-relational mappers generate.
const StatementCase kGeneratedSqlCases[] = {
    {"KeysetWithOr",
     "SELECT memo FROM orders WHERE created_at > ?1 OR (created_at = ?1 AND id > ?2) "
     "ORDER BY created_at, id LIMIT 20",
     {int64_t{1703000000}, int64_t{5}},
     0.5},
    {"CursorWithUnknownBound",
     "SELECT i.memo FROM orders o JOIN items i ON i.order_id = o.id WHERE o.customer_id = 99 "
     "AND o.created_at <= (SELECT length(body) + 1705000000 FROM orders WHERE id = 7) "
     "ORDER BY o.created_at DESC LIMIT 20",
     {},
     0.4},
    {"OptionalFilter",
     "SELECT memo FROM orders WHERE customer_id = ?1 AND (?2 IS NULL OR status = ?2)",
     {int64_t{40}, SqlValue()}},
    {"NoLimit", "SELECT memo FROM orders WHERE customer_id = 40 LIMIT -1 OFFSET 1", {}, 0.6},
    {"LimitAsText",
     "SELECT memo FROM orders ORDER BY created_at DESC LIMIT ? OFFSET ?",
     {"10", "20"}},
    {"NullsLast", "SELECT name FROM customers ORDER BY referrer_id NULLS LAST LIMIT 10"},
    {"IsNull", "SELECT name FROM customers WHERE referrer_id IS NULL"},
    {"NestedJson",
     "SELECT name, (SELECT json_group_array(json_array(memo, (SELECT json_group_array(memo) "
     "FROM items WHERE order_id = o.id))) FROM (SELECT * FROM orders WHERE customer_id = c.id "
     "ORDER BY created_at DESC LIMIT 2) o) FROM customers c WHERE id IN (3, 999)",
     {},
     0.6},
    {"RowNumber",
     "SELECT memo FROM (SELECT *, row_number() OVER (PARTITION BY customer_id ORDER BY "
     "created_at DESC) AS position FROM orders WHERE customer_id IN (3, 999)) WHERE position <= 2"},
    {"CountOverPage",
     "SELECT memo, count(*) OVER () FROM orders WHERE customer_id BETWEEN 5 AND 9 LIMIT 3"},
    {"DistinctIdsThenJoin",
     "SELECT o.memo, i.memo FROM orders o LEFT JOIN items i ON i.order_id = o.id WHERE o.id IN "
     "(SELECT DISTINCT id FROM orders ORDER BY created_at DESC LIMIT 10)"},
    {"RelationCount",
     "SELECT c.name, n.total FROM customers c LEFT JOIN (SELECT customer_id, count(*) AS total "
     "FROM orders GROUP BY 1) n ON n.customer_id = c.id WHERE c.id < 10"},
    {"Having",
     "SELECT c.name FROM customers c JOIN orders o ON o.customer_id = c.id WHERE c.id < 200 "
     "GROUP BY c.id HAVING count(*) > 3 LIMIT 5",
     {},
     0.3},
    {"ValuesJoin",
     "WITH ids(id) AS (VALUES (5), (700), (9000)) SELECT memo FROM ids JOIN orders USING (id)"},
    {"RowValueIn",
     "SELECT memo FROM items WHERE (quantity, order_id) IN (VALUES (1, 4442), (2, 8883))",
     {},
     0.5},
    {"MaterializedTwice",
     "WITH recent AS MATERIALIZED (SELECT id, customer_id FROM orders ORDER BY created_at LIMIT 5) "
     "SELECT name FROM recent JOIN customers c ON c.id = customer_id UNION ALL "
     "SELECT memo FROM recent JOIN items ON order_id = recent.id"},
    {"CoalescedKey",
     "SELECT r.name FROM customers c JOIN customers r ON r.id = coalesce(c.referrer_id, 3000) "
     "WHERE c.id IN (1, 2500)"},
    {"JsonObjects",
     "SELECT memo FROM json_each(?) j JOIN orders o ON o.id = j.value ->> 'id'",
     {R"([{"id": 5}, {"id": 8000}])"}},
    {"Glob", "SELECT name FROM customers WHERE email GLOB 'user012*' LIMIT 5", {}, 0.6},
    {"CountWithCondition", "SELECT count(*) FROM orders WHERE created_at > 1707000000"},
    {"DistinctPrefix", "SELECT DISTINCT quantity FROM items"},
    {"SchemaThenRow",
     "SELECT name FROM sqlite_schema; PRAGMA table_info(orders); SAVEPOINT a; "
     "SELECT memo FROM orders WHERE id = 1"},
    {"Replace", "REPLACE INTO products VALUES ('P02000', 'x', 1)", {}, 0.3},
    {"InsertOrIgnore",
     "INSERT OR IGNORE INTO products VALUES ('P02000', 'x', 1), ('Q', 'y', 2)",
     {},
     0.3},
    {"InsertSelect",
     "INSERT INTO orders(customer_id, memo) SELECT customer_id, memo FROM orders WHERE id = 70",
     {},
     0.25},
    {"UpdateFrom",
     "UPDATE customers SET notes = o.memo FROM orders o WHERE o.customer_id = customers.id "
     "AND o.id = 5000 RETURNING name",
     {},
     0.25},
    {"ClaimJob",
     "UPDATE orders SET memo = 'taken' WHERE id = (SELECT id FROM orders ORDER BY created_at LIMIT "
     "1)",
     {},
     0.3},
};

// A write also requests the siblings of each leaf, which it reads only if the leaf splits or
// merges.
const StatementCase kWriteCases[] = {
    {"Insert",
     "INSERT INTO orders VALUES (NULL, 5, 1701000000, 'open', x'42', '', '') RETURNING id",
     {},
     0.3},
    // Several writes to one leaf also request the siblings that its first split can give it.
    {"InsertThatSplits",
     "INSERT INTO products SELECT 'P01000' || value, printf('%100d', 1), 1 "
     "FROM json_each('[1,2,3,4,5,6,7,8,9,10]')",
     {},
     0.4},
    {"Trigger", "INSERT INTO items(order_id, code, quantity) VALUES (6000, 'P00100', 3)", {}, 0.3},
    {"Update", "UPDATE orders SET customer_id = 9 WHERE id = 4321", {}, 0.25},
    {"UpdateIntoPartialIndex", "UPDATE orders SET status = 'open' WHERE id = 4322", {}, 0.15},
    {"UpdateRange", "UPDATE orders SET memo = memo || '!' WHERE customer_id = 77", {}, 0.25},
    {"Upsert",
     "INSERT INTO customers(email, name) VALUES ('user02000@example.com', 'x') "
     "ON CONFLICT(email) DO UPDATE SET notes = 'again'",
     {},
     0.1},
    {"Delete", "DELETE FROM items WHERE order_id = 4442", {}, 0.25},
    {"CascadeWithUnknownKeys", "DELETE FROM orders WHERE id = 4400", {}, 0.25, 3},
    {"InsertThenRead",
     "INSERT INTO orders(customer_id) VALUES (5); UPDATE orders SET created_at = 1703000000 "
     "WHERE id = last_insert_rowid()",
     {},
     0.25},
    {"DeleteThenInsert",
     "DELETE FROM items WHERE id = 700; INSERT INTO items(id, order_id) VALUES (700, 9000)",
     {},
     0.25},
    {"CreateIndex", "CREATE INDEX items_memo ON items(memo)"},
    {"DropIndex", "DROP INDEX items_order"},
    {"IntegrityCheck", "PRAGMA integrity_check"},
};

INSTANTIATE_TEST_SUITE_P(Keys, StatementTest, testing::ValuesIn(kKeyCases), GetCaseName);
INSTANTIATE_TEST_SUITE_P(Queries, StatementTest, testing::ValuesIn(kQueryCases), GetCaseName);
INSTANTIATE_TEST_SUITE_P(GeneratedSql, StatementTest, testing::ValuesIn(kGeneratedSqlCases),
                         GetCaseName);
INSTANTIATE_TEST_SUITE_P(Writes, StatementTest, testing::ValuesIn(kWriteCases), GetCaseName);

}  // namespace
}  // namespace coldpage
