# A stream as a new SQLite connection

## Decision

Nodes keep reusing connections and prepared statements, but keep no copy of SQLite's counters. They set
SQLite's own, ask it for its transaction state, and close a connection that cannot equal a new one.

## Problem

In a23bdae, with default settings:

- A trigger with `INSERT ... WHERE changes() = 0` saved 1 of 3 rows.
- After a failed write to an R-tree, the next stream read an old version, even of a deleted database.
- A write after a failed `RELEASE` was acknowledged and not saved.
- After `ON CONFLICT ROLLBACK`, the rest of a Hrana 2 client's transaction committed statement by
  statement.
- `pragma_data_version` missed commits, `COMMIT` reported FTS5's internal rows as its own, and invalid
  UTF-8 was silently replaced.

## Every place where a node is more than SQLite

| Place | Verdict |
|---|---|
| Replaced `changes()` and `total_changes()` | Deleted. See below. |
| `affected_row_count` inferred from `total_changes()` | Deleted. It is `sqlite3_changes64` after DML, and otherwise 0, as in sqld. |
| U+FFFD for invalid UTF-8 in values | Deleted: the statement fails. Kept in messages and column names. |
| A hidden `SELECT` before `describe` | Deleted. It fixed the snapshot of a deferred transaction. |
| Connection pool | Kept. A connection is closed if it has session state, an open temporary database, a transaction by `sqlite3_txn_state`, or an earlier I/O error. A stream that starts with an integrity check gets a new one, because FTS5 checks against the structure that its connection read last. |
| Statement cache | Kept for queries, DML and transaction control, and cleared at each schema change. SQLite's recompilation is not enough: its failed first attempt resets `changes()`, and a query that opens no table is never recompiled. |
| A hidden `SELECT` that reloads a changed schema | Kept, and extended to the first statement after a `BEGIN` of an earlier request. |
| State in the baton, and a replayed empty `BEGIN` | Kept: [idle-streams.md](idle-streams.md). |
| `data_version` holds the stream | Kept, and extended to the table-valued function. |
| Incomplete rollbacks of SQLite | New. After an error, the node runs `ROLLBACK` if `sqlite3_get_autocommit` and `sqlite3_txn_state` disagree. |
| Writes after an automatic rollback | New, for Hrana 2 only: refused until the client ends or begins a transaction. |
| `sqlite3_interrupt` after a result cannot be returned | Kept. A reset would commit a write with `RETURNING` that the client sees as failed. |
| An error after a saved commit is dropped | Kept: [statement-outcomes.md](statement-outcomes.md). |
| Rewritten `UPDATE` and `DELETE` with `LIMIT` | Kept, since earlier releases accept it. It follows only a syntax error, and is never cached. |
| `BEGIN TRANSACTION READONLY` | Kept. libSQL's clients send it, and it only refuses. |
| Hidden copies of migration ids | Kept, or an ORM's reset would repeat migrations. The counters are restored after them. |
| Replaced `load_extension`, `fts3_tokenizer` and `sqlite_stmt`; refused and ignored pragmas; defensive mode | Kept for isolation. |
| `secure_delete` on | Kept. It changes only free space. |
| Foreign key enforcement | See [foreign-keys.md](foreign-keys.md). |

## The change counters

SQLite has a setter only for `last_insert_rowid()`. Only the last option was built.

| Option | Assessment |
|---|---|
| A better replacement function | It cannot be exact. A trigger sets the count and restores it on exit, so an unchanged value can be the previous stream's or this trigger's. |
| No reuse after a write, and hold each stream that has written | Each write parses the schema again, and streams that drivers never close fill the node again. |
| Set the count with a hidden statement | It takes time in proportion to the count at each request, and needs the writer lock or a second database. |
| Write the two fields of the connection object | Chosen. It is outside SQLite's API, so a process finds the offsets on a scratch connection, verifies them through the getters, and refuses queries otherwise. |

The first probe failed that check, because its last rowid equalled its row count. It now uses a table
without rowids. Removing the `SELECT` before `describe` first also removed the call that clears the
connection's lock request; generated sessions found that.

## Cost

`coldpage-bench warm-reads --node-cpus 2 --class point_id,point_email --duration-s 3` on 5 MB tenants, in
thousands of reads a second per core. The runs alternated on a busy machine, whose noise exceeds any
difference. The new build also has SQLite 3.54.1 and other fixes. Commits were not timed.

| Build | Runs |
|---|---|
| a23bdae | 17.9, 18.9, 18.2, 19.8, 26.4, 23.6 |
| With these changes | 12.8, 17.8, 21.8, 26.2, 27.1, 22.5 |

## What remains

- In the extension, the one statement after a failed R-tree write reads the failed write's version. A
  local file in WAL mode does the same on 3.40.1. SQLite does not call the VFS to begin that read, and
  the extension runs no SQL between the host's statements. The CLI closes its connection at an error.
- A stream's `ANALYZE` closes the node's idle connections to that database. One that is in use then, or
  in another process, keeps its statistics until the schema changes. That can change a plan, and so the
  order of rows without `ORDER BY`.
- The first value of `data_version` is arbitrary, as SQLite specifies.
