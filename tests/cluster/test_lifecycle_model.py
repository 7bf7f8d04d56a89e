"""Random SQL and lifecycle operations on reused connections give the results of plain SQLite."""

import contextlib
import random
import sqlite3
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import Node
from support.hrana import HranaClient, HranaError, Row

STEP_COUNT = 150
TABLE_NAMES = ["a", "b", "c"]
PAGE_SIZES = [512, 1024, 4096, 16384, 65536]


def generate_statement(generator: random.Random) -> str:
    table = generator.choice(TABLE_NAMES)
    number = generator.randrange(1000)
    row_count = generator.choice([1, 20, 2000])
    insert_sql = (
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {row_count}) "
        f"INSERT INTO {table}(x) SELECT printf('%0{number}d', i * i * {number}) FROM n")
    return generator.choice([
        f"CREATE TABLE {table}(x)", f"CREATE TABLE {table}(x, y)",
        f"CREATE VIRTUAL TABLE {table} USING fts5(x)", f"DROP TABLE {table}",
        f"CREATE INDEX {table}_x ON {table}(x)", f"DROP INDEX {table}_x",
        f"ALTER TABLE {table} ADD COLUMN y", f"INSERT INTO {table} VALUES ('x', {number})",
        insert_sql, insert_sql, insert_sql, f"UPDATE {table} SET x = '{number}' WHERE x LIKE '%4'",
        f"DELETE FROM {table} WHERE length(x) < {number}", f"PRAGMA user_version={number}",
        f"PRAGMA page_size={generator.choice(PAGE_SIZES)}; VACUUM", "BEGIN IMMEDIATE; COMMIT"])


class ModelledDatabase:
    """A database on a node, and a file with the same contents."""

    def __init__(self, node: Node, name: str, path: Path, generator: random.Random) -> None:
        self.node = node
        self.name = name
        self.path = path
        self.generator = generator
        self.labelled_files: dict[str, bytes] = {}
        node.create_database(name)
        path.write_bytes(b"")

    @contextlib.contextmanager
    def open_model(self) -> Iterator[sqlite3.Connection]:
        with contextlib.closing(sqlite3.connect(self.path, isolation_level=None)) as connection:
            connection.execute("PRAGMA synchronous=OFF")
            yield connection

    def connect(self) -> HranaClient:
        """Returns a client whose next stream receives one of several pooled connections."""
        clients = [self.node.connect(self.name) for _ in range(3)]
        for client in clients:
            client.send_pipeline([], keeps_open=True)
        self.generator.shuffle(clients)
        for client in clients:
            client.send_pipeline([])
        return clients[0]

    def run_statement(self) -> None:
        sql = generate_statement(self.generator)
        try:
            with self.open_model() as connection:
                connection.executescript(sql)
        except sqlite3.OperationalError as error:
            with pytest.raises(HranaError) as actual:
                self.connect().execute_script(sql)
            assert str(actual.value) == f"SQLITE_ERROR: {error}"
        else:
            self.connect().execute_script(sql)

    def create_label(self) -> None:
        label = f"label-{len(self.labelled_files)}"
        self.node.call_admin("PUT", f"{self.name}/snapshot?label={label}")
        self.labelled_files[label] = self.path.read_bytes()

    def restore_label(self) -> None:
        if self.labelled_files:
            label = self.generator.choice(list(self.labelled_files))
            self.node.call_admin("POST", f"{self.name}/restore?version={label}")
            self.path.write_bytes(self.labelled_files[label])

    def recreate_database(self) -> None:
        self.node.call_admin("DELETE", f"{self.name}?force=true")
        self.node.create_database(self.name)
        self.path.write_bytes(b"")
        self.labelled_files.clear()

    def import_file(self) -> None:
        self.path.write_bytes(b"")
        choose = self.generator.choice
        with self.open_model() as connection:
            connection.executescript(
                f"PRAGMA page_size={choose(PAGE_SIZES)}; PRAGMA auto_vacuum={choose([0, 1])};"
                f"PRAGMA encoding='{choose(['UTF-8', 'UTF-16le'])}';"
                f"CREATE TABLE {choose(TABLE_NAMES)}(x)")
        self.node.call_admin("PUT", f"{self.name}/file?force=true", self.path.read_bytes())

    def compact_database(self) -> None:
        self.node.call_admin("POST", f"{self.name}/compact")

    def compare_contents(self) -> None:
        with self.open_model() as connection:
            def compare_rows(sql: str) -> list[Row]:
                expected_rows: list[Row] = connection.execute(sql).fetchall()
                assert self.connect().execute(sql) == expected_rows, sql
                return expected_rows

            names = compare_rows("SELECT name FROM sqlite_schema ORDER BY name")
            compare_rows("PRAGMA integrity_check")
            for table in TABLE_NAMES:
                if (table,) in names:
                    compare_rows(f"SELECT count(*), sum(length(x)), max(x) FROM {table}")


@pytest.mark.parametrize("seed", range(2))
def test_random_operations(node: Node, tmp_path: Path, seed: int) -> None:
    generator = random.Random(seed)
    database = ModelledDatabase(node, f"model-{seed}", tmp_path / "model.db", generator)
    weights = {database.run_statement: 40, database.compare_contents: 8, database.create_label: 4,
               database.restore_label: 3, database.compact_database: 2,
               database.recreate_database: 1, database.import_file: 1}
    for operation in generator.choices(list(weights), list(weights.values()), k=STEP_COUNT):
        operation()
    database.compare_contents()
    assert node.call_admin("POST", f"{database.name}/verify")["problems"] == []
