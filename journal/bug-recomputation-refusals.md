# The recomputation of a `STORED` column refused valid files

Found by a model testing the operator's tools. Report: `ops/recomputation_refusals`.

**Symptom.** Import failed with `UNIQUE constraint failed` although the new keys were distinct, and with `unknown function` for an
unindexed `VIRTUAL` column.

**Cause.** An `UPDATE` checks each new key against rows that it has not reached, and compiles every generated column.

**Fix.** [A `CREATE INDEX` takes no part in the `UPDATE`](bug-recomputation-rewrites-indexes.md). After a constraint's conflict, a pass with
`OR IGNORE` updates the other rows, and the `UPDATE` is repeated, up to 64 times. `VIRTUAL` columns that no `STORED` column reads are constants meanwhile.

A model reviewing that fix predicted a new corruption, which the case `virtual_beside_input` shows: the `UPDATE` wrote such a constant into the index of
`UNIQUE (successor, net)`. The inputs of constraints now keep their expressions if one of them is assigned and a constraint has several columns.
Keeping them always was tried, and corrupted the index of `virtual_constraint`.

**Cost.** Two more scans of the table for each pass, only after a conflict.

**Remaining.** A constraint with the application's function or collation still causes a refusal in a `WITHOUT ROWID` table, or if every ordinary
column is in a constraint. The cases `constraint_without_rowid` and `only_unique_columns` are expected to fail. An index that has both such a
collation and a changed column cannot be rebuilt. The passes cannot resolve rows that exchange their keys.

**Tests.** `test_recomputation_keeps_indexes`, `test_recomputation_with_equal_keys_is_undone`.
