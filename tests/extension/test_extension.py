"""libcoldpage.so in the stock sqlite3 shell and in Python's sqlite3 module."""

from pathlib import Path

import pytest

from support.cluster import Cluster
from support.programs import Programs


@pytest.fixture(autouse=True)
def tenant(programs: Programs) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", "CREATE TABLE t(x); INSERT INTO t VALUES (1)")


def test_library_exports_only_its_interface(programs: Programs) -> None:
    library = f"{programs.extension}.so"
    symbols = programs.run_process(["nm", "-Dj", "--defined-only", library]).stdout.split()
    assert {s for s in symbols if not s.startswith("coldpage_")} == {"sqlite3_coldpage_init"}
    assert "libsqlite3" not in programs.run_process(["readelf", "-d", library]).stdout


def test_shell_creates_writes_and_reads(programs: Programs, tmp_path: Path) -> None:
    output = programs.run_shell(f"""
.open file:created?vfs=coldpage
PRAGMA journal_mode=WAL;
CREATE TABLE notes(body); INSERT INTO notes VALUES ('saved');
.vfsname
.backup {tmp_path}/backup.db
.open {tmp_path}/backup.db
SELECT body FROM notes;
""").stdout
    assert output.split() == ["wal", "coldpage", "saved"]
    assert programs.run_sql("created", "SELECT body FROM notes") == "saved"


def test_shell_shows_cause_of_failed_open(programs: Programs) -> None:
    completed = programs.run_shell(".open file:missing?vfs=coldpage&mode=rw\n")
    assert "NO_SUCH_DATABASE" in completed.stderr


def test_sql_functions(programs: Programs) -> None:
    programs.run_python("""
        import json
        connection = connect("tenant")
        def get_value(sql):
            return connection.execute(sql).fetchone()[0]
        version = get_value("SELECT coldpage_version()")
        connection.execute("INSERT INTO t VALUES (?)", (2,))
        assert get_value("SELECT coldpage_version('main')") > version
        stats = json.loads(get_value("SELECT coldpage_stats()"))
        assert stats["saved_commit_count"] == 1 and stats["request_count"] > 0
        assert get_last_error() is None
    """)


@pytest.mark.parametrize("name, parameters, expected_text", [
    ("tenant", "&stor=x", "parameter stor"),
    ("tenant", "&memory_cache_size=much", "512MiB"),
    ("tenant", "&lease=perhaps", "on or off"),
    ("tenant", "&version=", "parameter version"),
    ("tenant", "&store=", "parameter store"),
    ("tenant", "&store=ftp://x", "ftp"),
    ("tenant", "&version=missing", "missing"),
    ("/tmp/tenant", "", "/tmp/tenant"),
])
def test_bad_uri_names_cause(programs: Programs, name: str, parameters: str,
                             expected_text: str) -> None:
    output = programs.run_python(f"""
        try:
            connect({name!r}, {parameters!r})
        except sqlite3.OperationalError:
            print(get_last_error())
    """).stdout
    assert expected_text in output


def test_store_and_cache_parameters(programs: Programs, store_url: str, tmp_path: Path) -> None:
    programs.run_python(f"""
        store = "&store={store_url}-other"
        settings = "&cache_dir={tmp_path}/cache&cache_size=64MiB&memory_cache_size=16MiB"
        connect("other", store + settings).execute("CREATE TABLE t(x)")
        connect("other", store).execute("INSERT INTO t VALUES (1)")
        try:
            connect("other", store + "&memory_cache_size=1GiB")
        except sqlite3.OperationalError:
            pass
        assert "first open" in get_last_error()
    """)
    assert programs.run_command("list", "--store", f"{store_url}-other").stdout == "other\n"
    assert (tmp_path / "cache").is_dir()


def test_past_version_is_read_only(programs: Programs) -> None:
    programs.run_command("snapshot", "tenant", "before")
    programs.run_sql("tenant", "DELETE FROM t")
    completed = programs.run_shell(
        ".open file:tenant?vfs=coldpage&version=before\nSELECT x FROM t;\nDELETE FROM t;\n", 1)
    assert completed.stdout == "1\n" and "readonly" in completed.stderr


