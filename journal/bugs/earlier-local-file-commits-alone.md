# A transaction saved only its local half (partly open)

**Found by** a model testing the extension; see [the first fixes](late-commit-refusal.md#an-earlier-local-file).

**Symptom.** A transaction wrote a local WAL file and a Coldpage database that was attached after it. After a store error, the size limit
or a takeover, `COMMIT` failed, and the local rows were saved.

**Cause.** SQLite commits such files one after another. A precheck and a reservation could only predict the second commit.

**Fix.** Both are deleted for this case. `CommitPrecheck::CheckCommitOrder` refuses a transaction that has changed the Coldpage database
while an earlier local file has a write transaction. It runs at the exclusive lock, which SQLite takes before it commits any file, and at
each journal write once that lock is held. A local file with a rollback journal was already refused.

| Safe program that is refused | Way forward, which the error names |
|---|---|
| It tolerates a saved local half | Open Coldpage as `main`, attach it before the file, or use two transactions |
| It writes only Coldpage, in `BEGIN IMMEDIATE` or `BEGIN EXCLUSIVE`, or after a local statement that changed no row. SQLite does not reveal whether a WAL file has changed pages | The same orders, or a plain `BEGIN` |

Refusing the write lock beside any earlier writable file would be complete, but also refuses copies from a local `main`, and each
`BEGIN IMMEDIATE` that writes only the local file. It was not built.

**Not fixed.** If a cache spill (above 32 MiB by default) takes the exclusive lock, and the first local write follows the last Coldpage
change, the VFS gets no call before the local commit. Refusing the spill would fail every large copy from a local `main`, and postponing it
needs memory for the whole transaction. `BEGIN EXCLUSIVE` with `journal_mode=MEMORY` on the attachment makes no call either.

**Tests.** `test_store_error_saves_no_earlier_wal_file`, `test_large_refused_commit_saves_earlier_wal_file`,
`test_earlier_wal_file_allows_separate_writes`, `test_later_wal_file_follows_commit`.
`test_local_write_after_spill_saves_earlier_wal_file` is expected to fail.
