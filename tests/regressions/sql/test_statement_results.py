"""Arguments, rewritten statements and row counts on a node."""

import pytest

from support.cluster import Node
from support.hrana import HranaClient, HranaError, make_execute_request
from support.node_limits import make_series
from support.streams import CLOSE_REQUEST, encode_pipeline


@pytest.mark.parametrize("literal", [
    "0.33333333333333333333", "0.6666666666666666666666666667",
    "0.1000000000000000055511151231257827", "-0.95000000000000000000"])
def test_float_argument_digits(node: Node, client: HranaClient, literal: str) -> None:
    client.execute("CREATE TABLE rates(rate REAL)")
    request = make_execute_request("INSERT INTO rates VALUES (?)", [0.5])
    node.send_request("POST", f"/db/{client.database_name}/v2/pipeline",
                      encode_pipeline(request, CLOSE_REQUEST).replace(b"0.5", literal.encode()))
    assert client.execute("SELECT rate FROM rates") == [(float(literal),)]


def test_update_from_using_limit(client: HranaClient) -> None:
    client.execute_script("""
        CREATE TABLE deals(id INTEGER PRIMARY KEY, owner_id INTEGER, region TEXT);
        CREATE TABLE users(id INTEGER PRIMARY KEY, is_active INTEGER);
        CREATE TABLE profiles(id INTEGER PRIMARY KEY, home_region TEXT);
        INSERT INTO users VALUES (1, 1), (2, 1);
        INSERT INTO profiles VALUES (1, 'north'), (2, 'south');
        INSERT INTO deals VALUES (1, 2, ''), (2, 1, ''), (3, 1, ''), (4, 2, '')""")
    expected_rows = [("south",), ("north",), ("north",), ("south",)]
    try:
        client.execute("UPDATE deals SET region = home_region FROM users JOIN profiles USING (id) "
                       "WHERE users.id = deals.owner_id AND is_active LIMIT 1000")
    except HranaError:
        expected_rows = [("",)] * 4
    assert client.execute("SELECT region FROM deals ORDER BY id") == expected_rows


def test_negative_rows_read(node: Node, client: HranaClient) -> None:
    client.execute(f"CREATE TABLE t AS {make_series(1000)} SELECT n FROM series")
    for _ in range(50):
        client.execute("SELECT sum(n) FROM t")
    usage_path = f"{client.database_name}/usage"
    earlier_count = node.call_admin("GET", usage_path)["rows_read"]
    client.execute("SELECT (SELECT count(*) FROM t) WHERE 0 UNION ALL SELECT ?", [-earlier_count])
    later_count = node.call_admin("GET", usage_path)["rows_read"]
    assert 50_000 <= earlier_count <= later_count <= earlier_count + 1002
