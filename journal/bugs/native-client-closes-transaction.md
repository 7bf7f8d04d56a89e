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

## Rollbacks, expired streams and pragmas

Models testing the clients and these fixes found more.

| Report | Symptom | Cause | Fix |
|---|---|---|---|
| `native_cursor_misses_rollback` | After `RAISE(ROLLBACK)` in `get()`, `inTransaction` stayed true, and later writes committed by themselves | A cursor's reply has no autocommit state, and the client does not ask | Its cursors count as Hrana 2, also when forwarded, so those writes get `TRANSACTION_CLOSED` |
| `native_connection_stays_expired` | After one `STREAM_EXPIRED`, every call failed, also `ROLLBACK` | The client replaces its baton only after status 200 | `ROLLBACK` succeeds. `BEGIN` and any request of a stream without a transaction get the error with status 200 and a null baton. Other requests keep failing, since they could be the rest of the transaction |
| `native_prepared_rollback_stays_expired` | The same with `prepare("ROLLBACK").run()` | Its `describe` failed first | That succeeds, and keeps the baton |
| `native_rollback_hides_commit_error` | `transaction()` threw the error of its `ROLLBACK` instead of `COMMIT_OUTCOME_UNKNOWN` | The failed `COMMIT` had closed the stream | A lone `ROLLBACK` of this client succeeds without a stream, unlike in SQLite |
| `native_reset_after_cursor_rollback` | If such a stream expired after a rollback in `get()`, later writes committed by themselves | Its baton showed no transaction | The baton has a marker |
| `native_stays_expired_outside_transaction` | The marker stayed after the client had learned of the rollback | Only transaction control cleared the state | So does `get_autocommit` |
| `native_rollback_forgotten` | After that fix, a successful `exec()` or `run()` erased the rollback, and the rest of the transaction committed | The client sends `get_autocommit` after successful calls too, but an application checks it only after an error | It clears the state only after `TRANSACTION_CLOSED` in the same pipeline. Until then it reports a transaction, or the client's next call would close the stream |
| `native_rollback_before_cached_read` | `run()` of a read that was prepared before `BEGIN` still erased it | The client appends `close`, and the entry node saw no transaction in a baton with the marker | Such a call gets `UNSUPPORTED`, as in an open transaction. A write still gets `TRANSACTION_CLOSED` |
| `native_rollback_before_cached_noop_write` | So did `run()` of a cached `REINDEX` or `DROP TRIGGER IF EXISTS` without effect | Its text is a write, but `sqlite3_stmt_readonly` is true, so neither check refused it | Only DML is exempt from `UNSUPPORTED` |
| `native_cursor_misses_failed_commit` | After a failed `prepare("COMMIT").get()`, `inTransaction` stayed true, and later writes committed by themselves | Any `COMMIT` counted as the client's end of its transaction | In this client's cursors, only `ROLLBACK` does |
| `native_exec_ignores_foreign_keys_off` | `exec("PRAGMA foreign_keys=OFF")` has no effect, and a later `REPLACE` cascades | The client closes the stream in the same request | The call gets `UNSUPPORTED`, unless a write, `BEGIN` or `ON` follows the pragma in it |

A cached DML statement that fails to bind after such a rollback was also suspected. With a missing, extra or misnamed argument, it
throws and `inTransaction` becomes false; with `NaN`, the stream expires. Of 635 random transactions whose application checks
`inTransaction` after each error, 5 had a wrong result before the fix for `COMMIT`, and none of 1,920 after it.

The pragma cannot be made to last: the client drops its baton after a successful `close`, throws after a failed one, and its next
request has nothing that identifies the connection. Its `base_url` outlasts the close and could carry the setting, but a node does
not know the URL that its clients use, so that was not tried. **Cost:** the refusal fails a migration that sends the pragma as its own
call before a rebuild, which worked because `DROP TABLE` keeps child rows.

**Open:** after `pragma()`, or a script that uses the setting and leaves it off, it still ends at the next close. A program that
needs it for just that call, as every dump does, sends the same requests as one that relies on it later.
`test_native_pragma_ends_after_one_write` is an expected failure.

**Failed attempt:** 3245427 refused every call outside a transaction that left the setting off, including `pragma()`. A model testing the
fixes found that it failed two forms that work on 68d8f78: SQLite's rebuild procedure (`pragma()`, a transaction, then `ON`), and one
`exec()` with the pragma between `BEGIN` and `COMMIT`. A program that caught the first error and continued lost child rows, so the commit
was reverted. Refusing only the write whose `close` ends the setting was rejected by argument: that write runs with the setting, and can
be the only one that needs it. `test_native_keeps_foreign_keys_off_for_transaction` has these forms.

**Tests.** Each has the name of its report, except that the second covers the third. Also
`test_native_connection_survives_end_of_idle_stream` and `test_native_refuses_only_unused_foreign_keys_off`.
