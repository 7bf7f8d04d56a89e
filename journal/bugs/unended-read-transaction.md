# SQLite kept a read transaction without a statement

Found by models testing the extension and its known issues: `extension/attached_stale_forever`,
`known/stale_read_after_rtree_error`. In both, later statements read an old version without any call of the VFS.

**Attached database.** To disable the page cache, `ExclusiveModeGuard` can load the schema inside `xLock`. With
another cursor open, SQLite kept that nested transaction, and the outer one leaked a reference to page 1. The
nested lock now fails in that case. Failing the outer lock afterwards is no alternative: the pager would unlock
under a B-tree that still has a transaction. Cost: if the schemas were discarded, a cursor is open and the first
statement on the attached database names no table, it gets an error that names the remedies.

**R-tree.** A failed write rolls back while the R-tree has a blob open, which counts as a second reader. SQLite
closes the blob afterwards, and leaves the transaction open. The VFS's last call is the `xUnlock(SHARED)` of that
rollback. There it now discards the schemas, with `PRAGMA writable_schema=RESET`. The next statement loads them
again, which ends the old transaction before the statement begins its own. That load ends nothing after a `BEGIN`. So the
page cache is emptied too, and such a transaction's first read fails if its version is outdated. Cost: one schema load
or manifest read after such an error.

Rejected: resetting the blob's statement leaves its handle with a freed cursor. Only dropping the page cache misses
statements that return a row before their first read.

A pragma such as `user_version` needs no schema, and was still outdated once. The rollback now also expires all statements,
so that even a cached pragma is announced to the VFS. That ends the old transaction with a query, or after `BEGIN`
validates it (`test_stale_pragma_after_rtree_error`).

**Not fixed.** If the R-tree is in another file and the statement only reads the Coldpage database, SQLite makes
no call of this VFS at the rollback (`test_local_file_equivalence.py` shows the same result on a local file). An authorizer that denies the pragma also keeps the old behavior.

No VFS can fix that case. SQLite 3.40.1 and 3.54.1 return the same stale rows from a local WAL file. A trace shows no call
between the failed statement's last read and the `xUnlock` after the stale statement's last row. With the page cache off
(`cache_size=-1`), a table's read does reach the VFS, but a cached `PRAGMA user_version` still answers from the pinned page 1.
That read also looks like one beside an open cursor, which must keep its version. The one callback at that rollback is
`sqlite3_rollback_hook`.

**Failed attempt.** A prototype auto-extension installed that hook, and discarded the schemas in it as above. With the system's
and the bundled SQLite, the next query was then current, but not after `BEGIN`, which would still need the failing read. It was
not kept. A connection has one hook, and SQLite returns only the previous one's argument, so it cannot be chained or restored:

| Another extension's hook is installed | Stale read | Calls of that hook |
|---|---|---|
| Before the prototype's | No | 0 instead of 1, at every rollback and with no error |
| After it | Yes | 1 |

An extension that discards uncommitted state in its hook would thus keep it after any rollback, which is worse than a stale read that
SQLite also has. SQLite's documentation also forbids a prepare in that hook.

**Tests.** The regression tests of those names, and `ConnectionStateTest.FailedRtreeWriteLeavesNoStaleTransaction`.
`test_read_after_rtree_error_is_current` is an expected failure.
