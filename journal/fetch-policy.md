# One fetch policy, and the planner's own CPU time

## Decision

Every speculative fetch of the prefetcher is a `FetchCandidate`, and `FetchPolicy` selects it within one
budget for each round. A candidate's cost includes the steps that list its pages. A plan that finds no
page for a round's time is suspended, and the next miss continues it.

## Problem

A join that returned 25 rows of a `WITHOUT ROWID` table of 400,000 rows took 1 s of CPU time on each
execution. The table was resident, so fetching all of it was free, and the planner listed it. That
decompressed each interior page, and searched the overflow section linearly for each leaf. Nothing
priced either. Hydration makes resident tables the usual case.

## Changes

Counts are from `coldpage explain`, `prefetch-report` and a node's `Server-Timing`. The times in this table
are single runs on a shared machine. Changes that share a row were not measured apart.

| Change | Statement | Before | After |
|---|---|---|---|
| A range has a step count, a page load costs 105 steps instead of 20, and leaves are found by hash after 32 linear passes | The join above | 1 s of CPU | 4 to 5 ms |
| A `LIMIT` takes a leaf's row count from the join index, or 1, and not from its rowid span | `LIMIT 20` on wide rows, every tenth rowid | 4 rounds, 8 MB | 2 rounds, 0.8 MB |
| One run of the match keeps the best ranks in a heap. A failed pass repeats only after misses have taken as long | `ORDER BY rank LIMIT 20`, nearly 300,000 matches | Ranked only the first 200,000, in each pass | 3 rounds, 1.3 times the warm CPU time |
| A cursor keeps its loaded leaf, and a miss resumes the plan | 120,000 index probes with 7 late matches | 4 rounds, 1,150 ms | 3 rounds, 467 ms |
| A cheap range is fetched early if the plan will last a round. Batches are at least 8 ms apart | The same loop with a filter | 4 rounds, 43 requests | 3 rounds, 32 requests |
| The same | 554 lookups in one table | 219 requests | 87 |
| An unknown key in an embedded tree is one unknown row, if no page depends on it | A range with joins and a partial sort | 3 or 4 rounds, last request after 110 ms | 2 rounds, after 35 ms |
| Remaining steps are at least those outside the running loops, not all elapsed ones. A loop that ends in its leaf is counted exactly | A join of five tables at 2 GB, four of the largest companies | Up to 1.4 billion steps expected, 19.4 MB | Up to 0.6 million, 10.8 MB |
| A value without bytes needs no overflow page | A count by two flags after a note's body | 32.5 MB | 20.9 MB |

## Latency

Over TLS without hydration, with two nodes, the store and the load on a virtual machine with 8 cores.
Runs alternate. "After" also has the new connection pool, admission controller and price of duplicates.

| ms | Before | After |
|---|---|---|
| The notes application's seven slowest statements at 300 MB, 175 wakes, p50 | 301, 304, 308 | 287, 288, 297 |
| The same, p95 | 367, 367, 370 | 361, 351, 363 |
| 2 GB tenants, 500 wakes at 10 a second, p99 | 307, 294 | 286, 288; a later build 284 |
| The company join among them, p99 | 316, 290 | 279, 294; 285 |
| Requests of the feed join, with duplicates | 144, 124 | 185, 196; 203 |

Before the new price of duplicates, one run had 290 ms at 2 GB, and 125 requests for the feed join. The last
three rows of the changes alone lowered the first p50 from 298 to 287 ms, in one pair of runs.

One run of the recorded applications, 1,500 wakes at 12.5 a second, had a p95 of 304 ms, and a p99 of 330 ms
for statements of up to 500 pages. Both targets are 300 ms. In three runs each without TLS, the three long
loops and the partial sort took at most 3 rounds and 245 to 419 ms.

## Deleted and kept

- Fetching a small tree in place of the section that leads to it changed no count on the reference (200 MB
  to 2 GB), on the two recorded applications, on `tracker`, `shop`, `chat` and `campus` at 200 MB, or on
  `chat` at 600 MB, for which it was written. Sections have had parts since, which is the likely reason. It
  is deleted, with the effect masks of the data flow analysis.
- Without the whole database after misses in two trees, `dbstat` took 16 rounds instead of 3 when
  hydration is off. It stays. So do whole trees after a miss and all reachable ranges, which were not
  ablated again: cold nodes and herds depend on them.
- The budget is for a round and not for a request, because it stands for unread pages in the cache.

## Wrong guesses

- A sorter whose values reach no seek was replaced by one unknown row. All tests passed, but the plan of a
  partial sort then ended after its first row, and took 7 rounds. It was not kept.
- Two statements with scattered probes seemed to fetch whole tables by mistake. In one, an `EXISTS` probes
  a table all over, and the exact ranges were estimated to merge into 91 MB, against 79 MB for the table.
  The other predicts exact pages: its 24 MB for 2.8 MB were gaps and duplicates, and fewer batches made
  that 13 MB.
- SQLite 3.54.1 was expected to need new opcodes. 942 recorded statements took 1.607 rounds on average with
  it and with 3.53.4, and no shape gained a third round.

## What remains

- An FTS4 search on a large tenant takes three rounds, and its second has one request for each segment.
  Storing the leaves of all segments in term order would make that one request.
- A wide read waits for the slowest of about 30 large requests with one copy each, and then runs for 30 ms.
- The sample of a tree's overflow pages is noisy: 3 to 11 MB for the same table.
- `ORDER BY bm25(...)` still sees only the first 200,000 matches.
