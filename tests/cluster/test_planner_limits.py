"""Files and statements on which Coldpage's own code could take unbounded time or memory."""

import struct
from pathlib import Path
from typing import Callable

import pytest

from support.cluster import Cluster, Node
from support.expensive_sql import COUNTER, repeat_template
from support.hrana import HranaError, send_request
from support.programs import create_sqlite_file

pytestmark = pytest.mark.after_cold_scans

PAGE_SIZE = 512
TABLE_INTERIOR_TYPE, TABLE_LEAF_TYPE = 5, 13
ROOT_PAGE = 2
# Each row of `t` has one overflow page.
SCRIPT = f"""
    PRAGMA page_size = {PAGE_SIZE}; CREATE TABLE t(body, a_id, b_id);
    CREATE TABLE intact AS SELECT 7 AS x;
    {COUNTER} INSERT INTO t SELECT zeroblob(520), 'a', 'b' FROM counter LIMIT 20000;"""


def write_interior_page(content: bytearray, page_number: int, child_page: int) -> None:
    """All 41 children of the page are `child_page`."""
    cells = [struct.pack(">IB", child_page, rowid) for rowid in range(1, 41)]
    offsets = range(PAGE_SIZE - 5 * len(cells), PAGE_SIZE, 5)
    header = struct.pack(f">BHHHBI{len(cells)}H", TABLE_INTERIOR_TYPE, 0, len(cells), offsets[0], 0,
                         child_page, *offsets)
    start = (page_number - 1) * PAGE_SIZE
    content[start:start + PAGE_SIZE] = header.ljust(offsets[0], b"\0") + b"".join(cells)


def share_subtrees(content: bytearray, depth: int) -> None:
    """Gives `t` 41 ** `depth` paths to one leaf."""
    leaf_page = content[::PAGE_SIZE].rindex(TABLE_LEAF_TYPE) + 1
    pages = [ROOT_PAGE, *range(10, 9 + depth), leaf_page]
    for page_number, child_page in zip(pages, pages[1:]):
        write_interior_page(content, page_number, child_page)


def create_overflow_cycles(content: bytearray) -> None:
    """Replaces each leaf of `t` by one whose cells have a chain of 500 links around one page."""
    local_size, cycle_page = 39, content[::PAGE_SIZE].index(0) + 1
    struct.pack_into(">I", content, (cycle_page - 1) * PAGE_SIZE, cycle_page)
    size = local_size + 500 * (PAGE_SIZE - 4)
    cell = (bytes([0x80 | size >> 14, 0x80 | size >> 7 & 0x7f, size & 0x7f, 1])
            + bytes([4, 127, 127, 127]).ljust(local_size) + struct.pack(">I", cycle_page))
    offset = PAGE_SIZE - len(cell)
    page = struct.pack(">BHHHB80H", TABLE_LEAF_TYPE, 0, 80, offset, 0, *[offset] * 80)
    for start in range(3 * PAGE_SIZE, len(content), PAGE_SIZE):
        if content[start] == TABLE_LEAF_TYPE:
            content[start:start + PAGE_SIZE] = page.ljust(offset, b"\0") + cell


CORRUPTIONS: dict[str, Callable[[bytearray], None]] = {
    "cycle": lambda content: write_interior_page(content, ROOT_PAGE, ROOT_PAGE),
    "shared_subtrees": lambda content: share_subtrees(content, 15),
    "deep_tree": lambda content: share_subtrees(content, 5000),
    "overflow_cycles": create_overflow_cycles,
}


def insert_schema_rows(object_type: str, name: str, table_name: str, sql: str, count: int) -> str:
    """`name`, `table_name` and `sql` are expressions of the row number `n`."""
    return (f"PRAGMA writable_schema = ON; {COUNTER} INSERT INTO sqlite_schema SELECT "
            f"'{object_type}', {name}, {table_name}, n + 10, {sql} FROM counter LIMIT {count};")


LARGE_SCHEMAS = {
    "foreign_keys": "CREATE TABLE f(a PRIMARY KEY" + " REFERENCES f" * 200_000 + ")",
    "long_key_name": (
        f"CREATE TABLE w(a, {'k' * 1_000_000} PRIMARY KEY) WITHOUT ROWID;"
        + insert_schema_rows("index", "'i' || n", "'w'", "'CREATE INDEX i' || n || ' ON w(a)'",
                             2000)),
    "exponential_view": "CREATE VIEW v0 AS SELECT 1;" + repeat_template(
        "CREATE VIEW v{index} AS SELECT (SELECT * FROM v{previous}) + (SELECT * FROM v{previous});",
        40),
}


def import_database(cluster: Cluster, content: bytes) -> Node:
    node = cluster.start_node()
    node.call_admin("PUT", "tenant/file", content)
    assert send_request("POST", f"{node.url}/admin/caches/drop").status == 200
    return node


@pytest.mark.parametrize("corrupt", CORRUPTIONS.values(), ids=CORRUPTIONS)
def test_malformed_tree(cluster: Cluster, tmp_path: Path,
                        corrupt: Callable[[bytearray], None]) -> None:
    content = bytearray(create_sqlite_file(tmp_path / "tenant.db", SCRIPT).read_bytes())
    corrupt(content)
    client = import_database(cluster, bytes(content)).connect("tenant")
    for sql in ("SELECT length(u.body) FROM t LEFT JOIN t AS u ON u.rowid = t.b_id + 1 LIMIT 5",
                "PRAGMA quick_check(1)", "UPDATE t SET a_id = 1 WHERE rowid = 1"):
        try:
            client.execute(sql)
        except HranaError as error:
            assert error.code == "SQLITE_CORRUPT"
    assert client.execute("SELECT x FROM intact") == [(7,)]


def test_many_blob_literals(cluster: Cluster, tmp_path: Path) -> None:
    content = create_sqlite_file(tmp_path / "tenant.db", SCRIPT).read_bytes()
    client = import_database(cluster, content).connect("tenant")
    # EXPLAIN cuts a blob at its first zero byte, so the planner looks each one up in the text.
    rows = ",".join(f"(x'{f'{index:05}'.encode().hex()}00{'ab' * 20}')" for index in range(16_000))
    client.execute(f"INSERT INTO t(body) VALUES {rows}")
    assert client.execute("SELECT count(*) FROM t") == [(36_000,)]


@pytest.mark.parametrize("script", LARGE_SCHEMAS.values(), ids=LARGE_SCHEMAS)
def test_large_schema(cluster: Cluster, tmp_path: Path, script: str) -> None:
    content = create_sqlite_file(tmp_path / "tenant.db", SCRIPT + script).read_bytes()
    assert import_database(cluster, content).connect("tenant").execute(
        "SELECT x FROM intact") == [(7,)]
