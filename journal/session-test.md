# The session test

## Problem

a23bdae passed its tests, and saved wrong rows with default settings. Each fault was in code between
Hrana and SQLite: replaced functions, cached statements, pooled connections and moved streams.
`tests/compatibility` compares one connection of the VFS with SQLite, so it never reaches that code. The
fault test reaches it, but with a few fixed statements.

## Design

`tools/session_test` runs each session on three nodes and on the bundled library through ctypes.

| Choice | Alternative | Reason |
|---|---|---|
| The reference is a local file in WAL mode | A rollback journal | Its readers block writers, so streams could not interleave. |
| One thread interleaves streams, and only one of them may write | Concurrent clients | The order is known, so each reply has one expected value. One kind of event sends a writer that must wait. |
| Each session disables about half of the grammar's rules | One distribution | Some faults need three or four rare statements together. Not measured. |
| Error messages are compared | Only codes | Most errors are `SQLITE_ERROR` or `SQLITE_CONSTRAINT`. |
| Any subsequence of a session is valid | Reporting only the seed | Sessions of 500 statements shrink to 5 to 20, unless each attempt waits for a lock timeout. |

The rules for dropping a parent table are not SQLite's, so the reference implements them again in SQL.
It was written from their description, and then corrected against the product in cases that the
description left open. That part is a weaker check than the rest.

## What it finds in a23bdae

Unchanged, it fails 20 of 20 sessions within 694 statements, on the row count of `CREATE VIRTUAL TABLE`.
A temporary copy ignored `affected_row_count` and sent no invalid UTF-8. It failed 200 of 236 sessions
in 50,055 statements:

| Difference | Sessions |
|---|---|
| `DROP TABLE`, a later `COMMIT`, or `foreign_keys = OFF` ignores foreign keys, or follows older rules | 112 |
| `changes()`, other counters, or rows and rowids after them. Not all were minimized. | 29 |
| `data_version` misses a commit | 18 |
| A Hrana 2 write runs after an automatic rollback | 16 |
| A write is acknowledged after a failed `RELEASE` | 11 |
| `SQLITE_BUSY` at once beside another writer | 8 |
| A writer waits 20 s for the lock, as after a moved read transaction | 4 |
| `SQLITE_BUSY` for an outdated snapshot | 2 |

With the causes of the first seven rows removed from the grammar too, 4 of 228 sessions failed in 101,084
statements, all as in the last row. One was fully minimized: a failed write to an R-tree leaves its
snapshot open. The cascade of a cached `DROP TABLE IF EXISTS` was not seen by itself, because the
uncached statement already differs.

## What it found later

- `describe` inherited the request for the writer lock from its pooled connection's last write. It
  waited 20 s, or ended another stream's transaction after 2 s: 8 of 2,037 sessions.
- A statement that was cached after DDL outlived the rollback of that DDL, and gave another error code.
- While a draining node wrote its release of a database, the first write of a read transaction got
  `SQLITE_BUSY` with no other writer: 1 of 1,968 sessions. The release held the permit of client
  transactions, for which such a write does not wait. It now gives that permit up first.

On 6a82ce0, `--statements 1000000 --jobs 32` found no difference in 1,007,006 statements of 2,035
sessions, with 640 replaced nodes. It took 143 s on 32 busy CPUs, with `TMPDIR` on a tmpfs.

## Differences that were errors of the test

- `ANALYZE` writes `sqlite_stat1` in the order of a hash table of its connection.
- Whether `DROP ... IF EXISTS` counts as a write depends on the schema at its first compilation. The test
  compares `last_insert_rowid` only for DML, and the SQL function everywhere.
- Outside a transaction, any read resets `defer_foreign_keys`, also SQLite's own loading of the schema.
  The grammar sets it only next to `BEGIN`.
- `/admin/caches/drop` took over 60 s beside an open write transaction. The test skips it then.

## Runs of commit a99c0a7

On a virtual machine with 8 cores:

| First seed; store profile | Statements | Seconds | Differences |
|---|---|---|---|
| 0; `instant` | 1,004,250 | 194 | 0 |
| 70000; `reference` | 66,512 | 84 | 0 |
| 90000; `instant` | 910,718 | 237 | 2 |
| 0; `instant`, with the fixed reference | 1,004,250 | 230 | 0 |
| 200000; `instant`, with the fixed reference | 943,749 | 239 | 1 |

- Seed 90723 was a defect of the reference, now fixed. Its `IN` missed an orphan if a parent key was NULL,
  and the node was right to refuse the commit.
- Seed 90313 still fails. In a deferred transaction, `describe` connects an FTS5 table on a new connection,
  which takes a snapshot. A pooled connection already has the table, so its later write succeeded on the
  current version, where SQLite returned `SQLITE_BUSY`. The reference does not model that.
- Seed 200059 still fails. A stream starts with `PRAGMA defer_foreign_keys = ON` outside a transaction, and
  then inserts an orphan. Both refuse it, but `last_insert_rowid` differs afterwards. The inferred cause: only
  a new connection loads the schema, which resets the pragma, so the pooled one fails at the commit.
- Seed 710111 still fails. A temporary view hides a view with a trigger, and its table is dropped. Both refuse
  the next `ALTER TABLE ... RENAME`, but one message names the view and the other the trigger. Seed 932050 also differs
  only in a message: it names another of two missing tables.
- Seed 1040691 still fails: `describe` of a view after a bare `BEGIN` reports the current column types, and the reference
  older ones. Seed 1041942 stops the test, because the reference cannot reload its own temporary triggers.
  [bugs/sqlite-differences.md](bugs/sqlite-differences.md) has the later state of these seeds.
- Seed 931662 saved an orphan. A cached `INSERT` that was compiled under `defer_foreign_keys` kept its row when it failed in a
  later transaction. A connection that has run that pragma now caches no write.
- 3 of 1,316 node replacements gave `STREAM_EXPIRED`, because the entry node did not know the draining one. It now reads that
  node's lease for its URL.

## Seen and left unchanged

- While a draining node and its successor both have streams that write one database, several writes took
  1.5 to 1.8 s on a store without delays.

Seed 1150306 also differs. Its transaction drops a parent table, and then fills a new table that references a missing one.
The node refuses the `COMMIT`, which would save an orphan with foreign keys on. The reference accepts it, so the defect
is in the reference's model of the check at commit. It is not fixed.

After more than 32 node ids in a short time, 14 of 664 replacements took 1.8 to 12 s: the running nodes did not list the new one. From the code,
it then assumes that many nodes are starting, and postpones its announcement. Once, a node named a replaced node as the placement, which
stopped the test at seed 3002374. The inferred cause is an outdated member directory. The test now waits for a running placement node.

## Review of the changes to the reference

A model that had not written them ran their rules on the unmodified bundled SQLite.

- Seeds 90313, 1401 and 1040691 passed only because the reference changed.
- For `describe` of a virtual table, the reference modelled [a documented difference](bugs/describe-takes-snapshot.md). A new stock connection
  takes a snapshot there, and its later write gets `SQLITE_BUSY`.
- A stock connection that has read before `BEGIN` keeps its old schema, where the reference verified its own. After another connection's
  `ADD COLUMN`, the stock one describes the old columns and refuses an `INSERT` with the new column. The reference had the new column.

Both changes are undone, so the reference is that of a16b310 again. The three seeds and 5000196 are expected failures, and a long run can
find others of [these](bugs/describe-takes-snapshot.md) [two](bugs/schema-before-first-read.md) bugs.
