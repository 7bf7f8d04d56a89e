# A `SELECT` that writes got `SQLITE_BUSY` in every attempt

Found by a model testing the fixes.

**Symptom.** Beside stale `STORED` values, `SELECT optimize(f)` of FTS4 failed until another write had run. So did `pragma_optimize`.

**Cause.** [A write is refused before the recomputation](write-before-recomputation.md), but neither `ExpectsWrite` nor
`sqlite3_stmt_readonly` classified these statements as writes, so nothing recomputed.

**Fix.** `ExpectsWrite` and `CanUseIndexes` recognize both names. A write that a view or a loaded function hides still needs the
`BEGIN IMMEDIATE` that the error names.

**Cost.** Another tokenization while indexes are unverified. Such a statement recomputes even if it then writes nothing.

**Test.** `test_writing_select_is_always_busy`.

**Regression.** A model testing this fix found that it matched any such token, so `WITH optimize(x) AS ...`, `SELECT 1 AS pragma_optimize` and
`pragma_optimize(-1)` recomputed `STORED` values in a read. `HasWritingOptimize` now follows the clauses. It accepts the function only in an expression,
and the pragma only with no mask, or a literal one that allows `ANALYZE`. With a bound or computed mask, a write needs `BEGIN IMMEDIATE`.
Tests: `test_read_named_optimize_recomputes`, `test_other_uses_of_optimize_recompute_nothing` and `SqlAnalysisTest.RecognizesWritingOptimize`.

**Open.** The analysis has no schema, so it takes an application's own table `pragma_optimize` for the pragma (`test_read_of_table_named_pragma_optimize_recomputes`).
A dry run over several tables requests the writer lock, so `pragma_optimize(-1)` gets `SQLITE_BUSY` once its connection knows of the stale values
(`test_optimize_dry_run_is_busy`). In a trial build that counted `PRAGMA optimize(-1)` as a read, that statement failed for the same reason, so it remains a write
(`test_optimize_dry_run_recomputes`).

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
