# The snapshot of a `describe` depended on the pooled connection

**Found by:** the session test, as seed 90313: a write succeeded where SQLite returns `SQLITE_BUSY`. The model that examined it found the
reverse, which no document allowed: a stream that had used a virtual table got `SQLITE_BUSY` where SQLite succeeds.

**Cause:** a virtual table reads when a connection first prepares a statement on it, which takes a deferred transaction's snapshot.
A stream without state gets any pooled connection, whose connected tables are those of other streams.

**Fix:** if a transaction has run only its `BEGIN`, a `describe` that has taken a snapshot restarts it. The outcome then no longer depends on the pool.

**Cost:** a `ROLLBACK` and a `BEGIN` inside such a `describe`. The documented difference of seed 90313 now also applies on a new connection.
That seed passes because the reference models the difference, and not because the node answers as SQLite does.

**Open:**

- Only a rollback ends a snapshot. So after `SAVEPOINT` or another statement, or on a stream that has set `defer_foreign_keys`, the pool still decides.
  Seed 5000196 differs for that reason.
- SQLite's exact answer needs the stream's connected tables in its stateless baton. That was not built: earlier releases refuse any other
  encoding, so streams would fail during an upgrade.

**Tests:** `test_describe_of_connected_virtual_table_takes_no_snapshot`, whose case with `SAVEPOINT` is an expected failure, and
`test_describe_of_virtual_table_keeps_transaction_state`.

A model testing this fix found that a `describe` of `PRAGMA defer_foreign_keys = ON` set `may_have_deferred_keys_`, although the pragma was ignored.
The connection returned to the pool, and the next stream got `SQLITE_BUSY` again. `Describe` now restores the flag, at no cost
(`test_described_pragma_does_not_affect_later_stream`).
