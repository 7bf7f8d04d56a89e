"""An import must not apply the WAL of a new file to the file that it replaced."""

import os
import signal
import sqlite3
from contextlib import closing
from pathlib import Path

from support.deployment import Deployment

SCRIPT = """PRAGMA journal_mode = WAL;
    CREATE TABLE notes AS SELECT '{0}' AS name; CREATE TABLE deals AS SELECT '{0}' AS name;
    CREATE TABLE padding AS SELECT zeroblob(100000000)"""


def test_replaced_file_mixed_with_wal(deployment: Deployment) -> None:
    path = deployment.create_file("acme.db", SCRIPT.format("old"))
    new_path = deployment.create_file("new.db", SCRIPT.format("new"))
    process = deployment.start_command("import", path, "acme")
    # The pause follows the read of 10 MB of the 100 MB.
    while int(Path(f"/proc/{process.pid}/io").read_text().split()[1]) < 10_000_000:
        assert process.poll() is None
    process.send_signal(signal.SIGSTOP)
    os.replace(new_path, path)
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("UPDATE deals SET name = name || ' updated'")
        process.send_signal(signal.SIGCONT)
        assert process.wait(60) == 0
    assert deployment.run_sql("acme", "SELECT * FROM notes, deals") in (
        "old|old", "new|new updated")
