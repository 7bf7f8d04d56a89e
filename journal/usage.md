# Counting and storing usage

`rows_read` was the number of returned rows, so an aggregate over 3,840 rows reported 1. libSQL patches
its SQLite to count rows. The bundled one is stock, and has no `SQLITE_ENABLE_STMT_SCANSTATUS`.

## The count

Only the chosen option was built. The others were rejected from SQLite's source.

| Option | Result |
|---|---|
| `SQLITE_STMTSTATUS_FULLSCAN_STEP` | Zero for every index range |
| `SQLITE_STMTSTATUS_VM_STEP` | Depends on the columns and expressions, so a user cannot predict it |
| Page cache hits | Pages, not rows |
| The program counter in a progress handler with a period of 1 | A private field, and a call for each instruction |
| Counter 0 of `sqlite3_stmt_status`, plus the full scan and automatic index counters | Chosen. `Next` and `Prev` increment the counter in their P5, which is 0 for all other loops. `sqlite3.h` does not name it, so a test checks exact counts. |

`Count` steps no cursor. A statement that calls `count` on a table without reading a column is also
prepared as `EXPLAIN`, and the result is followed to its column. A program with a condition is skipped:
`coalesce(99999, (SELECT count(*) ...))` would bill 99,999 rows. Unique lookups remain uncounted, since
an estimate from the plan would overcharge whenever a filter precedes them.

Node CPU time for a warm request, in µs: the median and range of 7 alternating runs of 2 s, with `wrk`
and 8 connections, on a shared 32-CPU machine at a load average of 60.

| Query | Without counts and the query list | With them |
|---|---|---|
| One row by rowid | 52.7 (41.8 to 66.2) | 54.2 (34.6 to 61.9) |
| A sum of 3,840 rows | 233 (213 to 247) | 242 (223 to 254) |

## The storage

| Option | Result, by calculation |
|---|---|
| Totals in the manifest, or an object for each tenant | A PUT for each active tenant and interval, also for readers |
| Counting on the entry node | Exactly once, but each active tenant is in the objects of 200 nodes |
| A new object for each node and minute | 8.6 million objects in a month's report |
| One object for each node and day, replaced each minute | Chosen: 6,000 objects a month. Buckets let one tenant's report read 1/64 of each. |

Merging the nodes' objects of a finished day would cut one tenant's report from 12,000 GETs to about 500.
It needs an election and a merge in bounded memory, and was not built.

## Load balancer

Without `option abortonclose`, HAProxy 2.6 keeps its connection to the node open after the client has
left. With that line removed from the packaged configuration, the test's query still ran after 10 s.
