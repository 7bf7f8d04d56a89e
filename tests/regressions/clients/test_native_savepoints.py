"""Acknowledged statements of the native package must not be rolled back by its close request."""

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages


@needs_npm_packages
@pytest.mark.parametrize("suffix", ["", "; SAVEPOINT second; RELEASE second"])
def test_nested_savepoint_is_lost(deployment: Deployment, suffix: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id)")
    output = deployment.run_javascript("""
        import Database from "libsql";
        const database = new Database(process.argv[2]);
        try {
          database.exec("SAVEPOINT first; INSERT INTO items VALUES (1)" + process.argv[3]);
          database.exec("INSERT INTO items VALUES (2)");
          database.exec("RELEASE first");
        } catch (error) { console.log(error.message); }""", f"{node.url}/db/acme/", suffix)
    assert node.run_sql("acme", "SELECT id FROM items") in ([], [(1,), (2,)]), output
