#include "tests/prefetch/shop_database.h"

#include <fmt/ranges.h>

namespace coldpage {

TestDatabase::TestDatabase(const std::string& sql, std::vector<JoinColumn> observed_columns,
                           const LayoutOptions& layout)
    : packed_(layout) {
  RunSqlOnFile(path_, "PRAGMA synchronous=OFF;" + sql);
  packed_.SetObservedJoinColumns(std::move(observed_columns));
  packed_.ImportFile(path_);
}

void TestDatabase::Commit(const std::string& sql) {
  const std::string old_file = ReadTestFile(path_);
  RunSqlOnFile(path_, "PRAGMA synchronous=OFF;" + sql);
  auto changes = MemoryPageChanges::CompareFiles(old_file, ReadTestFile(path_),
                                                 packed_.GetContent().page_size());
  packed_.Commit(changes);
}

ReplayResult TestDatabase::Replay(const std::vector<BoundStatement>& statements,
                                  const ReplayOptions& options) {
  return ReplayStatements(packed_, path_, statements, options);
}

std::string GetShopSql() {
  return R"(
    PRAGMA page_size = 1024;
    BEGIN;
    CREATE TABLE regions(id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE customers(id INTEGER PRIMARY KEY, region_id INTEGER REFERENCES regions,
      referrer_id INTEGER REFERENCES customers, email TEXT UNIQUE, name TEXT, notes TEXT);
    CREATE TABLE products(code TEXT PRIMARY KEY, name TEXT, price REAL) WITHOUT ROWID;
    CREATE TABLE orders(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customers,
      created_at INTEGER, status TEXT, token BLOB UNIQUE, memo TEXT, body TEXT);
    CREATE TABLE items(id INTEGER PRIMARY KEY AUTOINCREMENT,
      order_id INTEGER REFERENCES orders ON DELETE CASCADE, code TEXT REFERENCES products,
      quantity INTEGER, memo TEXT);
    CREATE TEMP TABLE numbers AS WITH RECURSIVE series(n) AS
      (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 24000) SELECT n FROM series;
    INSERT INTO regions SELECT n, 'region ' || n FROM numbers LIMIT 8;
    INSERT INTO customers SELECT n, n % 8 + 1, nullif(n / 3, 0),
      printf('user%05d@example.com', n * 7919 % 4001),
      printf('%s%04d', substr('aAbBcC', n % 6 + 1, 1), n * 31 % 4001), printf('%.*c', n % 90, 'c')
      FROM numbers LIMIT 4000;
    INSERT INTO products SELECT printf('P%05d', n), printf('product %040d', n), n / 4.0
      FROM numbers LIMIT 3000;
    INSERT INTO orders SELECT n, n * 7907 % 3500 + 1, 1700000000 + n * 613 % 12007 * 600,
      iif(n * 37 % 11 < 4, 'open', 'closed'), CAST(printf('%c%c%06d', 65 + n % 26, 0, n) AS BLOB),
      'memo ' || n * 17 % 10, printf('%.*c', iif(n % 100 = 0, 5000, 60), 'b')
      FROM numbers LIMIT 12000;
    INSERT INTO items SELECT n, n * 4441 % 11000 + 1, printf('P%05d', n * 271 % 3000 + 1), n % 7,
      printf('%040d', n) FROM numbers;
    CREATE INDEX customers_name ON customers(name COLLATE NOCASE);
    CREATE INDEX customers_upper ON customers(upper(email));
    CREATE INDEX customers_referrer ON customers(referrer_id);
    CREATE INDEX orders_customer ON orders(customer_id, created_at DESC);
    CREATE INDEX orders_time ON orders(created_at);
    CREATE INDEX orders_open ON orders(customer_id) WHERE status = 'open';
    CREATE INDEX items_order ON items(order_id);
    CREATE INDEX items_quantity ON items(quantity, order_id);
    CREATE VIEW order_cards AS SELECT o.id, o.created_at, c.name FROM orders o
      JOIN customers c ON c.id = o.customer_id;
    CREATE TRIGGER items_insert AFTER INSERT ON items BEGIN
      UPDATE customers SET notes = 'ordered'
        WHERE id = (SELECT customer_id FROM orders WHERE id = new.order_id);
    END;
    ALTER TABLE items ADD COLUMN buyer_id INTEGER DEFAULT 1234;
    ANALYZE;
    COMMIT;
  )";
}

TestDatabase& GetShopDatabase() {
  static TestDatabase database(GetShopSql(), {{"items", 5}});
  return database;
}

std::ostream& operator<<(std::ostream& stream, const ReplayResult& result) {
  const auto reasons = std::span(result.reasons).first(std::min<size_t>(result.reasons.size(), 6));
  return stream << fmt::format("{} rounds, {} pages read, {} requested, recall {:.3f}: {}",
                               result.round_count, result.read_page_count,
                               result.requested_page_count, result.GetRecall(),
                               fmt::join(reasons, "; "));
}

}  // namespace coldpage
