# The recomputation of a `STORED` column refused valid files

Found by a model testing the operator's tools. Report: `ops/recomputation_refusals`.

**Symptom.** Import failed with `UNIQUE constraint failed` although the new keys were distinct, and with `unknown function` for an
unindexed `VIRTUAL` column.

**Cause.** An `UPDATE` checks each new key against rows that it has not reached, and compiles every generated column.

**Fix.** [A `CREATE INDEX` takes no part in the `UPDATE`](recomputation-rewrites-indexes.md). After a constraint's conflict, a pass with
`OR IGNORE` updates the other rows, and the `UPDATE` is repeated, up to 64 times. `VIRTUAL` columns that no `STORED` column reads are constants meanwhile.

A model reviewing that fix predicted a new corruption, which the case `virtual_beside_input` shows: the `UPDATE` wrote such a constant into the index of
`UNIQUE (successor, net)`. The inputs of constraints now keep their expressions if one of them is assigned and a constraint has several columns.
Keeping them always was tried, and corrupted the index of `virtual_constraint`.

**Cost.** Two more scans of the table for each pass, only after a conflict.

## Constraints take no part either

A model reviewing those fixes predicted that a chain of over 64 conflicts is refused. `test_recomputation_resolves_long_conflict_chain` showed that.

**Fix.** During the `UPDATE`, the table's definition has no `UNIQUE` constraint and no indexed primary key, and their indexes are renamed and get
`WHERE 0` like the others. The key of a `WITHOUT ROWID` table is restated from `PRAGMA index_xinfo`, because it can have the sort order of an equal
`UNIQUE` constraint. The later `REINDEX` checks uniqueness. This replaces the passes, and the rules for the assigned column and for composite constraints.

**Check.** Of 1,005 generated files with random constraints, import had refused 266 and corrupted 64. It now refuses 204 and corrupts none. Every file
that was imported correctly still is. The refusals include those of [a replaced function](recomputation-rewrites-indexes.md).

**Cost.** None measured. **Remaining.** An index that has both the application's collation or function and a changed column cannot be rebuilt. For a
`WITHOUT ROWID` table with such a collation, SQLite reports `no query solution`. The case `constraint_without_rowid` is expected to fail.

**Tests.** `test_recomputation_keeps_indexes`, `test_recomputation_with_equal_keys_is_undone`.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
