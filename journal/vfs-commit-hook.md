# Where the VFS commits, and the modes that bypass it

## Problem

SQLite has no "commit" call for a VFS. It writes pages, syncs and unlocks, and a rollback makes
nearly the same calls. We need a call that every commit makes, no rollback makes, and whose error
reaches the application.

## Options

A prototype ran 144 cases for each hook on SQLite 3.40.1: 4 `synchronous` values, 6 journal modes, 3
kinds of failure, with and without a cache spill.

| Hook | Cases passed | Fault |
|---|---|---|
| `xSync` | 18 | Never called with `synchronous=OFF`; called again by the rollback |
| `FCNTL_SYNC` | 24 | Called again by the rollback; precedes the truncation of auto-vacuum |
| Batch atomic write | 0 | Not compiled into Debian's SQLite |
| `xUnlock` | 144 | A rollback makes the same call |
| `COMMIT_PHASETWO` | 144 | Its error is ignored when there is a super-journal |

We use `COMMIT_PHASETWO`, and fail `FCNTL_SYNC` when it names a super-journal. The error must be
`SQLITE_IOERR` or `SQLITE_FULL`: after `SQLITE_BUSY` or `SQLITE_READONLY`, the refused pages stayed in
SQLite's cache and entered the next commit in 24 of 24 cases.

Two cases that the prototype missed. With `synchronous=OFF` there is no super-journal, so two
Coldpage files would commit separately: phase two now refuses if another has changes. And a
super-journal named after a Coldpage main database cannot be found by the recovery of an attached
local file, so opening one is refused.

## WAL, OFF and exclusive locking

| Option | Result |
|---|---|
| Refuse the pragmas | Applications that set WAL at start-up fail |
| Let SQLite ignore WAL | The reply is `delete`, which some check; in exclusive mode WAL is accepted and commits bypass the hook |
| Implement WAL | The commit is visible in the WAL index before any hook can refuse it. Not built |
| Answer in `FCNTL_PRAGMA` | Chosen. The reply is right; SQLite names its column after the value |

The filter does not see an unqualified pragma when our file is attached to a local main database.

| Option for that case | Result |
|---|---|
| Refuse `ATTACH` | Complete, but `:memory:` plus `ATTACH` is a common way to use an extension |
| Authorizer or trace hook | They belong to the application, and cannot be chained |
| Prepare `PRAGMA x.locking_mode=NORMAL` inside the VFS call | Chosen. It acts at prepare time and reads nothing |

That prepare runs at each lock, at phase two and when the journal is voided, for attached files only.
It resets the busy handler's retry count, which would make a busy timeout endless, so it runs inside
`sqlite3_file_control`, which restores the count. Three more guards:

- With `journal_mode=OFF`, `ROLLBACK TO` undoes nothing and the VFS cannot see it. A write
  transaction without an open journal is therefore refused.
- A full rollback in that mode makes no call, but SQLite then reads the 16 change-counter bytes
  without a preceding `xLock`. That read discards the write buffer and selects a new version.
- The WAL flags of a written header are cleared. That also makes the backup API work from a WAL
  source.

## Exclusive mode that no VFS call follows

Two cases still gave stale rows. The pragma can come inside a transaction that changes nothing:
`pager_unlock` then makes no call, and the next transaction reads cached pages. And SQLite refuses a
schema name in a pragma while it loads a schema, so the reset failed silently at the lock of
`ATTACH`: `PRAGMA locking_mode=EXCLUSIVE; ATTACH ...; SELECT` kept the version of the `ATTACH`.

| Option | Result |
|---|---|
| Wrap the methods of the main file | A `:memory:` database has none, and the pager tests that pointer |
| `xFetch`, which precedes the cache | Never called for page 1, and does not mark a transaction's start. Not built |
| Default cache size in the header | The minimum is one page, so page 1 stays |
| `PRAGMA cache_size` during the schema load | Built, and wrong: without a schema name it changed the main database |
| `PRAGMA x.cache_size=-1` at the first lock outside a schema load | Chosen |

With no cache, each transaction reads page 1. If no lock preceded that read, the VFS resets the mode
and returns a header with another page size. SQLite handles that as it does another process's
`VACUUM`: it releases the page, which now unlocks, and starts again. The application sees no error.
The value is -1 KiB because a schema reload replaces 0; it holds one 512-byte page, so that size is
refused. At a lock inside a schema load the mode is reset for the whole connection, or, if that would
take a local file's lock away, the load fails.

The cost falls only on a database attached to a local one. Thread CPU time in ms, three alternating
runs on a busy machine, 100,000 rows:

| Work | Before | After |
|---|---|---|
| Insert with a random index key | 224, 253, 173 | 678, 640, 653 |
| 300,000 lookups among 5,000 rows | 276, 151, 279 | 653, 829, 825 |
| 300,000 lookups among all rows | 855, 556, 867 | 952, 1,246, 1,252 |
| 20 scans | 167, 154, 272 | 220, 274, 268 |

600 random scripts of 150 steps mixed these pragmas with transactions, savepoints, `VACUUM` and another
connection's commits. All 22,644 reads agreed with stock SQLite.

What remains, from reading `pager.c` and `pcache1.c`, needs the pragma inside a transaction and one
of: an empty database, whose page 1 is never read; a first transaction while the schema is not
loaded, when the cache cannot be resized; a build whose caches share one budget. A writer lock that
such a transaction holds lasts until the next use, since `ROLLBACK` makes no call at all.

The regression tests pass on SQLite 3.40.1 and 3.53.4.

## The last three stale reads

| Option | Result |
|---|---|
| Refuse every `ATTACH` to a local database | Complete, but it breaks programs that never use exclusive mode |
| Give a `:memory:` main database a dummy file, so that its pragmas reach us | Rejected after reading `pager.c`: with an open file the pager flushes commits to it, and reads overflow pages from it directly |
| Enlist a virtual table in each transaction, for its `xSync` and `xRollback` | Needs a write transaction on the main database. Not built |
| Close each case by itself | Chosen |

- An empty database gets an emulated page 1, with the page size and auto-vacuum mode that the
  connection has chosen. Without the latter, `VACUUM INTO` would lose the source's mode.
- A lock before the schema is loaded now loads it in a nested transaction. The earlier guess that the
  pager cannot be entered from its own `xLock` was wrong: it changes no state before that call returns.
- A build with `SQLITE_ENABLE_MEMORY_MANAGEMENT` is refused, and so is any other lock at which the
  cache could not be turned off.
