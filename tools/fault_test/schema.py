"""The tenants' schema and statements.

A tenant is a chain of unique tokens. Its one `head` row holds the chain's length and its newest
tokens, so every reply names the exact state that it came from. A trigger spreads each append over
four more tables, which must agree with `head` in every snapshot.

The table `claims` is separate from the chain. Inserting a key that exists changes nothing there, so
the outcome of that write depends on what it read.
"""

import os
import sqlite3
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

TOKEN_LENGTH = 12
RECENT_TOKEN_COUNT = 8
ACCOUNT_COUNT = 22_000  # About 5 MB.
SMALL_PAYLOAD_BYTES = 100
LARGE_PAYLOAD_BYTES = 150_000  # Incompressible, and too large for the manifest's log.

# States that are not the end of a chain.
ABSENT_STATE = "absent"
EMPTY_STATE = "empty"
UNDELETED_STATE = "undeleted"  # Stands for the state before the last delete.

SCHEMA = f"""
CREATE TABLE head(position INTEGER, recent_tokens TEXT, total INTEGER, payload_size INTEGER);
CREATE TABLE commits(position INTEGER PRIMARY KEY, token TEXT);
CREATE INDEX commits_by_token ON commits(token);
CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER, note TEXT, note_copy TEXT);
CREATE TABLE payloads(slot INTEGER PRIMARY KEY, payload BLOB);
CREATE TABLE payload_copies(slot INTEGER PRIMARY KEY, payload BLOB);
CREATE TABLE claims(key TEXT PRIMARY KEY, operation_id TEXT) WITHOUT ROWID;
CREATE TRIGGER apply_append AFTER UPDATE ON head BEGIN
  INSERT INTO commits VALUES (new.position, substr(new.recent_tokens, 1, {TOKEN_LENGTH}));
  UPDATE accounts SET balance = balance + new.total - old.total
    WHERE id = new.total % {ACCOUNT_COUNT};
  REPLACE INTO payloads VALUES (
    iif(new.payload_size > {SMALL_PAYLOAD_BYTES}, 16, new.position % 16),
    randomblob(new.payload_size));
  REPLACE INTO payload_copies SELECT * FROM payloads WHERE slot = last_insert_rowid();
END;
"""

SQL_BY_NAME = {
    "begin": "BEGIN",
    "begin_immediate": "BEGIN IMMEDIATE",
    "commit": "COMMIT",
    "rollback": "ROLLBACK",
    "append": "UPDATE head SET position = position + 1, recent_tokens = substr(? || recent_tokens, "
              f"1, {TOKEN_LENGTH * RECENT_TOKEN_COUNT}), total = total + ?, payload_size = ? "
              "RETURNING position, recent_tokens, total",
    # It fails with an integer overflow at every second position.
    "require_even_position": "SELECT abs(-9223372036854775807 - position % 2) FROM head",
    "claim": "INSERT OR IGNORE INTO claims VALUES (?, ?)",
    "read_claims": "SELECT json_group_object(key, operation_id) FROM claims",
    "read_head": "SELECT position, recent_tokens, total FROM head",
    "read_last_commit": "SELECT position, token FROM commits ORDER BY position DESC LIMIT 1",
    "scan_accounts": "SELECT count(*), sum(balance), sum(note IS NOT note_copy) FROM accounts",
    "compare_payloads": "SELECT count(*) FROM payloads LEFT JOIN payload_copies AS copies "
                        "USING (slot) WHERE payloads.payload IS NOT copies.payload",
    "read_chain": "SELECT group_concat(token, '') "
                  "FROM (SELECT token FROM commits ORDER BY position DESC)",
    "check_integrity": "SELECT group_concat(integrity_check) FROM pragma_integrity_check",
}


@dataclass
class Statement:
    name: str
    arguments: list[int | str] = field(default_factory=list)
    prefix: str = ""  # SQL text that does not change the statement's effect.

    def get_sql(self) -> str:
        return self.prefix + SQL_BY_NAME[self.name]

    def render_sql(self) -> str:
        """Inlines the arguments, which are integers and hexadecimal tokens."""
        return self.prefix + SQL_BY_NAME[self.name].replace("?", "{!r}").format(*self.arguments)


