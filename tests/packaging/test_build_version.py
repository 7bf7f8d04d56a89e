"""The script that derives a build's version from its sources."""

import re
import subprocess
from pathlib import Path

SCRIPT = Path(__file__).parent.parent.parent / "src" / "version" / "write_build_version.cmake"


def write_sources(directory: Path, text: str) -> None:
    (directory / "src").mkdir(parents=True, exist_ok=True)
    (directory / "CMakeLists.txt").touch()
    (directory / "src" / "main.cc").write_text(text)


def commit_sources(directory: Path) -> None:
    for arguments in (["init"], ["add", "."], ["commit", "--message", "Change the sources"]):
        subprocess.run(["git", "-c", "user.name=test", "-c", "user.email=test@example.com",
                        *arguments], cwd=directory, check=True, capture_output=True)


def generate_version(directory: Path) -> str:
    subprocess.run(["cmake", "-DRELEASE=1.2.3", f"-DSOURCE_DIRECTORY={directory}",
                    f"-DOUTPUT_FILE={directory}/version.cc", "-P", SCRIPT], check=True)
    return (directory / "version.cc").read_text().split('"')[-2]


def test_version_names_commit_and_changes(tmp_path: Path) -> None:
    write_sources(tmp_path, "first")
    commit_sources(tmp_path)
    version = generate_version(tmp_path)
    assert re.fullmatch(r"1\.2\.3\+g[0-9a-f]{10}", version)
    modification_time = (tmp_path / "version.cc").stat().st_mtime_ns
    assert generate_version(tmp_path) == version
    assert (tmp_path / "version.cc").stat().st_mtime_ns == modification_time
    write_sources(tmp_path, "second")
    assert generate_version(tmp_path).startswith(f"{version}.s")
    commit_sources(tmp_path)
    assert not generate_version(tmp_path).startswith(version)


def test_archive_in_another_repository_has_source_digest(tmp_path: Path) -> None:
    archive_directory = tmp_path / "source archive"
    write_sources(archive_directory, "first")
    commit_sources(tmp_path)
    version = generate_version(archive_directory)
    assert re.fullmatch(r"1\.2\.3\+s[0-9a-f]{10}", version)
    write_sources(tmp_path / "copy", "first")
    assert generate_version(tmp_path / "copy") == version
    write_sources(archive_directory, "second")
    assert generate_version(archive_directory) != version
