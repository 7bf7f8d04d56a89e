"""A business suite of over 180 tables, aged by inserts, updates, deletes and migrations."""

import itertools
import random
import sqlite3
import uuid
from typing import Any

from application import Application, QuerySampler, Statement, TemplateBuilder, make_statement
from suite_schema import MODULES, NEWEST_VERSION, SuiteSchema, get_column_kind

MODULE_CUMULATIVE_WEIGHTS = list(itertools.accumulate(1 / rank
                                                      for rank in range(1, len(MODULES) + 1)))
STATUSES = ["draft", "open", "open", "review", "closed", "closed", "closed"]
BATCHES_PER_VERSION = 15
LIVE_SESSIONS_PER_USER = 20

LOGIN_SQL = ("SELECT u.id, u.name, u.role, s.expires_at FROM sessions s "
             "JOIN users u ON u.id = s.user_id WHERE s.token = ?")
LIST_SQL = ("SELECT id, title, status, amount, updated_at FROM {module}_records "
            "WHERE updated_at <= ? ORDER BY updated_at DESC LIMIT 50")
VIEW_SQL = ("SELECT * FROM {module}_cards WHERE owner_id = ? AND status = ? "
            "ORDER BY updated_at DESC LIMIT 25")
FEED_SQL = ("SELECT r.title, r.amount, c.last_name, a.name, u.name, k.name FROM {module}_records r "
            "JOIN contacts c ON c.id = r.contact_id JOIN accounts a ON a.id = c.account_id "
            "JOIN users u ON u.id = r.owner_id JOIN {module}_categories k ON k.id = r.category_id "
            "WHERE r.updated_at <= ? ORDER BY r.updated_at DESC LIMIT 50")
ACCOUNT_SQL = ("SELECT a.name, c.last_name, r.title, m.body, u.name FROM accounts a "
               "JOIN contacts c ON c.account_id = a.id "
               "JOIN {module}_records r ON r.contact_id = c.id "
               "JOIN {module}_comments m ON m.record_id = r.id "
               "JOIN users u ON u.id = m.author_id WHERE a.id = ? "
               "ORDER BY m.created_at DESC LIMIT 50")
RECORD_SQLS = [
    "SELECT * FROM {module}_records WHERE id = ?",
    "SELECT sku, quantity, price FROM {module}_lines WHERE record_id = ? ORDER BY position",
    "SELECT name, digest FROM {module}_files WHERE record_id = ? ORDER BY digest",
    "SELECT tag FROM {module}_tags WHERE record_id = ? ORDER BY tag"]
SEARCH_SQL = ("SELECT n.id, n.title, snippet(note_search, 1, '[', ']', '...', 12) FROM note_search "
              "JOIN notes n ON n.rowid = note_search.rowid WHERE note_search MATCH ? "
              "ORDER BY rank LIMIT 20")
DASHBOARD_SQLS = [
    "SELECT k.name, sum(t.record_count), sum(t.amount) FROM {module}_totals t "
    "JOIN {module}_categories k ON k.id = t.category_id WHERE t.day >= ? / 86400 - 30 "
    "GROUP BY k.id ORDER BY k.code",
    "SELECT status, count(*), sum(amount) FROM {module}_records WHERE updated_at >= ? - 86400 "
    "GROUP BY +status ORDER BY +status",
    "SELECT change, count(*) FROM {module}_history WHERE changed_at >= ? - 86400 "
    "GROUP BY change ORDER BY change"]
SCAN_SQL = "SELECT status, count(*), sum(amount) FROM {module}_records GROUP BY 1 ORDER BY 1"
UPDATE_SQL = "UPDATE {module}_records SET status = ?, updated_at = ? WHERE id = ?"


def sample_module(rng: random.Random) -> str:
    return rng.choices(MODULES, cum_weights=MODULE_CUMULATIVE_WEIGHTS)[0]


