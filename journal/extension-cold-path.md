# The extension's cold path

## Problem

An application opens, prepares and steps. SQLite locks the file for the schema and again for the
statement. Validating both, then fetching leaves, takes three rounds, and the VFS is never told the
statement.

## Rounds

| Option | Result |
|---|---|
| Open makes no request | `PRAGMA page_size` is wrong until the first read, and a missing database is reported late, as an I/O error |
| Reuse the open's version for any lock that has no running statement | The backup API also locks without a statement, and would copy an old version |
| Open blocks for round 1; an auto-extension parses the schema from that version | Chosen |

No row is answered from the open's version. The first statement validates its own, and its leaves are
fetched during that validation. Medians of 12 fresh processes on the reference profile: 211 and 217 ms
for a lookup at 12 and 600 MB, and 209 to 220 ms for five-table joins at 12 MB.

At 600 MB the joins take 325 and 403 ms: their join index sections are requested with the
validation, and the leaves follow. Fetching all sections at open would cost 1 to 1.6% of the file on
every open. A process that opens many databases could predict sections from fleet-wide state and its
own recent statements; that is not built.

## Finding the statement

| Option | Result |
|---|---|
| Trace hook | Replaces the application's hook |
| `FCNTL_PDB`, then the busy statement without a row | Chosen: 2.6 µs for 128 statements |
| Plan the text of `sqlite3_expanded_sql` | Literals can change the plan, defeat the plan cache and carry user data into statement texts |
| Recover the values by comparing the two texts | Chosen. They first differ exactly at a parameter, so no tokenizer is needed |

## Writers

A statement takes its version first and upgrades, because a statement that writes may write only a
temporary table, and must not take a database from its node. A write that loses queues for the writer
lock when it is retried, once: SQLite's busy timeout counts only its own sleeps, so a wait on every
retry would be multiplied by about 60. The first version waited a fixed 5 s, which stalled a
single-threaded program with two connections; the wait is now the connection's own busy timeout.

## Failures found by tests

- The first version asked for the running statement during the open, before SQLite had sent
  `FCNTL_PDB`, and crashed.
- `exit()` inside a write transaction hung: a due flush waited for the writer lock. Closing one
  connection while the same thread wrote on another had the same cause, so only the last close
  finishes background work.
- With a wrong token, the refused release was reported as busy and retried for 40 s. It is now a
  permission error.
- better-sqlite3 omits the progress callback, so that entry of the API table is null, and the first
  prefetch crashed.
