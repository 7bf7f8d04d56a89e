"""Files that end just below, at and above the lock-byte page, which starts at offset 1 GiB."""

import sqlite3
import sys
from contextlib import closing
from pathlib import Path

import pytest

from support.programs import Programs

LOCK_BYTE_OFFSET = 1 << 30
HEADER_SIZE = 100


def create_file_below_lock_byte_page(path: Path, page_size: int) -> None:
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript(f"""
            PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = FULL; PRAGMA synchronous = OFF;
            CREATE TABLE filler(body); CREATE TABLE t(body);
            INSERT INTO filler SELECT zeroblob({LOCK_BYTE_OFFSET // 8 - (1 << 19)})
              FROM json_each('[1, 2, 3, 4, 5, 6, 7, 8]');""")
        while path.stat().st_size < LOCK_BYTE_OFFSET - page_size:
            connection.execute("INSERT INTO t VALUES (zeroblob(?))", (page_size * 3 // 4,))


def run_on_bundled_sqlite(programs: Programs, path: Path, sql: str) -> None:
    """SQLite versions leave different bytes in the unallocated space of a page after a DELETE."""
    library_path = programs.extension.parent / "coldpage" / "libsqlite3.so.0"
    programs.run_process([
        "env", f"LD_PRELOAD={library_path}", sys.executable, "-c",
        "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])",
        path, "PRAGMA synchronous = OFF; PRAGMA secure_delete = ON;" + sql])


@pytest.mark.parametrize("page_size", [4096, 65536])
def test_import_growth_and_shrinkage(programs: Programs, tmp_path: Path, page_size: int) -> None:
    expected_path, export_path = tmp_path / "expected.db", tmp_path / "export.db"
    insert_sql = f"INSERT INTO t VALUES (printf('%.*c', {page_size * 3 // 4}, 'x'))"
    delete_sql = "DELETE FROM t WHERE rowid = (SELECT max(rowid) FROM t)"

    def apply_to_both(sql: str, expected_page_offset: int) -> None:
        run_on_bundled_sqlite(programs, expected_path, sql)
        assert expected_path.stat().st_size == LOCK_BYTE_OFFSET + expected_page_offset * page_size
        programs.run_sql("tenant", sql)

    def compare_export() -> None:
        programs.run_command("export", "tenant", export_path, "--force")
        programs.run_process(["cmp", f"--ignore-initial={HEADER_SIZE}", expected_path, export_path])

    try:
        create_file_below_lock_byte_page(expected_path, page_size)
        programs.run_command("import", expected_path, "tenant")
        apply_to_both(insert_sql, 0)
        compare_export()
        apply_to_both(insert_sql, 2)
        compare_export()
        programs.run_command("import", expected_path, "tenant", "--force")
        apply_to_both(delete_sql, 0)
        apply_to_both(delete_sql, -1)
        compare_export()
    finally:
        expected_path.unlink(missing_ok=True)
        export_path.unlink(missing_ok=True)
