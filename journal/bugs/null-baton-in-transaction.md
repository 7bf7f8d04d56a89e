# An interrupted transaction ended with a null baton

Found by models that tested the clients: `clients/null_baton_in_transaction`,
`reports/vector_timeout_splits_transaction`.

**Symptom.** A cancelled `PRAGMA quick_check`, or a sqlite-vec insert at the query timeout, rolled its transaction back.
`@libsql/client` sent the rest on a new stream, where a credit committed without its debit.

**Cause.** The executor decided from the error's code whether the node had ended the transaction. SQLite absorbed
the interruption in one case, and the extension reported it as `SQLITE_ERROR` in the other.

**Fix.** `PipelineRun` uses the session's state: a transaction has failed if its session is interrupted, whatever the
statement returned. The reply is then an HTTP error, or has a baton that no stream has.

**Cost.** None.

**Tests.** `test_null_baton_in_transaction` and `test_vector_timeout_splits_transaction` in `tests/regressions/`.
