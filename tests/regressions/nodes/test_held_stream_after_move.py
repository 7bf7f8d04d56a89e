"""A stream that cannot follow its database to another node expires at its next write."""

import pytest

from support.deployment import Deployment

INSERT_SQL = "INSERT INTO items VALUES (1)"


@pytest.mark.parametrize("statements", [[INSERT_SQL], ["BEGIN", INSERT_SQL]])
def test_write_expires_stream(deployment: Deployment, statements: list[str]) -> None:
    holder, owner = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    owner.terminate()
    stream = holder.open_stream(name)
    stream.run_sql("CREATE TEMP TABLE other(value)")
    owner = deployment.start_node(node_id=owner.node_id, address=owner.address)
    deployment.run_sql(name, "INSERT INTO items VALUES (2)")
    owner.run_sql(name, "INSERT INTO items VALUES (3)")
    assert stream.send_sql(*statements).error_code == "STREAM_EXPIRED"
    assert owner.run_sql(name, "SELECT * FROM items") == [(2,), (3,)]
