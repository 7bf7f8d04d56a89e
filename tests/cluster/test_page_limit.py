"""PRAGMA max_page_count applies to one stream, and is refused where it can have no effect."""

import pytest

from support.hrana import HranaClient, HranaError, expect_error
from support.programs import Programs

PRAGMA = "PRAGMA max_page_count = 10"
LARGE_INSERT = "INSERT INTO items(name) VALUES (randomblob(100000))"


def test_unused_limit_is_refused(client: HranaClient, programs: Programs) -> None:
    for sql in (PRAGMA, '; pragma main."Max_Page_Count"(10)'):
        with pytest.raises(HranaError, match="coldpage configure --max-size"):
            client.execute(sql)
    with pytest.raises(HranaError, match="coldpage configure --max-size"):
        client.execute_script(f"{LARGE_INSERT}; {PRAGMA}; PRAGMA foreign_keys = ON")
    programs.run_command("create", "tenant")
    assert "--max-size" in programs.run_command("sql", "tenant", PRAGMA, exit_code=1).stderr


def test_limit_applies_inside_stream(client: HranaClient) -> None:
    assert client.execute(PRAGMA, keeps_open=True) == [(10,)]
    with expect_error("SQLITE_FULL"):
        client.execute(LARGE_INSERT)
    with expect_error("SQLITE_FULL"):
        client.execute_script(f"{PRAGMA}; {LARGE_INSERT}")
    client.execute_script(f"{PRAGMA}; DELETE FROM items; PRAGMA max_page_count = 1000")
    assert client.execute("PRAGMA max_page_count") != [(1000,)]
