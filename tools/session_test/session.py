"""Applies events to a new database on the nodes and to a local file, and compares the outcomes."""

import concurrent.futures
import contextlib
import itertools
import tempfile
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterable

from session_test.events import (ClusterEvent, ContendedWrite, Event, FallibleRequest, Outcome,
                                 Pipeline, RefusedCommit, Statement)
from session_test.node_stream import NodeStream
from session_test.reference_stream import ReferenceStream, capture_outcome
from session_test.sqlite_connection import SqliteConnection
from session_test.testbed import NodeConnection, Testbed
from support.cluster import Node

# A waiter that takes longer than this to arrive finds the lock free, with the same outcomes.
CONTENTION_SECONDS = 0.02
CONTENTS_STREAM_ID = -1
READ_ERROR_CODES = {"PERMISSION_DENIED"}
MEMORY_ERROR_CODES = {"LIMIT_EXCEEDED", "OVERLOADED"}


class Difference(Exception):
    """`category` identifies the difference while its session is minimized."""

    def __init__(self, subject: object, expected: Outcome, actual: Outcome) -> None:
        keys = list_different_keys(expected, actual)
        self.category = (expected.get("error"), actual.get("error"), keys[:1])
        if expected.keys() == actual.keys():
            expected, actual = ({key: item[key] for key in keys} for item in (expected, actual))
        super().__init__(f"{subject}\n  expected: {expected!r:.1000}\n  actual:   {actual!r:.1000}")


def list_different_keys(expected: Outcome, actual: Outcome) -> list[str]:
    # Unlike ==, repr distinguishes 1 from 1.0.
    return [key for key in expected or actual if repr(expected.get(key)) != repr(actual.get(key))]


def format_table_scan(table_name: str) -> str:
    # ANALYZE visits tables in the order of a hash table of its connection.
    clause = "ORDER BY 1, 2, 3" if table_name.startswith("sqlite_stat") else "NOT INDEXED"
    return f"SELECT * FROM {table_name} {clause}"


@dataclass
class Stream:
    reference: ReferenceStream
    remote: NodeStream
    protocol_version: int
    data_versions: dict[str, object] = field(default_factory=dict)

    def normalize_data_version(self, side: str, outcome: Outcome) -> None:
        """SQLite specifies only whether the value differs from the connection's previous one."""
        if rows := outcome.get("rows"):
            outcome["rows"] = "same" if self.data_versions.get(side, rows) == rows else "changed"
            self.data_versions[side] = rows


