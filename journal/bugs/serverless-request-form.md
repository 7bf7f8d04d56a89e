# The serverless driver was recognized too widely, and too narrowly

**Found by:** a model testing clients.

| Symptom | Cause | Fix |
|---|---|---|
| In a `/v3` batch of another client, `COMMIT` reported success after `RAISE(ROLLBACK)`. The JSON had no spaces, and ended with `get_autocommit`. | The batch counted as the driver's, whose `ROLLBACK` must succeed after a rollback by the SQL. `AcceptRollback` erased the error of any statement that ends a transaction, and without a baton that includes `COMMIT`. | It erases only the error of `ROLLBACK`. A batch on an unmarked stream counts only if each step depends on an earlier one's success, so `is_autocommit` conditions see SQLite's state again. |
| After `batch([])`, the queued statements of the driver's failed transaction committed by themselves. | A request without statements was not recognized, so its reply's baton lost the marker. | Recognition uses the request's type instead of its statement count. |

Treating every request with a marked baton as the driver's was rejected: another client's `BEGIN` can have the driver's bytes, and its later
`execute` requests expect HTTP errors.

**Cost:** none.

**Tests:** `test_commit_after_rollback_never_succeeds`, `test_empty_batch_keeps_transaction_atomic`.
