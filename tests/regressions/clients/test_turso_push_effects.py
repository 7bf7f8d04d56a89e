"""A push of @tursodatabase/sync has the effects of its replica's triggers, or saves nothing."""

import os
import random

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import COMPARISON_SOURCE, run_replica_script

pytestmark = needs_npm_packages

STOCK_SCHEMA = """
    CREATE TABLE stock(id TEXT PRIMARY KEY, quantity);
    INSERT INTO stock VALUES ('a', 10), ('b', 10);
    CREATE TABLE orders(id TEXT PRIMARY KEY, item);
    CREATE TRIGGER take AFTER INSERT ON orders
      BEGIN UPDATE stock SET quantity = quantity - 1 WHERE id = new.item; END"""
AUDIT_SCHEMA = """
    CREATE TABLE notes(id TEXT PRIMARY KEY, title); INSERT INTO notes VALUES ('a', 'a');
    CREATE TABLE audit(entry);
    CREATE TRIGGER audit_insert AFTER INSERT ON notes BEGIN INSERT INTO audit VALUES (new.id); END;
    CREATE TRIGGER audit_delete AFTER DELETE ON notes
      BEGIN INSERT INTO audit VALUES ('-' || old.id); END"""
CONTACTS_SCHEMA = """
    PRAGMA foreign_keys = OFF;
    CREATE TABLE companies(id TEXT PRIMARY KEY); INSERT INTO companies VALUES ('a'), ('b');
    CREATE TABLE contacts(id TEXT PRIMARY KEY, company REFERENCES companies ON DELETE CASCADE,
                          email UNIQUE ON CONFLICT IGNORE);
    INSERT INTO contacts VALUES ('1', 'a', 'x'), ('0', 'missing', 'y');
    CREATE TABLE calls(id TEXT PRIMARY KEY, contact REFERENCES contacts ON DELETE CASCADE);
    INSERT INTO calls VALUES ('n', '1')"""
