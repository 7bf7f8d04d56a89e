# Foreign keys on nodes

## Decision

Streams start with foreign keys on. The node's default does not apply to `DROP TABLE`, and
`PRAGMA foreign_keys=OFF` works inside a transaction. `ForeignKeyPolicy` has the exact rules.

## Problem

libSQL enforces foreign keys by default. Its HTTP client opens a stream for each call, so an
application could not turn them on, and got orphans. But with enforcement, `DROP TABLE` first deletes
every row, and cascades. A table rebuild relies on `PRAGMA foreign_keys=OFF`, which has no effect
inside a transaction or on another stream.

## Options

| Option | Result |
|---|---|
| Only change the default | Rebuilds sent as a batch, or one statement a call, delete the child rows. |
| Also apply `OFF` inside a transaction | Not enough for separate streams, which `drizzle-kit push` uses with the dialect `sqlite`. |
| Remember `OFF` for the database | Turns enforcement off for other clients, and is lost in a failover. |
| Refuse a `DROP TABLE` that would cascade | Loses nothing, but stops migrations that used to work, half applied. |
| Never enforce in `DROP TABLE` | Changes the result for programs that turn foreign keys on themselves. |
| Enforce in `DROP TABLE` only after the stream's own `ON` | Chosen. Dropping a parent table for good leaves its children, as it did before. |

The first version of the last option still lost rows, as does plain SQLite. A Drizzle migration that
rebuilds two tables has `OFF` and `ON` only around the first. So `ON` after `OFF` does not count as
the stream's own. At first that held only on nodes with the default of on, and the same generated file
deleted child rows through `coldpage sql`, `sql --all` and `--foreign-keys off`. All now share the policy.

## Results

A generated migration that rebuilds two parents of one child row:

| Sent by | Child row in 0.1.0 | Now |
|---|---|---|
| `drizzle-kit push` with either dialect; Drizzle's migrator | Kept | Kept |
| `batch()`, `transaction()`, or one `execute()` for each statement | Kept | Kept |
| `executeMultiple()` | Lost | Kept |

The planner's connection already enforced foreign keys. A cold insert with eight parent tables takes
three rounds, its commit included.
