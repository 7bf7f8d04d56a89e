"""The SQL of sessions, as a grammar. `<name>` expands to one alternative of RULES[name].

`<name=>` has the same expansion throughout one script, and ";;" separates a script's statements.
Few names and values exist, so that rows conflict and texts repeat across schema changes.
"""

# The definitions of each object, in the order of creation.
SCHEMA_OBJECTS = {
    "audit": "CREATE TABLE IF NOT EXISTS audit(id INTEGER PRIMARY KEY, ref, label)",
    "parent": "CREATE TABLE IF NOT EXISTS parent<parent_columns>",
    "child": "CREATE TABLE IF NOT EXISTS child<child_columns>",
    "detail": "CREATE TABLE IF NOT EXISTS detail<detail_columns>",
    "totals": "CREATE TABLE IF NOT EXISTS totals<totals_columns>",
    "search": "CREATE VIRTUAL TABLE IF NOT EXISTS search USING <search_module>",
    "boxes": "CREATE VIRTUAL TABLE IF NOT EXISTS boxes USING <rtree_module>(id, low, high)",
    "family": "CREATE VIEW IF NOT EXISTS family AS <view_query>",
}

SCHEMA_RULES = {
    "parent_columns": [
        "(id INTEGER PRIMARY KEY<on_conflict>, ref INT, label TEXT)",
        "(id INTEGER PRIMARY KEY AUTOINCREMENT, ref, label TEXT UNIQUE<on_conflict>)",
        "(id INTEGER PRIMARY KEY, ref REFERENCES parent<key_options>, label COLLATE NOCASE)",
        "(id INT PRIMARY KEY DEFAULT 0, ref NUMERIC, label) WITHOUT ROWID"],
    "child_columns": [
        "(id INTEGER PRIMARY KEY<on_conflict>, ref REFERENCES parent<key_options>, label)",
        "(id INTEGER PRIMARY KEY AUTOINCREMENT, ref INT DEFAULT 1 REFERENCES parent(id)"
        "<key_options>, label TEXT NOT NULL<on_conflict> DEFAULT 'none')"],
    "detail_columns": [
        "(id INTEGER PRIMARY KEY, ref INTEGER REFERENCES child<key_options>, label BLOB)",
        "(id INTEGER PRIMARY KEY, ref INT REFERENCES parent<key_options>, label ANY) STRICT",
        "(id UNIQUE<on_conflict>, ref REAL CHECK (ref != 7), label, doubled AS (ref * 2) STORED)"],
    "totals_columns": [
        "(id PRIMARY KEY<on_conflict>, ref DEFAULT 0, label)",
        "(id INTEGER PRIMARY KEY DEFAULT 0, ref, label VARCHAR(10)) WITHOUT ROWID"],
    "on_conflict": ["", "", " ON CONFLICT <resolution>"],
    "resolution": ["ROLLBACK", "ABORT", "FAIL", "IGNORE", "IGNORE", "REPLACE", "REPLACE"],
    "key_options": ["<deferral>", " ON DELETE CASCADE<deferral>",
                    " ON DELETE <key_action> ON UPDATE <key_action><deferral>"],
    "key_action": ["CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT", "NO ACTION"],
    "deferral": ["", " DEFERRABLE INITIALLY DEFERRED"],
    "search_module": ["fts5(label)", "fts5(label, prefix=2)", "fts4(label)", "fts3(label)"],
    "rtree_module": ["rtree", "rtree_i32"],
    "view_query": ["SELECT id, ref, label FROM audit WHERE id % 2 = 0",
                   "SELECT a.id, b.ref, b.label FROM audit a JOIN <table> b ON a.ref = b.id"],
    "trigger_name": ["trigger_1", "trigger_2", "trigger_3", "trigger_4"],
    "trigger_definition": [
        "<timing> INSERT ON <keyed_table> BEGIN <trigger_step>; <trigger_step>; END",
        "AFTER UPDATE ON <keyed_table> WHEN new.id != <id> BEGIN <trigger_step>; END",
        "<timing> DELETE ON <keyed_table> BEGIN DELETE FROM totals WHERE id = old.ref;"
        " INSERT INTO audit(ref, label) VALUES (old.id, <counter>); END"],
    "timing": ["BEFORE", "AFTER", "AFTER"],
    "trigger_step": [
        "INSERT INTO audit(ref, label) VALUES (new.id, <counter>)",
        "UPDATE audit SET label = new.label WHERE ref = new.ref;"
        " INSERT INTO audit(ref) SELECT new.ref WHERE changes() = 0",
        "SELECT RAISE(<raise_action>, 'refused') WHERE new.ref = <id>",
        "SELECT RAISE(IGNORE) WHERE new.ref = <id>",
        "INSERT INTO search(label) VALUES (<text>)",
        "INSERT INTO boxes VALUES (NULL, <id>, 20)"],
    "raise_action": ["ABORT", "FAIL", "ROLLBACK"],
    "index_name": ["index_1", "index_2", "index_3"],
    "index_columns": ["(ref)", "(label, ref DESC)", "(length(label), id)", "(ref) WHERE ref > 5"],
    "new_column": ["extra", "extra TEXT DEFAULT 'new'", "extra REFERENCES parent",
                   "extra AS (id + 1)", "extra NOT NULL"],
    "if_exists": ["", "IF EXISTS "],
    "rebuild_steps": [
        f"DROP TABLE IF EXISTS rebuilt;;CREATE TABLE rebuilt<{name}_columns>;;"
        f"INSERT OR IGNORE INTO rebuilt(id, ref, label) SELECT id, ref, label FROM {name}"
        f"<copy_filter> ORDER BY 1, 2, 3;;"
        f"DROP TABLE <if_exists>{name};;ALTER TABLE rebuilt RENAME TO {name}"
        for name in ("parent", "parent", "child", "detail", "totals")],
    "copy_filter": ["", "", "", " WHERE id != <id>"],
}

