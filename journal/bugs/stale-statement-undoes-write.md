# A failed cached statement undoes a later write (open in the extension)

Found by a model that tested the bundled SQLite.

**Symptom.** With a cursor open, a cached `CREATE TABLE x` runs again and fails. In the next transaction,
a failed `INSERT` also undoes the successful one before it. SQLite 3.54.1 does that on `:memory:`; 3.40.1
does not.

**Cause (read in `sqlite3VdbeHalt`).** Since April 2023, a statement that ends with `SQLITE_SCHEMA` beside
another active one skips its rollback. Its statement savepoint stays open, and a later statement rolls
back to it.

**Nodes and the CLI.** They run each statement to its end, and the CLI caches none. Eight attempts to get
an open cursor from an R-tree, with a stale `CREATE TABLE` or `INSERT`, lost no write on a node of this build or
of 68d8f78. `test_stale_statement_undoes_no_write` keeps one of them.

**Failed attempt, in the extension (68ffcc0).** The savepoint leaks only if the statement gets the write lock in autocommit mode beside another
active one, and its SQL is then rejected. So in that situation the lock first prepares the SQL, after a check of the
schema if the cookie has changed. If that fails, the lock returns `SQLITE_SCHEMA`, and SQLite reports the statement's
own error with no write transaction.

**Rejected.** Returning `SQLITE_SCHEMA` without that trial would reset `changes()` for statements that succeed.

**Why it was undone.** A model that tested it found two worse bugs in ordinary use. The nested query began a read
transaction, so SQLite skipped the busy handler (`write_beside_cursor_ignores_busy_timeout`). A schema load inside the lock
crashed SQLite 3.40.1 (`write_beside_cursor_crashes_after_vacuum`). Both have tests of those names.

**Why no later call helps.** The leaked savepoint is in the pager's memory. The rollback to it restores cached pages, so the commit's pages equal those of a valid
program that ran `ROLLBACK TO`. Refusing every write lock beside an open cursor would refuse the ordinary loop that updates the rows of a query.

**Tests.** `test_stale_statement_keeps_write_transaction`. For the loss in a host, `test_failed_statement_keeps_earlier_write` is an expected failure, and
`test_local_file_equivalence.py` shows the same result on a local file.