def test_lease_holder_reads_without_validation_and_yields(programs: Programs) -> None:
    programs.run_python(f"""
        import json, subprocess
        connection = connect("tenant", "&lease=on&node_id=program")
        connection.execute("INSERT INTO t VALUES (2)")
        for _ in range(20):
            connection.execute("SELECT * FROM t").fetchall()
        stats = json.loads(connection.execute("SELECT coldpage_stats()").fetchone()[0])
        assert stats["lease_read_count"] > 0
        subprocess.run(["{programs.executable}", "sql", "tenant", "DELETE FROM t"], check=True)
        assert connection.execute("SELECT * FROM t").fetchall() == []
    """)


@pytest.mark.parametrize("exit_call", ["sys.exit(0)", "os._exit(0)", "ctypes.CDLL(None).exit(0)"])
def test_exit_with_open_transaction_and_due_flush(programs: Programs, exit_call: str) -> None:
    completed = programs.run_python(f"""
        import ctypes
        connection = connect("tenant")
        for _ in range(5):
            connection.execute("INSERT INTO t VALUES (randomblob(20000))")
        connection.executescript("BEGIN; DELETE FROM t")
        {exit_call}
    """)
    assert completed.stderr == ""
    assert programs.run_sql("tenant", "SELECT count(*) FROM t") == "6"
    programs.run_command("verify", "tenant")


def test_extension_and_cli_take_database_from_live_node(build_directory: Path,
                                                        cluster: Cluster) -> None:
    cluster.environment["COLDPAGE_TOKEN"] = "token-of-this-test-cluster"
    node = cluster.start_node()
    node.create_database("shared")
    programs = Programs(build_directory, cluster.environment)
    client = node.connect("shared")
    client.execute("CREATE TABLE t(x)")
    programs.run_python("""connect("shared").execute("INSERT INTO t VALUES (1)")""")
    client.execute("INSERT INTO t VALUES (2)")
    programs.run_sql("shared", "INSERT INTO t VALUES (3)")
    client.execute("INSERT INTO t VALUES (4)")
    assert programs.run_sql("shared", "SELECT group_concat(x) FROM t") == "1,2,3,4"

    programs.environment["COLDPAGE_TOKEN"] = "wrong"
    refused = programs.run_command("sql", "shared", "DELETE FROM t", exit_code=1)
    assert "COLDPAGE_TOKEN" in refused.stderr


def test_local_file_name_creates_no_database(programs: Programs) -> None:
    completed = programs.run_shell(".open file:tenant?vfs=coldpage\nVACUUM INTO 'backup.db';\n",
                                   exit_code=1)
    assert "./backup.db" in completed.stderr
    assert programs.run_command("list").stdout.split() == ["tenant"]
    output = programs.run_shell("""
.open file:tenant?vfs=coldpage
VACUUM INTO 'file:copy.db?vfs=coldpage';
ATTACH 'copy.db' AS copy; SELECT x FROM copy.t;
""").stdout
    assert output == "1\n"


def test_extension_takes_no_signal_of_its_host(programs: Programs) -> None:
    programs.run_python("""
        import signal
        connect("tenant").execute("INSERT INTO t VALUES (2)")
        assert signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]) == set()
        # The kernel delivers it to any thread that does not block it, which ends the process.
        os.kill(os.getpid(), signal.SIGTERM)
        assert signal.sigwait([signal.SIGTERM]) == signal.SIGTERM""")


def test_backup_of_empty_database_with_smaller_pages(programs: Programs) -> None:
    programs.run_python("""
        source = sqlite3.connect(":memory:")
        source.execute("PRAGMA page_size=1024")
        source.backup(connect("tenant"))
    """)
    assert programs.run_sql(
        "tenant", "SELECT count(*) FROM sqlite_schema; PRAGMA integrity_check") == "0\nok"
