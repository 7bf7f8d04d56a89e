"""HAProxy with the packaged configuration."""

import os
import shutil
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator, Sequence

from support.cluster import Node


@contextmanager
def run_haproxy(nodes: Sequence[Node], directory: Path) -> Iterator[str]:
    """Runs packaging/haproxy.cfg with only its addresses replaced, and returns its URL."""
    executable = shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin")
    assert executable, "haproxy is not installed"
    text = (Path(__file__).parents[2] / "packaging" / "haproxy.cfg").read_text()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        replacements = {"bind :80": f"bind fd@{listener.fileno()}", "/dev/log": "stderr"}
        for number, node in enumerate(nodes[:2], 1):
            replacements[f"node-{number}.internal:8080"] = node.address
        if len(nodes) == 1:
            replacements["server node-2 node-2.internal:8080"] = ""
        for original, replacement in replacements.items():
            assert original in text
            text = text.replace(original, replacement)
        text += "".join(f"    server added-{node.node_id} {node.address}\n" for node in nodes[2:])
        (directory / "haproxy.cfg").write_text(text)
        with subprocess.Popen([executable, "-db", "-n", "100", "-f", directory / "haproxy.cfg"],
                              pass_fds=[listener.fileno()]) as process:
            try:
                yield f"http://127.0.0.1:{listener.getsockname()[1]}"
            finally:
                process.kill()
