# Two local files cannot commit beside a Coldpage main database (open)

**Found by** a model testing the extension's clients: `local_files_refused_beside_coldpage`. 68d8f78 refuses it too.

**Symptom.** A transaction that writes two attached local files gets `SQLITE_CANTOPEN`, and saves nothing.

**Cause.** SQLite names the super-journal after the main database, and writes that name into each local journal. Any
process that recovers such a file must find it. A database name is no path, and its buffer is too short for one.

**Failed attempt.** `xOpen` emptied the name, so that the journals name no super-journal. The transaction committed. But
with `SIGKILL` at the second journal's `unlink`, only the first file had the row. With `EIO` there, `COMMIT` also
succeeded, since SQLite ignores errors of that phase. The refusal stays, and its message names the remedy.

**Test.** `test_two_local_files_commit_beside_coldpage`, expected to fail.
