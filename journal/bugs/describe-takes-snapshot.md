# The snapshot of a `describe` depended on the pooled connection

**Found by:** the session test, as seed 90313: a write succeeded where SQLite returns `SQLITE_BUSY`. The model that examined it found the
reverse, which no document allowed: a stream that had used a virtual table got `SQLITE_BUSY` where SQLite succeeds.

**Cause:** a virtual table reads when a connection first prepares a statement on it, which takes a deferred transaction's snapshot.
A stream without state gets any pooled connection, whose connected tables are those of other streams.

**Fix:** a `describe` that has taken a snapshot restarts its transaction. The outcome then no longer depends on the pool. At first, that covered
only a lone `BEGIN`, and the pool still decided after `SAVEPOINT` (seed 5000196). `RestartTransaction` now also repeats the savepoint statements,
and restores `defer_foreign_keys`.

**Cost:** a `ROLLBACK` and those statements inside such a `describe`, and up to 4 KiB of their text for each stream. The documented difference of
seeds 90313 and 5000196 now also applies on a new connection. The reference does not model it, so both are expected failures.

**Open:** that difference. Also, only a rollback ends a snapshot, so the pool still decides after a write to a temporary table, or above 4 KiB.

**Failed attempts at SQLite's exact answer:**

- A trial build without the pool passed seed 90313, but every request then parses its schema.
- A trial build without the restart counted a connected FTS5 table or R-tree as state of its stream. It passed both seeds, and the case with a
  temporary table. But a node then holds each stream that has read such a table, and never reuses its connection. After that node was killed,
  the stream got `STREAM_EXPIRED`, although the manual promises that it does not expire.
- The connected tables could be in the stateless baton. That was not built: earlier releases refuse any other encoding, so streams would fail
  during an upgrade.

**Tests:** `test_describe_of_connected_virtual_table_takes_no_snapshot`, whose case with a temporary table is an expected failure, and
`test_describe_of_virtual_table_keeps_*`.

A model testing this fix found that a `describe` of `PRAGMA defer_foreign_keys = ON` set `may_have_deferred_keys_`, although the pragma was ignored.
The connection returned to the pool, and the next stream got `SQLITE_BUSY` again. `Describe` now restores the flag, at no cost
(`test_described_pragma_does_not_affect_later_stream`).
