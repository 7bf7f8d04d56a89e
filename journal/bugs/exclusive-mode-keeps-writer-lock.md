# An idle connection keeps the writer lock (open)

Reproduced by a model from the known issues: `known/exclusive_mode_keeps_writer_lock`. With the database attached to
`:memory:`, `BEGIN IMMEDIATE; PRAGMA locking_mode=EXCLUSIVE; ROLLBACK` blocks the machine's other writers until the
connection next uses the database. A local file does the same. No data is lost, and nodes and commands still write.

The pragma reaches only the main database's VFS. In exclusive mode and without a journal, `pager_end_transaction` and
`pager_unlock` call no method of our file. These options were considered from SQLite's source, and not built:

- A wrong page count in the header would make every `BEGIN IMMEDIATE` open a journal, but would also turn each empty
  transaction into a commit.
- The rollback hook and the authorizer belong to the application, and cannot be chained.
- A virtual table gets `xRollback`, but only a nested `INSERT`, `UPDATE` or `DELETE` enlists it. That would reset `changes()` in
  every `BEGIN IMMEDIATE`, which is a wrong answer.
- A journal that the VFS opens itself gets no call either, since SQLite skips one that it has not written.
- Releasing an idle lock after a timeout would let others replace an ordinary, slow `BEGIN IMMEDIATE` transaction.

**Failed attempt (68ffcc0).** A thread polled `sqlite3_txn_state` under the connection's mutex, and released the writer lock
once the transaction had ended. The test passed. But a model that tested it found `write_monitor_deadlocks_fork`, and a
connection without a mutex cannot be polled. A deadlock of the host is worse than this bug, so it was undone.

**Tests.** `test_local_file_equivalence.py` shows the same result on a local file. Also
`test_write_monitor_deadlocks_fork`.
