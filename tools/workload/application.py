"""What the generated applications share: text, row ids, template files and sampling."""

import abc
import base64
import itertools
import random
import sqlite3
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Statement = dict[str, Any]

START_TIME = 1_600_000_000
CORPUS_WORD_COUNT = 2_000_000


def make_statement(sql: str, *args: object) -> Statement:
    return {"sql": sql, "args": list(args)}


def make_named_statement(sql: str, **args: object) -> Statement:
    return {"sql": sql, "args": {
        name: {"base64": base64.b64encode(value).decode()} if isinstance(value, bytes) else value
        for name, value in args.items()}}


class TemplateBuilder(abc.ABC):
    """Inserts rows in time order across all tables, so their pages interleave in the file."""

    def __init__(self, connection: sqlite3.Connection, seed: str, user_count: int) -> None:
        self.connection = connection
        self.rng = random.Random(seed)
        self.user_count = user_count
        self.timestamp = START_TIME
        syllables = [c + v + t for c in "bcdfghklmnprstvw" for v in "aeiou"
                     for t in ("", "n", "r", "s")]
        self.words = ["".join(self.rng.choices(syllables, k=1 + (rank > 60) + (rank > 3000)))
                      for rank in range(20_000)]
        weights = list(itertools.accumulate(1 / (rank + 1) ** 1.15
                                            for rank in range(len(self.words))))
        self.corpus = " ".join(self.rng.choices(self.words, cum_weights=weights,
                                                k=CORPUS_WORD_COUNT))

    def make_text(self, length: int) -> str:
        offset = self.rng.randrange(len(self.corpus) - length)
        return self.corpus[offset:offset + length]

    def make_name(self) -> str:
        return self.rng.choice(self.words).title()

    def sample_id(self, row_count: int) -> int:
        """Returns a row id: half of the samples are recent rows, half are uniform."""
        if self.rng.random() < 0.5:
            return row_count - int(row_count * self.rng.random() ** 4)
        return self.rng.randint(1, row_count)

    def sample_user_id(self) -> int:
        return 1 + int(self.user_count * self.rng.random() ** 2)

    def insert_row(self, table: str, *values: object) -> int:
        """Inserts a row whose first column is the rowid, and returns the rowid."""
        sql = f"INSERT INTO {table} VALUES(NULL{', ?' * len(values)})"
        return self.connection.execute(sql, values).lastrowid or 0

    def insert_values(self, table: str, *values: object) -> None:
        """Inserts a row with its key, unless the key exists."""
        sql = f"INSERT OR IGNORE INTO {table} VALUES({', '.join('?' * len(values))})"
        self.connection.execute(sql, values)

    def create_lookup_tables(self, tables: list[str]) -> None:
        """Creates configuration tables of 1 to 400 rows."""
        for table in tables:
            self.connection.executescript(
                f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, code TEXT NOT NULL, name TEXT,"
                f" settings TEXT); CREATE UNIQUE INDEX {table}_code ON {table}(code)")
            for row_index in range(int(400 ** self.rng.random())):
                self.insert_row(table, f"{table[:3]}-{row_index}", self.make_name(),
                                self.make_text(60))

    @abc.abstractmethod
    def create_schema(self) -> None:
        """Creates the tables and inserts the users."""

    @abc.abstractmethod
    def insert_batch(self) -> None:
        """Inserts a few rows into each table."""

    def finish_template(self) -> None:
        """Runs once the database has reached its size."""


class QuerySampler(abc.ABC):
    """Samples statements whose parameters exist in one template."""

    def __init__(self, path: Path, rng: random.Random) -> None:
        self.connection = sqlite3.connect(f"file:{path}?mode=ro", uri=True)
        self.rng = rng

    def sample_value(self, table: str, column: str = "id") -> Any:
        """Returns `column` of a row of `table`; recent rows are far more likely."""
        row_count = self.connection.execute(f"SELECT max(rowid) FROM {table}").fetchone()[0]
        row_id = row_count - int(row_count * self.rng.random() ** 3)
        sql = f"SELECT {column} FROM {table} WHERE rowid >= ? LIMIT 1"
        return self.connection.execute(sql, [row_id]).fetchone()[0]

    @abc.abstractmethod
    def sample_statements(self, query_class: str, at_ms: int) -> list[Statement]:
        """Returns the statements of one transaction."""


@dataclass(frozen=True)
class Application:
    builder_type: type[TemplateBuilder]
    sampler_type: type[QuerySampler]
    # Query class -> share. The other two are added to `first_query_weights` in their scenario.
    first_query_weights: dict[str, int]
    herd_weights: dict[str, int]
    session_weights: dict[str, int]

    def build_template(self, path: Path, size_mb: float, seed: int,
                       extra_table_count: int = 0) -> None:
        """Writes `size_mb` of application rows, and then `extra_table_count` unrelated tables."""
        temporary_path = path.with_suffix(".tmp")
        temporary_path.unlink(missing_ok=True)
        connection = sqlite3.connect(temporary_path)
        connection.executescript("PRAGMA journal_mode=OFF; PRAGMA synchronous=OFF; "
                                 "PRAGMA cache_size=-400000;")
        builder = self.builder_type(connection, f"{seed}-{size_mb}",
                                    user_count=3 + int(size_mb) // 6)
        builder.create_schema()
        page_size = connection.execute("PRAGMA page_size").fetchone()[0]
        while connection.execute("PRAGMA page_count").fetchone()[0] * page_size < size_mb * 10**6:
            builder.insert_batch()
        builder.create_lookup_tables([f"extra_{index}" for index in range(extra_table_count)])
        builder.finish_template()
        connection.commit()
        connection.close()
        temporary_path.rename(path)
