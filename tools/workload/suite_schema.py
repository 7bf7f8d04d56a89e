"""The schema of a business suite: 22 modules of 8 tables each, around 5 shared tables.

The seed selects each table's further columns and indexes, so another seed gives another schema.
"""

import random
from dataclasses import dataclass, field

# In descending order of use.
MODULES = """sales support billing projects marketing inventory purchasing contracts expenses
    recruiting payroll shipping quality assets events surveys training helpdesk compliance fleet
    rentals grants""".split()
COLUMN_PREFIXES = """approved archived billing budget closed default delivery due estimated external
    internal invoice last legacy locale manual minimum original payment planned primary published
    reference renewal review risk source sync target tax verified visible""".split()
COLUMN_TYPES = {"at": "INTEGER", "count": "INTEGER", "flag": "INTEGER", "rate": "REAL",
                "code": "TEXT", "label": "TEXT", "hash": "TEXT"}
# The number of further columns, by the suffix of a module's table.
EXTRA_COLUMN_RANGES = {"categories": (2, 8), "records": (6, 18), "lines": (2, 8),
                       "comments": (0, 4), "files": (1, 5)}
NEWEST_VERSION = 3

SHARED_SQL = """
CREATE TABLE users(id {primary}, email TEXT NOT NULL UNIQUE, name TEXT NOT NULL,
  password_hash TEXT NOT NULL, role TEXT NOT NULL);
CREATE TABLE sessions(id {primary}, user_id {key} NOT NULL REFERENCES users,
  token TEXT NOT NULL UNIQUE, expires_at INTEGER NOT NULL, client TEXT);
CREATE TABLE accounts(id {primary}, owner_id {key} NOT NULL REFERENCES users, name TEXT NOT NULL,
  created_at INTEGER NOT NULL, description TEXT);
CREATE TABLE contacts(id {primary}, account_id {key} NOT NULL REFERENCES accounts,
  email TEXT NOT NULL UNIQUE, last_name TEXT NOT NULL, first_name TEXT NOT NULL, phone TEXT);
CREATE TABLE notes(id {primary}, contact_id {key} NOT NULL REFERENCES contacts,
  author_id {key} NOT NULL REFERENCES users, updated_at INTEGER NOT NULL, title TEXT NOT NULL,
  body TEXT NOT NULL);
CREATE INDEX sessions_user ON sessions(user_id, expires_at);
CREATE INDEX accounts_owner ON accounts(owner_id);
CREATE INDEX accounts_name ON accounts(name);
CREATE INDEX contacts_account ON contacts(account_id);
CREATE INDEX contacts_name ON contacts(last_name, first_name);
CREATE INDEX notes_contact ON notes(contact_id, updated_at);
CREATE INDEX notes_updated ON notes(updated_at);
CREATE VIRTUAL TABLE note_search USING fts5(title, body, content='notes');
CREATE TRIGGER notes_insert AFTER INSERT ON notes BEGIN
  INSERT INTO note_search(rowid, title, body) VALUES (new.rowid, new.title, new.body); END;
CREATE TRIGGER notes_delete AFTER DELETE ON notes BEGIN
  INSERT INTO note_search(note_search, rowid, title, body)
  VALUES ('delete', old.rowid, old.title, old.body); END;
CREATE TRIGGER notes_update AFTER UPDATE OF title, body ON notes BEGIN
  INSERT INTO note_search(note_search, rowid, title, body)
  VALUES ('delete', old.rowid, old.title, old.body);
  INSERT INTO note_search(rowid, title, body) VALUES (new.rowid, new.title, new.body); END;
"""
MODULE_SQL = """
CREATE TABLE {module}_categories(id {primary}, code TEXT NOT NULL UNIQUE, name TEXT NOT NULL
  {categories});
CREATE TABLE {module}_records(id {primary}, contact_id {key} NOT NULL REFERENCES contacts,
  owner_id {key} NOT NULL REFERENCES users,
  category_id {key} NOT NULL REFERENCES {module}_categories, external_id TEXT NOT NULL UNIQUE,
  status TEXT NOT NULL, amount INTEGER NOT NULL, updated_at INTEGER NOT NULL, title TEXT NOT NULL,
  description TEXT {records});
CREATE TABLE {module}_lines(id {primary}, record_id {key} NOT NULL REFERENCES {module}_records,
  position INTEGER NOT NULL, sku TEXT NOT NULL, quantity INTEGER NOT NULL, price REAL NOT NULL
  {lines});
CREATE TABLE {module}_comments(id {primary}, record_id {key} NOT NULL REFERENCES {module}_records,
  author_id {key} NOT NULL REFERENCES users, created_at INTEGER NOT NULL, body TEXT NOT NULL
  {comments});
CREATE TABLE {module}_files(id {primary}, record_id {key} NOT NULL REFERENCES {module}_records,
  digest TEXT NOT NULL, name TEXT NOT NULL, thumbnail BLOB {files});
CREATE TABLE {module}_tags(record_id {key} NOT NULL REFERENCES {module}_records, tag TEXT NOT NULL,
  PRIMARY KEY (record_id, tag)) WITHOUT ROWID;
CREATE TABLE {module}_history(id INTEGER PRIMARY KEY, record_id {key} NOT NULL,
  changed_at INTEGER NOT NULL, change TEXT NOT NULL);
CREATE TABLE {module}_totals(day INTEGER NOT NULL, category_id {key} NOT NULL,
  record_count INTEGER NOT NULL, amount INTEGER NOT NULL, PRIMARY KEY (day, category_id));
CREATE INDEX {module}_categories_name ON {module}_categories(name);
CREATE INDEX {module}_records_contact ON {module}_records(contact_id, updated_at);
CREATE INDEX {module}_records_owner ON {module}_records(owner_id, status, updated_at);
CREATE INDEX {module}_records_updated ON {module}_records(updated_at);
CREATE UNIQUE INDEX {module}_lines_record ON {module}_lines(record_id, position);
CREATE INDEX {module}_lines_sku ON {module}_lines(sku);
CREATE INDEX {module}_comments_record ON {module}_comments(record_id, created_at);
CREATE INDEX {module}_comments_author ON {module}_comments(author_id);
CREATE INDEX {module}_files_record ON {module}_files(record_id);
CREATE INDEX {module}_files_digest ON {module}_files(digest);
CREATE INDEX {module}_tags_tag ON {module}_tags(tag);
CREATE INDEX {module}_history_record ON {module}_history(record_id);
CREATE INDEX {module}_history_time ON {module}_history(changed_at);
CREATE VIEW {module}_cards AS SELECT r.id, r.owner_id, r.status, r.updated_at, r.title, r.amount,
  c.last_name, k.name AS category FROM {module}_records r JOIN contacts c ON c.id = r.contact_id
  JOIN {module}_categories k ON k.id = r.category_id;
CREATE TRIGGER {module}_records_insert AFTER INSERT ON {module}_records BEGIN
  INSERT INTO {module}_totals VALUES (new.updated_at / 86400, new.category_id, 1, new.amount)
  ON CONFLICT DO UPDATE SET record_count = record_count + 1, amount = amount + excluded.amount; END;
CREATE TRIGGER {module}_records_update AFTER UPDATE OF status ON {module}_records BEGIN
  INSERT INTO {module}_history(record_id, changed_at, change)
  VALUES (new.id, new.updated_at, json_object('from', old.status, 'to', new.status)); END;
CREATE TRIGGER {module}_records_delete BEFORE DELETE ON {module}_records BEGIN
  DELETE FROM {module}_lines WHERE record_id = old.id;
  DELETE FROM {module}_comments WHERE record_id = old.id;
  DELETE FROM {module}_files WHERE record_id = old.id;
  DELETE FROM {module}_tags WHERE record_id = old.id; END;
"""


