# A driver ignored a failed commit (partly open)

**Found by** a model testing the extension; see [the first fixes](late-commit-refusal.md).

**Symptom.** Outside a transaction, better-sqlite3's `get()` with `RETURNING` and Python's `close()` of a blob or an unfinished
cursor succeeded although the size limit, a takeover or a store error had failed the commit.

**Cause.** SQLite runs that commit in `sqlite3_reset`, `sqlite3_finalize` or `sqlite3_blob_close`, and these drivers discard the
result. A caller that steps until `SQLITE_DONE` gets the error from `sqlite3_step`. The call stack tells the two apart, but only
at the commit, when the row has been returned and no error reaches the application.

**Fix.** `CommitPrecheck::CheckWrite` fails the write lock outside a transaction wherever that ending can be predicted:

| Case | How it is known | Safe programs that it refuses | Their way forward, which the error names |
|---|---|---|---|
| A writable blob in Python | The file name of the caller of `sqlite3_blob_open` | A blob opened for writing and only read; one opened before `BEGIN` | Open it inside `BEGIN` |
| `RETURNING` in better-sqlite3's `get()` | The exported symbol of the caller of `sqlite3_step` | A statement that changes no row; a program that verifies the write afterwards | `all()`, or `BEGIN` |
| `RETURNING` after the connection has committed one in a reset or finalize | The call stack of that commit | Callers that check the reset, such as C programs and `QueryRow` of mattn/go-sqlite3; better-sqlite3's `run()` in a build that hides its symbols; that connection's statements that would read all rows | Read all rows, or `BEGIN` |
| A write with `PRAGMA count_changes`, unless `sqlite3_exec` runs it | The name of its result column | Callers that step it until `SQLITE_DONE` | `changes()`, or `BEGIN` |

Python's `fetchall()`, its `fetchone()` of a single row (Django), the shell, `sqlite3_exec` and better-sqlite3's `all()`, `run()` and a
complete `iterate()` keep working. Pragmas are not refused, since an unsaved `incremental_vacuum` loses no row. Only Python and
better-sqlite3 12.11.1 were run.

| Other option | Verdict |
|---|---|
| Refuse every `RETURNING` outside `BEGIN`, unless a URI parameter allows it | Complete, and would delete reservations. It fails Django's `save()` and every driver that reads its rows, which gain nothing. Not built. |
| Refuse a writable blob for every caller | Built, and undone. It refused C programs that check `sqlite3_blob_close`, such as `differential_test`. |
| Fail each commit that runs in a reset | The driver ignores that error too, so the loss would become certain. Not built. |
| Commit before the first row | SQLite makes no VFS call there, and has not written page 1. |

**Cost.** Two or three walks of the stack for each statement with `RETURNING` outside a transaction, and no store request.

**Not fixed.** A connection's first statement whose rows stay unread, in a driver other than better-sqlite3's `get()`: until its reset,
its calls equal those of a program that reads all rows. [Reservations](../commit-reservation.md) stay, because they prevent a takeover in
that statement. Another driver that discards the result of `sqlite3_blob_close` looks like a C program that checks it.

**The shell.** Its `.import` and `.clone` ignore the result of an ordinary `COMMIT`, which this entry took for unrecognizable. A model that tested the
argument found `sqlite3_exec` on their stack, and only `sqlite3_step` on that of a typed `COMMIT`. If the executable `sqlite3` has called it, a failed commit
now fails the connection's next statement. A script can end there, and `.clone` closes its connection, so a destructor of the library also replaces the
process's exit code by 1. That applies to an interactive session too, even if the user has repeated the command. A renamed shell is not recognized.
An I/O error of the write lock also sets that exit code, since the lock of `.clone` creates the database. Without that, a `.clone` whose every write failed exited with 0.

**Tests.** `test_discarded_commit_results.py`, `test_returning_reports_tenant_limit`, `test_shell_exits_with_result_of_last_commit`,
`test_shell_clone_fails_without_any_saved_write`.
`test_first_unread_returning_hides_failed_commit` is expected to fail.
