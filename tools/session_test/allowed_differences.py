"""Every deviation of the reference from stock SQLite.

A comment that starts with "Difference:" names its entry in docs/reference/sqlite.md. Add no
deviation without such an entry.
"""

import dataclasses
import re
from collections import Counter
from contextlib import suppress
from typing import Sequence

from session_test.events import Outcome, Statement
from session_test.sqlite_connection import DML_PATTERN, SqlError, SqliteConnection
from support.hrana import Row, SqlValue

DROP_PATTERN = re.compile(r"DROP TABLE (?:IF EXISTS )?(\w+)$")
RENAME_PATTERN = re.compile(r"ALTER TABLE (\w+) RENAME TO (\w+)$")
FOREIGN_KEYS_PATTERN = re.compile("PRAGMA foreign_keys = (ON|OFF)$")
INSERT_PATTERN = re.compile(r"(?:WITH .*\) )?(?:INSERT|REPLACE)(?: OR \w+)? INTO (?:\w+\.)?(\w+)")
TRANSACTION_PATTERN = re.compile("BEGIN|COMMIT|END|ROLLBACK$")
PARENT_NAMES_SQL = """
    SELECT key."table" FROM sqlite_schema child, pragma_foreign_key_list(child.name, 'main') key"""
CASCADE_TARGETS_SQL = """
    WITH target(name) AS (VALUES (?1) UNION SELECT child.name
      FROM target, main.sqlite_schema child, pragma_foreign_key_list(child.name, 'main') key
      WHERE key."table" = target.name AND key.on_delete = 'CASCADE')
    SELECT name FROM target WHERE name != ?1"""
VIEW_NAMES_SQL = """
    SELECT name FROM main.sqlite_schema WHERE type = 'view'
    UNION ALL SELECT name FROM sqlite_temp_schema WHERE type = 'view'"""
TABLE_NAMES_SQL = """
    SELECT 'main', name FROM main.sqlite_schema WHERE type = 'table' AND rootpage
    UNION ALL SELECT 'temp', name FROM sqlite_temp_schema WHERE type = 'table' AND rootpage"""
# The foreign keys of table ?2.?1, and its columns that table ?3 lacks.
OWN_DEFINITIONS_SQL = """
    SELECT 1 FROM pragma_foreign_key_list(?1, ?2) UNION ALL SELECT 1 FROM pragma_table_info(?1, ?2)
    WHERE name NOT IN (SELECT name FROM pragma_table_xinfo(?3, 'main'))"""
REFERENCES_SQL = """
    SELECT child.name, key."from", key.on_delete,
      (SELECT name FROM pragma_table_info(?1, 'main') WHERE ifnull(name = key."to", pk))
    FROM sqlite_schema child, pragma_foreign_key_list(child.name, 'main') key
    WHERE child.type = 'table' AND key."table" = ?1"""


@dataclasses.dataclass
class KeptTable:
    """A table that ON DELETE CASCADE can reach from a dropped one."""

    parent_name: str = ""
    follows_pragma: bool = False  # PRAGMA foreign_keys = OFF preceded the drop.
    was_emptied: bool = False
    was_searched_at_insert: bool = False
    copy_names: frozenset[str] = frozenset()  # At the drop, or at the first insert after it.
    backup_names: frozenset[str] = frozenset()  # The copies without other columns or foreign keys.


