"""Nodes form a cluster only with the nodes of their own store."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from support.cluster import Cluster


@pytest.fixture
def store_environment(tmp_path: Path) -> dict[str, str]:
    return {"COLDPAGE_STORE": f"file://{tmp_path}/store"}


def test_node_of_copied_store_is_no_member(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster.start_node()
    node.process.send_signal(signal.SIGSTOP)
    os.waitpid(node.process.pid, os.WUNTRACED)
    shutil.copytree(tmp_path / "store", tmp_path / "copy")
    node.process.send_signal(signal.SIGCONT)
    # The copy has the lease of the first node, so the new node announces itself to that one.
    cluster.start_node("--store", f"file://{tmp_path}/copy", node_id="copy")
    assert "copy" not in node.get_member_ids()
    (tmp_path / "link").symlink_to(tmp_path / "store")
    cluster.start_node("--store", f"file://{tmp_path}/link", node_id="link")
    assert "link" in node.get_member_ids()