DELETE_COMPANY = "PRAGMA foreign_keys = ON; DELETE FROM companies WHERE id = 'a'; "
CASES = {
    "move_before_update_cascade": (
        """CREATE TABLE users(id TEXT PRIMARY KEY, email UNIQUE);
        CREATE TABLE notes(id TEXT PRIMARY KEY, email REFERENCES users(email) ON UPDATE CASCADE);
        INSERT INTO users VALUES ('a', 'x'), ('b', 'y'); INSERT INTO notes VALUES ('1', 'x')""",
        """PRAGMA foreign_keys = ON; UPDATE notes SET email = 'y';
        UPDATE users SET email = 'z' WHERE id = 'a'"""),
    "update_before_delete_trigger": (
        """CREATE TABLE messages(id TEXT PRIMARY KEY, box);
        CREATE TABLE events(id TEXT PRIMARY KEY);
        INSERT INTO messages VALUES ('1', 'in'), ('2', 'in');
        CREATE TRIGGER clear AFTER INSERT ON events BEGIN
          UPDATE messages SET box = 'trash' WHERE box = 'in';
          DELETE FROM messages WHERE box = 'trash'; END""",
        "UPDATE messages SET box = 'saved' WHERE id = '1'; INSERT INTO events VALUES ('e')"),
    "update_of_ensured_row": (
        """CREATE TABLE settings(id TEXT PRIMARY KEY, theme); CREATE TABLE posts(user);
        CREATE TRIGGER ensure AFTER INSERT ON posts BEGIN
          INSERT INTO settings VALUES (new.user, 'light') ON CONFLICT(id) DO NOTHING;
          UPDATE settings SET theme = 'none' WHERE id = 'guest'; END""",
        """INSERT INTO settings VALUES ('u', 'light'); UPDATE settings SET theme = 'dark';
        INSERT INTO posts VALUES ('u')"""),
    "insert_before_ignoring_trigger": (
        """CREATE TABLE users(id TEXT PRIMARY KEY, name); CREATE TABLE posts(user);
        CREATE TRIGGER ensure AFTER INSERT ON posts
          BEGIN INSERT OR IGNORE INTO users(id) VALUES (new.user); END""",
        "INSERT INTO users VALUES ('u', 'Ann'); INSERT INTO posts VALUES ('u'), ('v')"),
    "delete_after_cascade": (
        """CREATE TABLE posts(id INTEGER PRIMARY KEY, parent REFERENCES posts ON DELETE CASCADE);
        INSERT INTO posts VALUES (1, NULL), (2, NULL), (3, 1)""",
        """PRAGMA foreign_keys = ON; DELETE FROM posts WHERE id = 1;
        INSERT INTO posts(parent) VALUES (NULL); DELETE FROM posts WHERE id = 3"""),
    "update_after_volatile_trigger": (
        """CREATE TABLE lists(id TEXT PRIMARY KEY, state, day);
        INSERT INTO lists VALUES ('l', 0, 0);
        CREATE TABLE items(id TEXT PRIMARY KEY); INSERT INTO items VALUES ('i');
        CREATE TRIGGER edit AFTER DELETE ON items
          BEGIN UPDATE lists SET state = 1, day = date('now') IS NULL; END""",
        "DELETE FROM items; UPDATE lists SET state = 2"),
    "unfired_trigger": (
        """CREATE TABLE notes(id TEXT PRIMARY KEY); CREATE TABLE audit(entry);
        CREATE TRIGGER audit_insert AFTER INSERT ON notes WHEN new.id = 'a'
          BEGIN INSERT INTO audit VALUES (new.id); END""",
        "INSERT INTO notes VALUES ('b'); INSERT INTO audit VALUES ('direct')"),
    "recomputed_column": (
        """CREATE TABLE orders(id TEXT PRIMARY KEY, total); INSERT INTO orders VALUES ('o', 0);
        CREATE TABLE lines(id TEXT PRIMARY KEY, total);
        CREATE TRIGGER add_line AFTER INSERT ON lines
          BEGIN UPDATE orders SET total = (SELECT sum(total) FROM lines); END""",
        "INSERT INTO lines VALUES ('a', 2); INSERT INTO lines VALUES ('b', 3)"),
    "normalized_column": (
        """CREATE TABLE notes(id TEXT PRIMARY KEY, title);
        INSERT INTO notes VALUES ('1', 'a'), ('2', 'a'), ('3', 'a');
        CREATE TRIGGER trim_title AFTER UPDATE OF title ON notes WHEN new.title <> trim(new.title)
          BEGIN UPDATE notes SET title = trim(new.title) WHERE id = new.id; END""",
        "UPDATE notes SET title = ' c'; UPDATE notes SET title = 'b' WHERE id < '3'"),
    "older_orphan": (CONTACTS_SCHEMA, DELETE_COMPANY + "DELETE FROM contacts WHERE id = '0'"),
    "reused_value": (CONTACTS_SCHEMA,
                     DELETE_COMPANY + "INSERT INTO contacts VALUES ('2', 'b', 'x')"),
    "new_table": ("CREATE TABLE companies(id TEXT PRIMARY KEY)", f"""
        INSERT INTO companies VALUES ('a');
        CREATE TABLE sites(id TEXT PRIMARY KEY, company REFERENCES companies ON DELETE CASCADE);
        INSERT INTO sites VALUES ('1', 'a'); {DELETE_COMPANY}"""),
    "affinity": ("""CREATE TABLE users(id INTEGER PRIMARY KEY); INSERT INTO users VALUES (1);
        CREATE TABLE notes(id TEXT PRIMARY KEY, user TEXT REFERENCES users ON DELETE CASCADE);
        INSERT INTO notes VALUES ('a', 1)""", "PRAGMA foreign_keys = ON; DELETE FROM users"),
}

