"""coldpage_version() while the owner waits for the reply to a manifest write."""

from concurrent.futures import ThreadPoolExecutor

from support.deployment import Deployment
from support.processes import wait_until
from support.row_feed import read_changes


def test_version_function_includes_base_that_a_reader_found(deployment: Deployment) -> None:
    owner, other_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE notes(body)")
    deployment.rig.add_fault("delay", method="PUT", key="*/manifest", delay_ms=1900)
    with ThreadPoolExecutor() as executor:
        for row_count in (1, 2, 3):  # The store applies a write at a random time in its delay.
            write = executor.submit(owner.run_sql, name, "INSERT INTO notes VALUES ('text')")
            wait_until(lambda: read_changes(other_node, name, "since=0")[-1].get("rowid")
                       == row_count)
            version = read_changes(other_node, name, "since=0")[-1]["version"]
            read_changes(owner, name, f"since={version}")  # The owner reads the manifest.
            assert owner.run_sql(name, "BEGIN IMMEDIATE", "SELECT count(*), coldpage_version() "
                                 "FROM notes") == [(row_count, version)]
            write.result()
