"""Recomputations of STORED columns that construct JSON from other generated columns."""

import random
import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                                reason="needs the rounding of 3.40.1")

NET_VALUES = pytest.mark.parametrize("net", [2.5, 2.675], ids=["control", "stale"])
UPDATE_AND_CHECK_SQL = "UPDATE t SET id = 2; PRAGMA integrity_check"


@NET_VALUES
def test_import_keeps_nested_generated_column(deployment: Deployment, net: float) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, city, net, address AS (json_object('city', city)) STORED,
            customer AS (json_object('address', address)) STORED,
            document AS (json_object('customer', customer, 'total', round(net, 2))) STORED UNIQUE);
        INSERT INTO t VALUES (1, 'Oslo', {net})""")
    city_query = "SELECT document ->> '$.customer.address.city' FROM t"
    assert deployment.run_sql("acme", city_query) == "Oslo"
    assert deployment.run_sql("acme", UPDATE_AND_CHECK_SQL) == "ok"


@NET_VALUES
def test_import_recomputes_unverifiable_sibling(deployment: Deployment, net: float) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, tags, net, total AS (round(net, 2)) STORED UNIQUE,
            details AS (json_object('tags', json(tags), 'amount', round(net, 2))),
            document AS (json_object('details', details)) STORED UNIQUE);
        INSERT INTO t VALUES (1, '[1]', {net})""")
    assert deployment.run_sql("acme", UPDATE_AND_CHECK_SQL) == "ok"


@NET_VALUES
def test_import_recomputes_conditional_construction(deployment: Deployment, net: float) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, zip, phone, house, currency, net, document AS (json_object(
            'zip', zip, 'phone', phone, 'house', house, 'price',
            CASE WHEN currency NOTNULL THEN json_object('total', round(net, 2)) END))
            STORED UNIQUE);
        INSERT INTO t VALUES (1, '10115', '5551234', '12', 'EUR', {net})""")
    assert deployment.run_sql("acme", UPDATE_AND_CHECK_SQL) == "ok"


@pytest.mark.slow
def test_import_recomputes_rows_with_optional_json_inputs(deployment: Deployment) -> None:
    """One table scan for each of the 1,024 sets of non-NULL inputs gives LIMIT_EXCEEDED."""
    input_count, row_count = 10, 100_000
    columns = "".join(
        f", input{index}, document{index} AS (json_object('value', input{index})) STORED"
        for index in range(input_count))
    path = deployment.create_file("source.db", f"""
        CREATE TABLE t(net, total AS (round(net, 2)) STORED{columns});
        CREATE INDEX t_total ON t(total)""")
    generator = random.Random(1)
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.executemany(f"INSERT INTO t VALUES (?{', json(?)' * input_count})", (
            [generator.randrange(100_000) / 1000, *generator.choices(["[1]", None], k=input_count)]
            for _ in range(row_count)))
    deployment.run_command("import", path, "acme")
    assert deployment.run_sql(
        "acme", "SELECT count(*) FROM t WHERE total = round(net, 2)") == str(row_count)
