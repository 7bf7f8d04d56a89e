"""A process that wakes many large databases loads the fleet-wide state and opens connections."""

import pytest

from support.deployment import Deployment

DATABASE_COUNT = 12
PROGRAM_PREFIX = """
import contextlib, resource, time
def wake(index):
    with contextlib.closing(connect(f"tenant{index}")) as connection:
        assert connection.execute("SELECT name FROM users WHERE id = 1").fetchall() == [("a",)]
def count_descriptors():
    return len(os.listdir("/proc/self/fd"))
"""


@pytest.fixture
def large_deployment(deployment: Deployment) -> Deployment:
    deployment.import_database("tenant0", """
        PRAGMA page_size = 65536; PRAGMA journal_mode = OFF;
        CREATE TABLE users(id INTEGER PRIMARY KEY, name); INSERT INTO users VALUES (1, 'a');
        CREATE TABLE files AS SELECT zeroblob(270000000)""").unlink()
    for index in range(1, DATABASE_COUNT):
        deployment.run_command("fork", "tenant0", f"tenant{index}")
    return deployment


def test_host_keeps_its_descriptors(large_deployment: Deployment) -> None:
    large_deployment.run_python(PROGRAM_PREFIX + f"""
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
for index in range({DATABASE_COUNT}):
    wake(index)
    time.sleep(0.05)
    assert count_descriptors() < 200, (index, count_descriptors())
""")


def test_fleet_state_is_optional(large_deployment: Deployment) -> None:
    """Its requests are refused or unanswered, also while the process forks and exits."""
    for action, rule in [("error", {"status": 403}), ("blackhole", {})]:
        large_deployment.rig.clear_faults()
        large_deployment.rig.add_fault(action, key="*fleet*", **rule)
        large_deployment.run_python(PROGRAM_PREFIX + """
wake(0), wake(1), wake(2)
if (process_id := os.fork()) == 0:
    wake(3), wake(4), wake(5)
    sys.exit(0)
assert os.waitpid(process_id, 0)[1] == 0
wake(6)
""")
        assert large_deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"] > 0
