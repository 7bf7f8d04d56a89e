"""No thread depends on the signal mask of its creator."""

import re

import pytest

from support.cluster import Cluster, Node
from support.expensive_sql import CTE_CHAIN, SLOW_LIKE, STACK_ERROR_PATTERN
from support.hrana import HranaClient, HranaError
from support.node_limits import run_concurrently, start_statement
from support.programs import Programs

pytestmark = pytest.mark.after_cold_scans

INHERITED_SIGNAL_OPTIONS = ["--block-signal", "--ignore-signal"]


def test_long_compound_runs_on_every_thread(node: Node, client: HranaClient) -> None:
    sql = " UNION ALL ".join(f"SELECT name FROM items WHERE id = {index}" for index in range(300))
    # The comment prevents the reuse of a prepared statement.
    results = run_concurrently(
        lambda index: [node.connect(client.database_name).execute(f"{sql} -- {index} {repetition}")
                       for repetition in range(4)], 32)
    assert results == [[[("first",)]] * 4] * 32


@pytest.mark.parametrize("option", INHERITED_SIGNAL_OPTIONS)
def test_node_discards_inherited_signal_state(cluster: Cluster, option: str) -> None:
    node = cluster.start_node("--drain-time", "0s", "--drain-timeout", "100ms",
                              command_prefix=["env", option])
    client = node.create_items_database("tenant")
    with pytest.raises(HranaError, match=STACK_ERROR_PATTERN):
        client.execute(CTE_CHAIN)
    connection = start_statement(node, node, "tenant", f"SELECT {SLOW_LIKE}")
    assert node.terminate() == 0
    connection.close()


@pytest.mark.parametrize("option", INHERITED_SIGNAL_OPTIONS)
def test_command_discards_inherited_signal_state(programs: Programs, option: str) -> None:
    programs.run_command("create", "tenant")
    completed = programs.run_process(["env", option, programs.executable, "sql", "tenant", "-"],
                                     CTE_CHAIN, exit_code=1)
    assert re.search(STACK_ERROR_PATTERN, completed.stderr)
