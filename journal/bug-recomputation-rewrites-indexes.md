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
[that of the refusals](bug-recomputation-refusals.md), import refused 734 and corrupted 69. Now it refuses 79 and corrupts 4, of which it had
refused 2. No file that was imported correctly fails. For 22 accepted files, 3.40.1's `integrity_check` gives the same error as for the source.

**Remaining.** An index that has both a replaced text function and a changed column is rebuilt with the built-in function. So is a
constraint's entry, if every ordinary column is in the primary key. The cases `replaced_beside_total` and `only_key_columns` are expected to fail.

**Test.** `test_recomputation_keeps_indexes`.
