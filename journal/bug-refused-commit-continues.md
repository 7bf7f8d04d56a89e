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

**Not fixed.**

- A WAL file that precedes the Coldpage database commits before our first call of the commit. Its half stays after a
  refusal. The earlier `xLock(EXCLUSIVE)` cannot refuse such a transaction, since a cache spill takes that lock before
  the other file is written. With any earlier local file, a replaced `RELEASE` still gets `SQLITE_IOERR_LOCK`: that
  file's journal has a final count, so its transaction must not continue.
- `extension/returning_hides_failed_commit`. better-sqlite3's `get()` (12.11.1 and 13.3.0) takes the row and discards the
  result of `sqlite3_reset`, in which SQLite commits. Before the row, the VFS has received no page, and cannot tell
  this caller from a correct one. Taking ownership earlier does not help, since a node can take over at any time.
  Refusing every `RETURNING` in autocommit mode would break the correct callers. A refused commit is now logged.
