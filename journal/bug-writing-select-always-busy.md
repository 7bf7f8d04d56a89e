# A `SELECT` that writes got `SQLITE_BUSY` in every attempt

Found by a model testing the fixes.

**Symptom.** Beside stale `STORED` values, `SELECT optimize(f)` of FTS4 failed until another write had run. So did `pragma_optimize`.

**Cause.** [A write is refused before the recomputation](bug-write-before-recomputation.md), but neither `ExpectsWrite` nor
`sqlite3_stmt_readonly` classified these statements as writes, so nothing recomputed.

**Fix.** `ExpectsWrite` and `CanUseIndexes` recognize both names. A write that a view or a loaded function hides still needs the
`BEGIN IMMEDIATE` that the error names.

**Cost.** Another tokenization while indexes are unverified. Such a statement recomputes even if it then writes nothing.

**Test.** `test_writing_select_is_always_busy`.

**Open.** A model testing this fix found that `CallsOptimize` matches tokens, so `WITH optimize(x) AS ...`, `SELECT 1 AS pragma_optimize` and
`pragma_optimize(-1)` recompute `STORED` values in a read (`test_read_named_optimize_recomputes`). No fix was attempted: it needs name
resolution and the argument's value, and `ExpectsWrite` does not prepare the statement.