def sample_column_names(rng: random.Random, column_count: int) -> list[str]:
    return [f"{prefix}_{rng.choice(list(COLUMN_TYPES))}"
            for prefix in rng.sample(COLUMN_PREFIXES, column_count)]


def get_column_kind(column_name: str) -> str:
    return column_name.rpartition("_")[2]


def define_column(column_name: str) -> str:
    return f"{column_name} {COLUMN_TYPES[get_column_kind(column_name)]}"


@dataclass
class SuiteSchema:
    """Returns the SQL of each version in turn, and tracks the further columns of each table."""

    seed: str
    has_uuid_keys: bool
    extra_columns: dict[str, list[str]] = field(default_factory=dict)

    def make_initial_sql(self) -> str:
        rng = random.Random(f"{self.seed}-schema")
        key_types = ({"primary": "TEXT NOT NULL PRIMARY KEY", "key": "TEXT"} if self.has_uuid_keys
                     else {"primary": "INTEGER PRIMARY KEY", "key": "INTEGER"})
        sql = SHARED_SQL.format(**key_types)
        for module in MODULES:
            definitions = {}
            index_sql = ""
            for suffix, count_range in EXTRA_COLUMN_RANGES.items():
                table = f"{module}_{suffix}"
                columns = sample_column_names(rng, rng.randint(*count_range))
                self.extra_columns[table] = columns
                definitions[suffix] = "".join(f", {define_column(name)}" for name in columns)
                index_sql += "".join(f"CREATE INDEX {table}_{name} ON {table}({name});"
                                     for name in columns if rng.random() < 0.1)
            sql += MODULE_SQL.format(module=module, **key_types, **definitions) + index_sql
        return sql + "PRAGMA user_version = 1;"

    def make_migration_sql(self, version: int) -> str:
        """Adds a column to a tenth of the modules' tables, often with an index, and two tables."""
        rng = random.Random(f"{self.seed}-schema-{version}")
        sql = ""
        for table in rng.sample(list(self.extra_columns), len(self.extra_columns) // 10):
            name = f"v{version}_{sample_column_names(rng, 1)[0]}"
            self.extra_columns[table].append(name)
            sql += f"ALTER TABLE {table} ADD COLUMN {define_column(name)};"
            if rng.random() < 0.5:
                sql += f"CREATE INDEX {table}_{name} ON {table}({name});"
        for module in rng.sample(MODULES, 2):
            sql += f"CREATE TABLE {module}_settings_v{version}(name TEXT PRIMARY KEY, value TEXT);"
        return sql + f"PRAGMA user_version = {version};"
