"""SQL that overflows the stack of an unguarded SQLite, or that it cannot interrupt."""


def repeat_template(template: str, count: int) -> str:
    """Joins copies of `template`, with {index} from 1 to `count` and {previous} one less."""
    return "".join(template.format(index=index, previous=index - 1)
                   for index in range(1, count + 1))


def make_repeated_text(text: str, count: int) -> str:
    """Returns a short SQL expression whose value is `text` * `count`."""
    return f"replace(hex(zeroblob({count})), '00', '{text}')"


STACK_ERROR_PATTERN = "LIMIT_EXCEEDED: .*nested too deeply"

DEEP_SUM = "+1" * 900
CTE_CHAIN = ("WITH c0(x) AS (SELECT 1)"
             + repeat_template(", c{index}(x) AS (SELECT (SELECT x FROM c{previous})"
                               + DEEP_SUM + ")", 200)
             + " SELECT x FROM c200")
VIEW_CHAIN_SCHEMA = "CREATE TABLE base(x); CREATE VIEW v0 AS SELECT x FROM base;" + repeat_template(
    "CREATE VIEW v{index} AS SELECT (SELECT x FROM v{previous})" + DEEP_SUM + " AS x;", 300)
GENERATED_COLUMN_CHAIN = (
    "CREATE TABLE t(" + repeat_template("c{previous} AS (c{index}" + DEEP_SUM + "), ", 300)
    + "c300);")

# Each value is a schema and a statement.
DEEP_STATEMENTS = {
    "common_table_expressions": ("", CTE_CHAIN),
    "views": (VIEW_CHAIN_SCHEMA, "SELECT x FROM v300"),
    "views_while_stepping": (VIEW_CHAIN_SCHEMA, "SELECT * FROM pragma_table_info('v300')"),
    "views_in_virtual_table": (
        VIEW_CHAIN_SCHEMA + "CREATE VIRTUAL TABLE search USING fts5(x, content = v300);",
        "SELECT x FROM search"),
    "views_in_trigger": (
        VIEW_CHAIN_SCHEMA + "CREATE TRIGGER r AFTER INSERT ON base BEGIN SELECT x FROM v300; END;",
        "INSERT INTO base VALUES (1)"),
    "generated_columns": ("", GENERATED_COLUMN_CHAIN + "SELECT c0 FROM t"),
}

COUNTER = "WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter)"
LONG_TEXT = "hex(zeroblob(5000000))"
SLOW_LIKE = f"{LONG_TEXT} LIKE '%' || hex(zeroblob(24000)) || '1'"
INSERT_DOCUMENT = f"INSERT INTO search VALUES ({make_repeated_text('a ', 500_000)});"

# Each statement runs for minutes without a call of the progress handler.
UNINTERRUPTIBLE_STATEMENTS = {
    "like": ("", f"SELECT {SLOW_LIKE}"),
    "glob": ("", f"SELECT {LONG_TEXT} GLOB '*' || hex(zeroblob(24000)) || '1'"),
    "instr": ("", f"SELECT instr({LONG_TEXT}, hex(zeroblob(2500000)) || '1')"),
    "replace": ("", f"SELECT replace({LONG_TEXT}, hex(zeroblob(2500000)) || '1', '')"),
    "trim": ("", f"SELECT trim({LONG_TEXT}, {make_repeated_text('1', 60_000)} || '0')"),
    "json_patch": ("", f"{COUNTER} SELECT json_patch(body, body) FROM (SELECT json_group_object("
                       "'k' || n, 1) AS body FROM (SELECT n FROM counter LIMIT 300000))"),
    "fts5_snippet": (f"CREATE VIRTUAL TABLE search USING fts5(body); {INSERT_DOCUMENT}",
                     "SELECT snippet(search, 0, '[', ']', '', 10) FROM search('a')"),
    "index_expression": (
        "CREATE TABLE t(body, pattern); CREATE INDEX i ON t(body LIKE pattern);",
        f"INSERT INTO t VALUES ({LONG_TEXT}, '%' || hex(zeroblob(24000)) || '1')"),
    "prepare": ("", "SELECT 1 IN (0" + repeat_template(", :parameter{index}", 240_000) + ")"),
}