VALUE_RULES = {
    "keyed_table": ["parent", "parent", "child", "child", "detail", "totals"],
    "table": ["<keyed_table>"] * 5 + ["audit"],
    "id": [str(number) for number in range(1, 13)],
    "key": ["<id>", "<id>", "<id_parameter>"],
    "new_key": ["<key>", "NULL", "<id> + 12"],
    "text": ["'red'", "'green tea'", "'Red wine'", "'blue; ''green'''", "'żółć 東京'", "''", "'7'"],
    "value": ["<text>", "<text> || <id>", "<value_parameter>", "<value_parameter>", "<id>", "NULL",
              "<id> / 7.0", "x'00417f'", "<rare_value>"],
    "rare_value": ["printf('%.*c', <id> * 900, 'x')", "9223372036854775807", "-1e999", "-0.0",
                   "json_object('id', <id>)"],
    "counter": ["changes()", "total_changes()", "last_insert_rowid()"],
    "row": ["(<new_key>, <key>, <value>)"],
    "filter": ["id = <key>", "id = <key>", "ref = <key>", "id BETWEEN <id> AND <key>",
               "id % 5 = <id>", "id IN (<key>, <key>)", "label = <value>", "id > <id> + 12"],
    "or_resolution": ["", " OR <resolution>"],
    "returning": ["", "", "", " RETURNING *", " RETURNING id, typeof(label) AS label_type"],
    "term": ["'red'", "'gre*'", "'tea OR wine'"],
    "switch": ["ON", "OFF"],
    "savepoint": ["first", "second"],
    "begin": ["BEGIN", "BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE", "BEGIN DEFERRED"],
    "end": ["COMMIT", "COMMIT", "END", "ROLLBACK"],
}

# Scripts that never take the writer lock.
READ_RULES = {
    "query": [
        "SELECT * FROM <table> WHERE <filter> ORDER BY 1, 2, 3",
        "SELECT * FROM <table> ORDER BY 1 DESC, 2, 3 LIMIT 8",
        "SELECT count(*), max(id), sum(length(label)) FROM <table>",
        "SELECT a.id, b.id, b.label FROM <table> a LEFT JOIN <table> b ON b.ref = a.id"
        " WHERE a.id <= <key> ORDER BY 1, 2, 3 LIMIT 8",
        "SELECT id, rank() OVER (ORDER BY ref) FROM <table> ORDER BY 1, 2 LIMIT 5",
        "SELECT * FROM family ORDER BY 1, 2, 3 LIMIT 5", "SELECT <value> AS value, <value>"],
    "counter_query": ["SELECT changes(), total_changes(), last_insert_rowid()"],
    "virtual_table_query": [
        "SELECT rowid, * FROM search WHERE search MATCH <term> ORDER BY rowid LIMIT 8",
        "SELECT * FROM boxes WHERE low <= <key> AND high >= <key> ORDER BY id LIMIT 8",
        "SELECT key, value FROM json_each(json_array(<id>, <text>))"],
    "schema_query": [
        "SELECT name, sql FROM sqlite_schema WHERE tbl_name = '<table>' ORDER BY name",
        "SELECT name FROM sqlite_temp_schema ORDER BY name", "PRAGMA table_xinfo(<table>)",
        "SELECT * FROM pragma_foreign_key_list('<table>')", "PRAGMA user_version",
        "SELECT name FROM pragma_index_list('<table>') ORDER BY name",
        "PRAGMA foreign_key_check(<table>)", "PRAGMA quick_check(<table>)",
        "PRAGMA foreign_keys", "PRAGMA defer_foreign_keys", "PRAGMA <setting>"],
    "data_version_query": ["PRAGMA data_version", "SELECT * FROM pragma_data_version"],
    "setting_change": ["PRAGMA <setting> = <switch>", "PRAGMA cache_size = <id>",
                       "PRAGMA defer_foreign_keys = <switch>;;BEGIN"],
    "foreign_keys_change": ["PRAGMA foreign_keys = <switch>"],
    "failing_query": [
        "SELECT * FROM missing", "SELECT FROM", "SELECT extra FROM <table> ORDER BY 1 LIMIT 2",
        "SELECT abs(-9223372036854775807 - (id > 3)) FROM <table> ORDER BY id", "SELECT json('{')",
        "SELECT CAST(x'41e9' AS TEXT)", "SELECT * FROM search WHERE search MATCH '\"'"],
    "savepoint_control": ["SAVEPOINT <savepoint>", "SAVEPOINT <savepoint>", "RELEASE <savepoint>",
                          "ROLLBACK TO <savepoint>"],
    "transaction_control": ["BEGIN", "BEGIN", "BEGIN;;<query>", "<end>"],
}

