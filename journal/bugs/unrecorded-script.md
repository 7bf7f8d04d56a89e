# A script that changed nothing ran again later

**Found by:** a model testing the operator's tools. Report: `script_without_effect_runs_again`.

**Symptom:** A repeated deployment ran `sql --all "DROP TABLE IF EXISTS tags" --migration-id 7` a second time, and dropped
the table that migration 8 had created.

**Cause:** The id was recorded only if SQLite had begun a write transaction, which `IF EXISTS` without a match does not.

**Fix:** The kinds of the statements decide. A report that writes only temporary tables, and has no `--migration-id`,
stays repeatable.

**Failed or rejected attempts:** None failed. `sqlite3_stmt_readonly` was rejected, since it would make such a report run once.

**Cost:** One commit on each database where the script changes nothing. Ids that earlier releases omitted stay unrecorded.

**Tests:** `test_script_without_effect_runs_again`, `test_query_with_temporary_table_is_repeated`.

## Temporary objects

A model that tested the fix found `temporary_table_script_record`. The transaction's state decided whether a script
writes only temporary tables. So `CREATE TEMP TABLE ids(x); DROP TABLE IF EXISTS drafts` got no record and dropped a
later table, and a query with `DROP TABLE IF EXISTS temp.report` got one and printed rows only once. The statements'
targets now decide. An unqualified name is temporary if the script creates a temporary object with that name.

**Tests.** `test_script_with_temporary_table_runs_once`, `test_query_that_drops_temporary_table_repeats`.

Another model saw that `CREATE TEMP TABLE t(x); CREATE TABLE IF NOT EXISTS t(x)` got no record. An unqualified `CREATE` of a
table or view always targets `main` (`test_creation_beside_temporary_namesake_runs_once`).
That rule also took a trigger with the name of its temporary table for a table, so the script got a record and printed no rows on its
second run (`temporary_trigger_records_migration`, found by a model testing it). The rule now reads the object's type. The test is a case of
`test_query_that_drops_temporary_table_repeats`.

A model testing the CLI suspected renames, and both directions reproduced. `DROP TABLE IF EXISTS` of a temporary table's new name got a
record, so the query printed rows only once. That of its former name got none, and a later run dropped a table of `main`. The temporary
names now follow `RENAME TO`. A record that exists stays.
**Tests:** `test_query_with_renamed_temporary_table_repeats`, `test_drop_of_former_temporary_name_runs_once`.

A model reviewing that change found that a name stayed temporary after its `DROP`, so a following `DROP TABLE IF EXISTS` got no record, and later dropped a table
of `main`. A temporary trigger of that name had the same effect. Conversely, `DROP TABLE IF EXISTS s` before a rename to `s` got a record. A `DROP` now removes
the name, a rename counts as a creation, and the names of indexes and triggers are separate from those of tables.
**Cost:** a query that drops one temporary table twice, the second time without `temp.`, gets a record.
**Tests:** `test_drop_without_temporary_table_runs_once`, `test_query_that_reuses_temporary_name_repeats`.

A model testing the fixes found that the index of a dropped temporary table stayed temporary, so a following `DROP INDEX IF EXISTS` got no record,
and later dropped an index of `main`. Each name now maps to its table, also across a rename, and is removed with it.
**Cost:** a query that drops an index or trigger without `temp.` after its temporary table gets a record.
**Test:** `test_drop_of_former_temporary_index_runs_once`.
