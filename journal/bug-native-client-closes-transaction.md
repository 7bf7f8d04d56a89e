# The native libsql package split transactions

Found by a model that tested the clients: the package closes its stream when it runs a statement that was
prepared outside the transaction.

**Symptom.** With libsql 0.5.29, a transaction of three such inserts lost the first row, saved the others, and
failed at `COMMIT`. Rows after a lone `SAVEPOINT` also committed by themselves, and `inTransaction` stayed
true after a failed `COMMIT` had ended the stream.

**Cause.** The client decides at `prepare()` whether to append `close`. It drops its baton after any
successful `close`, so no node can make that transaction continue.

**Fix.** The client keeps its baton if a request fails. The entry node therefore fails all three requests of
such a pipeline before anything runs, if the baton and the SQL show that a transaction would stay open. The
error names the remedy. The autocommit state before a `close` is reported as true to this client.

**Cost.** Such programs now get an error, and must prepare inside the transaction. Other clients are
unaffected.

**Tests.** `test_prepared_statement_splits_transaction`, `test_savepoint_of_native_client_is_lost`,
`test_native_client_misses_rollback_after_failed_commit`.

A model testing this fix found `nested_savepoint_is_lost`: any `RELEASE` counted as the outermost one. The check now
keeps the savepoints' names. The test of that name shows it.