WRITE_RULES = {
    "insert": [
        "INSERT<or_resolution> INTO <table>(id, ref, label) VALUES <row><returning>",
        "INSERT<or_resolution> INTO <table>(id, ref, label) VALUES <row>, <row>, <row><returning>",
        "INSERT INTO <table>(ref, label) VALUES (<id_parameter>, <value_parameter>)",
        "REPLACE INTO <table> VALUES <row>",
        "INSERT INTO <table>(id, ref, label) VALUES <row>"
        " ON CONFLICT(id) DO UPDATE SET label = excluded.label<returning>",
        "WITH source AS (SELECT id, label FROM <table> ORDER BY 1, 2 LIMIT 4)"
        " INSERT<or_resolution> INTO <table>(id, ref, label)"
        " SELECT id + <id>, id, label FROM source"],
    "update": [
        "UPDATE<or_resolution> <table> SET label = <value> WHERE <filter><returning>",
        "UPDATE<or_resolution> <table> SET ref = <key> WHERE <filter>",
        "UPDATE<or_resolution> <table> SET id = <key> WHERE id = <key><returning>",
        "DELETE FROM <table> WHERE <filter><returning>"],
    "counter_write": [
        "INSERT INTO audit(ref, label) VALUES (<counter>, <counter>)",
        "<update>;;INSERT INTO audit(ref) SELECT <id> WHERE changes() = 0",
        "UPDATE sqlite_sequence SET seq = seq + 3 WHERE name = '<table>';;<counter_query>",
        "DELETE FROM <table>;;<counter_query>", "<insert>;;<counter_query>"],
    "virtual_table_write": [
        "INSERT INTO search(label) VALUES (<text>), (<text>)",
        "INSERT<or_resolution> INTO search(rowid, label) VALUES (<new_key>, <text>)",
        "UPDATE search SET label = <text> WHERE rowid = <key>",
        "DELETE FROM search WHERE rowid = <key>", "INSERT INTO search(search) VALUES ('optimize')",
        "INSERT<or_resolution> INTO boxes VALUES (<new_key>, <id>, 15), (<new_key>, <id>, 11)",
        "UPDATE boxes SET high = high + 1 WHERE id = <key>", "DELETE FROM boxes WHERE id = <key>"],
    "transaction": [
        "<begin>;;<insert>", "<begin>;;<query>;;<update>;;<insert>;;<end>",
        "SAVEPOINT <savepoint=>;;<insert>;;<update>;;RELEASE <savepoint=>",
        "SAVEPOINT <savepoint=>;;<any_write>;;ROLLBACK TO <savepoint=>;;<query>",
        "BEGIN;;PRAGMA defer_foreign_keys = ON;;<update>;;<insert>"],
    "trigger_change": [
        "DROP TRIGGER IF EXISTS <trigger_name=>;;"
        "CREATE TRIGGER <trigger_name=> <trigger_definition>",
        "DROP TRIGGER <if_exists><trigger_name>",
        "CREATE TRIGGER IF NOT EXISTS family_insert INSTEAD OF INSERT ON family"
        " BEGIN <trigger_step>; END;;INSERT INTO family VALUES <row>"],
    "schema_change": [
        "CREATE INDEX IF NOT EXISTS <index_name> ON <table><index_columns>",
        "CREATE UNIQUE INDEX <index_name> ON <keyed_table><index_columns>",
        "DROP INDEX <if_exists><index_name>", "ALTER TABLE <table> ADD COLUMN <new_column>",
        "ALTER TABLE <table> DROP COLUMN extra", "DROP VIEW <if_exists>family",
        "ALTER TABLE <table=> RENAME label TO title;;<query>;;"
        "ALTER TABLE <table=> RENAME title TO label",
        "ALTER TABLE <table=> RENAME TO renamed;;<insert>;;ALTER TABLE renamed RENAME TO <table=>"],
    "table_drop": ["DROP TABLE <if_exists><keyed_table>", "DROP TABLE IF EXISTS <keyed_table>",
                   "DROP TABLE <if_exists>search", "DROP TABLE <if_exists>boxes"],
    "table_rebuild": [
        "<rebuild_steps>", "<begin>;;<rebuild_steps>;;COMMIT",
        "<begin>;;<any_write>;;<rebuild_steps>;;<any_write>;;COMMIT",
        "PRAGMA foreign_keys = OFF;;BEGIN;;<rebuild_steps>;;COMMIT;;PRAGMA foreign_keys = ON",
        "BEGIN;;PRAGMA foreign_keys = OFF;;<rebuild_steps>;;PRAGMA foreign_keys = ON;;COMMIT"],
    "temporary_object": [
        "CREATE TEMP TABLE IF NOT EXISTS scratch(id INTEGER PRIMARY KEY, ref, label);;"
        "INSERT<or_resolution> INTO scratch VALUES <row>", "SELECT * FROM scratch ORDER BY id",
        "CREATE TEMP TABLE totals AS SELECT * FROM main.totals ORDER BY 1, 2, 3",
        "CREATE TEMP VIEW IF NOT EXISTS family AS <view_query>",
        "CREATE TEMP TRIGGER IF NOT EXISTS temporary_trigger <trigger_definition>",
        "DROP TABLE IF EXISTS temp.scratch"],
    "maintenance": ["VACUUM", "REINDEX", "ANALYZE", "PRAGMA user_version = <id>",
                    "PRAGMA application_id = <id>",
                    "PRAGMA query_only = ON;;<insert>;;PRAGMA query_only = OFF"],
}

