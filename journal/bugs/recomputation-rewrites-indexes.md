# The recomputation of a `STORED` column rewrote the application's indexes

Found by a model testing the operator's tools. Report: `ops/recomputation_assigns_primary_key`.

**Symptom.** Import corrupted an index on the application's own `lower(name)`. With an unknown function or collation in an index, it
refused the file, and the CLI refused writes to other tables.

**Cause.** The `UPDATE` assigned the first ordinary column. SQLite rewrites the indexes of that column, and all indexes for a primary key.

**Fix.** During the `UPDATE`, each `CREATE INDEX` of the table is replaced in `sqlite_schema` by one with `WHERE 0`. The indexes of changed
columns are rebuilt afterwards, as before. A constraint has no such definition, so the assigned column is outside all constraints if possible.

**Rejected.** Choosing a column is not enough, because indexes can read all of them. Removing constraints from the table's definition
renumbers their indexes.

**Cost.** Two schema reloads for each recomputed table.

**Check.** 1,000 generated files had stale values, and most had the application's functions or collations. Before this fix and
[that of the refusals](recomputation-refusals.md), import refused 734 and corrupted 69. Now it refuses 79 and corrupts 4, of which it had
refused 2. No file that was imported correctly fails. For 22 accepted files, 3.40.1's `integrity_check` gives the same error as for the source.

**Test.** `test_recomputation_keeps_indexes`.

## An index with a replaced function and a changed column

Those 4 files had such an index, which was rebuilt with the built-in function, or a constraint on that function in a table whose ordinary columns were all
in the primary key. The `UPDATE` now [changes no constraint's index](recomputation-refusals.md#constraints-take-no-part-either). Before any write, the table's
other indexes on `STORED` columns are checked. A recomputation that would rebuild one with the application's keys is undone, and import refuses the file.

**Rejected.** Keeping the application's keys while changing one column of each entry needs direct writes to the index, and is impossible for a row that enters a partial index.

**Cost.** A scan for each of those indexes, and the refusal. As after any undone recomputation, nodes refuse writes to a database in which a host has recorded its
version, until that index is dropped.

**Test.** `test_recomputation_refuses_to_replace_application_keys`. The case
`replaced_beside_total`, which requires an import, remains an expected failure.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