RANDOM_SCHEMA = """
    CREATE TABLE stock(id TEXT PRIMARY KEY, quantity); INSERT INTO stock VALUES ('a', 9), ('b', 9);
    CREATE TABLE users(id TEXT PRIMARY KEY, name UNIQUE); INSERT INTO users VALUES ('u', 'u');
    CREATE TABLE orders(id TEXT PRIMARY KEY, item, title, version DEFAULT 0,
      user REFERENCES users ON DELETE {action}, name REFERENCES users(name) ON DELETE {action}
      ON UPDATE CASCADE);
    CREATE TABLE lines(id TEXT PRIMARY KEY, order_id REFERENCES orders ON DELETE CASCADE);
    CREATE TABLE audit(entry);
    CREATE TABLE totals(id TEXT PRIMARY KEY, total)"""
RANDOM_TRIGGERS = [
    ("AFTER INSERT ON orders", "UPDATE stock SET quantity = quantity - 1 WHERE id = new.item"),
    ("AFTER DELETE ON orders", "UPDATE stock SET quantity = quantity + 1 WHERE id = old.item"),
    ("AFTER INSERT ON orders", "INSERT INTO audit VALUES ('+' || new.id)"),
    ("BEFORE DELETE ON orders", "INSERT INTO audit VALUES ('-' || old.id)"),
    ("AFTER DELETE ON lines", "INSERT INTO audit VALUES ('-' || old.id)"),
    ("AFTER UPDATE ON stock", "INSERT INTO audit VALUES (new.id || new.quantity)"),
    ("AFTER UPDATE OF item ON orders", "UPDATE orders SET version = version + 1 WHERE id = new.id"),
    ("AFTER UPDATE OF title ON orders WHEN new.title <> trim(new.title)",
     "UPDATE orders SET title = trim(new.title) WHERE id = new.id"),
    ("AFTER INSERT ON users", "INSERT INTO audit VALUES ('+' || new.id)"),
    ("AFTER INSERT ON lines", "INSERT INTO totals VALUES (new.order_id, 1) "
                              "ON CONFLICT(id) DO UPDATE SET total = total + 1"),
    ("AFTER UPDATE OF name ON users", "INSERT OR REPLACE INTO totals VALUES (new.id, new.name)"),
    ("AFTER DELETE ON users", "DELETE FROM totals WHERE id = old.id"),
]


def generate_statement(generator: random.Random, number: int, has_foreign_keys: bool) -> str:
    """New keys and direct audit rows contain `number`, so no batch has two meanings."""
    def select_rows(table: str) -> str:
        return (f"id IN (SELECT id FROM {table} ORDER BY id "
                f"LIMIT {generator.choice([1, 1, 2, 4])} OFFSET {generator.randrange(3)})")

    item = generator.choice("ab")
    insert_orders = (f"INSERT INTO orders(id, item, title, user, name) SELECT 'o{number}' || id, "
                     f"'{item}', 't', id, name FROM users WHERE {select_rows('users')}")
    parent_changes = [f"UPDATE users SET name = id || '.{number}' WHERE {select_rows('users')}",
                      f"DELETE FROM users WHERE {select_rows('users')}",
                      f"DELETE FROM orders WHERE {select_rows('orders')}"]
    replacements = [f"REPLACE INTO {table} SELECT * FROM {table} WHERE {select_rows(table)}"
                    for table in ("users", "orders")]
    return generator.choice([
        f"INSERT INTO users VALUES ('u{number}', 'n{number}'), ('v{number}', 'm{number}')",
        insert_orders, insert_orders, insert_orders,
        f"INSERT INTO lines SELECT 'l{number}' || id, id FROM orders WHERE {select_rows('orders')}",
        f"INSERT INTO audit VALUES ('direct {number}')",
        f"UPDATE stock SET quantity = quantity + {generator.randint(2, 9)} WHERE id <= '{item}'",
        f"UPDATE orders SET item = '{item}' WHERE {select_rows('orders')}",
        f"UPDATE orders SET title = '{generator.choice(['', ' '])}t{number}' "
        f"WHERE {select_rows('orders')}",
        f"UPDATE orders SET version = {number * 100} WHERE {select_rows('orders')}",
        f"INSERT INTO stock VALUES ('{item}', 0) ON CONFLICT(id) DO UPDATE SET quantity = {number}",
        f"DELETE FROM lines WHERE {select_rows('lines')}",
        *(parent_changes if has_foreign_keys else replacements)])