RULES = SCHEMA_RULES | VALUE_RULES | READ_RULES | WRITE_RULES | {
    "setting": ["recursive_triggers", "legacy_alter_table", "ignore_check_constraints",
                "reverse_unordered_selects", "automatic_index", "full_column_names"],
    "any_write": ["<insert>", "<update>", "<virtual_table_write>", "<schema_change>"],
    "row_write": ["<insert>", "<update>", "<virtual_table_write>"],
    "contending_script": ["<row_write>", "<begin>;;<row_write>;;COMMIT",
                          "BEGIN;;<query>;;<row_write>;;COMMIT"],
    "refused_script": ["BEGIN;;<header_write>;;COMMIT;;<header_write>",
                       "SAVEPOINT first;;<header_write>;;RELEASE first;;<header_write>"],
    "header_write": ["PRAGMA user_version = 100"],
    # The remaining rules are those of --faults.
    "rolled_back_savepoint": [f"SAVEPOINT first;;<{name}>;;ROLLBACK TO first;;RELEASE first"
                              for name in ("header_write", "any_write")],
    "bulk_insert": [
        "WITH series(n) AS (SELECT 100 UNION ALL SELECT n + 1 FROM series LIMIT 20000)"
        " INSERT INTO boxes SELECT n, n * 7919 % 13001, n * 7919 % 13001 + 1 FROM series"],
    "uncached_statement": [
        "INSERT INTO boxes VALUES (NULL, <id=>000, <id=>001)", "<row_write>", "<query>",
        "SELECT count(*) FROM boxes WHERE low > <id=>000 AND high < <id=>100",
        "SELECT * FROM pragma_integrity_check ORDER BY 1"],
    "audit_write": ["INSERT INTO audit(ref) VALUES (<id>)"],
    "atomic_script": ["<uncached_statement>", "BEGIN;;<audit_write>;;<uncached_statement>;;COMMIT"],
    "expression_script": ["SELECT EXPRESSION AS value", "INSERT INTO audit(ref) SELECT EXPRESSION",
                          "BEGIN;;<audit_write>;;SELECT EXPRESSION AS value;;COMMIT"],
}