def make_statements(*names: str) -> list[Statement]:
    return [Statement(name) for name in names]


FULL_READ = make_statements("begin", "read_head", "scan_accounts", "compare_payloads",
                            "read_last_commit", "read_head", "commit")
AUDIT_READ = [*FULL_READ[:-1],
              *make_statements("read_chain", "read_claims", "check_integrity", "commit")]


def find_missing_state(error_code: str, error_message: str) -> str | None:
    """Returns the state that an error reports, if it says that the tenant has no chain."""
    if error_code == "NO_SUCH_DATABASE":
        return ABSENT_STATE
    return EMPTY_STATE if "no such table: head" in error_message else None


def generate_token() -> str:
    return os.urandom(TOKEN_LENGTH // 2).hex()


def get_amount(token: str) -> int:
    """Returns what appending `token` adds to the total."""
    return int(token[:5], 16)


def split_tokens(text: str) -> list[str]:
    return [text[index:index + TOKEN_LENGTH] for index in range(0, len(text), TOKEN_LENGTH)]


def create_tenant_file(path: Path) -> str:
    """Writes a new tenant to `path`, and returns its root token."""
    root_token = generate_token()
    path.unlink(missing_ok=True)
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.executescript("PRAGMA synchronous = OFF;" + SCHEMA)
        connection.execute("INSERT INTO head VALUES (0, ?, 0, 0)", [root_token])
        connection.execute("INSERT INTO commits VALUES (0, ?)", [root_token])
        connection.execute("""
            WITH RECURSIVE notes(id, note) AS (
              VALUES (0, '') UNION ALL SELECT id + 1, hex(randomblob(50)) FROM notes LIMIT ?)
            INSERT INTO accounts SELECT id, 0, note, note FROM notes""", [ACCOUNT_COUNT])
    return root_token


@dataclass
class Tenants:
    """Tenant names by role. Every load machine derives the same names from the same arguments."""

    prefix: str
    plain_count: int

    def make_names(self, role: str, count: int) -> list[str]:
        return [f"{self.prefix}-{role}-{index}" for index in range(count)]

    def get_plain(self) -> list[str]:
        """Tenants with uneven traffic, through nodes only."""
        return self.make_names("plain", self.plain_count)

    def get_hot(self) -> list[str]:
        """Tenants with many concurrent writers."""
        return self.make_names("hot", 3)

    def get_shared(self) -> list[str]:
        """Tenants for which the CLI and the extension compete with the nodes."""
        return self.make_names("shared", 4)

    def get_replaced(self) -> list[str]:
        """Tenants that are restored, deleted and imported again while they are in use."""
        return self.make_names("replaced", 1 + self.plain_count // 20)

    def get_migrated(self) -> list[str]:
        """Tenants in a second store, which only `sql --all` writes. Not part of `get_all`."""
        return self.make_names("migrated", 4)

    def get_keyed(self) -> list[str]:
        """Tenants whose writes have idempotency keys. Not part of `get_all`."""
        return self.make_names("keyed", 2 + self.plain_count // 16)

    def get_idle(self) -> list[str]:
        """Tenants that wake after the faults, and then get the burst. Not part of `get_all`."""
        return self.make_names("idle", 5 * (1 + self.plain_count // 25))

    def get_queued(self) -> list[str]:
        """Tenants whose transactions are all deferred, and read before they write."""
        return self.make_names("queued", 1 + self.plain_count // 32)

    def get_embedded(self) -> list[str]:
        """Tenants that only processes with the extension use. Not part of `get_all`."""
        return self.make_names("embedded", 2)

    def get_undeleted(self) -> list[str]:
        """Tenants that are deleted, undeleted and purged in use. Not part of `get_all`."""
        return self.make_names("undeleted", 1 + self.plain_count // 25)

    def get_all(self) -> list[str]:
        return [*self.get_plain(), *self.get_hot(), *self.get_shared(), *self.get_replaced(),
                *self.get_queued()]

    def get_loaded(self) -> list[str]:
        """The tenants of all roles of `load`."""
        return [*self.get_all(), *self.get_keyed(), *self.get_embedded(), *self.get_undeleted()]
