"""The first query of a new process, over TLS: its store requests and its certificate checks."""

import json
import os
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from support.certificates import create_certificate
from support.processes import ServerProcess
from support.programs import Programs, create_sqlite_file

BETTER_SQLITE3 = (Path(__file__).resolve().parents[2]
                  / "examples/javascript/node_modules/better-sqlite3")
# The keys do not compress, so their join index section is too large for the boot hint.
SCHEMA_SQL = """
    CREATE TABLE links(id INTEGER PRIMARY KEY, next_id REFERENCES links, body);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 250000)
    INSERT INTO links SELECT n, n * n * n % 249989 + 1, printf('%60d', n) FROM series"""
QUERY_SQL = ("SELECT trim(c.body) FROM links a JOIN links b ON b.id = a.next_id "
             "JOIN links c ON c.id = b.next_id WHERE a.id = 4242")
EXPECTED_VALUE = str((4242 ** 3 % 249989 + 1) ** 3 % 249989 + 1)
ORM_PRAGMAS = ("PRAGMA journal_mode=WAL; PRAGMA foreign_keys=ON; PRAGMA synchronous=NORMAL; "
               "PRAGMA busy_timeout=5000; PRAGMA cache_size=2000; PRAGMA mmap_size=134217728; "
               "PRAGMA journal_size_limit=67108864; PRAGMA legacy_alter_table=OFF; "
               "PRAGMA temp_store=MEMORY; PRAGMA read_uncommitted; SELECT sqlite_version();")
READ_COUNT_SQL = "SELECT coldpage_stats() ->> 'validated_read_count'"


@pytest.fixture(scope="module")
def certificate_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("certificates")
    create_certificate(directory, "127.0.0.1")
    certificate = directory / "certificate.pem"
    subject_hash = subprocess.check_output(
        ["openssl", "x509", "-noout", "-subject_hash", "-in", certificate], text=True).strip()
    (directory / f"{subject_hash}.0").symlink_to(certificate)
    return directory


@pytest.fixture(scope="module")
def tls_environment(build_directory: Path, certificate_directory: Path,
                    tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, str]]:
    directory = tmp_path_factory.mktemp("tls-rig")
    certificate = certificate_directory / "certificate.pem"
    rig = ServerProcess([build_directory / "bin" / "coldpage-store", "--listen", "127.0.0.1:0",
                         "--data", directory / "data", "--profile", "instant",
                         "--tls-cert", certificate, "--tls-key", certificate_directory / "key.pem"],
                        os.environ, directory / "rig.log")
    environment = {"AWS_ENDPOINT_URL": rig.url, "AWS_CA_BUNDLE": str(certificate),
                   "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "test",
                   "AWS_SECRET_ACCESS_KEY": "test", "COLDPAGE_STORE": "s3://tests/tls"}
    try:
        programs = Programs(build_directory, environment)
        programs.run_command("import", create_sqlite_file(directory / "db", SCHEMA_SQL), "source")
        programs.run_command("fork", "source", "tenant")
        yield environment
    finally:
        rig.kill()


@pytest.fixture
def programs(build_directory: Path, tls_environment: dict[str, str]) -> Programs:
    return Programs(build_directory, tls_environment)


def call_fault_api(programs: Programs, method: str, rule: Any = None) -> Any:
    request = urllib.request.Request(f"{programs.environment['AWS_ENDPOINT_URL']}/_rig/faults",
                                     rule and json.dumps(rule).encode(), method=method)
    context = ssl.create_default_context(cafile=programs.environment["AWS_CA_BUNDLE"])
    with urllib.request.urlopen(request, context=context) as response:
        return json.loads(response.read() or "null")


def query_with_python(programs: Programs) -> str:
    return programs.run_python(f"""
        connection = connect("tenant", "&hydration=off")
        connection.executescript({ORM_PRAGMAS!r})
        for sql in {QUERY_SQL!r}, {READ_COUNT_SQL!r}:
            print(connection.execute(sql).fetchone()[0])
    """).stdout


def query_with_shell(programs: Programs) -> str:
    return programs.run_shell(
        ".open file:tenant?vfs=coldpage&hydration=off\n"
        f"{ORM_PRAGMAS}\n{QUERY_SQL};\n{READ_COUNT_SQL};").stdout


def query_with_better_sqlite3(programs: Programs) -> str:
    if not BETTER_SQLITE3.is_dir():
        pytest.skip("better-sqlite3 is not installed: run scripts/install_npm_packages.sh")
    script = """
        const [modulePath, libraryPath, pragmas, ...queries] = process.argv.slice(1);
        const Database = require(modulePath);
        process.env.SQLITE_USE_URI = "1";
        new Database(":memory:").loadExtension(libraryPath);
        const database = new Database("file:tenant?vfs=coldpage&hydration=off").exec(pragmas);
        for (const sql of queries) console.log(database.prepare(sql).pluck().get());"""
    return programs.run_process(["node", "-e", script, BETTER_SQLITE3, programs.extension,
                                 ORM_PRAGMAS, QUERY_SQL, READ_COUNT_SQL]).stdout


def query_with_cli(programs: Programs) -> str:
    return programs.run_sql("tenant", QUERY_SQL)


@pytest.mark.parametrize("run_query", [query_with_python, query_with_shell,
                                       query_with_better_sqlite3, query_with_cli])
def test_join_needs_no_round_for_its_sections(programs: Programs,
                                              run_query: Callable[[Programs], str]) -> None:
    call_fault_api(programs, "DELETE")
    for key in "*/sections/links*", "*/objects/*":
        call_fault_api(programs, "POST", {"action": "delay", "delay_ms": 1, "key": key})
    lines = run_query(programs).split()
    # The extension reads the manifest for the open and for the query, and for no pragma.
    assert lines[-2:] == [EXPECTED_VALUE] + ([] if run_query is query_with_cli else ["2"])
    rules = call_fault_api(programs, "GET")["faults"]
    section_count, leaf_count = (rule["hit_count"] for rule in rules)
    assert section_count == 0
    assert 1 <= leaf_count <= 9  # Three leaves, with up to three copies each.


def test_certificate_directory_verifies_the_store(programs: Programs, certificate_directory: Path,
                                                  tmp_path: Path) -> None:
    del programs.environment["AWS_CA_BUNDLE"]
    programs.environment["SSL_CERT_DIR"] = str(certificate_directory)
    assert query_with_cli(programs) == EXPECTED_VALUE
    programs.environment["SSL_CERT_DIR"] = str(tmp_path)
    assert "certificate" in programs.run_command("list", exit_code=1).stderr
