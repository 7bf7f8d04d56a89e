"""Runs tools/workload/generate.py on its smallest sizes."""

import collections
import json
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

GENERATOR_PATH = Path(__file__).parents[2] / "tools" / "workload" / "generate.py"


def run_generator(output_directory: Path, *arguments: str) -> int:
    return subprocess.run([sys.executable, GENERATOR_PATH, output_directory, *arguments]).returncode


def test_continuous_sizes_follow_the_reference_distribution(tmp_path: Path) -> None:
    assert run_generator(tmp_path, "--templates=2", "--max-size-mb=12", "--tenants=4000") == 0
    tenant_counts = collections.Counter(
        (tmp_path / "templates" / f"{json.loads(line)['template']}.db").stat().st_size
        for line in (tmp_path / "tenants.jsonl").read_text().splitlines())
    small_bytes, large_bytes = sorted(tenant_counts)
    # The intervals meet at 7.75 MB. They get all the weight of 5 MB, and half of that of 12 MB.
    assert 5.1e6 < small_bytes < 7.75e6 < large_bytes < 12e6
    assert tenant_counts[small_bytes] / 4000 == pytest.approx(25 / (25 + 27 / 2), abs=0.03)


def test_extra_tables_do_not_change_the_trace(tmp_path: Path) -> None:
    assert run_generator(tmp_path, "--size-mb=1") == 0
    expected_trace = (tmp_path / "trace.jsonl").read_text()
    assert run_generator(tmp_path, "--size-mb=1", "--extra-tables=20") == 0
    assert (tmp_path / "trace.jsonl").read_text() == expected_trace
    with closing(sqlite3.connect(tmp_path / "templates" / "crm-1mb-s1-t20.db")) as connection:
        object_counts = dict(connection.execute(
            "SELECT type, count(*) FROM sqlite_schema WHERE name LIKE 'extra%' GROUP BY type"))
    assert object_counts == {"table": 20, "index": 20}


def test_page_has_different_reads_at_one_time_and_can_end_with_a_write(tmp_path: Path) -> None:
    assert run_generator(tmp_path, "--size-mb=1", "--scenario=pages", "--tenants=1000") == 0
    pages = collections.defaultdict(list)
    for line in (tmp_path / "trace.jsonl").read_text().splitlines():
        request = json.loads(line)
        pages[request["tenant"], request["at_ms"]].append(request["class"])
    assert len(pages) == 1000
    assert all(len(set(page[:6]) - {"write"}) == 6 for page in pages.values())
    assert sum(page[6:] == ["write"] for page in pages.values()) == pytest.approx(450, abs=50)


@pytest.mark.parametrize("arguments", [
    ["--page-reads=0"],
    ["--templates=-1"], ["--extra-tables=-1"], ["--templates=2", "--size-mb=5"],
    ["--templates=2", "--max-size-mb=5"]])
def test_invalid_options_are_rejected(tmp_path: Path, arguments: list[str]) -> None:
    assert run_generator(tmp_path, *arguments) == 2


@pytest.mark.parametrize("application", ["suite", "suite-uuid"])
def test_suite_is_wide_and_aged_and_its_reads_return_rows(tmp_path: Path, application: str) -> None:
    assert run_generator(tmp_path, f"--application={application}", "--size-mb=8",
                         "--scenario=herd", "--tenants=300") == 0
    answered_classes = set()
    with closing(sqlite3.connect(next((tmp_path / "templates").iterdir()))) as connection:
        counts = dict(connection.execute("SELECT type, count(*) FROM sqlite_schema GROUP BY type"))
        assert counts["table"] > 150 and counts["index"] > 2 * counts["table"]
        assert counts["trigger"] > 0 and counts["view"] > 0
        assert connection.execute("SELECT count(*) < max(rowid) FROM sales_records").fetchone()[0]
        assert connection.execute("PRAGMA foreign_key_check").fetchall() == []
        for line in (tmp_path / "trace.jsonl").read_text().splitlines():
            request = json.loads(line)
            if all(connection.execute(statement["sql"], statement["args"]).fetchall()
                   for statement in request["statements"]):
                answered_classes.add(request["class"])
    assert len(answered_classes) == 9
