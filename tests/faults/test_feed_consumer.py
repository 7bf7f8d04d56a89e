"""A short run of tools/feed_test. A run with faults has to wait for the recovery of names."""

import subprocess
from pathlib import Path

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "tools" / "feed_test" / "feed_test.sh"


def test_copies_equal_the_exports(build_directory: Path, tmp_path: Path) -> None:
    completed = subprocess.run(
        [SCRIPT_PATH, tmp_path, "--build-directory", build_directory, "--nodes", "2", "--tenants",
         "4", "--faults", "0", "--quiet-s", "5", "--busy-machine"],
        text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert completed.returncode == 0, completed.stdout
