"""Several processes that write one database, as the workers of a web server do."""

import textwrap
from pathlib import Path

import pytest

from support.programs import Programs

FORK_PROLOGUE = """
import signal
def start_child(function):
    if (process_id := os.fork()) != 0:
        return process_id
    signal.alarm(100)
    function()
    sys.exit(0)
def wait_for_children(process_ids):
    assert {os.waitpid(process_id, 0)[1] for process_id in process_ids} == {0}
def get_error_name(connection, sql):
    try:
        connection.execute(sql)
    except sqlite3.OperationalError as error:
        return error.sqlite_errorname
"""


@pytest.fixture
def programs(build_directory: Path, store_environment: dict[str, str]) -> Programs:
    return create_tenant(Programs(build_directory, store_environment))


def create_tenant(programs: Programs) -> Programs:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", "CREATE TABLE t(x, body); INSERT INTO t(x) VALUES (1)")
    return programs


def run_forking_program(programs: Programs, program: str) -> None:
    programs.run_python(FORK_PROLOGUE + textwrap.dedent(program))


def run_workers(programs: Programs, iteration_count: int, parameters: str = "") -> None:
    """Runs 4 workers. Each write depends on the previous one, and the log overflows repeatedly."""
    run_forking_program(programs, f"""
        INSERT = "INSERT INTO t SELECT max(x) + 1, randomblob(9000) FROM t"
        def run_worker():
            for index in range({iteration_count}):
                connection = inherited if index % 2 == 0 else connect("tenant", "{parameters}")
                connection.execute("PRAGMA busy_timeout=60000")
                connection.execute(INSERT)
                connection.executescript(f"BEGIN; {{INSERT}}; COMMIT")
                connection.execute("BEGIN IMMEDIATE")
                value, = connection.execute("SELECT max(x) FROM t").fetchone()
                connection.execute("INSERT INTO t(x) VALUES (?)", [value + 1])
                connection.execute("COMMIT")
        inherited = connect("tenant", "{parameters}")
        inherited.execute("SELECT * FROM t").fetchall()
        wait_for_children([start_child(run_worker) for _ in range(4)])
        inherited.execute(INSERT)
    """)
    row_count = 2 + 12 * iteration_count
    assert programs.run_sql("tenant", "SELECT count(DISTINCT x) || ' ' || max(x) FROM t") == (
        f"{row_count} {row_count}")
    programs.run_command("verify", "tenant")


def test_workers_fail_no_write(programs: Programs, tmp_path: Path) -> None:
    run_workers(programs, 30, f"&cache_dir={tmp_path}/cache")


def test_workers_fail_no_write_on_store_with_delays(
        build_directory: Path, delayed_store_environment: dict[str, str]) -> None:
    run_workers(create_tenant(Programs(build_directory, delayed_store_environment)), 2)


def test_workers_fail_no_write_on_embedded_store(build_directory: Path, store_url: str) -> None:
    run_workers(create_tenant(Programs(build_directory, {"COLDPAGE_STORE": store_url})), 5)


def test_writer_blocks_other_process_until_it_is_killed(programs: Programs) -> None:
    run_forking_program(programs, """
        def hold_lock():
            connection.executescript("BEGIN; INSERT INTO t(x) VALUES (2)")
            os.kill(os.getpid(), signal.SIGSTOP)
        connection = connect("tenant")
        holder = start_child(hold_lock)
        os.waitpid(holder, os.WUNTRACED)
        connection.execute("PRAGMA busy_timeout=50")
        error_name = get_error_name(connection, "INSERT INTO t(x) VALUES (3)")
        rows = connection.execute("SELECT x FROM t").fetchall()
        os.kill(holder, signal.SIGKILL)
        os.waitpid(holder, 0)
        assert (error_name, rows) == ("SQLITE_BUSY", [(1,)])
        connection.execute("INSERT INTO t(x) VALUES (4)")
    """)
    assert programs.run_sql("tenant", "SELECT group_concat(x) FROM t") == "1,4"


def test_command_replaces_open_transaction(programs: Programs) -> None:
    run_forking_program(programs, f"""
        import subprocess
        connection = connect("tenant")
        connection.executescript("BEGIN; INSERT INTO t(x) VALUES (2)")
        subprocess.run(["{programs.executable}", "sql", "tenant", "INSERT INTO t(x) VALUES (3)"])
        assert get_error_name(connection, "COMMIT") == "SQLITE_BUSY"
        assert get_last_error().startswith("FENCED") and connection.in_transaction
        connection.rollback()
        connection.execute("INSERT INTO t(x) VALUES (4)")
    """)
    assert programs.run_sql("tenant", "SELECT group_concat(x) FROM t") == "1,3,4"


def test_child_cannot_use_transaction_of_parent(programs: Programs) -> None:
    run_forking_program(programs, """
        def run_child():
            assert get_error_name(connection, "COMMIT") == "SQLITE_IOERR"
            assert "forked" in get_last_error()
            connection.close()
            assert connect("tenant").execute("SELECT x FROM t").fetchall() == [(1,)]
        connection = connect("tenant")
        connection.executescript("BEGIN; INSERT INTO t(x) VALUES (2)")
        wait_for_children([start_child(run_child)])
        connection.execute("COMMIT")
    """)
    assert programs.run_sql("tenant", "SELECT group_concat(x) FROM t") == "1,2"


def test_fork_while_other_threads_send_requests(programs: Programs) -> None:
    run_forking_program(programs, """
        def read_rows():
            assert connect("tenant").execute("SELECT count(*) FROM t").fetchone()[0] > 1
        connection = connect("tenant")
        for _ in range(20):
            connection.execute("INSERT INTO t VALUES (2, randomblob(200000))")  # Starts a flush.
            wait_for_children([start_child(read_rows) for _ in range(3)])
    """)
