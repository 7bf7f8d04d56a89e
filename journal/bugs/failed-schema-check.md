# The extension reported an outdated schema when its lock failed

Found by the [fault test](../fault-test.md#run-of-f1ab200), as a violation of P6.

**Symptom.** A connection had last read an empty database. After an import and a delete, its query got
"no such table: head" instead of `SQLITE_CANTOPEN`.

**Cause.** Before SQLite rejects a statement, `schemaIsValid` compares the schema cookie. It ignores a failed lock,
and the error of the cached schema stands.

**Fix.** A failed lock without a running statement or a schema load succeeds on a placeholder: page 1 has another
cookie, and every other read or lock returns the error. SQLite then reloads the schema, which reports a failed lock.
A backup also locks without a statement. It restarts and fails, and never commits the placeholder.

Rejected by argument: `SQLITE_IOERR_NOMEM`, which that check does report, but as "out of memory".

**Cost.** Such a statement tries the store twice.

**Beside a cursor.** `btreeEndTransaction` keeps a transaction only while two or more statements are active. So the placeholder
and the substitute version below also serve beside one statement that has returned a row, and thus has all of its locks
(`test_deleted_attachment_reports_cached_schema_beside_cursor`, `test_deleted_attachment_keeps_main_usable_beside_cursor`).

**Not covered.** Beside two statements, which one full-text or R-tree cursor can be, SQLite would keep the placeholder's page 1.
A cached `PRAGMA user_version` would then answer from it with no call of the VFS, which is worse than the wrong error
(`test_deleted_attachment_reports_cached_schema_beside_two_cursors`, expected to fail). `SQLITE_BUSY`
needs no handling: only a writer's lock returns it, and this check takes a reader's.

Two attempts were built for that case, and run beside two cursors with the system's and the bundled SQLite. Neither was kept:

| Attempt | The rejected statement gets | Other effects |
|---|---|---|
| The placeholder beside any number of statements that have returned a row | `SQLITE_CANTOPEN` | `PRAGMA user_version` returns 0 instead of failing (it was 5), and a query on `main` fails |
| `SQLITE_IOERR_NOMEM` from that lock | Python's `MemoryError` | None, but that error is as wrong, and is no `sqlite3.Error` |

**Tests.** `test_failed_schema_check_reports_lock_error` and `test_backup_fails_after_source_is_deleted` in `tests/regressions/`.

A model testing this fix found `deleted_attachment_blocks_main`: an attached database without a schema made the main one
unusable. Exempting attached databases left them with the outdated error. Now, once the error is reported, the schema is
loaded from the version that the connection last read, which every statement on it verifies
(`test_deleted_attachment_reports_cached_schema`). Cost: an attached database keeps that version's metadata in memory,
and while it is unreadable, an unknown name in any database gets its error.

Another model found `failed_lock_fixes_page_size`: the placeholder's header made an empty database ignore `page_size` and
`auto_vacuum`. `SQLITE_DBCONFIG_RESET_DATABASE` made SQLite skip that header (d572635), and
`test_failed_lock_fixes_page_size` passed. It was undone: only the call stack told a prepare from a backup, which would copy an
empty database. Now the placeholder stays as it is. `lockBtree` follows each new header, so after it those two pragmas
set the page 1 that the VFS emulates for an empty file, until the first write. Cost: in that state each of them reads the
manifest, and can fail. `test_layout_after_failed_lock_matches_local_file` compares other orders and values with a local file.

A third model found `forked_child_writes_other_attachment`. A forked child had read no version, and loaded the schema as
empty, so a `DELETE` ran on another attachment's table. Without such a version, the error is now not deferred. The test of
that name shows it.

A model running random scripts on these fixes found that `main` still became unusable if the attached database was deleted,
undeleted, read only by a pragma, and deleted again. That pragma ended the use of the last version before SQLite had loaded
the schema from it. The defect came with the placeholder, and 7a544fb extended it to a prepare beside a cursor. The last version
now serves until that load (`test_attachment_deleted_twice_keeps_main_usable`).

If SQLite itself discarded all schemas, as in the rollback of a schema change, an unreadable attached database failed every prepare
until `DETACH`, as in 68d8f78. Only a reported error had selected the last version. Now a schema load whose lock fails uses it too,
unless that load has to report the error. Tests: `test_deleted_attachment_blocks_main_after_schema_rollback` and
`test_schema_reset_hides_no_error_of_deleted_attachment`.

A model testing the extension found that the prepare still fails beside an open blob. No fix was tried.
`test_deleted_attachment_blocks_main_beside_blob` is an expected failure.
