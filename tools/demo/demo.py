"""Starts a local cluster, answers a cold five-table join, and kills the tenant's node."""

import os
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from crm import CRM, SQL
from support.hrana import HranaClient, send_request

BUILD_DIRECTORY = Path(os.environ.get("COLDPAGE_BUILD_DIRECTORY", "build"))
TENANT_SIZE_MB = 30
JOIN_SQL = SQL["join5_feed"].replace("?", str(2**40))
NOTE_COUNT = 3


class LocalCluster:
    """A `coldpage cluster` process, with the store and the nodes that it reports."""

    def __init__(self, data_directory: Path) -> None:
        self.executable = BUILD_DIRECTORY / "bin" / "coldpage"
        self.environment = {name: value for name, value in os.environ.items()
                            if not name.startswith(("COLDPAGE_", "AWS_"))}
        self.urls: dict[str, str] = {}
        self.process_ids: dict[str, int] = {}
        self.process = subprocess.Popen(
            [self.executable, "cluster", "--nodes", "3", "--data", data_directory],
            env=self.environment, stdout=subprocess.PIPE, text=True)

    def wait_until_ready(self) -> None:
        for line in self.process.stdout or []:
            match line.split():
                case ["export", assignment]:
                    name, _, value = assignment.partition("=")
                    self.environment[name] = value
                case [name, url, "pid", process_id] if name != "store":
                    self.urls[name], self.process_ids[name] = url, int(process_id)
                    print(f"{name} {url}")
                case ["ready;", *_]:
                    return
        sys.exit("the cluster did not start")

    def run_command(self, *arguments: str | Path) -> None:
        subprocess.run([self.executable, *arguments], env=self.environment, check=True)

    def stop(self) -> None:
        self.process.terminate()
        self.process.communicate()


def print_step(title: str) -> None:
    print(f"\n== {title}")


def format_elapsed_time(start_time: float) -> str:
    return f"{(time.monotonic() - start_time) * 1000:.0f} ms"


def show_cold_join(cluster: LocalCluster, file_path: Path) -> None:
    print_step(f"A cold tenant's first query, over HTTP\n{JOIN_SQL}")
    client = HranaClient(cluster.urls["node-0"], "acme")
    start_time = time.monotonic()
    rows = client.execute(JOIN_SQL)
    print(f"{len(rows)} rows in {format_elapsed_time(start_time)}; "
          f"Server-Timing: {client.last_headers['Server-Timing']}")
    if rows != sqlite3.connect(file_path).execute(JOIN_SQL).fetchall():
        sys.exit("the rows differ from those of stock SQLite")
    print("The rows equal those of stock SQLite on the original file.")
    print_step("Its fetch rounds, on a fork that has never been queried")
    cluster.run_command("explain", "acme-fork", JOIN_SQL)
    print_step("The same query, fetching each page when SQLite reads it")
    cluster.run_command("explain", "acme-fork", JOIN_SQL, "--no-prefetch", "--max-lines", "8")


def insert_note(client: HranaClient, title: str) -> None:
    client.execute("INSERT INTO notes(contact_id, author_id, created_at, title, body) "
                   "VALUES(1, 1, 0, ?, '')", [title])


def show_failover(cluster: LocalCluster) -> None:
    print_step("Save commits, then kill the tenant's node")
    placement_url = f"{cluster.urls['node-0']}/admin/databases/acme/placement"
    owner_id = send_request("GET", placement_url).parse_json()["node_id"]
    other_id = next(node_id for node_id in cluster.urls if node_id != owner_id)
    client = HranaClient(cluster.urls[other_id], "acme")
    titles = [f"saved note {index}" for index in range(NOTE_COUNT)]
    for title in titles:
        start_time = time.monotonic()
        insert_note(client, title)
        print(f"{owner_id} committed '{title}' in {format_elapsed_time(start_time)}")
    os.kill(cluster.process_ids[owner_id], signal.SIGKILL)
    kill_time = time.monotonic()
    print(f"Sent SIGKILL to {owner_id}.")
    rows = client.execute("SELECT title FROM notes WHERE created_at = 0 ORDER BY id")
    print(f"After {format_elapsed_time(kill_time)}, {other_id} returns {[row[0] for row in rows]}")
    if rows != [(title,) for title in titles]:
        sys.exit("a saved commit is missing")
    insert_note(client, "note after the failover")
    print(f"After {format_elapsed_time(kill_time)}, another node has saved a new commit.")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="coldpage-demo-") as directory:
        print_step("Start an object store (40 to 150 ms a request) and three nodes")
        cluster = LocalCluster(Path(directory))
        try:
            cluster.wait_until_ready()
            print_step(f"Generate and import a {TENANT_SIZE_MB} MB CRM database")
            file_path = Path(directory) / "acme.db"
            CRM.build_template(file_path, TENANT_SIZE_MB, seed=1)
            cluster.run_command("import", file_path, "acme")
            cluster.run_command("fork", "acme", "acme-fork")
            cluster.run_command("inspect", "acme")
            show_cold_join(cluster, file_path)
            show_failover(cluster)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
