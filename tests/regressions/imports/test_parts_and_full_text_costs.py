"""Costs and limits of boot segment parts, term sections and the check of full-text indexes."""

import random
import re
import threading

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.index_preload import WAKE_DELAY_RULE
from support.node_limits import make_series
from support.programs import Programs
from support.rig import BACKUP_URL

# The keys do not compress, so the join index sections divide the boot segment into parts.
WIDE_SCRIPT = "".join(
    f"CREATE TABLE t{index}(id INTEGER PRIMARY KEY, code UNIQUE, body); {make_series(900)} "
    f"INSERT INTO t{index} SELECT n, random(), zeroblob(100) FROM series;" for index in range(100))


@pytest.mark.parametrize("template", [
    "ALTER TABLE t{0} ADD COLUMN added", "ALTER TABLE t{0} RENAME TO renamed{0}"],
    ids=["add_column", "rename"])
def test_each_rename_causes_compaction(deployment: Deployment, template: str) -> None:
    deployment.import_database("wide", WIDE_SCRIPT)
    node = deployment.start_node("--no-hydration")
    for index in range(3):
        node.run_sql("wide", template.format(index))
        # This waits for the due compactions.
        assert node.send_request("POST", "/admin/caches/drop").status == 200
    assert node.read_metric("coldpage_compactions_total") < 3


def test_fork_of_parts_needs_format_object(deployment: Deployment) -> None:
    """Without that object, the fork would get a manifest that release 0.3.0 accepts."""
    deployment.import_database("wide", WIDE_SCRIPT)
    deployment.rig.delete_objects("/format")
    assert "--finalize" in deployment.run_command("fork", "wide", "copy", exit_code=1).stderr


@pytest.mark.parametrize("is_concurrent", [False, True], ids=["before", "during"])
def test_finalization_leaves_backup_unfenced(deployment: Deployment, is_concurrent: bool) -> None:
    deployment.create_database("wide")
    deployment.rig.delete_objects("/format")  # Release 0.1.0 wrote no such object.
    path = deployment.create_file("wide.db", WIDE_SCRIPT)
    operator = Programs(deployment.build_directory, {})
    operator.environment = dict(deployment.environment)
    is_finalized = threading.Lock()

    def finalize_once() -> None:
        if is_finalized.acquire(blocking=False):
            operator.run_command("upgrade", "--finalize")
            operator.run_command("import", "--force", path, "wide")

    def run_gateway(request: MockRequest) -> MockResponse:
        if request.target.endswith("-wide/manifest"):
            finalize_once()
        return forward_request(request, deployment.rig.url)

    if not is_concurrent:
        finalize_once()
    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    deployment.run_command("backup", BACKUP_URL)
    [manifest] = deployment.rig.read_objects("-wide/manifest", BACKUP_URL).values()
    assert int.from_bytes(manifest[4:8], "little") == 4


@pytest.mark.parametrize("added_word_index", [None, 300], ids=["other_word", "searched_word"])
def test_search_for_added_word_takes_third_round(deployment: Deployment,
                                                 added_word_index: int | None) -> None:
    generator = random.Random(1)
    words = ["".join(generator.choices("abcdefghijklmnop", k=6)) for _ in range(3000)]
    tokens = generator.choices(words, [1 / (index + 3) for index in range(3000)], k=480_000)
    rows = ",".join(f"('{' '.join(tokens[start:start + 80])}')"
                    for start in range(0, len(tokens), 80))
    deployment.import_database("acme", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body); INSERT INTO notes(body) VALUES {rows};
        CREATE VIRTUAL TABLE search USING fts5(body);
        INSERT INTO search(rowid, body) SELECT * FROM notes""")
    added_text = f" {'other' if added_word_index is None else words[added_word_index]}" * 5
    deployment.run_sql("acme", f"UPDATE search SET body = body || '{added_text}' WHERE rowid = 777")
    sql = f"""SELECT length(body) FROM (SELECT rowid AS id FROM search('{words[300]}')
              ORDER BY rank LIMIT 10) JOIN notes USING (id)"""
    deployment.rig.add_fault("delay", delay_ms=WAKE_DELAY_RULE["delay_ms"], key="*-acme/*")
    # A slow machine can split a round.
    assert any(" 2 rounds" in deployment.run_command("explain", "acme", sql).stdout
               for _ in range(2))


@pytest.mark.parametrize("expression", ["body", "trim(body)"], ids=["stored", "computed"])
def test_update_repeats_full_text_check(deployment: Deployment, expression: str) -> None:
    """An update writes one snapshot of the file. The check adds a copy with a rebuilt index."""
    path = deployment.import_database("acme", f"""
        CREATE TABLE events(id); CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
        {make_series(20_000)} INSERT INTO notes SELECT n, hex(randomblob(100)) FROM series;
        CREATE VIEW texts AS SELECT id, {expression} AS body FROM notes;
        CREATE VIRTUAL TABLE search USING fts5(body, content=texts, content_rowid=id);
        INSERT INTO search(search) VALUES ('rebuild')""")
    deployment.create_file(path.name, "INSERT INTO events VALUES (1)")
    # The counters of a process include those of the children that it has waited for.
    output = deployment.run_process(["sh", "-c", '"$@" && cat /proc/$$/io', "sh",
                                     deployment.executable, "import", "--update", path, "acme"])
    [written_bytes] = re.findall(r"wchar: (\d+)", output.stdout)
    assert int(written_bytes) < 1.5 * path.stat().st_size
