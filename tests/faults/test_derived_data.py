"""The helpers that damage derived data and search for a deleted tenant's bytes."""

import random
from pathlib import Path

from fault_test.derived_data import DEFECTS, apply_defect, find_files_with_markers


def test_each_defect_gives_other_content() -> None:
    contents = {apply_defect(defect, b"old", b"other", b"current", random.Random(1))
                for defect in DEFECTS}
    assert len(contents) == len(DEFECTS)


def test_marker_is_found_in_a_subdirectory(tmp_path: Path) -> None:
    (tmp_path / "preload").mkdir()
    (tmp_path / "preload" / "remnant").write_bytes(b"before marker after")
    (tmp_path / "purged").write_bytes(bytes(20))
    assert find_files_with_markers(tmp_path, [b"absent", b"marker"]) == [
        tmp_path / "preload" / "remnant"]
