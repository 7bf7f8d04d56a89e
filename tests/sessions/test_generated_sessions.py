"""Short runs of tools/session_test."""

import re
import subprocess
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
TOOL_DIRECTORY = REPOSITORY_DIRECTORY / "tools" / "session_test"


def run_session_test(build_directory: Path, *options: str, exit_code: int = 0) -> str:
    completed = subprocess.run(
        [TOOL_DIRECTORY / "session_test.sh", "--build-directory", build_directory, *options],
        text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert completed.returncode == exit_code, completed.stdout
    return completed.stdout


def parse_counts(output: str) -> dict[str, int]:
    return {name: int(count) for name, count in re.findall(r"(\w+)=(\d+)", output)}


@pytest.mark.parametrize("first_seed", [0, 100])
def test_nodes_match_sqlite(build_directory: Path, first_seed: int) -> None:
    counts = parse_counts(run_session_test(build_directory, "--first-seed", str(first_seed),
                                           "--statements", "15000", "--jobs", "2"))
    assert counts["statements"] >= 15000 and counts["failed_statements"] < counts["statements"] / 4
    assert {"contended_writes", "refused_commits", "replaced_nodes"} <= counts.keys()


@pytest.mark.parametrize("seed", [710111, 932050, 1040691, 1041942, 1150306, *(
    pytest.param(seed, marks=pytest.mark.xfail(strict=True, raises=AssertionError,
                                               reason="journal/bug-sqlite-differences.md"))
    for seed in (1401, 90313, 5000196)), *(
    pytest.param(seed, marks=pytest.mark.xfail(strict=False, raises=AssertionError,
                                               reason="the same, if the connection is new"))
    for seed in (584, 1279))])
def test_reported_session_matches_sqlite(build_directory: Path, seed: int) -> None:
    run_session_test(build_directory, "--first-seed", str(seed), "--statements", "1",
                     "--minimize-timeout-s", "0")


def test_nodes_match_sqlite_or_fail_with_faults(build_directory: Path) -> None:
    counts = parse_counts(run_session_test(build_directory, "--faults", "--statements", "500"))
    assert {"failed_reads", "refused_allocations"} <= counts.keys()


def test_nodes_match_sqlite_on_delayed_store(build_directory: Path) -> None:
    output = run_session_test(build_directory, "--store-profile", "reference", "--statements", "1")
    assert parse_counts(output)["sessions"] == 1


def test_difference_is_reported_with_short_reproduction(build_directory: Path,
                                                        tmp_path: Path) -> None:
    (tmp_path / "bin").mkdir()
    for name in ("lib", "bin/coldpage-store"):
        (tmp_path / name).symlink_to(build_directory / name)
    wrapper_path = tmp_path / "bin" / "coldpage"
    wrapper_path.write_text(
        f'#!/bin/sh\nexec "{build_directory}/bin/coldpage" "$@" --foreign-keys off\n')
    wrapper_path.chmod(0o755)
    output = run_session_test(tmp_path, "--first-seed", "7", "--statements", "1",
                              "--minimize-timeout-s", "600", exit_code=1)
    assert "FAILED: --first-seed 7 " in output and "REFERENCES" in output
    assert len(output.splitlines()) < 30, output


def test_allowed_differences_are_documented() -> None:
    source = "".join(path.read_text() for path in TOOL_DIRECTORY.glob("*.py"))
    page = (REPOSITORY_DIRECTORY / "docs" / "reference" / "sqlite.md").read_text().lower()
    names = re.findall(r"# Difference: ([^.]+)\.", source)
    assert names and [name for name in names if f"| {name.lower()} |" not in page] == []
