# Hooks in the host's local VFS

Two bugs happened where SQLite calls only the VFS of a local file.

## A callback ran inside a lock

`xLock` reads `busy_timeout`, and for an attached database `cache_spill` and `auto_vacuum`. SQLite has no function that returns them,
so each was a statement on the host's connection. Beside a local main database, that called the profile callback, whose
[writes were lost](bugs/profile-callback-in-commit.md). Beside any main database, it called the trace callback.

| Option | Result |
|---|---|
| Run no pragma beside a local main database | A prototype ended the loss. But the writer queue and a final `SQLITE_BUSY` for `RELEASE` need the timeout, and every assignment of `cache_spill` undoes the application's `OFF`. One test failed for each of the last two. It leaves the trace callback |
| Read the values while SQLite loads a schema, when it calls neither callback | Not built. The application can change them afterwards |
| Read them from `EXPLAIN`, and return a start time of zero from the local VFS | Chosen |

These pragmas compile their value into the instruction before `ResultRow`: in P4 with 3.40.1, and for an integer in P1 with 3.54.1.
`EXPLAIN` calls no trace callback and no progress handler. It does call the profile callback, unless the main database's VFS returns a
start time of zero. The `coldpage` VFS already did that for Coldpage's own statements, and now `unix` does. That also covers the
function list that a commit reads.

The authorizer still runs in each prepare. SQLite forbids it to run SQL on its connection.

If the main database's VFS has its own clock, the first option applies: the lock notices that and steps nothing.

## A URI was taken for a file name

| Option | Result |
|---|---|
| Fail the open from an automatic extension | Not built. The file already exists by then, and `ATTACH` and `VACUUM INTO` call no extension |
| Register a new default VFS | Not built. A connection keeps the VFS with which it was opened, such as the one that loads the extension |
| Replace `xFullPathname` | Chosen. It gets the unchanged name before any file is [created](bugs/uri-opens-local-file.md) |

Both hooks replace the pointer in each registered VFS that has the function of `unix`. The library is never unloaded, so they stay valid.

**Tests.** `test_callbacks_in_lock.py`, `test_profile_callback_inside_lock.py`, `test_uri_as_file_name.py`.
