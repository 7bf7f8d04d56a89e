# COMMIT succeeded after its transaction's writes were refused

Found by a model that checked recorded histories.

**Symptom.** After `SQLITE_BUSY`, a pipeline continued with `BEGIN; INSERT; COMMIT`. The insert was refused, and the `COMMIT` succeeded.

**Cause.** The refusal applied to writing statements and to commits in the VFS. An empty transaction reaches neither.

**Fix.** After such an error, `PipelineRun` fails each statement other than `ROLLBACK` that ends a transaction.

**Cost.** The `COMMIT` of a transaction that only read fails too.

**Test.** `test_commit_fails_after_refused_write` in `tests/regressions/test_store_errors.py`.