class SuiteBuilder(TemplateBuilder):
    HAS_UUID_KEYS = False

    def __init__(self, connection: sqlite3.Connection, seed: str, user_count: int) -> None:
        super().__init__(connection, seed, user_count)
        # The templates of one workload share a schema, and differ in its version.
        self.schema = SuiteSchema(seed.rpartition("-")[0], self.HAS_UUID_KEYS)
        self.final_version = self.rng.randint(1, NEWEST_VERSION)
        self.keys: dict[str, list[int | str]] = {}  # Of the existing rows, about oldest first.
        self.last_ids: dict[str, int] = {}
        self.batch_count = 0

    def advance_time(self) -> int:
        self.timestamp += self.rng.randint(1, 120)
        return self.timestamp

    def make_token(self, byte_count: int) -> str:
        return self.rng.randbytes(byte_count).hex()

    def make_long_text(self, log_mean_length: float) -> str:
        return self.make_text(min(30_000, 10 + int(self.rng.lognormvariate(log_mean_length, 1))))

    def make_extra_value(self, column_name: str) -> object:
        random_bits = self.rng.getrandbits(32)
        if random_bits % 4 == 0:
            return None
        match get_column_kind(column_name):
            case "at":
                return self.timestamp + random_bits % 10**7
            case "count":
                return random_bits % 1000
            case "flag":
                return random_bits >> 31
            case "rate":
                return random_bits / 2**32
            case "code":
                return f"C{random_bits % 12}"
            case "label":
                return self.make_text(20)
            case _:
                return self.make_token(16)

    def sample_key(self, table: str) -> int | str:
        return self.keys[table][self.sample_id(len(self.keys[table])) - 1]

    def insert_entity(self, table: str, *values: object) -> int | str:
        key: int | str = self.last_ids.get(table, 0) + 1
        self.last_ids[table] = int(key)
        if self.HAS_UUID_KEYS:
            key = str(uuid.UUID(int=self.rng.getrandbits(128), version=4))
        self.keys.setdefault(table, []).append(key)
        self.insert_values(table, key, *values,
                           *map(self.make_extra_value, self.schema.extra_columns.get(table, [])))
        return key

    def delete_entity(self, table: str) -> None:
        """Deletes a uniformly random row, unless the table has few."""
        keys = self.keys[table]
        if len(keys) > 10:
            key = keys.pop(self.rng.randrange(len(keys)))
            self.connection.execute(f"DELETE FROM {table} WHERE id = ?", [key])

    def create_schema(self) -> None:
        self.connection.executescript(self.schema.make_initial_sql())
        for index in range(self.user_count):
            self.insert_entity("users", f"user{index}@example.com", self.make_name(),
                               self.make_token(32), self.rng.choice(["admin", "member"]))
        self.insert_shared_rows()
        for module in MODULES:
            for index in range(3 + int(60 ** self.rng.random())):
                self.insert_entity(f"{module}_categories", f"{module}-{index}", self.make_name())
            self.insert_record(module)

    def insert_shared_rows(self) -> None:
        """Inserts 1 account, 3 contacts, 2 sessions and 4 notes, and changes or deletes a note."""
        self.insert_entity("accounts", self.sample_key("users"),
                           f"{self.make_name()} {self.make_name()}", self.advance_time(),
                           self.make_long_text(4.5))
        for _ in range(3):
            self.insert_entity("contacts", self.sample_key("accounts"),
                               f"{self.make_token(6)}@example.com", self.make_name(),
                               self.make_name(), f"+1{self.rng.randrange(10**10):010}")
        for _ in range(2):
            self.insert_entity("sessions", self.sample_key("users"), self.make_token(24),
                               self.timestamp + 10**6, self.make_text(80))
            if len(self.keys["sessions"]) > LIVE_SESSIONS_PER_USER * self.user_count:
                self.delete_entity("sessions")
        for _ in range(4):
            self.insert_entity("notes", self.sample_key("contacts"), self.sample_key("users"),
                               self.advance_time(), self.make_text(36), self.make_long_text(6))
        if self.rng.random() < 0.4:
            self.delete_entity("notes")
        else:
            self.connection.execute(
                "UPDATE notes SET body = ?, updated_at = ? WHERE id = ?",
                [self.make_long_text(6.3), self.advance_time(), self.sample_key("notes")])

    def insert_record(self, module: str) -> None:
        rng = self.rng
        key = self.insert_entity(
            f"{module}_records", self.sample_key("contacts"), self.sample_key("users"),
            self.sample_key(f"{module}_categories"), self.make_token(12), rng.choice(STATUSES),
            int(rng.lognormvariate(10, 1.5)), self.advance_time(), self.make_text(40),
            self.make_long_text(5))
        for position in range(rng.randint(1, 4)):
            self.insert_entity(f"{module}_lines", key, position, f"SKU-{rng.randrange(10**5)}",
                               rng.randint(1, 20), round(rng.lognormvariate(3, 1), 2))
        for _ in range(rng.randint(0, 3)):
            self.insert_values(f"{module}_tags", key, self.words[int(200 ** rng.random())])
        if rng.random() < 0.4:
            self.insert_entity(f"{module}_files", key, self.make_token(20), self.make_name(),
                               rng.randbytes(min(60_000, int(rng.lognormvariate(7.5, 1)))))

    def insert_batch(self) -> None:
        """Inserts 8 records, comments on or updates 24, and deletes 2."""
        self.batch_count += 1
        version, remainder = divmod(self.batch_count, BATCHES_PER_VERSION)
        if remainder == 0 and version < self.final_version:
            self.connection.executescript(self.schema.make_migration_sql(version + 1))
        self.insert_shared_rows()
        for index in range(8):
            module = sample_module(self.rng)
            records = f"{module}_records"
            self.insert_record(module)
            for _ in range(2):
                self.insert_entity(f"{module}_comments", self.sample_key(records),
                                   self.sample_key("users"), self.advance_time(),
                                   self.make_long_text(4.8))
            self.connection.execute(
                f"UPDATE {records} SET status = ?, updated_at = ?, description = ? WHERE id = ?",
                [self.rng.choice(STATUSES), self.advance_time(), self.make_long_text(5.3),
                 self.sample_key(records)])
            if index % 4 == 0:
                self.delete_entity(records)

    def finish_template(self) -> None:
        self.connection.execute("ANALYZE")


