# A request committed after one of its writes had failed

Found by models that tested the core and checked recorded histories: `core/commit_gap_after_denied_upload`,
`history/saved_position_hides_failed_write`, and later `store_4xx_splits_transaction`.

**Symptom.** The store denied the upload of `INSERT INTO archive SELECT * FROM notes`, and the following
`DELETE FROM notes` committed. A damaged reply had the same effect. Another model found that an unlisted status of the
store, such as 407, let the rest of a transaction commit, and so did a failed `BEGIN IMMEDIATE`.

**Cause.** `PipelineRun::RecordError` listed the codes that stop later writes, and lacked these.

**Fix.** It lists those that do not: an error of the SQL itself, and a read whose result is too large or not UTF-8.

**Cost.** A write that exceeds a size limit also stops the later writes of its request.

**Tests.** `test_commit_gap_after_denied_upload` and `test_saved_position_hides_failed_write` in `tests/regressions/`;
`tests/regressions/test_store_errors.py`.

## `commit_succeeds_after_refused_writes`

A model found that a later transaction of such a request had its writes refused, and its `COMMIT` reported as a success: the
transaction was empty. `RefuseCommitAfterFailure` gives that `COMMIT` the refusal too, at no cost. **Test:**
`test_commit_fails_after_refused_write`.
