"""A correct STORED value that depends on JSON subtypes counts as stale."""

import pytest

from support.deployment import Deployment

COLUMNS = {
    "keyword_operand": "key AS (json_array(a)), derived AS ('k:' || key) STORED",
    "nested_length": "derived AS (json_array(length(json_array(a, b, c, d, e)))) STORED",
    "control": "document AS (json_array(a)), derived AS ('k:' || document) STORED"}


@pytest.mark.parametrize("case", COLUMNS)
@pytest.mark.parametrize("writer", ["import", "command"])
def test_correct_derived_value_counts_as_stale(deployment: Deployment, writer: str,
                                               case: str) -> None:
    load_script = deployment.import_database if writer == "import" else deployment.create_database
    load_script("acme", f"""CREATE TABLE t(a, b, c, d, e, {COLUMNS[case]});
        INSERT INTO t VALUES (json_array('x'), json_array('y'), '12', 'z', NULL);
        CREATE TABLE expected AS SELECT derived FROM t; CREATE INDEX i ON t(derived)""")
    assert deployment.run_sql("acme", "SELECT count(*) FROM t NATURAL JOIN expected") == "1"
