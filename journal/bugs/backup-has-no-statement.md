# Two of the VFS's checks assumed a statement

**Found by** a model testing the VFS's fixes: `stale_backup_after_rtree_error`, and a lead of the same model.

**Stale source.** After a failed R-tree write, `sqlite3_backup` copied the kept transaction's version
(unended-read-transaction.md), because it loads no schema. In such a transaction, a read of page 2 without
a statement now validates the version, and each such read empties SQLite's cache, so that a later backup reads
page 2 again. An outdated backup fails until `BEGIN; ROLLBACK`. The VFS cannot end the transaction under a
running backup. Cost: one manifest read for each such backup.

**Destination after `BEGIN`.** The backup failed with `SQLITE_SCHEMA`, which the fix of
savepoint-erases-database.md returns so that `sqlite3_step` repeats its statement. It is now returned only
while a statement runs. A backup ends its own transaction, so no savepoint is rolled back in it. 68d8f78 did not
have this bug.

**Tests.** `test_stale_backup_after_rtree_error`, `test_backup_into_connection_after_begin`.
