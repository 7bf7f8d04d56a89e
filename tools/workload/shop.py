"""A shop as Rails writes it: 40 tables, polymorphic references, JSON, and deleted rows."""

import json
import sqlite3
import time
from collections import Counter

from application import Application, QuerySampler, Statement, TemplateBuilder, make_statement

ID = "id integer PRIMARY KEY AUTOINCREMENT NOT NULL"
SCHEMA = f"""
CREATE TABLE users({ID}, name varchar, email varchar);
CREATE TABLE postal_areas({ID}, code varchar, city varchar, region varchar);
CREATE TABLE categories({ID}, parent_id integer, name varchar, description text);
CREATE TABLE brands({ID}, name varchar, description text);
CREATE TABLE tags({ID}, name varchar);
CREATE TABLE products({ID}, name varchar, slug varchar, description text, active boolean,
  properties json, brand_id integer REFERENCES brands, category_id integer REFERENCES categories,
  rating float, created_at datetime(6));
CREATE TABLE variants({ID}, product_id integer REFERENCES products, sku varchar,
  price_cents integer);
CREATE TABLE stock_levels(warehouse_id integer, variant_id integer, quantity integer,
  PRIMARY KEY(warehouse_id, variant_id)) WITHOUT ROWID;
CREATE TABLE customers({ID}, email varchar, name varchar, notes text, created_at datetime(6));
CREATE TABLE addresses({ID}, customer_id integer REFERENCES customers, street varchar,
  postal_code varchar);
CREATE TABLE orders({ID}, number varchar, state varchar, total_cents integer, metadata json,
  customer_id integer REFERENCES customers, ship_to integer, created_at datetime(6),
  channel text GENERATED ALWAYS AS (json_extract(metadata, '$.channel')) VIRTUAL);
CREATE TABLE line_items(order_id integer NOT NULL REFERENCES orders, position integer NOT NULL,
  variant_id integer REFERENCES variants, quantity integer, price_cents integer, options json,
  PRIMARY KEY(order_id, position));
CREATE TABLE shipments({ID}, order_id integer REFERENCES orders, tracking_code varchar,
  shipped_at datetime(6));
CREATE TABLE shipment_items({ID}, shipment_id integer REFERENCES shipments, order_id integer,
  position integer, FOREIGN KEY(order_id, position) REFERENCES line_items);
CREATE TABLE payments({ID}, order_id integer REFERENCES orders, amount_cents integer,
  state varchar, response json, created_at datetime(6));
CREATE TABLE refunds({ID}, payment_id integer REFERENCES payments, amount_cents integer,
  reason text, created_at datetime(6));
CREATE TABLE reviews({ID}, body text, stars integer, product_id integer REFERENCES products,
  customer_id integer REFERENCES customers, created_at datetime(6));
CREATE TABLE taggings({ID}, tag_id integer, taggable_type varchar, taggable_id integer);
CREATE TABLE audits({ID}, auditable_type varchar, auditable_id integer, action varchar,
  audited_changes text, user_id integer, created_at datetime(6));
CREATE TABLE carts({ID}, token varchar, contents json);
CREATE UNIQUE INDEX index_postal_areas_on_code ON postal_areas(code);
CREATE UNIQUE INDEX index_tags_on_name ON tags(name);
CREATE UNIQUE INDEX index_products_on_slug ON products(slug);
CREATE INDEX index_products_on_category_id ON products(category_id);
CREATE INDEX index_products_on_brand_id ON products(brand_id);
CREATE INDEX index_variants_on_product_id ON variants(product_id);
CREATE UNIQUE INDEX index_variants_on_sku ON variants(sku);
CREATE INDEX index_stock_levels_on_variant_id ON stock_levels(variant_id);
CREATE UNIQUE INDEX index_customers_on_email ON customers(email);
CREATE INDEX index_addresses_on_customer_id ON addresses(customer_id);
CREATE UNIQUE INDEX index_orders_on_number ON orders(number);
CREATE INDEX index_orders_on_customer_id ON orders(customer_id);
CREATE INDEX index_orders_on_created_at ON orders(created_at);
CREATE INDEX index_orders_on_channel ON orders(channel, created_at);
CREATE INDEX index_line_items_on_variant_id ON line_items(variant_id);
CREATE INDEX index_shipments_on_order_id ON shipments(order_id);
CREATE INDEX index_shipments_on_tracking_code ON shipments(tracking_code);
CREATE INDEX index_shipment_items_on_shipment_id ON shipment_items(shipment_id);
CREATE INDEX index_payments_on_order_id ON payments(order_id);
CREATE INDEX index_payments_on_reference ON payments(json_extract(response, '$.reference'));
CREATE INDEX index_refunds_on_payment_id ON refunds(payment_id);
CREATE INDEX index_reviews_on_product_id ON reviews(product_id);
CREATE INDEX index_reviews_on_customer_id ON reviews(customer_id);
CREATE INDEX index_taggings_on_taggable ON taggings(taggable_type, taggable_id);
CREATE INDEX index_taggings_on_tag_id ON taggings(tag_id);
CREATE INDEX index_audits_on_auditable ON audits(auditable_type, auditable_id);
CREATE UNIQUE INDEX index_carts_on_token ON carts(token);
"""
LOOKUP_TABLES = """countries currencies tax_rates tax_categories shipping_methods shipping_zones
  payment_methods warehouses coupons promotions roles permissions email_templates webhooks
  api_keys option_types option_values return_reasons stores schema_migrations""".split()
