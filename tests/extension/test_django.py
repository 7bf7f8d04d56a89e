"""Django with default settings under gunicorn with four workers."""

import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.hrana import send_request
from support.programs import Programs

SITE_PATH = Path(__file__).with_name("django_site.py")


@pytest.mark.parametrize("options", [[], ["--preload"]])
def test_workers_fail_no_write(build_directory: Path, store_environment: dict[str, str],
                               options: list[str]) -> None:
    programs = Programs(build_directory, store_environment)
    programs.environment["EXTENSION_PATH"] = str(programs.extension)
    programs.run_process([sys.executable, SITE_PATH])
    with socket.create_server(("127.0.0.1", 0)) as listener, subprocess.Popen(
            [sys.executable, "-m", "gunicorn", "--workers=4", f"--bind=fd://{listener.fileno()}",
             *options, SITE_PATH.stem], cwd=SITE_PATH.parent, env=programs.environment,
            pass_fds=[listener.fileno()]) as server:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        try:
            with ThreadPoolExecutor(8) as executor:
                responses = list(executor.map(
                    lambda index: send_request("POST", f"{url}/user{index}", b""), range(40)))
        finally:
            server.terminate()
    assert [response.status for response in responses] == [200] * 40
    assert len({response.body for response in responses}) > 1
    assert programs.run_sql("site", "SELECT count(*) FROM auth_user WHERE email != '';"
                                    "SELECT count(*) FROM django_session").split() == ["40", "40"]
