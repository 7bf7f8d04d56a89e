"""Marks the tests that expected_failures.txt lists."""

import re
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent


def read_expected_failures() -> dict[str, bool]:
    """Returns, by test name, whether the failure is deterministic."""
    source = "".join(path.read_text() for path in DIRECTORY.glob("*/test_*.py"))
    is_strict_by_name = {}
    for line in (DIRECTORY / "expected_failures.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            match = re.fullmatch(r"((\w+)(?:\[\S+\])?)( timing)?", line)
            if not match or f"def {match[2]}(" not in source:
                raise pytest.UsageError(f"expected_failures.txt: {line!r} names no test")
            is_strict_by_name[match[1]] = not match[3]
    return is_strict_by_name


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    is_strict_by_name = read_expected_failures()
    for item in items:
        for name in {item.name, item.name.partition("[")[0]} & is_strict_by_name.keys():
            if item.path.is_relative_to(DIRECTORY):
                item.add_marker(pytest.mark.xfail(reason="open bug", raises=AssertionError,
                                                  strict=is_strict_by_name[name]))
