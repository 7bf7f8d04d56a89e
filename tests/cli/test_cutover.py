"""The procedure of docs/guides/cutover.md: shards, the move to a cluster, and the way back."""

from pathlib import Path

import pytest

from support.programs import Programs, create_sqlite_file

CUTOVER_TEST_PATH = Path(__file__).resolve().parents[2] / "tools/cutover_test/cutover_test.sh"
TENANT_COUNT = 12


@pytest.fixture
def input_directory(tmp_path: Path) -> Path:
    (tmp_path / "input").mkdir()
    for index in range(TENANT_COUNT):
        create_sqlite_file(tmp_path / "input" / f"t{index}.db", f"CREATE TABLE t AS SELECT {index}")
    return tmp_path / "input"


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_shards_transfer_each_database_once(programs: Programs, input_directory: Path,
                                            tmp_path: Path) -> None:
    for command in (["import", input_directory], ["export", "--all", tmp_path / "output"]):
        summaries = [programs.run_command(*command, "--force", "--shard", f"{number}/3").stderr
                     for number in (1, 2, 3)]
        done_counts = [int(summary.splitlines()[-1].split()[1]) for summary in summaries]
        assert sum(done_counts) == TENANT_COUNT and min(done_counts) > 0
    assert read_files(tmp_path / "output") == read_files(input_directory)


def test_refuses_invalid_shard(programs: Programs, input_directory: Path) -> None:
    for shard in ("0/2", "3/2", "1/0", "1", "1/", "1/2x", "-1/2", "1-2"):
        refusal = programs.run_command("import", input_directory, f"--shard={shard}", exit_code=2)
        assert "expected K/N" in refusal.stderr


def test_export_resumes_and_reports_outdated_file(programs: Programs, input_directory: Path,
                                                  tmp_path: Path) -> None:
    command = ("export", "--all", str(tmp_path / "output"))
    programs.run_command("import", input_directory)
    programs.run_command(*command)
    (tmp_path / "output" / "t0.db").unlink()
    programs.run_sql("t1", "DELETE FROM t")
    message = programs.run_command(*command, exit_code=1).stderr
    assert "t1.db exists and differs" in message and "1 done, 10 skipped" in message
    programs.run_command(*command, "--force")
    assert "0 done, 12 skipped" in programs.run_command(*command).stderr


def test_cutover_loses_no_row(programs: Programs, build_directory: Path, tmp_path: Path) -> None:
    report = programs.run_process([
        CUTOVER_TEST_PATH, tmp_path / "cutover", "--build-directory", build_directory, "--tenants",
        "60", "--tenant-bytes", "100000", "--nodes", "2", "--write-interval", "0.02"]).stdout
    assert "0 of 60 tenants differ" in report
