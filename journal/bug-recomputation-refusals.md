# The recomputation of a `STORED` column refused valid files

Found by a model testing the operator's tools. Report: `ops/recomputation_refusals`.

**Symptom.** Import failed with `UNIQUE constraint failed` although the new keys were distinct, and with `unknown function` for an
unindexed `VIRTUAL` column.

**Cause.** An `UPDATE` checks each new key against rows that it has not reached, and compiles every generated column.

**Fix.** After a conflict, a pass with `OR IGNORE` updates the other rows, and the `UPDATE` is repeated, up to 64 times.

**Undone.** febb570 made unrelated `VIRTUAL` columns constants during the `UPDATE`, which [needs `writable_schema`](bug-recomputation-rewrites-indexes.md).

**Cost.** Two more scans of the table for each pass, only after a conflict.

**Remaining.** The application's function in a `VIRTUAL` column still causes a refusal, as does its collation in a constraint of a `WITHOUT ROWID`
table. The cases `virtual_function` and `constraint_without_rowid` are expected to fail. An index that has both such a
collation and a changed column cannot be rebuilt. The passes cannot resolve rows that exchange their keys.

**Tests.** `test_recomputation_keeps_indexes`, `test_recomputation_with_equal_keys_is_undone`.
