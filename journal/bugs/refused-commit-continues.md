# The extension's refused commits left changes behind

Found by a model testing the extension. Each report has a regression test of its name; `RefusedCommitTest` has variants.

| Reports in `extension/` | Cause | Fix |
|---|---|---|
| `extension/rolled_back_write_is_merged` | `SQLITE_BUSY` came after the journal's final record count, so a rollback missed later pages. An open cursor kept them cached, and the next commit stored them. | `SQLITE_IOCAP_SAFE_APPEND`: the journal has no count. The rollback also empties the page cache. |
| `extension/zeros_after_refused_commit` | Auto-vacuum drops pages at the commit without a journal. | After a refused commit of such a database, any uncached read or new journal record ends the transaction. |
| `extension/refused_backup_reports_success` | better-sqlite3 treats `SQLITE_BUSY_SNAPSHOT` as progress. | `SQLITE_IOERR_LOCK`. |
| `extension/saved_commit_reported_unsaved` | Emptying the journal could fail after the commit was saved. | It closes the temporary file instead, which cannot fail. |
| `extension/replaced_commit_partly_applied`, `extension/refused_header_stays_visible` | With a second written file the commit was left to phase two. Other files had then committed, and the pager skips its rollback. | Every commit is published in phase one, after later files have written their pages. |
| `extension/retry_after_failed_release` | After an I/O error of `RELEASE`, SQLite leaves autocommit mode off. | A replaced `RELEASE` gets `SQLITE_BUSY`, whose documented handling is a rollback. |

Publishing in phase one exposed another bug. When a super-journal is refused, the local file's rollback deletes it, and
SQLite then skips our journal as committed. The refusal now precedes the end of the super-journal's name in the journal.

Another model saw the backup of an empty database fail with a false `journal_mode=OFF` error. SQLite pads the file after it
has closed the journal. That write follows the publication, and is now ignored (`test_backup_of_empty_database_succeeds`).

**Rejected.** Failing all reads after every refused commit would end the open cursors of applications that roll back
and retry correctly.

**Check.** Random scripts of 70 steps mixed refused commits with cursors, savepoints, temporary tables, attachment,
and the journal and auto-vacuum modes. Against a model, 56 of 200 were wrong before, and 0 of 600 are now (400 on
SQLite 3.40.1, 200 on 3.54.1).

**Cost.** If a disk error hits a later local file in the last step of its commit, the Coldpage half is saved, and
`coldpage_last_error()` is `PARTIALLY_SAVED`. Before, any refused commit split a transaction with a WAL file.

**Not fixed.** After an I/O error of `RELEASE`, `OP_Savepoint` turns autocommit mode off after the VFS's last call, as on a
local file (`test_failed_release_leaves_autocommit_off`). In `vdbe.c` of 3.40.1 and 3.54.1, it calls
`sqlite3VdbeHalt`, which commits and rolls back, and then clears `autoCommit` for every result but success. Both releases
show that on a local file whose write exceeds `RLIMIT_FSIZE`. Failing the next write instead would also fail correct programs,
since their `ROLLBACK` and `BEGIN` make no call of the VFS. `test_failed_release_restores_autocommit` is an expected failure. For `RETURNING` and for earlier local files, see
[refusals that come too late](late-commit-refusal.md).
