"""Generates the events of a session from its seed and from the state of the reference."""

import itertools
import random
import re
from typing import Iterator

from session_test.events import (ClusterEvent, ContendedWrite, Event, Pipeline, RefusedCommit,
                                 Statement)
from session_test.session import Session
from session_test.sql_grammar import READ_RULES, RULES, SCHEMA_OBJECTS, WRITE_RULES
from session_test.testbed import NODE_COUNT
from support.hrana import Json, SqlValue

EVENT_COUNT = 150
MAX_STREAM_COUNT = 4
RULE_PATTERN = re.compile(r"<(\w+)(=?)>")
PARAMETER_PATTERN = re.compile(r"<(id|value)_parameter>")
PARAMETER_VALUES: dict[str, list[SqlValue]] = {
    "id": [*range(1, 13)],
    "value": [None, 3, -2**63, 0.1, 2.0, 1e300, "red", "a\0b", "\"\\\n😀", "long " * 1000, b"",
              b"\0\1"]}
# Each other rule is disabled in half of the sessions, so that rare combinations become frequent.
FIXED_WEIGHTS = {"query": 6, "counter_query": 2, "insert": 10, "update": 6, "transaction": 2}


class SessionGenerator:
    def __init__(self, seed: int, session: Session) -> None:
        self.random = random.Random(seed)
        self.session = session
        self.weights = {name: FIXED_WEIGHTS.get(name) or self.random.choice([0, 0, 1, 2])
                        for name in READ_RULES | WRITE_RULES}
        self.replaces_nodes = self.draw_boolean(0.15)
        self.stream_ids = itertools.count()
        self.scripts_by_rule: dict[str, list[str]] = {name: [] for name in self.weights}

    def draw_boolean(self, probability: float) -> bool:
        return self.random.random() < probability

    def expand_template(self, template: str) -> str:
        """Expands all rules, and leaves the parameters."""
        bindings: dict[str, str] = {}

        def expand_rule(match: re.Match[str]) -> str:
            if PARAMETER_PATTERN.match(match[0]):
                return match[0]
            text = self.expand_template(self.random.choice(RULES[match[1]]))
            return bindings.setdefault(match[1], text) if match[2] else text

        return RULE_PATTERN.sub(expand_rule, template)

    def generate_script(self, may_write: bool) -> str:
        names = list(self.weights) if may_write else list(READ_RULES)
        [name] = self.random.choices(names, [self.weights[name] for name in names])
        scripts = self.scripts_by_rule[name]
        if scripts and self.draw_boolean(0.3):
            return self.random.choice(scripts[-4:])  # A node has probably cached its statements.
        scripts.append(self.expand_template(f"<{name}>"))
        return scripts[-1]

    def generate_condition(self) -> Json:
        condition_type = self.random.choice(
            ["ok", "ok", "ok", "ok", "error", "not", "and", "or", "is_autocommit"])
        condition: Json = {"type": condition_type}
        if condition_type in ("ok", "error"):
            condition["step"] = self.random.choice([1, 1, 2, 3])
        elif condition_type == "not":
            condition["cond"] = self.generate_condition()
        elif condition_type != "is_autocommit":
            condition["conds"] = [self.generate_condition(), self.generate_condition()]
        return condition

    def make_statement(self, sql: str, request_type: str, is_stored: bool) -> Statement:
        arguments: list[SqlValue] = []
        names: list[str] = []
        prefix = self.random.choice("??????:@$")

        def add_parameter(match: re.Match[str]) -> str:
            if request_type == "sequence":
                return self.expand_template("<id>")
            arguments.append(self.random.choice(PARAMETER_VALUES[match[1]]))
            if prefix == "?":
                return prefix
            names.append(f"{prefix}p{len(arguments)}")
            return names[-1]

        sql = PARAMETER_PATTERN.sub(add_parameter, sql)
        # BEGIN always runs: outside a transaction, loading the schema resets defer_foreign_keys.
        has_condition = (request_type in ("batch", "cursor") and self.draw_boolean(0.3)
                         and sql != "BEGIN")
        return Statement(sql, tuple(arguments), tuple(names), is_stored, self.draw_boolean(0.97),
                         self.generate_condition() if has_condition else None)

    def make_pipeline(self, stream_id: int, template: str, may_write: bool,
                      closes_stream: bool = False, request_type: str | None = None) -> Pipeline:
        stream = self.session.streams.get(stream_id)
        version = stream.protocol_version if stream else self.random.choice([2, 3])
        allows_cursor = version == 3 and not closes_stream
        request_type = request_type or self.random.choice(
            ["execute", "execute", "batch", "batch", "sequence"] + ["cursor"] * allows_cursor)
        is_stored = self.draw_boolean(0.15)
        statements = tuple(self.make_statement(sql, request_type, is_stored)
                           for sql in self.expand_template(template).split(";;"))
        return Pipeline(stream_id, version, self.random.randrange(NODE_COUNT), request_type,
                        statements, may_write, closes_stream, self.draw_boolean(0.3))

    def make_single_request_stream(self, template: str) -> Pipeline:
        return self.make_pipeline(next(self.stream_ids), template, may_write=True,
                                  closes_stream=True, request_type="execute")

    def create_missing_objects(self) -> Iterator[Pipeline]:
        existing_names = self.session.list_schema_names("table", "view")
        for name, template in SCHEMA_OBJECTS.items():
            if name in existing_names:
                continue
            if name in RULES["keyed_table"]:
                template += "".join(
                    f";;INSERT INTO {name}(id, ref, label) VALUES ({key}, {(key + 1) // 2}, {key})"
                    for key in range(1, self.random.randint(4, 12)))
            yield self.make_single_request_stream(template)

    def generate_pipeline(self) -> Pipeline:
        streams, writer_id = self.session.streams, self.session.writer_stream_id
        if writer_id is not None and self.draw_boolean(0.7):
            stream_id = writer_id
        elif len(streams) < MAX_STREAM_COUNT and (not streams or self.draw_boolean(0.3)):
            stream_id = next(self.stream_ids)
        else:
            stream_id = self.random.choice(list(streams))
        stream = streams.get(stream_id)
        if stream and not stream.reference.connection.is_autocommit() and self.draw_boolean(0.3):
            return self.make_pipeline(stream_id, "<end>", may_write=False)
        if self.draw_boolean(0.02):
            return self.make_pipeline(stream_id, "<query>;;<row_write>", may_write=False,
                                      request_type="describe")
        may_write = writer_id in (None, stream_id) and self.draw_boolean(0.85)
        if may_write and stream and stream.reference.connection.is_in_read_transaction():
            # Difference: locks. This snapshot may be outdated, so no second write follows.
            return self.make_pipeline(stream_id, "<row_write>", may_write)
        scripts = [self.generate_script(may_write) for _ in range(self.random.choice([1, 1, 3, 6]))]
        return self.make_pipeline(stream_id, ";;".join(scripts), may_write,
                                  closes_stream=self.draw_boolean(0.15 if stream else 0.5))

    def move_streams(self) -> Iterator[Event]:
        """Replaces the database's node while a new stream has an empty transaction."""
        stream_id = next(self.stream_ids)
        yield self.make_pipeline(stream_id, "BEGIN", may_write=False)
        yield ClusterEvent.REPLACE_PLACEMENT_NODE
        yield self.make_single_request_stream("<row_write>")
        yield self.make_pipeline(stream_id, "<query>", may_write=False)

    def generate_events(self) -> Iterator[Event]:
        """Each event must be applied to the session before the next one is generated."""
        for event_index in range(EVENT_COUNT):
            writer_id = self.session.writer_stream_id
            if writer_id is None and event_index % 4 == 0:
                yield from self.create_missing_objects()
            if writer_id is not None and self.draw_boolean(0.03):
                release = self.make_pipeline(writer_id, "<end>", False, closes_stream=True)
                waiter = self.make_single_request_stream("<contending_script>")
                yield ContendedWrite(waiter, release)
            elif self.draw_boolean(0.002):
                yield RefusedCommit(self.make_single_request_stream("<refused_script>"))
            elif self.draw_boolean(0.01):
                yield ClusterEvent.DROP_CACHES
            elif self.replaces_nodes and self.draw_boolean(0.015):
                yield from self.move_streams()
            else:
                yield self.generate_pipeline()
