"""A store's races, clock and cleanups must cause no wrong result, and its errors no leak."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.processes import wait_until
from support.programs import Programs
from support.rig import STORE_URL

NOTES_SCHEMA = "CREATE TABLE notes(body); INSERT INTO notes VALUES (1)"


@pytest.mark.parametrize("condition", ["if-match", "if-none-match"])
def test_store_ignores_condition_in_races(deployment: Deployment, condition: str) -> None:
    """The store checks `condition` when a write arrives, and applies the write 0.5 s later."""
    etags: dict[str, str] = {}

    def run_gateway(request: MockRequest) -> MockResponse:
        if request.method == "PUT" and condition in request.headers:
            if request.headers.pop(condition) != etags.get(request.target, "*"):
                return MockResponse(412)
            time.sleep(0.5)
        response = forward_request(request, deployment.rig.url)
        if request.method == "PUT" and response.status == 200:
            etags[request.target] = response.headers["etag"]
        return response

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    assert "when writes race" in deployment.run_command("create", "acme", exit_code=1).stderr
    assert not deployment.rig.list_objects("manifest")


def test_undetected_store_race_loses_commit(deployment: Deployment) -> None:
    """The store is atomic in the probe's races. It once applies another commit between the check
    of a manifest's condition and its write."""
    deployment.create_database("acme", NOTES_SCHEMA)
    competitor = Programs(deployment.build_directory, {})
    # The processes of one machine would share a writer lock.
    directory = str(deployment.write_files("other_machine", {"empty": ""}))
    competitor.environment = deployment.environment | {"HOME": directory, "TMPDIR": directory}
    is_first_write = threading.Lock()
    results = []

    def run_gateway(request: MockRequest) -> MockResponse:
        if (request.method == "PUT" and request.target.endswith("/manifest")
                and is_first_write.acquire(blocking=False)):
            results.append(competitor.try_command("sql", "acme", "INSERT INTO notes VALUES (2)"))
            del request.headers["if-match"]
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    results.append(deployment.try_command("sql", "acme", "INSERT INTO notes VALUES (3)"))
    commit_count = sum(result.returncode == 0 for result in results)
    assert deployment.run_sql("acme", "SELECT count(*) - 1 FROM notes") == str(commit_count)


def test_small_clock_error_includes_later_commit(deployment: Deployment) -> None:
    """In the last 0.1 s of a second, Date does not contradict a clock that is 1 s behind."""
    deployment.create_database("acme", NOTES_SCHEMA)
    clock_prefix = deployment.make_clock_prefix(-1)
    time.sleep(2.9 - time.time() % 1)
    selected_time = datetime.now(timezone.utc).isoformat(timespec="milliseconds")
    deployment.run_process([*clock_prefix, deployment.executable, "sql", "acme",
                            "DELETE FROM notes"])
    result = deployment.run_command("sql", "acme", "SELECT body FROM notes", "--at", selected_time)
    assert result.stdout == "1\n"


@pytest.mark.parametrize("begin_sql", ["BEGIN IMMEDIATE", "BEGIN; SELECT * FROM notes"],
                         ids=["immediate", "deferred"])
@pytest.mark.parametrize("competitor", ["node", "extension", "committing_extension"])
def test_calibration_precedes_locks(deployment: Deployment, begin_sql: str,
                                    competitor: str) -> None:
    """Another process uses the database while the writer waits for the store's clock."""
    deployment.create_database("acme", NOTES_SCHEMA)
    node = deployment.start_node() if competitor == "node" else None
    is_first_listing = threading.Lock()
    is_calibrating, may_continue = threading.Event(), threading.Event()

    def run_gateway(request: MockRequest) -> MockResponse:
        if "probes%2F" in request.target and is_first_listing.acquire(blocking=False):
            is_calibrating.set()
            may_continue.wait(60)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    writer = deployment.start_process([*deployment.make_clock_prefix(-1.5),
                                       *deployment.make_python_command(f"""
        connect("acme").executescript("{begin_sql}; INSERT INTO notes VALUES (2); COMMIT")""")])
    try:
        assert is_calibrating.wait(60)
        if node:
            assert node.send_sql("acme", "SELECT * FROM notes").error_code is None
        else:
            end_sql = "ROLLBACK" if competitor == "extension" else "PRAGMA user_version=1; COMMIT"
            deployment.run_python(
                f'connect("acme", timeout=0).executescript("BEGIN IMMEDIATE; {end_sql}")')
    finally:
        may_continue.set()
    assert writer.wait(60) == 0
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "2"


