"""Nodes whose thread pools have grown as in production, also from their transfer threads."""

import itertools
from pathlib import Path
from typing import Any

from support.cluster import Cluster, Node
from support.hrana import send_request
from support.node_limits import make_series
from support.programs import Programs, create_sqlite_file

SCANNED_ROW_COUNT = 80_000
# About 20 MB, which the node fetches in parallel ranges and decodes on several threads.
SCANNED_TABLE_SCRIPT = f"""
    CREATE TABLE events(id INTEGER PRIMARY KEY, body TEXT);
    {make_series(SCANNED_ROW_COUNT)}
    INSERT INTO events SELECT n, printf('%240s', hex(randomblob(30))) FROM series;"""


class ScannedCluster(Cluster):
    """Each node runs a cold scan when it starts, and then drops its caches."""

    def start_node(self, *options: str | Path, **keywords: Any) -> Node:
        node = super().start_node(*options, **keywords)
        names = (f"scanned-{len(self.nodes)}-{index}" for index in itertools.count())
        name = next(name for name in names if self.find_placement_node(name, node) is node)
        path = create_sqlite_file(self.work_directory / "scanned.db", SCANNED_TABLE_SCRIPT)
        Programs(self.executable.parents[1], self.environment).run_command("import", path, name)
        path.unlink()
        assert node.connect(name).execute("SELECT count(body) FROM events") == [
            (SCANNED_ROW_COUNT,)]
        assert send_request("POST", f"{node.url}/admin/caches/drop").status == 200
        return node
