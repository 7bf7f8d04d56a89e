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

## Against Litestream's VFS

`tools/vfs_bench/cold_open.py WORKLOAD --count 100 --jobs 16`, with one `--vfs` for each, on the same
`coldpage-store --profile reference`, alternating on each query, each in a new process. All 600
answers equalled stock SQLite's. The machine's load average was 45 on 32 cores.

| Database | Coldpage p50 / p99, ms | Litestream p50 / p99, ms |
|---|---|---|
| 5 MB | 212 / 294 | 3,268 / 13,730 |
| 30 MB | 217 / 295 | 3,392 / 24,854 |
| 200 MB | 303 / 410 | 4,346 / 16,055 |
| All 300 queries | 233 / 379 | 3,695 / 16,055 |

That is 16 times at p50 and 42 times at p99. Litestream was the npm package `litestream-vfs` with its
defaults and 4 KiB pages, on a replica of one transaction. The rig has no multipart upload, so the
replica was written to a directory and its one file was stored with a single PUT.

## Cached reads

| Change | Random lookups, relative to stock SQLite |
|---|---|
| First version | 1.22 to 1.36 |
| Open addressing in the memory cache's index | 1.09, 1.11, 1.19 and 1.21 in four runs |
| The same on a quiet machine, with a second LRU list for each database | 1.11, 1.21, 1.04, 0.99, 1.13 |
| Second-chance eviction, and values stored in the index; alternating with the row above | 1.07, 1.06, 1.08, 1.14, 1.16. Inside the noise, so not kept |

The excess is CPU cache misses in the lookup. A page table for each connection would avoid them, but
would pin frames outside the cache's limit. `xFetch` would avoid the copy, but SQLite then asks the
VFS for interior pages too. Neither was built.

With `lease=on`, the second read takes the database over. After that, 300,000 lookups in autocommit
mode from Python made no request besides the lease's renewal, and took 3.4 to 4.9 µs each. Stock
SQLite took 10 to 12 µs, since it locks the file for each.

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