class AllowedDifferences:
    """Runs the statements of one stream."""

    def __init__(self, connection: SqliteConnection, protocol_version: int) -> None:
        self.connection = connection
        self.protocol_version = protocol_version
        self.counts: Counter[str] = Counter()
        self.is_transaction_closed = False
        self.are_foreign_keys_suspended = False
        self.orphans_before_drop: dict[str, Counter[SqlValue]] = {}  # By parent table and key.
        self.schema_version_before_drop = 0
        self.has_restored_parents = False
        self.checks_all_tables = False
        self.has_turned_off_foreign_keys = False  # In this transaction or script.
        self.kept_tables: dict[str, KeptTable] = {}
        self.later_statements: list[Statement] = []  # Of the running script.
        connection.configure_foreign_keys(True)  # Difference: defaults.

    def begin_request(self) -> None:
        # Difference: current version.
        if self.connection.is_autocommit():
            # If SQLite cannot load a schema, the request's statements report that.
            with suppress(SqlError):
                self.connection.query_rows("SELECT 1 FROM sqlite_schema LIMIT 0")

    def execute_sequence(self, statements: Sequence[Statement]) -> Outcome:
        pending = [Statement(statement.sql, returns_rows=False) for statement in statements]
        self.later_statements = pending
        try:
            while pending:
                statement = pending.pop(0)
                drop = DROP_PATTERN.match(statement.sql)
                rename = RENAME_PATTERN.match(pending[0].sql) if pending else None
                if (drop and rename and drop[1] == rename[2] and self.connection.is_autocommit()
                        and self.list_delete_actions(drop[1])):
                    self.replace_parent_table(statement, pending.pop(0))
                else:
                    self.execute_statement(statement)
        finally:
            self.later_statements = []
            self.has_turned_off_foreign_keys &= not self.connection.is_autocommit()
        return {"completed": True}

    def execute_statement(self, statement: Statement) -> Outcome:
        self.counts["statements"] += 1
        continues_transaction = not (self.connection.is_autocommit()
                                     or TRANSACTION_PATTERN.match(statement.sql))
        try:
            self.check_transaction_is_open(statement.sql)
            return self.execute_with_foreign_keys(statement)
        except UnicodeDecodeError:
            raise SqlError("UNSUPPORTED") from None  # Difference: invalid UTF-8.
        except SqlError as error:
            if error.outcome["error"] == "SQLITE_BUSY":
                del error.outcome["message"]  # Difference: locks.
            self.counts["failed_statements"] += 1
            self.is_transaction_closed |= continues_transaction and self.connection.is_autocommit()
            raise
        finally:
            if self.connection.is_autocommit():
                self.end_transaction()

    def end_transaction(self) -> None:
        if self.connection.is_in_read_transaction():  # Difference: current version.
            self.connection.query_rows("BEGIN")
            self.connection.query_rows("ROLLBACK")
        self.orphans_before_drop.clear()
        self.kept_tables.clear()
        self.has_turned_off_foreign_keys &= bool(self.later_statements)
        self.suspend_foreign_keys(False)

    def check_transaction_is_open(self, sql: str) -> None:
        # Difference: automatic rollback.
        self.is_transaction_closed &= not TRANSACTION_PATTERN.match(sql)
        if (self.is_transaction_closed and self.protocol_version == 2
                and (not self.connection.describe_statement(sql)["is_readonly"]
                     or sql.startswith("SAVEPOINT"))):
            raise SqlError("TRANSACTION_CLOSED")

    def execute_with_foreign_keys(self, statement: Statement) -> Outcome:
        sql = statement.sql
        self.has_turned_off_foreign_keys |= sql == "PRAGMA foreign_keys = OFF"
        if (drop := DROP_PATTERN.match(sql)) and (actions := self.list_delete_actions(drop[1])):
            return self.drop_parent_table(statement, drop[1], actions)
        if (pragma := FOREIGN_KEYS_PATTERN.match(sql)) and not self.connection.is_autocommit():
            self.suspend_foreign_keys(pragma[1] == "OFF")
        if sql == "PRAGMA defer_foreign_keys = OFF" and self.connection.has_deferred_violations():
            # Difference: foreign keys in a transaction. SQLite ignores an unknown pragma.
            statement = dataclasses.replace(statement, sql="PRAGMA ignored")
        if self.orphans_before_drop:
            return self.execute_after_drop(statement)
        return self.connection.execute_statement(statement)

    def suspend_foreign_keys(self, is_suspended: bool) -> None:
        # Difference: foreign keys in a transaction.
        if is_suspended and self.connection.configure_foreign_keys():
            if self.connection.has_deferred_violations():
                raise SqlError("SQLITE_CONSTRAINT")
            self.are_foreign_keys_suspended = True
        if self.are_foreign_keys_suspended:
            self.connection.configure_foreign_keys(not is_suspended)
            self.are_foreign_keys_suspended = is_suspended

    # Difference: dropping a parent table. It covers the rest of this class.

    def read_schema_version(self) -> int:
        return int(self.connection.query_rows("PRAGMA schema_version")[0][0] or 0)

    def list_child_rows(self, parent_name: str, has_parent: bool) -> list[Row]:
        """Returns the key, ON DELETE action and table of the child rows with, or without, a parent
        row."""
        rows = []
        for table_name, column_name, action, parent_column_name in self.connection.query_rows(
                REFERENCES_SQL, parent_name):
            keys = f"SELECT {parent_column_name!s} FROM {parent_name}" if parent_column_name else ""
            rows += self.connection.query_rows(
                f"SELECT {column_name!s} AS key, ?, ? FROM main.{table_name!s}"
                f" WHERE key NOT NULL AND (key IN ({keys}) IS TRUE) = ?", action, table_name,
                has_parent)
        return rows

    def list_delete_actions(self, name: str) -> set[str]:
        """Returns the actions that SQLite would apply to child rows on DROP TABLE."""
        is_enforced = self.are_foreign_keys_suspended or self.connection.configure_foreign_keys()
        temporary_names = self.connection.query_rows("SELECT name FROM sqlite_temp_schema")
        if not is_enforced or (name,) in temporary_names:
            return set()
        return {str(action) for _, action, _ in self.list_child_rows(name, has_parent=True)}

    def count_orphans(self, parent_name: str) -> Counter[SqlValue]:
        return Counter(key for key, _, _ in self.list_child_rows(parent_name, has_parent=False))

    def has_new_orphans(self) -> bool:
        names = set(self.orphans_before_drop)
        if self.checks_all_tables:
            names |= {str(name) for name, in self.connection.query_rows(PARENT_NAMES_SQL)}
        return not self.has_restored_parents and any(
            self.count_orphans(name) - self.orphans_before_drop.get(name, Counter())
            for name in names)

    def drop_parent_table(self, statement: Statement, name: str, actions: set[str]) -> Outcome:
        self.connection.describe_statement(statement.sql)  # It compiles the children's triggers.
        has_violations = self.connection.has_deferred_violations()
        if has_violations and actions <= {"NO ACTION", "RESTRICT"}:
            return self.connection.execute_statement(statement)
        [(is_query_only,)] = self.connection.query_rows("PRAGMA query_only")
        leaves_orphans = any(row[2] != name for row in self.list_child_rows(name, has_parent=True))
        if has_violations or (self.connection.is_autocommit() and leaves_orphans
                              and not is_query_only):
            if not has_violations:
                # The rollback of the failed commit discards the schemas, with the views' columns.
                self.connection.query_rows("PRAGMA writable_schema = RESET")
            raise SqlError("SQLITE_CONSTRAINT")
        if not self.orphans_before_drop:
            self.schema_version_before_drop = self.read_schema_version()
            self.checks_all_tables = False
        self.orphans_before_drop.setdefault(name, self.count_orphans(name))
        self.has_restored_parents = False
        self.connection.configure_foreign_keys(False)
        try:
            outcome = self.connection.execute_statement(statement)
        finally:
            self.connection.configure_foreign_keys(not self.are_foreign_keys_suspended)
        if actions - {"NO ACTION", "RESTRICT"}:
            names = {str(row[0]) for row in self.connection.query_rows(CASCADE_TARGETS_SQL, name)}
            tables = {child: self.kept_tables.setdefault(child, KeptTable()) for child in names}
            for child_name, table in tables.items():
                table.parent_name, table.was_emptied = name, False
                table.was_searched_at_insert = False
                table.follows_pragma = self.has_turned_off_foreign_keys
                if table.follows_pragma:
                    self.record_copies(child_name, table)
        return outcome

    def has_kept_rows(self, name: str) -> bool:
        return not self.kept_tables[name].was_emptied and bool(
            self.connection.query_rows(
                "SELECT 1 FROM main.sqlite_schema WHERE type = 'table' AND name = ?", name)
            and self.connection.query_rows(f"SELECT 1 FROM main.{name} LIMIT 1"))

    def select_existing_copies(self, table: KeptTable, names: frozenset[str]) -> frozenset[str]:
        existing_names = {str(name) for _, name in self.connection.query_rows(TABLE_NAMES_SQL)}
        return (names & existing_names) - {table.parent_name, *self.kept_tables}

    def restores_kept_rows(self, uses_trigger_by_table: dict[str, bool], sql: str) -> bool:
        for name in sorted(uses_trigger_by_table.keys() & self.kept_tables.keys()):
            table = self.kept_tables[name]
            table.was_emptied = not self.has_kept_rows(name)
            if table.was_emptied:
                continue
            if not table.follows_pragma:
                return True
            if not table.was_searched_at_insert:
                had_backup = bool(table.backup_names)
                self.record_copies(name, table)
                if not had_backup:
                    table.backup_names = frozenset()
            if source_names := self.select_existing_copies(table, table.copy_names):
                source_names |= {str(row[0]) for row in self.connection.query_rows(VIEW_NAMES_SQL)}
                if uses_trigger_by_table[name] or source_names & set(re.findall(r"\w+", sql)):
                    return True
            table.was_searched_at_insert = True
        return False

    def record_copies(self, name: str, table: KeptTable) -> None:
        condition = " AND ".join(
            f"copy.{column!s} IS +original.{column!s} COLLATE BINARY" for column, in
            self.connection.query_rows("SELECT name FROM pragma_table_info(?, 'main')", name))
        excluded_names = {*self.kept_tables, table.parent_name}
        for schema_name, other_name in self.connection.query_rows(TABLE_NAMES_SQL):
            other = f"{schema_name!s}.{other_name!s}"
            with suppress(SqlError):  # It lacks a column.
                if other_name not in excluded_names and self.connection.query_rows(f"""
                        SELECT count(*) = (SELECT count(*) FROM {other})
                          AND min(EXISTS (SELECT 1 FROM {other} copy WHERE {condition}))
                        FROM main.{name} original""") == [(1,)]:
                    table.copy_names |= {str(other_name)}
                    if not self.connection.query_rows(OWN_DEFINITIONS_SQL, other_name, schema_name,
                                                      name):
                        table.backup_names |= {str(other_name)}

    def is_commit_refused(self) -> bool:
        matches = (INSERT_PATTERN.match(later.sql) for later in self.later_statements)
        return (self.has_new_orphans()
                or any((not table.follows_pragma
                        or self.select_existing_copies(table, table.backup_names))
                       and self.has_kept_rows(name) for name, table in self.kept_tables.items())
                or any(self.restores_kept_rows({match[1]: False}, match.string)
                       for match in matches if match))

    def update_checked_tables(self) -> None:
        """A write before the parent rows are restored extends the check to all foreign keys."""
        if self.checks_all_tables:
            return
        self.checks_all_tables = self.has_new_orphans()
        self.has_restored_parents = not self.checks_all_tables
        if self.checks_all_tables:
            for name, in self.connection.query_rows(PARENT_NAMES_SQL):
                self.orphans_before_drop.setdefault(str(name), self.count_orphans(str(name)))

    def execute_after_drop(self, statement: Statement) -> Outcome:
        sql = statement.sql
        if sql in ("COMMIT", "END") and (self.is_commit_refused()
                                         or self.connection.has_deferred_violations()):
            raise SqlError("SQLITE_CONSTRAINT")
        if sql.startswith("RELEASE") and self.is_commit_refused():
            with self.connection.refuse_commit():
                return self.connection.execute_statement(statement)
        if (self.kept_tables and DML_PATTERN.match(sql)
                and self.restores_kept_rows(self.connection.list_insert_targets(sql), sql)):
            raise SqlError("SQLITE_CONSTRAINT")
        if DML_PATTERN.match(sql) and self.connection.configure_foreign_keys():
            self.update_checked_tables()
        self.has_restored_parents &= self.connection.configure_foreign_keys()
        outcome = self.connection.execute_statement(statement)
        if sql.startswith("ROLLBACK TO"):
            self.has_restored_parents = False
            for table in self.kept_tables.values():
                table.was_emptied = table.was_searched_at_insert = False
            if self.read_schema_version() <= self.schema_version_before_drop:
                self.orphans_before_drop.clear()
                self.kept_tables.clear()
        if (rename := RENAME_PATTERN.match(sql)) and rename[1] in self.orphans_before_drop:
            self.orphans_before_drop.setdefault(rename[2], self.orphans_before_drop[rename[1]])
        if rename and rename[1] in self.kept_tables:
            self.kept_tables[rename[2]] = dataclasses.replace(self.kept_tables[rename[1]])
        for table in self.kept_tables.values():
            if rename and rename[1] in table.copy_names:
                table.copy_names |= {rename[2]}
            if rename and rename[1] in table.backup_names:
                table.backup_names |= {rename[2]}
        return outcome

    def replace_parent_table(self, drop: Statement, rename: Statement) -> None:
        self.check_transaction_is_open(drop.sql)
        try:
            for statement in (Statement("BEGIN"), drop, rename, Statement("COMMIT")):
                self.execute_statement(statement)
        finally:
            if not self.connection.is_autocommit():
                self.execute_statement(Statement("ROLLBACK"))