@pytest.mark.parametrize("name", CASES)
def test_push_has_effects_of_replica(deployment: Deployment, name: str) -> None:
    schema, sql = CASES[name]
    run_replica_script(deployment, schema, COMPARISON_SOURCE, pushes=[[sql]])


@pytest.mark.parametrize("seed", range(int(os.environ.get("PUSH_SEED_COUNT", "4"))))
def test_random_push_is_exact_or_refused(deployment: Deployment, seed: int) -> None:
    generator = random.Random(seed)
    has_foreign_keys = seed % 4 != 0
    schema = RANDOM_SCHEMA.format(action=generator.choice(["CASCADE", "SET NULL"])) + "".join(
        f"; CREATE TRIGGER t{index} {event} BEGIN {body}; END"
        for index, (event, body) in enumerate(RANDOM_TRIGGERS) if generator.random() < 0.6)
    pushes = []
    for push_index in range(25):
        statements = [generate_statement(generator, push_index * 10 + index, has_foreign_keys)
                      for index in range(generator.randint(1, 6))]
        pushes.append(["BEGIN", *statements, "COMMIT"] if generator.random() < 0.3 else statements)
    saved_count = run_replica_script(deployment, schema, COMPARISON_SOURCE, pushes=pushes,
                                     has_foreign_keys=has_foreign_keys, allows_refusal=True)
    assert int(saved_count) > 0


@pytest.mark.parametrize("body", [
    "INSERT INTO totals VALUES (new.id, 1)",
    "INSERT /* One row. */ OR ABORT\n\tINTO \"Totals\" -- A; comment.\n SELECT new.id, 1 ",
    "UPDATE totals SET total = total + 1",
    "SELECT 1; UPDATE totals SET total = coalesce(totals.total, 0) || ';' WHERE id = 'a'",
    "UPDATE totals SET total = (SELECT max(t.total) + 1 FROM totals AS t)",
    "INSERT INTO totals VALUES ('a', 1) ON CONFLICT(id) DO UPDATE SET total = total + 1"],
    ids=["insert", "comments", "sum", "concatenation", "subquery", "upsert"])
def test_push_refuses_repeated_trigger(deployment: Deployment, body: str) -> None:
    run_replica_script(deployment, f"""
        CREATE TABLE notes(id TEXT PRIMARY KEY);
        CREATE TABLE totals(id TEXT PRIMARY KEY, total); INSERT INTO totals VALUES ('a', 0);
        CREATE TRIGGER count_note AFTER INSERT ON notes BEGIN {body}; END""", """
        const replica = await openTurso();
        await replica.exec("INSERT INTO notes VALUES ('n')");
        await assert.rejects(replica.push(), /totals.*count_note.*never.*transform.*copy/);
        await checkPrimary("SELECT * FROM notes", []);
        await checkPrimary("SELECT * FROM totals", [["a", 0]])""")


@pytest.mark.parametrize(("schema", "table", "sql"), [
    (STOCK_SCHEMA, "stock", "INSERT INTO orders VALUES ('1', 'a'), ('2', 'a'), ('3', 'b')"),
    (AUDIT_SCHEMA, "audit", "INSERT INTO notes VALUES ('b', 'b'); DELETE FROM notes")],
    ids=["update", "insert"])
def test_transform_skips_rows_of_trigger(deployment: Deployment, schema: str, table: str,
                                         sql: str) -> None:
    run_replica_script(deployment, schema, COMPARISON_SOURCE, pushes=[[sql]], skipped_table=table)


