# An idle connection kept the writer lock

Reproduced by a model from the known issues: `known/exclusive_mode_keeps_writer_lock`. With the database attached to
`:memory:`, `BEGIN IMMEDIATE; PRAGMA locking_mode=EXCLUSIVE; ROLLBACK` blocks the machine's other writers until the
connection next uses the database. A local file does the same. No data is lost, and nodes and commands still write.

The pragma reaches only the main database's VFS. In exclusive mode and without a journal, `pager_end_transaction` and
`pager_unlock` call no method of our file. These options were considered from SQLite's source, and not built:

- A wrong page count in the header would make every `BEGIN IMMEDIATE` open a journal, but would also turn each empty
  transaction into a commit.
- The rollback hook and the authorizer belong to the application, and cannot be chained.
- Releasing an idle lock after a timeout would let others replace an ordinary, slow `BEGIN IMMEDIATE` transaction.

**Fix.** While such a connection has the write lock, `WriteEndMonitor` polls `sqlite3_txn_state` under the connection's
mutex, and releases the writer lock once the transaction has ended. SQLite's next write takes it again, or fails as stale.

**Cost.** A thread for each write transaction of a database that is attached to a local one.

**Not fixed.** A connection without a mutex, as in better-sqlite3, cannot be inspected from another thread.

**Tests.** `test_exclusive_mode_keeps_writer_lock`; `test_exclusive_mode_keeps_writer_lock_without_mutex` is expected to fail.
