"""A cold statement does not take one store round for each page that it misses."""

import re
from contextlib import closing
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import make_execute_request
from support.node_limits import make_series

pytestmark = pytest.mark.slow

MAX_ROUND_COUNT = 15
PRODUCT_COUNT = 400_000  # 550 MB. A node downloads a much smaller table whole.
JOIN_SQL = "SELECT name FROM ({}) AS selection JOIN products ON products.id = selection.product_id"


def count_rounds(node: Node, *statements: str) -> int:
    client = node.connect("acme")
    results = client.send_pipeline(list(map(make_execute_request, statements)))
    if any("error" in result for result in results):
        raise RuntimeError(f"statements={statements} failed: {results}")
    return int(re.findall(r"rounds;desc=(\d+)", client.last_headers["Server-Timing"])[0])


@pytest.fixture(scope="module")
def order_deployment(build_directory: Path,
                     tmp_path_factory: pytest.TempPathFactory) -> Iterator[Deployment]:
    with closing(Deployment(build_directory, tmp_path_factory.mktemp("orders"))) as deployment:
        deployment.import_database("acme", f"""
            CREATE TABLE products(id INTEGER PRIMARY KEY, name, image);
            CREATE TABLE orders(id INTEGER PRIMARY KEY, product_id, customer_id, amount);
            {make_series(PRODUCT_COUNT)}
            INSERT INTO products SELECT n, n, randomblob(1300) FROM series;
            {make_series(30000)} INSERT INTO orders
            SELECT n, n * 104729 % {PRODUCT_COUNT} + 1, n % 100, n * n % 99991 FROM series
            """).unlink()
        deployment.rig.set_profile("reference")
        yield deployment


@pytest.mark.parametrize("statements", [
    ["BEGIN", "ALTER TABLE orders ADD COLUMN label",
     "UPDATE orders SET label = (SELECT name FROM products WHERE id = product_id) WHERE id <= 100"],
    [JOIN_SQL.format("SELECT product_id, max(amount) FROM orders WHERE id <= 1000 "
                     "GROUP BY customer_id")],
    [JOIN_SQL.format("SELECT product_id FROM orders GROUP BY product_id "
                     "ORDER BY sum(amount) DESC LIMIT 100")],
], ids=["backfill", "row_of_maximum", "top_sums"])
def test_cold_lookups_share_rounds(order_deployment: Deployment, statements: list[str]) -> None:
    node = order_deployment.start_node("--no-index-preload")
    round_count = count_rounds(node, *statements)
    node.terminate()
    assert round_count <= MAX_ROUND_COUNT


def make_key_table_sql(key_count: int) -> str:
    """The planner cannot read a temporary table."""
    return (f"CREATE TEMP TABLE keys AS {make_series(key_count)} "
            f"SELECT n * 104729 % {PRODUCT_COUNT} + 1 AS id FROM series")


def test_autocommit_writes_share_their_misses(order_deployment: Deployment) -> None:
    write_count = 300
    node = order_deployment.start_node("--no-index-preload")
    round_count = count_rounds(node, make_key_table_sql(write_count), *(
        f"UPDATE products SET name = -name WHERE id = (SELECT id FROM keys WHERE rowid = {rowid})"
        for rowid in range(1, write_count + 1)))
    node.terminate()
    assert round_count < write_count / 3


def test_value_in_reused_pages_takes_few_rounds(deployment: Deployment) -> None:
    deployment.import_database("acme", f"""CREATE TABLE files(id INTEGER PRIMARY KEY, content);
        {make_series(40000)} INSERT INTO files SELECT n, randomblob(5000) FROM series""").unlink()
    writer = deployment.start_node()
    writer.run_sql("acme", "DELETE FROM files WHERE id * id % 99991 < 5250")
    writer.run_sql("acme", "INSERT INTO files VALUES (0, randomblob(2000000))")
    writer.terminate()
    deployment.rig.set_profile("reference")
    assert count_rounds(deployment.start_node("--no-index-preload"),
                        "SELECT length(hex(content)) FROM files WHERE id = 0") <= MAX_ROUND_COUNT
