"""A database with external join index sections, and control of a node's index preload."""

import json
import re
from typing import Any

from support.cluster import Node
from support.hrana import send_request
from support.node_limits import make_series
from support.processes import wait_until

ROW_COUNT = 300_000
# The unpredictable keys make the join index section of orders.customer_id an external one.
SHOP_SCRIPT = f"""
    CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE orders(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customers, note);
    {make_series(ROW_COUNT)} INSERT INTO customers SELECT n, hex(randomblob(16)) FROM series;
    {make_series(ROW_COUNT)} INSERT INTO orders
        SELECT n, 1 + abs(random() % {ROW_COUNT}), hex(randomblob(16)) FROM series;"""
JOIN_SQL = ("SELECT length(name) FROM orders JOIN customers ON customers.id = customer_id "
            "WHERE orders.id = 150000")
UPDATE_SQL = ("UPDATE customers SET name = name || '+' "
              "WHERE id = (SELECT customer_id FROM orders WHERE id = 150000)")
# A request that starts after any reply counts as a later round, even if it does not depend on that
# reply. With a sanitizer and under load, planning can outlast the store's minimum delay of 40 ms.
WAKE_DELAY_RULE = {"action": "delay", "delay_ms": 600}


def get_preload_status(node: Node) -> Any:
    return send_request("GET", f"{node.url}/admin/preload").parse_json()


def wait_for_preload(node: Node) -> None:
    """Closes the databases of `node`, and waits until it has loaded all earlier changes."""
    assert send_request("POST", f"{node.url}/admin/caches/drop?keep=disk").status == 200
    assert send_request("POST", f"{node.url}/admin/preload/start").status == 200
    wait_until(lambda: get_preload_status(node)["state"] == "complete")


def count_wake_rounds(node: Node, database_name: str = "shop", expected_length: int = 32) -> int:
    client = node.connect(database_name)
    faults_url = f"{node.store_endpoint_url}/_rig/faults"
    rule = send_request("POST", faults_url, json.dumps(WAKE_DELAY_RULE).encode()).parse_json()
    try:
        assert client.execute(JOIN_SQL) == [(expected_length,)]
    finally:
        send_request("DELETE", f"{faults_url}/{rule['id']}")
    return int(re.findall(r"rounds;desc=(\d+)", client.last_headers["Server-Timing"])[0])