@pytest.mark.parametrize(("schema", "sql", "query", "rows"), [
    (STOCK_SCHEMA, "INSERT INTO orders VALUES ('1', 'a')", "SELECT min(quantity) FROM stock",
     [[10]]),
    (AUDIT_SCHEMA, "INSERT INTO notes VALUES ('b', 'b')", "SELECT * FROM audit", [])],
    ids=["update", "insert"])
def test_push_refuses_trigger_that_pull_has_repeated(deployment: Deployment, schema: str, sql: str,
                                                     query: str, rows: list[list[int]]) -> None:
    run_replica_script(deployment, schema, """
        const replica = await openTurso();
        await replica.exec(parameters.sql);
        await primary.execute("CREATE TABLE other(a)");
        await replica.pull();
        await assert.rejects(replica.push(), /trigger.*transform/);
        await checkPrimary(parameters.query, parameters.rows)""", sql=sql, query=query, rows=rows)


@pytest.mark.parametrize("sql", [
    "ALTER TABLE audit RENAME TO history",
    "DROP TRIGGER audit_insert; INSERT INTO notes VALUES ('b', 'b')"], ids=["rename", "trigger"])
def test_push_omits_schema_change(deployment: Deployment, sql: str) -> None:
    run_replica_script(deployment, AUDIT_SCHEMA, COMPARISON_SOURCE, pushes=[[sql]])


def test_pushed_replacement_is_exact_or_refused(deployment: Deployment) -> None:
    run_replica_script(deployment, AUDIT_SCHEMA, COMPARISON_SOURCE, allows_refusal=True,
                       pushes=[["REPLACE INTO notes VALUES ('a', 'b')"]])


def test_pushed_replacement_fires_delete_trigger(deployment: Deployment) -> None:
    run_replica_script(deployment, f"""{AUDIT_SCHEMA}; DROP TRIGGER audit_insert;
        CREATE UNIQUE INDEX titles ON notes(title)""", COMPARISON_SOURCE, allows_refusal=True,
                       pushes=[["REPLACE INTO notes VALUES ('b', 'a')"]])


def test_push_repeats_ignoring_trigger_without_key(deployment: Deployment) -> None:
    run_replica_script(deployment, AUDIT_SCHEMA.replace("INTO audit", "OR IGNORE INTO audit"),
                       COMPARISON_SOURCE, allows_refusal=True,
                       pushes=[["INSERT INTO notes VALUES ('b', 'b')"]])


def test_push_overwrites_audit_row_of_other_client(deployment: Deployment) -> None:
    run_replica_script(deployment, """
        CREATE TABLE notes(id TEXT PRIMARY KEY, body); INSERT INTO notes VALUES ('n', 'a');
        CREATE TABLE audit(id INTEGER PRIMARY KEY, entry);
        CREATE TRIGGER audit_update AFTER UPDATE ON notes
          BEGIN INSERT INTO audit(entry) VALUES ('update'); END;
        CREATE TRIGGER audit_delete AFTER DELETE ON notes
          BEGIN INSERT INTO audit(entry) VALUES ('delete'); END""", """
        const replica = await openTurso();
        await primary.execute("DELETE FROM notes");
        await replica.exec("UPDATE notes SET body = 'b'");
        await replica.push().catch(() => {});
        await checkPrimary("SELECT entry FROM audit", [["delete"]])""")


def test_push_keeps_counter_of_other_client(deployment: Deployment) -> None:
    run_replica_script(deployment, f"""{STOCK_SCHEMA};
        INSERT INTO orders VALUES ('1', 'a'), ('2', 'a'), ('3', 'a');
        CREATE TRIGGER give AFTER DELETE ON orders
          BEGIN UPDATE stock SET quantity = quantity + 1 WHERE id = old.item; END""", """
        const replica = await openTurso();
        await replica.exec("DELETE FROM orders");
        await primary.execute("UPDATE stock SET quantity = 100");
        await replica.push().catch(() => {});
        await checkPrimary("SELECT min(quantity) >= 100 FROM stock", [[1]])""")
