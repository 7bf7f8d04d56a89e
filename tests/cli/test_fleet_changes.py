"""`coldpage changes --all`."""

import json
import subprocess
from pathlib import Path
from typing import Any

from support.programs import Programs, create_sqlite_file


def read_page(programs: Programs, *options: str) -> Any:
    return json.loads(programs.run_command("changes", "--all", *options).stdout)


def test_commands_are_reported_when_they_exit(programs: Programs, tmp_path: Path) -> None:
    cursor = read_page(programs)["cursor"]
    path = create_sqlite_file(tmp_path / "file.db", "CREATE TABLE t(a)")
    for arguments, name, kind in [
            (["create", "empty"], "empty", "create"),
            (["import", str(path), "shop"], "shop", "import"),
            (["sql", "shop", "INSERT INTO t VALUES (1)"], "shop", "commit"),
            (["fork", "shop", "copy"], "copy", "fork"),
            (["restore", "shop", "2"], "shop", "restore"),
            (["delete", "copy"], "copy", "delete"),
            (["undelete", "copy"], "copy", "undelete")]:
        programs.run_command(*arguments)
        page = read_page(programs, "--cursor", cursor)
        assert [(change["database"], change["kind"])
                for change in page["changes"]] == [(name, kind)]
        cursor = page["cursor"]
    programs.run_command("sql", "shop", "SELECT * FROM t")
    programs.run_command("compact", "shop")
    assert read_page(programs, "--cursor", cursor) == read_page(programs, "--cursor", "now") == {
        "changes": [], "cursor": cursor, "has_more": False}
    assert len(read_page(programs)["changes"]) == 7


def test_follower_prints_later_changes(programs: Programs) -> None:
    with subprocess.Popen([programs.executable, "changes", "--all", "--follow"], text=True,
                          env=programs.environment, stdout=subprocess.PIPE) as follower:
        try:
            assert follower.stdout and json.loads(follower.stdout.readline())["changes"] == []
            programs.run_command("create", "shop")
            assert json.loads(follower.stdout.readline())["changes"][0]["database"] == "shop"
        finally:
            follower.kill()


def test_unusable_cursor_names_the_remedy(programs: Programs) -> None:
    error = programs.run_command("changes", "--all", "--cursor", "12", exit_code=1).stderr
    assert '"12" is not a cursor' in error
    error = programs.run_command("changes", "--all", "--cursor", "0123456789abcdef-0-0",
                                 exit_code=1).stderr
    assert "CURSOR_EXPIRED" in error and "--cursor now" in error
