"""An import reports an ordinary index that differs from its table, and no intact file."""

import pytest

from support.deployment import Deployment

INTACT_SCRIPT = """
    CREATE TABLE t(rowid, a REAL, b TEXT COLLATE NOCASE UNIQUE, c, d INT AS (a * 2), e REAL AS (c));
    CREATE TABLE w(a, b COLLATE RTRIM, c, PRIMARY KEY(a DESC, b), UNIQUE(c, a)) WITHOUT ROWID;
    CREATE TABLE shadowed(rowid, _rowid_, oid, id INTEGER PRIMARY KEY DESC);
    INSERT INTO t VALUES (7, 9007199254740993, 'É', x'00'), (8, -0.0, 'a' || char(0) || 'z', 3),
        (9, 1e999, 'B ', 9007199254740993), (1, 'text', char(55357), 1.5),
        (2, 2, char(65, 65535), NULL), (3, 3, char(128512), ''),
        (4, 4, 'c', CAST(x'd8d84141' AS TEXT));
    INSERT INTO w SELECT a, b, c FROM t; INSERT INTO shadowed VALUES (1, 2, 3, 4), (5, 6, 7, 8);
    ALTER TABLE t ADD f REAL DEFAULT 5;
    CREATE INDEX i1 ON t(a DESC, c); CREATE INDEX i2 ON t(b COLLATE RTRIM DESC) WHERE a > 0;
    CREATE INDEX i3 ON t(lower(b)); CREATE INDEX i4 ON t(f, e, d); CREATE INDEX i5 ON t(c);
    CREATE INDEX i6 ON w(b COLLATE BINARY, c)"""


@pytest.mark.parametrize("options", ["", "WITHOUT ROWID"])
@pytest.mark.parametrize("stored, declared", [
    ("(a)", "(b)"), ("(a)", "(a) WHERE id = 1"), ("(1 + 1) WHERE id = 1", "(1 + 1) WHERE id = 2"),
    ("(a)", "(a DESC)"), ("(a)", "(a COLLATE NOCASE)"), ("(a)", "(lower(a))")])
def test_import_reports_mismatched_index(deployment: Deployment, options: str, stored: str,
                                         declared: str) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE t(id PRIMARY KEY, a TEXT, b) {options}; CREATE INDEX i ON t{stored};
        INSERT INTO t VALUES (1, 'a', 'B'), (2, 'B', 'a'); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE INDEX i ON t{declared}' WHERE name = 'i'""")
    can_be_replaced = declared not in ("(b)", "(a DESC)")
    assert 'index "i" differs' in deployment.run_command(
        "import", path, "acme", exit_code=int(can_be_replaced)).stderr


@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16le", "UTF-16be"])
def test_import_accepts_intact_indexes(deployment: Deployment, encoding: str) -> None:
    path = deployment.create_file("source.db", f"PRAGMA encoding = '{encoding}'; {INTACT_SCRIPT}")
    assert deployment.run_command("import", path, "acme").stderr == ""


@pytest.mark.parametrize("content", ["t", "''"])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_partial_fts4_index_is_no_damage(deployment: Deployment, content: str,
                                         is_damaged: bool) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE t(body); INSERT INTO t VALUES ('public'), ('private');
        CREATE VIRTUAL TABLE f USING fts4(body, content={content});
        INSERT INTO f(docid, body) VALUES (1, 'public');
        CREATE VIRTUAL TABLE g USING fts4(body); INSERT INTO g VALUES ('red');
        UPDATE g_content SET c0body = 'blue' WHERE {is_damaged}""")
    warnings = deployment.run_command("import", path, "acme").stderr
    assert "main.g" in warnings if is_damaged else warnings == ""
