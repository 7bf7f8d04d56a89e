"""An import names each part of a schema that nodes cannot run, and still stores the file."""

from pathlib import Path

import pytest

from support.cluster import Node
from support.programs import Programs, create_sqlite_file


def replace_in_schema(old_text: str, new_text: str) -> str:
    return ("; PRAGMA writable_schema = ON;"
            f"UPDATE sqlite_schema SET sql = replace(sql, '{old_text}', '{new_text}')")


UNKNOWN_FUNCTION = replace_in_schema("abs(", "slug(")
FUNCTION_ERROR = "no such function: slug"
TRIGGER_BODY = "BEGIN SELECT abs(1); END" + UNKNOWN_FUNCTION

# Each value is a script, and the type and the error of its object `x`.
CASES = {
    "module": ("CREATE VIRTUAL TABLE x USING fts5(a)" + replace_in_schema("fts5", "vec0"),
               "table", "no such module: vec0"),
    "fts5_tokenizer": ("CREATE VIRTUAL TABLE x USING fts5(a, tokenize = ascii)"
                       + replace_in_schema("ascii", "jieba"), "table", "tokenizer: jieba"),
    "fts4_tokenizer": ("CREATE VIRTUAL TABLE x USING fts4(a, tokenize=porter)"
                       + replace_in_schema("porter", "icu"), "table", "tokenizer: icu"),
    "column_collation": ("CREATE TABLE x(a COLLATE NOCASE)" + replace_in_schema("NOCASE", "de_DE"),
                         "table", "collation sequence: de_DE"),
    "index_collation": ("CREATE INDEX x ON t(a COLLATE NOCASE)"
                        + replace_in_schema("NOCASE", "de_DE"), "index", "de_DE"),
    "index": ("CREATE INDEX x ON t(abs(a))" + UNKNOWN_FUNCTION, "index", FUNCTION_ERROR),
    "partial_index": ("CREATE INDEX x ON t(a) WHERE abs(a)" + UNKNOWN_FUNCTION,
                      "index", FUNCTION_ERROR),
    "default": ("CREATE TABLE x(a DEFAULT (abs(1)))" + UNKNOWN_FUNCTION, "table", FUNCTION_ERROR),
    "virtual_column": ("CREATE TABLE x(a, b AS (abs(a)))" + UNKNOWN_FUNCTION,
                       "table", FUNCTION_ERROR),
    "stored_column": ("CREATE TABLE x(a, b AS (abs(a)) STORED)" + UNKNOWN_FUNCTION,
                      "table", FUNCTION_ERROR),
    "check": ("CREATE TABLE x(a CHECK (abs(a)))" + UNKNOWN_FUNCTION, "table", FUNCTION_ERROR),
    "regexp": ("CREATE TABLE x(a CHECK (a GLOB 'b'))" + replace_in_schema("GLOB", "REGEXP"),
               "table", "no such function: REGEXP"),
    "view": ("CREATE VIEW x AS SELECT slug(a) FROM t", "view", FUNCTION_ERROR),
    "table_function": ("CREATE VIEW x AS SELECT * FROM generate_series(1, 2)",
                       "view", "generate_series"),
    "insert_trigger": (f"CREATE TRIGGER x INSERT ON t {TRIGGER_BODY}", "trigger", FUNCTION_ERROR),
    "delete_trigger": (f"CREATE TRIGGER x DELETE ON t {TRIGGER_BODY}", "trigger", FUNCTION_ERROR),
    "update_trigger": (f"CREATE TRIGGER x UPDATE ON t {TRIGGER_BODY}", "trigger", FUNCTION_ERROR),
    "column_trigger": ("CREATE VIEW v AS SELECT 1 AS a, 2 AS b;"
                       f"CREATE TRIGGER x INSTEAD OF UPDATE OF b ON v {TRIGGER_BODY}",
                       "trigger", FUNCTION_ERROR),
    "foreign_key": ("CREATE TABLE x(a REFERENCES t(a))", "table", "foreign key mismatch"),
}


def create_tenant_file(directory: Path, script: str) -> Path:
    return create_sqlite_file(directory / "tenant.db",
                              f"CREATE TABLE t(a); INSERT INTO t VALUES (7); {script}")


@pytest.mark.parametrize("script, object_type, error", CASES.values(), ids=CASES)
def test_names_unusable_object(programs: Programs, tmp_path: Path, script: str, object_type: str,
                               error: str) -> None:
    path = create_tenant_file(tmp_path, script)
    warning, = programs.run_command("import", path, "tenant").stderr.splitlines()
    assert warning.startswith(f'warning: tenant: nodes cannot use {object_type} "x": ')
    assert error in warning
    assert programs.run_sql("tenant", "SELECT a FROM t NOT INDEXED") == "7"


def test_names_every_object_with_unknown_syntax(programs: Programs, tmp_path: Path) -> None:
    path = create_tenant_file(tmp_path, """
        PRAGMA journal_mode = WAL;
        CREATE VIEW first AS SELECT 1 + 2; CREATE TABLE second(a DEFAULT (1 + 2));
        CREATE INDEX third ON t(a + 2); CREATE TRIGGER fourth INSERT ON t BEGIN SELECT 1 + 2; END
        """ + replace_in_schema("+", "FUTURE SYNTAX"))
    summary, *warnings = programs.run_command("import", path, "tenant").stderr.splitlines()
    assert "nodes cannot read any table" in summary and "syntax error" in summary
    assert [warning.split('"')[1] for warning in warnings] == ["first", "second", "third", "fourth"]


def test_usable_schema_has_no_warning(programs: Programs, tmp_path: Path) -> None:
    path = create_tenant_file(tmp_path, """
        CREATE TABLE "a ""b"(g AS (id), id INTEGER PRIMARY KEY AUTOINCREMENT,
            name VARCHAR(9) COLLATE "nocase" NOT NULL UNIQUE CHECK (name != "x"),
            created_at DEFAULT (unixepoch('subsec')), parent REFERENCES "a ""b" ON DELETE CASCADE);
        CREATE TABLE w(a TEXT PRIMARY KEY COLLATE RTRIM) WITHOUT ROWID, STRICT;
        CREATE VIRTUAL TABLE s5 USING fts5(a, content = '', tokenize = 'porter unicode61');
        CREATE VIRTUAL TABLE vocabulary USING fts5vocab(s5, row);
        CREATE VIRTUAL TABLE s4 USING fts4(a); CREATE VIRTUAL TABLE r USING rtree(id, x, y);
        CREATE VIEW v AS SELECT concat(value, 1) FROM t, json_each(t.a);
        CREATE TRIGGER u AFTER UPDATE ON "a ""b" BEGIN INSERT INTO s5 VALUES (new.name); END;
        ANALYZE""")
    assert programs.run_command("import", path, "tenant").stderr == ""


def test_directory_import_names_file(programs: Programs, tmp_path: Path) -> None:
    directory = tmp_path / "tenants"
    directory.mkdir()
    create_tenant_file(directory, CASES["view"][0])
    completed = programs.run_command("import", directory)
    assert 'tenant.db: nodes cannot use view "x"' in completed.stderr


def test_admin_api_returns_warnings(node: Node, tmp_path: Path) -> None:
    path = create_tenant_file(tmp_path, CASES["view"][0])
    assert node.call_admin("PUT", "tenant/file", path.read_bytes()) == {
        "warnings": [f'nodes cannot use view "x": "{FUNCTION_ERROR}"']}
