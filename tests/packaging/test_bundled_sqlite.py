"""The executables run with the bundled SQLite, or not at all."""

import shutil
import subprocess
from pathlib import Path

import pytest

from support.programs import Programs

MIN_SQLITE_VERSION = (3, 54, 1)


@pytest.fixture
def copied_build(build_directory: Path, tmp_path: Path) -> Path:
    directory = tmp_path / "copied build"
    shutil.copytree(build_directory / "lib/coldpage", directory / "lib/coldpage")
    (directory / "bin").mkdir()
    for name in ("coldpage", "coldpage-bench"):
        shutil.copy(build_directory / "bin" / name, directory / "bin")
    return directory


def test_copied_build_ignores_library_path(copied_build: Path, store_url: str) -> None:
    system_directory = subprocess.check_output(["pkg-config", "--variable=libdir", "sqlite3"],
                                               text=True).strip()
    programs = Programs(copied_build,
                        {"COLDPAGE_STORE": store_url, "LD_LIBRARY_PATH": system_directory})
    programs.run_command("create", "tenant")
    version = programs.run_sql("tenant", "SELECT sqlite_version()")
    assert tuple(map(int, version.split("."))) >= MIN_SQLITE_VERSION


@pytest.mark.parametrize("name", ["coldpage", "coldpage-bench"])
def test_missing_library_is_an_error(copied_build: Path, name: str) -> None:
    shutil.rmtree(copied_build / "lib")
    completed = Programs(copied_build, {}).run_process([copied_build / "bin" / name, "--help"],
                                                       exit_code=1)
    assert "lib/coldpage/libsqlite3.so.0" in completed.stderr


def test_working_directory_is_not_searched_for_libraries(
        programs: Programs, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "libcurl.so.4").write_text("not a library")
    monkeypatch.chdir(tmp_path)
    assert programs.run_command("--version").stdout.startswith("coldpage ")
