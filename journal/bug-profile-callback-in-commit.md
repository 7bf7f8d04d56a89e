# A profile callback ran inside a commit

Found by a model testing the extension. 68d8f78 does not have it.

**Symptom.** A `SQLITE_TRACE_PROFILE` callback inserted a row into a database with a computed index. With SQLite 3.40.1, a saved `COMMIT` returned
`SQLITE_IOERR_WRITE`. With 3.54.1, the host crashed.

**Cause.** The commit [lists the host's functions](bug-application-index-check.md) with a statement on its connection. The callback of that statement began a
second commit inside the first.

**Fix.** `StepHostStatement` runs the function list, calls of replaced functions, and pragma queries:

- SQLite takes a statement's start time from the main database's VFS, and reports no profile event if it is zero. The VFS returns zero for these statements.
- A local main database has another VFS. So during the function list, a `SQLITE_LIMIT_SQL_LENGTH` of 0 also fails a callback's prepare.
- A prepared statement can still run. Inside a commit, each of its calls on the file fails, and its unlock is deferred. Such a call, or a change of
  `sqlite3_total_changes64`, refuses the commit before it is saved.

**Rejected by argument.** SQLite cannot return a callback for restoring it, and an interrupt would also fail the host's statement.

**Cost.** Two calls of `sqlite3_limit` for each step, not measured.

**Remaining.** With Coldpage attached to a local database, a prepared statement in a profile callback can thus fail each commit.
`test_prepared_profile_statement_fails_attached_commit` is an expected failure. Outside a commit, such a statement is not refused, nor is the SQL of a
statement trace callback for a pragma query.

**Test.** `test_profile_callback_runs_sql`.
