"""A purge must reach, or name, each disk cache that can hold the database."""

import os

from support.deployment import Deployment
from support.processes import wait_until


def test_purge_omits_retired_nodes(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme")
    node.terminate()
    clock_prefix = deployment.make_clock_prefix(2 * 86_400)
    deployment.restart_rig("--profile", "instant", command_prefix=clock_prefix)
    result = deployment.run_process(
        [*clock_prefix, deployment.executable, "delete", "acme", "--purge"])
    assert f"node {node.node_id}: stopped over a day ago" in result.stdout


def test_purge_misses_extension_cache(deployment: Deployment) -> None:
    """Interior pages, which hold keys, stay in the disk cache across restarts."""
    markers = {name: os.urandom(16) for name in ("purged", "kept")}
    for name, marker in markers.items():
        rows = (f"(x'{(os.urandom(300) + marker + os.urandom(300)).hex()}')" for _ in range(300))
        deployment.import_database(name, f"""
            CREATE TABLE notes(body PRIMARY KEY) WITHOUT ROWID;
            INSERT INTO notes VALUES {','.join(rows)}""")
    cache_directory = deployment.work_directory / "cache"

    def read_database(name: str) -> None:
        deployment.run_python(f"""
            connection = connect("{name}", "&cache_dir={cache_directory}&cache_size=64MiB")
            connection.execute("SELECT max(body) FROM notes").fetchall()
            import time; time.sleep(0.6)""")

    def is_cached(name: str) -> bool:
        return any(markers[name] in path.read_bytes() for path in cache_directory.rglob("*")
                   if path.is_file())

    def fill_cache() -> bool:
        for name in markers:
            read_database(name)
        return all(map(is_cached, markers))

    wait_until(fill_cache, 30)
    deployment.run_command("delete", "purged", "--purge")
    deployment.run_python(f'connect("other", "&cache_dir={cache_directory}&cache_size=64MiB")')
    assert [name for name in markers if is_cached(name)] == ["kept"]
