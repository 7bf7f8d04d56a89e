# A profile callback ran inside a commit

Found by a model testing the extension. 68d8f78 does not have it.

**Symptom.** A `SQLITE_TRACE_PROFILE` callback inserted a row into a database with a computed index. With SQLite 3.40.1, a saved `COMMIT` returned
`SQLITE_IOERR_WRITE`. With 3.54.1, the host crashed.

**Cause.** The commit [lists the host's functions](application-index-check.md) with a statement on its connection. The callback of that statement began a
second commit inside the first.

**Fix.** `StepHostStatement` runs the function list, calls of replaced functions, and pragma queries:

- SQLite takes a statement's start time from the main database's VFS, and reports no profile event if it is zero. The VFS returns zero for these statements.
- A local main database has another VFS, so its callback still runs. Inside a commit, each of its calls on the file fails, and its unlock is deferred. Such a call, or a change of
  `sqlite3_total_changes64`, refuses the commit before it is saved.

**First version.** A model testing 269279c had four reports:

| Report | Cause | Result |
|---|---|---|
| `shared_connection_length_limit` | A `SQLITE_LIMIT_SQL_LENGTH` of 0 failed a callback's prepare, but Python reads that limit from other threads | Removed |
| `callback_beside_replaced_function`: a saved commit failed or crashed | `sqlite3_reset` also calls the callback | Fixed |
| The same, with a trace callback | Only profile events can be suppressed | Open; the commit is refused |
| `profile_callback_inside_lock`: the callback's acknowledged writes were lost | Only commits are guarded | Open. Guarding all locks ended the loss, but failed lookups without contention. Guarding only write locks kept it |

**Rejected by argument.** SQLite cannot return a callback for restoring it, and an interrupt would also fail the host's statement.

**Cost and open cases.** Those refusals and that loss are expected failures in the tests. Without the length limit, a callback's `sqlite3_exec` also fails an attached commit, so that assertion
of `test_profile_callback_runs_sql` moved to the expected failure `test_profile_statement_fails_attached_commit`.

**Tests.** `test_host_callbacks.py`, and the three files with the reports' names.

A model testing the last version found `profile_callback_fails_attached_write`: a callback that logs to the local main file fails the first write even without a computed index.
68d8f78 commits it. No fix was tried, and its test is an expected failure. That review also restored six success assertions that the move had dropped.

## Closed for profile callbacks

[Local VFS hooks](../local-vfs-hooks.md) suppress the profile callback beside a local main database too, and a lock now runs no
trace callback. That ended the loss and the refusals above, and their tests pass. A trace callback beside an index on a replaced
function still refuses the commit.
