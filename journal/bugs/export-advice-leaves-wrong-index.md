# An application that followed the export's warning kept a wrong index

Found by a model testing the operator's tools: `export_reindex_advice`. 68d8f78 prints no warning.

**Symptoms and causes.**

- After `REINDEX` in SQLite 3.40.1, an `UPDATE` corrupted the index of a `STORED` column. `REINDEX` copies the stored values.
- The warning exempted applications with the SQLite version in the file's header. That is the last writer's, which need not have written the index.

**Fix.** The warning exempts no version. For an index on a `STORED` column, it and the manual also require an `UPDATE` of all rows and a
second `REINDEX`. The file itself is unchanged, because the export does not know the application's version; that remains a known issue.

**Cost.** An application with the nodes' version is told to run a needless `REINDEX`.

**Tests.** `test_export_reindex_advice.py`.

## That advice changed data

Found by a model testing the fix: `export_advice_changes_data`. `UPDATE t SET c = c` deleted a row under `ON CONFLICT REPLACE`, changed a parent key
without its foreign key action, and quoted JSON in rows without a stale value.

**Fix.** The advice starts with a query for stale rows, and its remedy is an ordinary column. It offers `UPDATE OR ABORT` of only those rows, and only for a
table without triggers, full-text indexes, stored JSON and foreign keys on generated columns. `test_advised_update_is_atomic` runs the printed SQL.

**Rejected.** `foreign_key_check` after the `UPDATE` does not find a child that has moved to another parent.

A model testing the restricted advice found `update_advice`: the `UPDATE` also recomputes a second `STORED` column without its index, and a refused `CREATE INDEX`
still advised updating all rows. The advice now excludes such tables, and that error refers to it. `test_update_advice.py` checks both texts.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