class UuidSuiteBuilder(SuiteBuilder):
    HAS_UUID_KEYS = True


class SuiteSampler(QuerySampler):
    def sample_page_time(self, module: str) -> Any:
        """70% of the requests read the first page of a list."""
        if self.rng.random() < 0.7:
            return 2**40
        return self.sample_value(f"{module}_records", "updated_at")

    def sample_search_text(self) -> str:
        """Returns one or two of the longest, and therefore rarer, words of a note."""
        words = sorted(dict.fromkeys(self.sample_value("notes", "body").split()), key=len)
        return " ".join(self.rng.choices(words[-20:], k=self.rng.randint(1, 2)))

    def sample_calls(self, query_class: str, module: str, at_ms: int) -> list[tuple[Any, ...]]:
        """Returns the SQL template and the arguments of each statement."""
        records = f"{module}_records"
        match query_class:
            case "login":
                return [(LOGIN_SQL, self.sample_value("sessions", "token"))]
            case "list_recent":
                return [(LIST_SQL, self.sample_page_time(module))]
            case "list_view":
                return [(VIEW_SQL, self.sample_value(records, "owner_id"),
                         self.rng.choice(STATUSES))]
            case "batch_record":
                key = self.sample_value(records)
                return [(sql, key) for sql in RECORD_SQLS]
            case "join5_feed":
                return [(FEED_SQL, self.sample_page_time(module))]
            case "join5_account":
                return [(ACCOUNT_SQL, self.sample_value("contacts", "account_id"))]
            case "search_ranked":
                return [(SEARCH_SQL, self.sample_search_text())]
            case "dashboard":
                now = self.connection.execute("SELECT max(updated_at) FROM notes").fetchone()[0]
                return [(sql, now) for sql in DASHBOARD_SQLS]
            case "write":
                return [(UPDATE_SQL, self.rng.choice(STATUSES), 2_000_000_000 + at_ms,
                         self.sample_value(records))]
            case _:
                return [(SCAN_SQL,)]

    def sample_statements(self, query_class: str, at_ms: int) -> list[Statement]:
        module = sample_module(self.rng)
        return [make_statement(sql.format(module=module), *args)
                for sql, *args in self.sample_calls(query_class, module, at_ms)]


def define_suite(builder_type: type[SuiteBuilder]) -> Application:
    return Application(
        builder_type, SuiteSampler,
        first_query_weights={"login": 15, "list_recent": 12, "list_view": 12, "batch_record": 11,
                             "join5_feed": 15, "join5_account": 15, "search_ranked": 10,
                             "dashboard": 10},
        herd_weights={"scan_records": 8},
        session_weights={"write": 25, "scan_records": 2})


SUITE = define_suite(SuiteBuilder)
UUID_SUITE = define_suite(UuidSuiteBuilder)