def test_first_write_uses_shared_calibration(deployment: Deployment) -> None:
    """A running process commits whenever a new one requests the store's clock."""
    deployment.create_database("acme", NOTES_SCHEMA)
    competitor, competitor_lock = None, threading.Lock()

    def run_gateway(request: MockRequest) -> MockResponse:
        if competitor and "probes%2F" in request.target:
            with competitor_lock:
                print(file=competitor.stdin, flush=True)
                competitor.stdout.readline()
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    competitor = deployment.start_python("""
        connection = connect("acme")
        while True:
            connection.execute("UPDATE notes SET body = body + 1")
            input("ready\\n")""")
    for _ in range(3):
        deployment.run_python("""
            connect("acme").executescript(
                "BEGIN; SELECT * FROM notes; INSERT INTO notes VALUES (2); COMMIT")""")
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "4"


def test_calibration_is_not_shared_with_other_clock(deployment: Deployment) -> None:
    """In the last 0.1 s of a second, Date does not contradict a clock that is 1 s behind."""
    deployment.create_database("acme", NOTES_SCHEMA)
    deployment.run_python('connect("acme").execute("UPDATE notes SET body = 2")')
    selected_time = deployment.run_process([
        *deployment.make_clock_prefix(-1), *deployment.make_python_command("""
            import datetime, time
            time.sleep(1.9 - time.time() % 1)
            now = datetime.datetime.fromtimestamp(time.time() + 1, datetime.timezone.utc)
            print(now.isoformat(timespec="milliseconds"), end="")
            connect("acme").execute("DELETE FROM notes")""")]).stdout
    result = deployment.run_command("sql", "acme", "SELECT body FROM notes", "--at", selected_time)
    assert result.stdout == "2\n"


@pytest.mark.parametrize("template", ["{}", "BEGIN; {}; COMMIT", "BEGIN IMMEDIATE; {}; COMMIT",
                                      "VACUUM; {}"])
def test_calibration_needs_no_busy_timeout(deployment: Deployment, template: str) -> None:
    """Another process commits while a transaction that has not read waits for the store's clock."""
    deployment.create_database("acme", NOTES_SCHEMA)
    is_calibrating, may_continue = threading.Event(), threading.Event()

    def run_gateway(request: MockRequest) -> MockResponse:
        if "probes%2F" in request.target:
            is_calibrating.set()
            may_continue.wait(60)
        return forward_request(request, deployment.rig.url)

    node = deployment.start_node()
    assert node.send_sql("acme", "UPDATE notes SET body = 2").error_code is None
    script = template.format("INSERT INTO notes SELECT body + 1 FROM notes")
    writer = deployment.start_process([
        *deployment.make_clock_prefix(-1.5),
        f"AWS_ENDPOINT_URL={deployment.start_mock(run_gateway).url}",
        *deployment.make_python_command(f'connect("acme", timeout=0).executescript("{script}")')])
    try:
        assert is_calibrating.wait(60)
        assert node.send_sql("acme", "UPDATE notes SET body = 3").error_code is None
    finally:
        may_continue.set()
    assert writer.wait(60) == 0
    assert deployment.run_sql("acme", "SELECT sum(body) FROM notes") == "7"


def test_wrong_clock_inherits_no_calibration(deployment: Deployment) -> None:
    """Its commit times would have the error of the earlier process's round trips."""
    deployment.create_database("acme", NOTES_SCHEMA)
    has_calibrated = threading.Event()

    def run_gateway(request: MockRequest) -> MockResponse:
        if "probes%2F" in request.target:
            has_calibrated.set()
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    for _ in range(2):
        has_calibrated.clear()
        deployment.run_process([*deployment.make_clock_prefix(-10), *deployment.make_python_command(
            'connect("acme").execute("UPDATE notes SET body = body + 1")')])
        assert has_calibrated.is_set()


@pytest.mark.slow
def test_failed_calibration_delays_open(deployment: Deployment) -> None:
    deployment.create_database("acme", NOTES_SCHEMA)
    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(
        lambda request: MockResponse(503) if "probes%2F" in request.target
        else forward_request(request, deployment.rig.url)).url
    assert float(deployment.run_python("""
        import time
        time.sleep(1 - time.time() % 1)  # Only a reply late in a second confirms the clock.
        start_time = time.monotonic()
        sqlite3.connect("file:acme?vfs=coldpage&lease=on", uri=True).execute("SELECT * FROM notes")
        print(time.monotonic() - start_time)""").stdout) < 3