STATES = ["complete"] * 30 + ["pending"] * 6 + ["canceled"] * 3 + ["disputed"]
CHANNELS = ["web", "web", "web", "mobile", "mobile", "store"]
POSTAL_AREA_COUNT = 8000
TAG_COUNT = 500

ORDER_PAGE_SQL = [
    "SELECT * FROM orders WHERE number = ?1 LIMIT 1",
    "SELECT l.*, v.sku, p.name, b.name FROM orders o JOIN line_items l ON l.order_id = o.id "
    "JOIN variants v ON v.id = l.variant_id JOIN products p ON p.id = v.product_id "
    "JOIN brands b ON b.id = p.brand_id WHERE o.number = ?1 ORDER BY l.position",
    "SELECT a.street, z.city, c.name FROM orders o JOIN addresses a ON a.id = o.ship_to "
    "LEFT JOIN postal_areas z ON z.code = a.postal_code JOIN customers c ON c.id = o.customer_id "
    "WHERE o.number = ?1"]
# Query class -> the statement, and the table and expression that supply each parameter.
QUERIES: dict[str, tuple[str, list[str]]] = {
    "keyset_orders": (
        "SELECT o.id, o.number, o.total_cents, c.name FROM orders o JOIN customers c "
        "ON c.id = o.customer_id WHERE (o.created_at, o.id) < (?, ?) "
        "ORDER BY o.created_at DESC, o.id DESC LIMIT 25", ["orders.created_at", "orders.id"]),
    "filter_state": (
        "SELECT o.number, c.email FROM orders o JOIN customers c ON c.id = o.customer_id "
        "WHERE o.state = 'disputed' ORDER BY o.id DESC LIMIT 20", []),
    "filter_amount": (
        "SELECT o.number, o.total_cents, c.name FROM orders o JOIN customers c "
        "ON c.id = o.customer_id WHERE o.total_cents >= 60000 ORDER BY o.created_at DESC LIMIT 20",
        []),
    "sorted_products": (
        "SELECT p.name, b.name, (SELECT min(price_cents) FROM variants v WHERE v.product_id = p.id)"
        " FROM products p JOIN brands b ON b.id = p.brand_id WHERE p.category_id = ? "
        "AND p.active = 1 ORDER BY p.rating DESC, p.id LIMIT 12", ["products.category_id"]),
    "product_stock": (
        "SELECT p.*, c.name, v.sku, (SELECT sum(quantity) FROM stock_levels s "
        "WHERE s.variant_id = v.id) FROM products p JOIN categories c ON c.id = p.category_id "
        "JOIN variants v ON v.product_id = p.id WHERE p.slug = ? ORDER BY v.id", ["products.slug"]),
    "product_reviews": (
        "SELECT r.stars, r.body, c.name FROM reviews r JOIN customers c ON c.id = r.customer_id "
        "WHERE r.product_id = ? ORDER BY r.created_at DESC LIMIT 10", ["reviews.product_id"]),
    "polymorphic_audits": (
        "SELECT a.*, u.name FROM audits a LEFT JOIN users u ON u.id = a.user_id "
        "WHERE a.auditable_type = 'Order' AND a.auditable_id = ? ORDER BY a.id", ["orders.id"]),
    "polymorphic_feed": (
        "SELECT a.action, coalesce(o.number, p.name, c.name) FROM audits a "
        "LEFT JOIN orders o ON a.auditable_type = 'Order' AND o.id = a.auditable_id "
        "LEFT JOIN products p ON a.auditable_type = 'Product' AND p.id = a.auditable_id "
        "LEFT JOIN customers c ON a.auditable_type = 'Customer' AND c.id = a.auditable_id "
        "ORDER BY a.id DESC LIMIT 30", []),
    "tagged_products": (
        "SELECT p.id, p.name FROM tags t CROSS JOIN taggings g ON g.tag_id = t.id "
        "JOIN products p ON p.id = g.taggable_id WHERE t.name = ? "
        "AND +g.taggable_type = 'Product' ORDER BY g.id DESC LIMIT 20", ["tags.name"]),
    "composite_shipment": (
        "SELECT s.shipped_at, l.quantity, v.sku FROM shipments s JOIN shipment_items i "
        "ON i.shipment_id = s.id JOIN line_items l ON l.order_id = i.order_id "
        "AND l.position = i.position JOIN variants v ON v.id = l.variant_id "
        "WHERE s.tracking_code = ? ORDER BY i.id", ["shipments.tracking_code"]),
    "json_payment": (
        "SELECT p.amount_cents, o.number, c.email FROM payments p JOIN orders o "
        "ON o.id = p.order_id JOIN customers c ON c.id = o.customer_id "
        "WHERE json_extract(p.response, '$.reference') = ?",
        ["payments.json_extract(response, '$.reference')"]),
    "generated_channel": (
        "SELECT o.*, c.name FROM orders o JOIN customers c ON c.id = o.customer_id "
        "WHERE o.channel = ? ORDER BY o.created_at DESC LIMIT 25", ["orders.channel"]),
    "union_ledger": (
        "SELECT p.created_at, p.amount_cents FROM orders o JOIN payments p ON p.order_id = o.id "
        "WHERE o.customer_id = ?1 UNION ALL SELECT r.created_at, -r.amount_cents FROM orders o "
        "JOIN payments p ON p.order_id = o.id JOIN refunds r ON r.payment_id = p.id "
        "WHERE o.customer_id = ?1 ORDER BY 1 DESC LIMIT 50", ["orders.customer_id"]),
    "unshipped_orders": (
        "SELECT o.id, o.number FROM orders o WHERE o.state = 'complete' AND NOT EXISTS "
        "(SELECT 1 FROM shipments s WHERE s.order_id = o.id) ORDER BY o.id DESC LIMIT 20", []),
    "window_totals": (
        "SELECT o.number, sum(o.total_cents) OVER (ORDER BY o.created_at) FROM customers c "
        "JOIN orders o ON o.customer_id = c.id WHERE c.email = ? ORDER BY o.created_at",
        ["customers.email"]),
    "best_sellers": (
        "SELECT p.name, t.units FROM (SELECT l.variant_id, sum(l.quantity) AS units FROM orders o "
        "CROSS JOIN line_items l ON l.order_id = o.id WHERE o.created_at >= ?1 "
        "AND o.created_at < datetime(?1, '+1 day') GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10) t "
        "JOIN variants v ON v.id = t.variant_id JOIN products p ON p.id = v.product_id "
        "ORDER BY t.units DESC, v.id", ["orders.created_at"]),
    "scan_revenue": ("SELECT state, sum(total_cents) FROM orders GROUP BY 1 ORDER BY 1", []),
}