class Session:
    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        self.database_name = testbed.create_database()
        self.directory = tempfile.TemporaryDirectory(dir=testbed.work_directory)
        self.schema_reader = self.open_reference_connection()
        # As on nodes, a reader in WAL mode keeps its snapshot and blocks no writer.
        self.schema_reader.query_rows("PRAGMA journal_mode = WAL")
        self.streams: dict[int, Stream] = {}
        self.connections: dict[Node, NodeConnection] = {}
        self.writer_stream_id: int | None = None  # The stream that may hold the writer lock.
        self.events: list[Event] = []
        self.counts: Counter[str] = Counter()

    def open_reference_connection(self) -> SqliteConnection:
        return SqliteConnection(self.testbed.library_path, Path(self.directory.name) / "main.db")

    def list_schema_names(self, *object_types: str) -> list[str]:
        rows = self.schema_reader.query_rows("SELECT name, type FROM sqlite_schema ORDER BY name")
        return [str(name) for name, object_type in rows if object_type in object_types]

    def get_stream(self, pipeline: Pipeline) -> Stream:
        if pipeline.stream_id not in self.streams:
            self.counts["streams"] += 1
            self.streams[pipeline.stream_id] = Stream(
                ReferenceStream(self.open_reference_connection(), pipeline.protocol_version),
                NodeStream(self.database_name), pipeline.protocol_version)
        return self.streams[pipeline.stream_id]

    def send_pipeline(self, pipeline: Pipeline) -> list[Outcome]:
        node = self.testbed.nodes[pipeline.node_index]
        if node not in self.connections:
            self.connections[node] = NodeConnection(node)
        return self.get_stream(pipeline).remote.run_pipeline(pipeline,
                                                             self.connections[node].post_request)

    def compare_outcomes(self, pipeline: Pipeline, actual_outcomes: list[Outcome]) -> None:
        stream = self.get_stream(pipeline)
        expected_outcomes = stream.reference.run_pipeline(pipeline)
        statements = () if pipeline.request_type == "sequence" else pipeline.statements
        for statement, expected, actual in itertools.zip_longest(statements, expected_outcomes,
                                                                 actual_outcomes):
            if statement and actual and "data_version" in statement.sql:
                stream.normalize_data_version("expected", expected)
                stream.normalize_data_version("actual", actual)
            if list_different_keys(expected or {}, actual or {}):
                raise Difference(statement or "the last request", expected or {}, actual or {})
        self.counts += stream.reference.take_counts()
        if pipeline.closes_stream or stream.reference.connection.is_autocommit():
            if self.writer_stream_id == pipeline.stream_id:
                self.writer_stream_id = None
        elif pipeline.may_write:
            self.writer_stream_id = pipeline.stream_id
        if pipeline.closes_stream:
            self.streams.pop(pipeline.stream_id).reference.connection.close()

    def run_pipeline(self, pipeline: Pipeline) -> None:
        self.compare_outcomes(pipeline, self.send_pipeline(pipeline))

    def can_prepare_statement(self, statement: Statement) -> bool:
        with contextlib.closing(self.open_reference_connection()) as connection:
            connection.configure_foreign_keys(True)
            outcome = capture_outcome(lambda: connection.describe_statement(statement.sql))
        return "error" not in outcome

    def run_contended_write(self, event: ContendedWrite) -> None:
        # SQLite rejects a statement before it requests the lock.
        if not any(map(self.can_prepare_statement, event.waiter.statements)):
            self.run_pipeline(event.waiter)
            self.run_pipeline(event.release)
            return
        connection = NodeConnection(self.testbed.nodes[event.waiter.node_index])
        with contextlib.closing(connection), concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(self.get_stream(event.waiter).remote.run_pipeline,
                                     event.waiter, connection.post_request)
            concurrent.futures.wait([future], CONTENTION_SECONDS)
            self.run_pipeline(event.release)
            self.compare_outcomes(event.waiter, future.result())
        self.counts["contended_writes"] += 1

    def run_refused_commit(self, pipeline: Pipeline) -> None:
        """The reference runs nothing, so later comparisons prove that nothing was saved."""
        with self.testbed.refuse_commits(self.database_name):
            outcomes = self.send_pipeline(pipeline)
        self.streams.pop(pipeline.stream_id).reference.connection.close()
        for statement, outcome in list(zip(pipeline.statements, outcomes))[-2:]:
            if "rows" in outcome:
                raise Difference(statement, {"error": "any code"}, outcome)
        self.counts["refused_commits"] += 1

    def run_fallible_request(self, event: FallibleRequest) -> None:
        with self.testbed.refuse_reads(self.database_name, event.failed_read_count):
            outcomes = self.send_pipeline(event.pipeline)
        error_codes = {item.get("error") or item.get("reply", {}).get("code") for item in outcomes}
        if error_codes & (READ_ERROR_CODES if event.failed_read_count else MEMORY_ERROR_CODES):
            self.streams.pop(event.pipeline.stream_id).reference.connection.close()
            self.counts["failed_reads" if event.failed_read_count else "refused_allocations"] += 1
        else:
            self.compare_outcomes(event.pipeline, outcomes)

    def apply_event(self, event: Event) -> None:
        """Ignores an event that would wait for the writer lock until a later event."""
        self.events.append(event)
        if isinstance(event, Pipeline):
            if not event.may_write or self.writer_stream_id in (None, event.stream_id):
                self.run_pipeline(event)
        elif isinstance(event, ContendedWrite):
            if self.writer_stream_id in (None, event.release.stream_id):
                self.run_contended_write(event)
        elif isinstance(event, RefusedCommit):
            if self.writer_stream_id is None:
                self.run_refused_commit(event.pipeline)
        elif isinstance(event, FallibleRequest):
            self.run_fallible_request(event)
        elif event is ClusterEvent.DROP_CACHES:
            if self.writer_stream_id is None:  # It waits for open write transactions.
                self.testbed.drop_caches()
        else:
            self.testbed.replace_placement_node(self.database_name)
            self.counts["replaced_nodes"] += 1

    def compare_contents(self) -> None:
        for stream_id, stream in list(self.streams.items()):
            self.run_pipeline(
                Pipeline(stream_id, stream.protocol_version, 0, "execute", (), closes_stream=True))
        queries = ["SELECT type, name, tbl_name, sql FROM sqlite_schema ORDER BY name",
                   *map(format_table_scan, self.list_schema_names("table")),
                   "PRAGMA user_version", "PRAGMA application_id",
                   "SELECT * FROM pragma_foreign_key_check ORDER BY 1, 2, 3, 4",
                   "SELECT * FROM pragma_integrity_check(100000) ORDER BY 1"]
        pipeline = Pipeline(CONTENTS_STREAM_ID, 3, 0, "execute", tuple(map(Statement, queries)),
                            closes_stream=True)
        generated_counts = self.counts.copy()
        self.run_pipeline(pipeline)
        self.testbed.drop_caches()
        self.run_pipeline(pipeline)
        self.counts = generated_counts

    def find_difference(self, events: Iterable[Event]) -> Difference | None:
        """Applies `events` until the first difference, and closes the session."""
        try:
            for event in events:
                self.apply_event(event)
            self.compare_contents()
            return None
        except Difference as difference:
            for stream_id in self.streams:
                self.send_pipeline(Pipeline(stream_id, 3, 0, "execute", (), closes_stream=True))
            return difference
        finally:
            self.close()

    def close(self) -> None:
        for stream in self.streams.values():
            stream.reference.connection.close()
        for connection in self.connections.values():
            connection.close()
        self.schema_reader.close()
        self.directory.cleanup()
        self.testbed.check_node_exits()