def test_calibration_delays_no_takeover_of_open(deployment: Deployment) -> None:
    """A takeover that waited for the store's clock would fence a transaction of that moment."""
    deployment.create_database("acme", NOTES_SCHEMA)
    is_open, may_continue = threading.Event(), threading.Event()

    def run_gateway(request: MockRequest) -> MockResponse:
        if "probes%2F" in request.target and is_open.wait(0.3):
            may_continue.wait(60)
        return forward_request(request, deployment.rig.url)

    epoch = deployment.query_json("inspect", "acme")["epoch"]
    deployment.start_python(f"""
        os.environ["AWS_ENDPOINT_URL"] = "{deployment.start_mock(run_gateway).url}"
        import time
        time.sleep(1 - time.time() % 1)  # Only a reply late in a second confirms the clock.
        connection = sqlite3.connect("file:acme?vfs=coldpage&lease=on", uri=True)
        connection.execute("SELECT * FROM notes").fetchall()
        input("ready\\n")""")
    is_open.set()
    try:
        wait_until(lambda: deployment.query_json("inspect", "acme")["epoch"] > epoch)
    finally:
        may_continue.set()


def test_clock_error_within_round_trip_includes_later_commit(deployment: Deployment) -> None:
    """The node's commit needs no start of a process, which would take longer than the error."""
    deployment.create_database("acme", NOTES_SCHEMA)
    node = deployment.start_node(command_prefix=deployment.make_clock_prefix(-0.09))
    assert node.send_sql("acme", "UPDATE notes SET body = 2").error_code is None
    time.sleep(0.5)
    selected_time = datetime.now(timezone.utc).isoformat(timespec="milliseconds")
    assert node.send_sql("acme", "DELETE FROM notes").error_code is None
    result = deployment.run_command("sql", "acme", "SELECT body FROM notes", "--at", selected_time)
    assert result.stdout == "2\n"


@pytest.mark.parametrize("method", ["GET", "PUT"])
def test_store_error_names_bucket(deployment: Deployment, method: str) -> None:
    location = STORE_URL.removeprefix("s3://")
    deployment.create_database("acme", NOTES_SCHEMA)

    def run_gateway(request: MockRequest) -> MockResponse:
        if request.method == method and "-acme/" in request.target:
            return MockResponse(403, f"""<Error><Code>AccessDenied</Code>
                <Message>arn:aws:s3:::{request.target[1:]}</Message></Error>""".encode())
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    node = deployment.start_node()
    reply = node.send_sql("acme", "DELETE FROM notes")
    assert reply.error_code == "PERMISSION_DENIED"
    assert location not in str(reply.body)
    assert location not in node.send_request("GET", "/db/acme/dump").body.decode()
    wait_until(lambda: location in node.read_log())


def test_verify_reports_expired_objects(deployment: Deployment) -> None:
    """After each read of the manifest, a replacement and a cleanup delete its objects."""
    path = deployment.import_database("acme", "CREATE TABLE notes AS SELECT randomblob(500000)")
    retention = ["--restore-window", "0s", "--reader-grace-period", "0s"]

    def run_gateway(request: MockRequest) -> MockResponse:
        with lock:
            if "-acme/" in request.target:
                if request.target.endswith("/manifest"):
                    has_read_manifest.set()
                elif has_read_manifest.is_set():
                    has_read_manifest.clear()
                    deployment.run_command("import", path, "acme", "--force")
                    deployment.run_command("gc", "acme", *retention)
            return forward_request(request, deployment.rig.url)

    lock, has_read_manifest = threading.Lock(), threading.Event()
    result = deployment.run_process(
        ["env", f"AWS_ENDPOINT_URL={deployment.start_mock(run_gateway).url}",
         deployment.executable, "verify", "acme"], exit_code=4)
    assert "verify it again" in result.stderr
    deployment.run_command("verify", "acme")


@pytest.mark.slow
def test_read_fences_running_script(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE items(value)")
    deployment.rig.set_profile("reference")
    node = deployment.start_node()
    with ThreadPoolExecutor() as executor:
        script = executor.submit(deployment.run_command, "sql", "acme", "-",
                                 input_text="INSERT INTO items VALUES (1);" * 20_000)
        wait_until(lambda: deployment.run_sql("acme", "SELECT count(*) FROM items") != "0")
        while not script.done():
            node.run_sql("acme", "SELECT count(*) FROM items")
            time.sleep(0.05)
    script.result()