class ShopBuilder(TemplateBuilder):
    def __init__(self, connection: sqlite3.Connection, seed: str, user_count: int) -> None:
        super().__init__(connection, seed, user_count)
        self.row_counts: Counter[str] = Counter()

    def make_time(self) -> str:
        self.timestamp += self.rng.randint(1, 300)
        return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(self.timestamp)) + (
            f".{self.rng.randrange(10**6):06}")

    def insert_row(self, table: str, *values: object) -> int:
        self.row_counts[table] += 1
        return super().insert_row(table, *values)

    def sample_row(self, table: str) -> int:
        return self.sample_id(self.row_counts[table])

    def create_schema(self) -> None:
        self.connection.executescript(SCHEMA)
        self.create_lookup_tables(LOOKUP_TABLES)
        for index in range(self.user_count):
            self.insert_row("users", self.make_name(), f"staff{index}@example.com")
        for index in range(POSTAL_AREA_COUNT):
            self.insert_row("postal_areas", f"{index * 11:05}", self.make_name(), self.make_name())
        for index in range(TAG_COUNT):
            self.insert_row("tags", self.words[index] + str(index))

    def insert_product(self) -> None:
        rng = self.rng
        if self.row_counts["products"] % 60 == 0:
            self.insert_row("categories", rng.randint(0, self.row_counts["categories"]) or None,
                            self.make_name(), self.make_text(200))
        if self.row_counts["products"] % 15 == 0:
            self.insert_row("brands", self.make_name(), self.make_text(400))
        name = f"{self.make_name()} {self.make_name()}"
        product_id = self.insert_row(
            "products", name, f"{name.lower().replace(' ', '-')}-{self.row_counts['products']}",
            self.make_text(min(30_000, int(rng.lognormvariate(7.5, 0.9)))), rng.random() < 0.85,
            json.dumps({"color": self.make_name(), "weight": rng.randint(1, 9000)}),
            self.sample_row("brands"), self.sample_row("categories"),
            round(rng.uniform(1, 5), 2), self.make_time())
        for _ in range(rng.randint(1, 5)):
            variant_id = self.insert_row("variants", product_id, f"SKU-{rng.getrandbits(48):012X}",
                                         rng.randint(200, 20_000))
            for warehouse_id in rng.sample(range(1, 5), 2):
                self.insert_values("stock_levels", warehouse_id, variant_id, rng.randint(0, 500))
        for _ in range(3):
            self.insert_row("taggings", self.sample_id(TAG_COUNT), "Product", product_id)

    def insert_order(self) -> None:
        rng = self.rng
        customer_id = self.sample_row("customers")
        total_cents = int(rng.lognormvariate(9, 1))
        order_id = self.insert_row(
            "orders", f"R{rng.getrandbits(50):016}", rng.choice(STATES), total_cents,
            json.dumps({"channel": rng.choice(CHANNELS), "note": self.make_text(150)}),
            customer_id, customer_id, self.make_time())
        shipment_id = rng.random() < 0.9 and self.insert_row(
            "shipments", order_id, f"1Z{rng.getrandbits(64):016X}", self.make_time())
        for position in range(rng.randint(1, 6)):
            self.insert_values("line_items", order_id, position, self.sample_row("variants"),
                               rng.randint(1, 4), rng.randint(200, 20_000),
                               json.dumps({"label": self.make_text(30)}))
            if shipment_id:
                self.insert_row("shipment_items", shipment_id, order_id, position)
        payment_id = self.insert_row(
            "payments", order_id, total_cents, "captured",
            json.dumps({"reference": f"ch_{rng.getrandbits(96):024x}",
                        "message": self.make_text(300)}), self.make_time())
        if rng.random() < 0.06:
            self.insert_row("refunds", payment_id, total_cents, self.make_text(80),
                            self.make_time())

    def insert_batch(self) -> None:
        """Inserts 1 product, 2 customers and 6 orders, and replaces some carts and audits."""
        rng = self.rng
        self.insert_product()
        for _ in range(2):
            email = f"{self.make_name().lower()}{self.row_counts['customers']}@example.com"
            customer_id = self.insert_row("customers", email, self.make_name(),
                                          self.make_text(rng.randint(0, 200)), self.make_time())
            self.insert_row("addresses", customer_id, self.make_text(30),
                            f"{rng.randrange(POSTAL_AREA_COUNT) * 11:05}")
            self.insert_row("taggings", self.sample_id(TAG_COUNT), "Customer", customer_id)
            self.insert_row("reviews", self.make_text(int(rng.lognormvariate(5.8, 0.9))),
                            rng.randint(1, 5), self.sample_row("products"),
                            self.sample_row("customers"), self.make_time())
            cart_id = self.insert_row("carts", rng.randbytes(16).hex(), self.make_text(1500))
            self.connection.execute("DELETE FROM carts WHERE id = ?", [cart_id * 9 // 10])
        for _ in range(6):
            self.insert_order()
        for model in rng.choices(["Order", "Order", "Order", "Product", "Customer"], k=14):
            self.insert_row("audits", model, self.sample_row(model.lower() + "s"), "update",
                            self.make_text(rng.randint(40, 400)), self.sample_user_id(),
                            self.make_time())
        self.connection.execute("DELETE FROM audits WHERE id IN (?, ?, ?)",
                                [self.sample_row("audits") for _ in range(3)])


class ShopSampler(QuerySampler):
    def sample_search(self) -> Statement:
        """Returns one of 84 statement texts, as the filter form of an admin page builds them."""
        columns = self.rng.sample(["number", "state", "total_cents", "created_at"], 2)
        condition = self.rng.choice(["", " AND state <> 'canceled'", " AND total_cents > 2000",
                                     " AND state IN ('pending', 'complete')",
                                     " AND channel = 'web'", " AND ship_to IS NOT NULL",
                                     " AND metadata LIKE '%web%'"])
        return make_statement(f"SELECT id, {', '.join(columns)} FROM orders WHERE customer_id = ?"
                              f"{condition} ORDER BY {columns[0]}, id LIMIT 10",
                              self.sample_value("orders", "customer_id"))

    def sample_statements(self, query_class: str, at_ms: int) -> list[Statement]:
        match query_class:
            case "batch_order":
                number = self.sample_value("orders", "number")
                return [make_statement(sql, number) for sql in ORDER_PAGE_SQL]
            case "varied_search":
                return [self.sample_search()]
            case "write":
                order_id = self.sample_value("orders")
                return [make_statement("UPDATE orders SET state = ? WHERE id = ?",
                                       self.rng.choice(STATES), order_id),
                        make_statement("INSERT INTO audits VALUES (NULL, 'Order', ?, 'update', ?, "
                                       "1, '2040-01-01')", order_id, f"state changed at {at_ms}"),
                        make_statement("DELETE FROM carts WHERE token = ?",
                                       self.sample_value("carts", "token"))]
        sql, sources = QUERIES[query_class]
        return [make_statement(sql, *(self.sample_value(*source.split(".", 1))
                                      for source in sources))]


SHOP = Application(
    ShopBuilder, ShopSampler,
    first_query_weights={name: 5 for name in QUERIES if name != "scan_revenue"} | {
        "batch_order": 10, "varied_search": 5, "write": 5},
    herd_weights={"scan_revenue": 5},
    session_weights={"write": 25, "scan_revenue": 2})
