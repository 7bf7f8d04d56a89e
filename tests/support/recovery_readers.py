"""A follower of the row feed and both kinds of replica, which reconnect as the guides say."""

import http.client
import json
import shutil
import threading
import urllib.error
import urllib.request

from support.deployment import Deployment
from support.hrana import Json, Row
from support.row_feed import FeedCopy, read_tables

REPLICA_SOURCE = """
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";
const [kind, path, url, authToken] = process.argv.slice(2);
const sql = "SELECT id, body FROM notes ORDER BY id";
try {
  if (kind === "libsql") {
    const replica = createClient({ url: `file:${path}`, syncUrl: url, authToken });
    await replica.sync();
    console.log(JSON.stringify((await replica.execute(sql)).rows.map((row) => Array.from(row))));
  } else {
    const replica = await connect({ path, url, authToken });
    await replica.pull();
    console.log(JSON.stringify(await (await replica.prepare(sql)).raw(true).all()));
    await replica.close();
  }
} catch (error) { console.log(JSON.stringify(error.message)); }
process.exit(0);"""


def sync_replica(deployment: Deployment, kind: str, url: str, token: str) -> list[Row] | str:
    """Returns the table `notes`, or the error. `kind` is "libsql" or "turso"."""
    directory = deployment.work_directory / kind
    directory.mkdir(exist_ok=True)
    output = deployment.run_javascript(REPLICA_SOURCE, kind, directory / "replica.db", url, token)
    result = json.loads(output.splitlines()[-1])  # libSQL also logs its errors there.
    return result if isinstance(result, str) else [tuple(row) for row in result]


def delete_replica(deployment: Deployment, kind: str) -> None:
    shutil.rmtree(deployment.work_directory / kind)


class FeedFollower(threading.Thread):
    """Keeps the table `notes` in `rows`. Each connection uses the current `url` and `token`."""

    def __init__(self, url: str, token: str) -> None:
        super().__init__(daemon=True)
        self.url, self.token = url, token
        self.rows: list[Row] = []
        self.last_error = ""
        self.stop_event = threading.Event()

    def run(self) -> None:
        copy = FeedCopy()
        while not self.stop_event.wait(0.1):
            try:
                self.follow_feed(copy)
            except urllib.error.HTTPError as error:
                self.last_error = str(error)
                if error.code == 410:
                    copy = FeedCopy()
            except (OSError, http.client.HTTPException) as error:
                self.last_error = str(error)

    def follow_feed(self, copy: FeedCopy) -> None:
        request = urllib.request.Request(f"{self.url}changes?since={copy.version}&follow=true",
                                         headers={"Authorization": f"Bearer {self.token}"})
        changes: list[Json] = []
        with urllib.request.urlopen(request, timeout=30) as response:
            for line in response:
                if not line.endswith(b"\n"):
                    return
                changes.append(json.loads(line))
                if changes[-1].get("is_last"):
                    copy.apply_changes(changes)
                    changes = []
                    self.rows = sorted(read_tables(copy.connection).get("notes", []))
