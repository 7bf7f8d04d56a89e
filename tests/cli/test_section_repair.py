"""A compaction checks a large join index by object sizes, which an outdated section can share."""

import pytest

from support.deployment import Deployment
from support.node_limits import make_series


def read_order_sections(deployment: Deployment, database_name: str) -> dict[str, bytes]:
    objects = deployment.rig.read_objects(f"-{database_name}/sections/orders-")
    return {path.rpartition("/")[2]: body for path, body in objects.items()}


@pytest.mark.parametrize("database_name, command", [
    ("shop", ["restore", "shop", "imported"]),
    ("copy", ["fork", "shop", "copy", "--at", "imported"])], ids=["restore", "fork"])
def test_compaction_repairs_sections_of_earlier_version(
        deployment: Deployment, database_name: str, command: list[str]) -> None:
    deployment.import_database("shop", f"""
        CREATE TABLE users(id INTEGER PRIMARY KEY, code UNIQUE);
        CREATE TABLE orders(id INTEGER PRIMARY KEY, user_id REFERENCES users(id), body);
        INSERT INTO users {make_series(450_000)}
          SELECT n, n * n % 999999937 * 2654435761 + n FROM series;
        INSERT INTO orders {make_series(50_000)}
          SELECT n, 2 * (20000 + n * n * 7919 % 131071), zeroblob(200) FROM series""")
    assert sum(deployment.rig.list_objects("/sections/sqlite_autoindex").values()) > 4 << 20
    imported_sections = read_order_sections(deployment, "shop")
    deployment.run_command("snapshot", "shop", "imported")
    deployment.run_sql("shop", "UPDATE orders SET user_id = user_id + 2")
    deployment.run_command("compact", "shop")
    changed_sections = read_order_sections(deployment, "shop")
    assert changed_sections != imported_sections
    assert {name: len(body) for name, body in changed_sections.items()} == {
        name: len(body) for name, body in imported_sections.items()}

    deployment.run_command(*command)
    deployment.run_command("compact", database_name)
    assert read_order_sections(deployment, database_name) == imported_sections
