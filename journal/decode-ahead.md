# The time after a wide round

## Problem

Recorded statements of two applications had a p99 of 319 to 373 ms, with a target of 280. A log of every request of 600 wakes
(p99 325 ms) gave these classes for the 20 slowest:

| Class | Count | Waited for |
|---|---|---|
| Scans of 12,000 pages, 20 to 31 MB | 15 | Round 1 64 ms, planning 21, round 2 153, and 36 to 117 after the last reply |
| Scattered rows whose ranges merge to 39 or 43 MB | 2 | A round 2 of 200 to 220 ms: the last ranges waited for the [scan window](scan-window.md) of 32 MiB |
| Scans of 7 MB in 9 ranges | 2 | One copy of round 2, and 23 to 41 ms after it |
| 71 scattered ranges | 1 | One copy of round 2 |

None had a third round. A scan's 49 MB of pages take about 120 ms of CPU time to decompress, and a full cache let workers decode only
8 MiB ahead. SQLite waits for an early range, so most of that work followed the last reply.

[Earlier attempts](wide-reads.md#extents) with a larger window gained nothing, and a profile shows why. The cache evicts decoded frames first, oldest
first, so it evicted those that SQLite had yet to read. With a window of a tenth of the cache, the query's thread decompressed for 66 ms
after the last reply.

## Decision

- A pinned extent keeps its decoded frames until they are read or its request ends. They then move to the cache. A budget of 3/32 of
  the cache for the whole process limits them. Without free bytes in it, the window is the earlier one, so many concurrent scans behave as before.
- The scan window starts at 64 MiB within 2 s of transfers that together reached 400 MB/s.
- An exceeded request budget raises only the price of requests. It had raised that of bytes too, up to 64 times.
- Hedging counts 8 µs of reading for each frame instead of 4, which is nearer to the time of narrow rows.

## Measurements

Nodes, store and client shared 6 CPUs over TLS, on a machine with a load average of 35 to 200. Equal runs differ by more than the
changes, so only the time after the last reply shows a gain. Each row is one run. No answer was wrong.

| 65 scans on one node, medians in ms | Total | After the last reply | Decompression in that time | Node CPU |
|---|---|---|---|---|
| Before | 286 | 41 | | 469 |
| A window of a tenth of the cache, under a profiler; not kept | 383 | 124 | 66 | 584 |
| **Pinned decoded frames** alone, under a profiler | 267 | 28 | 2 | 485 |
| The same without a profiler, at a lower load average | 258 | 24 | | 416 |

| 600 first statements | Load average | p95; p99 | Scans: after the last reply | Requests | Node CPU |
|---|---|---|---|---|---|
| Before | 75 | 273; 325 | 30 | 60 | 98 |
| Pinned frames and the price | 46 | 277; 343 | 30 | 58 | 115 |
| All four, with an earlier rule for the window | 76 | 259; 300 | 22 | 62 | 110 |
| Before, overloaded; two runs | 75, 138 | 420; 604 and 411; 533 | 178, 140 | 57, 58 | 115, 117 |
| All four, overloaded | 200 | 366; 547 | 74 | 58 | 114 |

The last three changes were not measured alone. The builds with changes also have unrelated commits. No run met the target.

| Other cases, one overloaded run each | Before | After |
|---|---|---|
| `shop` at 200 MB with a new seed, 400 wakes: p99; requests; node CPU | 339; 102; 110 | 310; 102; 105 |
| Median CRM page at 30 and 300 MB | 333, 637 | 401, 538 |
| Steady wakes of up to 200 MB, run simultaneously: p99; requests of queries; node CPU | 214; 14.5; 36.5 | 219; 14.6; 37.4 |
| Herds of up to 200 MB, likewise: p99; all requests; node CPU | 272; 18.5; 23.3 | 266; 19.8; 23.0 |

## Failures and remaining time

- The first rule for the window accepted one fast transfer. That says nothing about a link of 100 MB/s, on which the test of another
  node's reads then failed with 217 ms.
- After the last reply, a scan still takes 28 ms of CPU time on this machine. About 9 are the copy into SQLite's page cache, which `xFetch` would avoid.
- Planning takes 20 to 30 ms, with a flat profile: a third each for interpreting and for locating and requesting frames, and a fifth for listing leaves.
- Round 2 of 30 MB gets one copy, because two would fill the link. A second copy of only its first third would gain about 7 ms, by calculation, and was not built.
