# Foreign keys on nodes and in the CLI

## Decision

Streams and scripts start with foreign keys on. `PRAGMA foreign_keys=OFF` works inside a transaction.
A table with child rows is dropped without enforcement, and the commit is refused unless those rows
have parents again. Rows that SQLite would delete [commit only after an `OFF`](bugs/rebuild-restores-kept-rows.md). `ForeignKeyPolicy` has the exact rules.

## Problem

libSQL enforces foreign keys by default. Its HTTP client opens a stream for each call, so an
application could not turn them on, and got orphans. But with enforcement, `DROP TABLE` first deletes
every row, and cascades. A table rebuild relies on `PRAGMA foreign_keys=OFF`, which has no effect
inside a transaction or on another stream. A Drizzle migration that rebuilds two tables has `OFF` and
`ON` only around the first, and loses rows on plain SQLite too.

## Options

| Option | Result |
|---|---|
| Only change the default | Rebuilds sent as a batch, or one statement a call, delete the child rows. |
| Also apply `OFF` inside a transaction | Not enough for separate streams, which `drizzle-kit push` uses with the dialect `sqlite`. |
| Remember `OFF` for the database | Turns enforcement off for other clients, and is lost in a failover. |
| Refuse every `DROP TABLE` that would cascade | Loses nothing, but stops migrations that used to work, half applied. |
| Never enforce in `DROP TABLE` | Changes the result for programs that turn foreign keys on themselves. |
| Enforce in `DROP TABLE` only after the stream's own `ON`, unless that follows an `OFF` | Released, and wrong: see below. |
| Do not enforce if the table has child rows, and check them at the commit | Chosen. A rebuild in separate autocommit requests is refused, because its `DROP TABLE` would commit orphans. |

The released option had these faults:

- It ignored `RESTRICT`, and the rows of a table that was created again inherited the old children.
- SQLite counts deferred violations, and only enforced statements update the count. An orphan
  committed, and a valid migration failed.
- It recognized `DROP TABLE` through the authorizer, which reports nothing for `IF EXISTS` and a missing
  table. A cached statement of that kind later cascaded. The statement's tokens now decide.
- The CLI kept SQLite's default, so the same `DELETE` cascaded on a node and left orphans in `sql`.

## Details of the check

| Question | Rejected | Chosen |
|---|---|---|
| How to find orphans | `foreign_key_check` reads whole tables, fails on any mismatched key, and reports rowids, which a rebuild changes. | A join that can use the child's index |
| Orphans of an imported file | Refusing them blocks every rebuild. One total lets a removed orphan hide a new one. | Counts by key value, taken before the drop |
| Whether a `RELEASE` commits | A copy of SQLite's savepoint stack | A commit hook. Its refusal rolls back. |
| The stream's own `ON` | Cascading as SQLite does loses rows for drivers that send `ON` when they connect. | The same rule. The setting is SQLite's own flag. |
| Drizzle's second rebuild in a script without a transaction | Refusing it leaves the migration half applied. | `DROP TABLE` and the rename after it commit together. |
| Writes while the children have no parent | Trusting SQLite's count: a restored parent row cancels a violation of any other key. | The check then covers every key. |
| `ROLLBACK TO` before the drop | Comparing the schema version at the commit. Later DDL reuses versions: 2 of 1,500 random sessions committed orphans. | Comparing it directly after the rollback: 0 of 1,500, in 35,990 statements |

`PRAGMA defer_foreign_keys=OFF` discards SQLite's count of violations when it is prepared, so the
authorizer ignores it while that count is not zero. One of SQLite's own limits remains: resolving an old
orphan can cancel a new violation.

## Cost

A rebuild of a parent of 2,000 rows with 1,000,000 child rows (98 MB stored), in one transaction on a
node that owns the database. The store has the reference profile; three runs each, on a shared machine.

| Child key | Cold | Fetched | Warm |
|---|---|---|---|
| Indexed | 430 to 464 ms | 3.2 MB | 150 to 231 ms |
| Not indexed | 1,009 to 1,098 ms | 98 MB | 490 to 714 ms |

The planner first compiled `DROP TABLE` with enforcement, and predicted the cascade. The indexed case
then fetched 126 to 162 MB, in 305 to 576 ms. Now it compiles `DROP` without enforcement, so a drop
that does cascade, in the extension, relies on the prediction from misses.

Other statements are planned with enforcement. A cold insert with eight parent tables takes three
rounds, its commit included.
