"""Runs sqllogictest scripts through libcoldpage.so, and checks the results that they record.

The scripts are not part of this repository. The connection is reopened at intervals. With a small
memory cache, the statements after that read from the store, through the prefetch interpreter.
"""

import argparse
import hashlib
import re
import sqlite3
import sys
import tempfile
from pathlib import Path
from typing import Any, Iterator

REOPEN_INTERVAL_RECORDS = 50


def read_records(path: Path) -> Iterator[list[str]]:
    """Yields the lines of each statement and query that applies to SQLite."""
    for text in re.split(r"\n\s*\n", path.read_text()):
        lines = [line for line in text.splitlines() if line and not line.startswith("#")]
        is_applicable = True
        while lines and lines[0].startswith(("skipif", "onlyif")):
            condition, engine = lines.pop(0).split()[:2]
            is_applicable &= (engine == "sqlite") == (condition == "onlyif")
        if is_applicable and lines and lines[0] == "halt":
            return
        if is_applicable and lines and lines[0].startswith(("statement", "query")):
            yield lines


def format_value(converter: sqlite3.Connection, value: Any, type_code: str) -> str:
    if value is None:
        return "NULL"
    expression = {"I": "CAST(? AS INTEGER)", "R": "printf('%.3f', ?)", "T": "CAST(? AS TEXT)"}
    converted = converter.execute(f"SELECT {expression[type_code]}", (value,)).fetchone()[0]
    if type_code == "I":  # The recorded results come from sqlite3_column_int.
        return str((converted + 2**31) % 2**32 - 2**31)
    return re.sub(r"[^ -~]", "@", converted) or "(empty)"


def check_record(connection: sqlite3.Connection, converter: sqlite3.Connection,
                 lines: list[str]) -> bool:
    kind, parameter, *options = lines[0].split()
    separator_index = lines.index("----") if "----" in lines else len(lines)
    try:
        rows = connection.execute("\n".join(lines[1:separator_index])).fetchall()
    except sqlite3.Error:
        return parameter == "error"
    if kind == "statement":
        return parameter == "ok"
    formatted_rows = [[format_value(converter, *column) for column in zip(row, parameter)]
                      for row in rows]
    if "rowsort" in options:
        formatted_rows.sort()
    values = [value for row in formatted_rows for value in row]
    if "valuesort" in options:
        values.sort()
    digest = hashlib.md5("".join(f"{value}\n" for value in values).encode()).hexdigest()
    return lines[separator_index + 1:] in (values, [f"{len(values)} values hashing to {digest}"])


def run_script(path: Path, uri: str) -> tuple[int, set[int]]:
    """Returns the number of records, and the indexes of those that failed."""
    converter = sqlite3.connect(":memory:")
    connection = sqlite3.connect(uri, uri=True, isolation_level=None)
    records = list(read_records(path))
    failed_indexes = set()
    for index, lines in enumerate(records):
        has_temporary_objects = connection.execute("SELECT 1 FROM sqlite_temp_schema").fetchall()
        if index % REOPEN_INTERVAL_RECORDS == 0 and not has_temporary_objects:
            connection.close()
            connection = sqlite3.connect(uri, uri=True, isolation_level=None)
        if not check_record(connection, converter, lines):
            failed_indexes.add(index)
    connection.close()
    return len(records), failed_indexes


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--extension", default="build/lib/libcoldpage")
    parser.add_argument("scripts", type=Path, nargs="+")
    arguments = parser.parse_args()
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(arguments.extension)

    record_count = shared_failure_count = difference_count = 0
    with tempfile.TemporaryDirectory() as directory:
        for index, path in enumerate(arguments.scripts):
            uri = f"file:db{index}?vfs=coldpage&store=file://{directory}&memory_cache_size=64KiB"
            count, failed_indexes = run_script(path, uri)
            # The recorded results of some scripts do not hold for every SQLite release.
            expected_indexes = run_script(path, f"file:{directory}/{index}.db")[1] \
                if failed_indexes else set()
            record_count += count
            shared_failure_count += len(failed_indexes & expected_indexes)
            for record_index in sorted(failed_indexes ^ expected_indexes):
                difference_count += 1
                print(f"{path}: record {record_index} differs from an ordinary file")
    print(f"{record_count} records, {difference_count} differences, "
          f"{shared_failure_count} fail on an ordinary file too")
    return 1 if difference_count else 0


if __name__ == "__main__":
    sys.exit(main())
