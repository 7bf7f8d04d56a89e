# A refusal came after a returned row or a committed local file (partly open)

**Found by** a model testing the extension: `extension/returning_hides_failed_commit`, and the rest of
`extension/replaced_commit_partly_applied` and `extension/retry_after_failed_release`. Another found
`python_hides_refused_commit` and `shell_import_hides_refused_commit`.

Later refusals replace the precheck of an earlier file and cover most of what is not fixed below: see
[ignored commit results](ignored-commit-result.md) and [earlier local files](earlier-local-file-commits-alone.md).

## `RETURNING`

**Cause.** better-sqlite3's `get()` (12.11.1 and 13.3.0) takes the row and discards the result of `sqlite3_reset`, in which
SQLite commits. With a write block, or at the size limit, every such write was lost without an error.

**Fix.** In autocommit mode, a write block fails the first journal write, which precedes the row. A deleted database
already fails the lock.

**Cost.** A blocked write reads the manifest again. Without that, a block that was removed stayed in effect beside an open
cursor (`removed_write_block_persists`, found by a model testing this fix).

That early failure gave a write to a full-text or R-tree table plain `SQLITE_IOERR` (a lead of the same model), because
their nested statements drop the extended code. It now applies only to a blob or a statement with result columns. Any other
fails at its commit, as in 68d8f78 (`test_write_block_has_extended_result_code`).
A model testing that change found `blocked_incremental_vacuum_succeeds`: this pragma returns rows without columns, so Python
reported success and the next query got the error. A pragma that writes now fails early too. The test has the report's name.

**Failed attempt (68ffcc0).** The size limit became `max_page_count` during a statement with `RETURNING`. That model found
`returning_crashes_after_vacuum`, `returning_refuses_shrinking_update` and `returning_leaves_max_page_count`, so it was undone.
All four have tests of those names.

**Not fixed:** a takeover or store error at the commit, and the size limit. SQLite
makes no VFS call between the statement's last change and its row. The progress handler could fail it there, but better-sqlite3
omits that, and SQLite hands over page 1 only in the commit. Runs of 40 inserts beside a writing node:

| Variant | `get()`: lost, errors | `run()`: lost, errors |
|---|---|---|
| Unchanged | 7, 0 | 0, 7 |
| A commit that fails inside `sqlite3_reset` also fails the next lock | 6, 6 | 0, 16 |
| Unchanged, with `lease=on` | 0, 0 | Not run |

The second saves no row, fails another statement, and doubles the errors of callers such as `run()` that do check the result. It
was first discarded, and is now kept, also for `sqlite3_finalize` and `sqlite3_blob_close`: Python ignores these too, and under
a lasting fault an application would lose every write without any error. A lease makes the node ask first, so it makes the loss rarer.

The shell's `.import` ignores the result of an ordinary `COMMIT`, and can exit without another call. [The extension now sets its exit code](ignored-commit-result.md).

## An earlier local file

**Cause.** SQLite commits a WAL file that precedes the Coldpage database before it writes our pages.

**Fix.** Before the first file, it takes every file's exclusive lock. Ours now reads the manifest if an earlier local file is
written, and fails if the writer is replaced or blocked. Nothing has committed then, so a `RELEASE` can get `SQLITE_BUSY`.

**Cost.** One more round for such a transaction.

A lead of that model: the check missed a transaction that wrote two tables. An attached database has no page cache, so the
second changed page spilled the first, which took the exclusive lock. Its `cache_spill` is now 32 MiB, unless the application
has set one. That costs up to as much memory. Test: `test_refused_commit_of_two_tables_saves_earlier_wal_file`.

**Not fixed:** a refusal after that lock, which `BEGIN EXCLUSIVE` and a cache spill take early. Two files without a common
commit cannot be atomic, and refusing all such transactions would refuse every `BEGIN IMMEDIATE` beside a WAL file.
Once that lock is held, `vdbeCommit` calls only virtual tables and the application's commit hook before the first file. Enlisting
a virtual table [would reset `changes()`](exclusive-mode-keeps-writer-lock.md), so that was not built.

**Tests.** `test_returning_reports_tenant_limit`, `test_python_hides_refused_commit`,
`test_refused_commit_saves_earlier_wal_file`. Its case `exclusive` and the size limit's case of the first test are expected to fail.
A [reservation](../commit-reservation.md) now prevents most takeovers. For a store error,
`test_local_file_equivalence.py` shows the same result on a local file.
