"""HAProxy with the packaged configuration."""

import os
import shutil
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator, Sequence

from support.certificates import create_certificate
from support.cluster import Node


@contextmanager
def run_haproxy(nodes: Sequence[Node], directory: Path, uses_tls: bool = False,
                has_affinity: bool = True) -> Iterator[str]:
    """Runs packaging/haproxy.cfg with only its addresses replaced, and returns its URL.

    With `uses_tls`, clients must trust certificate.pem in `directory`. Without `has_affinity`,
    each request is balanced like a database's first one.
    """
    executable = shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin")
    assert executable, "haproxy is not installed"
    text = (Path(__file__).parents[2] / "packaging" / "haproxy.cfg").read_text()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        replacements = {"bind :80": f"bind fd@{listener.fileno()}", "/dev/log": "stderr"}
        if uses_tls:
            _, certificate, _, key, *_ = create_certificate(directory, "127.0.0.1")
            shutil.copy(key, f"{certificate}.key")
            replacements["bind :80"] += f" ssl crt {certificate}"
        if not has_affinity:
            replacements["http-request set-header Coldpage-Affinity true"] = ""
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
                yield f"{'https' if uses_tls else 'http'}://127.0.0.1:{listener.getsockname()[1]}"
            finally:
                process.kill()
