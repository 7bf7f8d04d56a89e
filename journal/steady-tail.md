# The tail of wakes on a node without load

## Problem

Tenants of 2 GB had a p99 of 306 to 335 ms, with a target of 270. Recorded statements of two applications had 333 to 398, with a target of 280.
A log of every store request showed what the slowest wakes waited for:

| Wakes | Round 1 | Round 2 | Other time |
|---|---|---|---|
| Joins at 2 GB | 26 or 40 requests of 2.4 or 5.3 MB, in three copies: 125 ms at the median | 50 to 140 ranges of 1.4 MB, often in one copy: 148 ms | 4 ms |
| Scans of 20 to 30 MB | 2 or 3 requests in three copies | About 32 ranges of 1 MB in one copy: 160 ms | 45 ms or more, of CPU time |

## Floor

These are random draws of the reference delays, with 90 MB/s for each connection and unlimited connections.

| Copies in round 1; round 2 | 2 GB, p99 ms | Requests of the feed join | Scan, p50 and p90 ms |
|---|---|---|---|
| 3; 1 | 303 | 165 | 282, 314 |
| 3; 2 | 295 | 252 | 268, 302 |
| 3; 3 | 286 | 339 | 254, 289 |
| 6; 1 | 280 | 243 | 265, 289 |
| 6; 2 | 272 | 330 | 253, 277 |
| 6; 3 | 262 | 417 | 239, 264 |

Each copy saves about 8 ms in either round. It takes 26 requests in round 1 and 87 in round 2, or for a scan 0.3 MB against 30.

## Decision

- Without load, a first round gets a further copy for each 8 requests, up to six. A statement gets six if the fleet's table expects
  16,384 bytecode steps. Statements above that count were a quarter of the applications' wakes, and 31 of the 34 that took over 270 ms.
- When duplicates lack connections, the pool grows to twice `--store-connections`. Otherwise one wake's round 2 left a concurrent round 1 with single copies.
- The extension of the request budget for large databases can be saved for four queries. The requests of round 1 had raised the price of round 2 by 70%.

An earlier [fourth copy](application-tail.md#not-kept) was rejected because it needs independent delays. The policy sends no duplicates if they are correlated.

## Measurements

Each row is one run over TLS, on 6 CPUs that nodes, store and client shared. The load average was 20 to 120, so a p99 varies by 15 ms or more.

| 300 tenants of 2 GB | p95 | p99 | Requests | Round 1 of joins, p50 and p90 |
|---|---|---|---|---|
| Before, four runs | 301, 309, 297, 286 | 311, 335, 306, 299 | 113 | 125, 139 |
| More copies in round 1 | 291 | 323 | 138 | 108, 151 |
| And wide rounds at 0.4 of their price; not kept | 275 | 307 | 149 | 103, 136 |
| At 0.5, with `--store-connections 768`; not kept | 272 | 282 | 159 | 102, 124 |
| **More copies, the growing pool and the saved budget**, three runs | 280, 286, 264 | 292, 307, 285 | 163, 155, 161 | |

The pool's growth and the saved budget were not measured separately. The last row includes the handshakes of that growth,
and has 85 to 87 ms of CPU time for a wake, against 68 to 83.

| Other cases, before and after | |
|---|---|
| 400 statements of the applications, with the copies alone | Round 1 of wide scans 79 and 61 ms at the median, 103 and 84 at p90. The p99 of 398 and 310 also reflects a lower load average |
| The same with all changes, in adjacent runs | p99 309 and 321 ms, so no gain shows there. A further run beside a build had 395 |
| 500 preloaded wakes | p99 161 and 154 ms, for 24.3 and 24.7 requests. 0.3.0 had 161 and 23.5 |
| 600 steady wakes | p99 268 and 236 ms, for 30.9 and 31.3 requests |
| Reference herd, two runs each | p99 290, 290 and 301, 282 ms |

Both targets are still missed. The slowest scans spend 40 to 100 ms after their last reply on these shared CPUs.
Fewer requests need a new layout: 16 to 32 of those of round 1 are the parts of one or two whole sections.
A table's extents in round 1 need an object with a fixed name for each table, which was not built.

## Copies for the tail only

On an idle machine, the policy above gave 299 to 310 ms at 2 GB, against 289 to 296 for 0.3.0, with twice the requests. A log of the 29 slowest of 200 wakes showed three causes:

| Cause | Change |
|---|---|
| Round 1 of a join had 25 or 39 requests. Their copies took most connections, so a concurrent wake got one or two | [Fewer parts](section-parts.md#part-counts-by-cost): 13 or 27 requests |
| A late round 2 of 90 ranges got one copy, since a second one saved 9 ms for a price of 22 | Without load, time past the sum of the 55th and 95th latency percentiles counts four times more. It includes the transfer of the largest range, and SQLite's reads |
| Three wakes fetched a part of the boot segment again, in a third round. Its hint had arrived between the test of the cache and the test of the requests in flight | The cache is tested last |

A list of 50 rows has a narrow round 1 and 40 ranges in round 2. Six copies of the former cost less than three of the latter. So a statement of 256 steps, or one
without a step count, now gets them on a database of 128 MiB or more.

Random draws of the reference delays for the 2 GB mix, with unlimited connections, separate the changes:

| Policy | p99 ms | Requests |
|---|---|---|
| Before | 274 | 156 |
| Fewer parts, which also get fewer copies | 280 | 122 |
| And six copies for lists | 270 | 121 |
| **And the weight of the tail** | 261 | 126 |
| And a fourth copy in round 2; not built | 255 | 136 |

One run each of 200 wakes over TLS, on 4 CPUs of a busy machine, before and after these three changes: p95 328 and 277 ms, p99 368 and 295, and 133 and 120 requests.

Commit f1b99283 then alternated three times with 54c71fcc, with 6 CPUs for each case. Other tenants of the host disturbed all but the first pair, which the table shows, and slightly its first run.
The later runs had a p99 of 324 to 749 ms after the change, and 791 to 1,414 before it.

| p99 ms | 54c71fcc | f1b99283 |
|---|---|---|
| 2 GB; requests; MB for a wake | 312; 144; 35 | 298; 130; 15 |
| Applications | 350 | 308 |
| `suite-uuid`, all sizes; its ranked searches | 300; 739 | 301; 610 |

So both targets are still missed, and the draws above are 37 ms too optimistic. The cause of the slow searches was not examined.

## Tenants of 10 GB

Each row is one run of 100 wakes on 3 nodes, which shared 4 CPUs with the store at a load average of 40 to 65. A p99 is the second slowest wake.

| Change | Feed join: MB of round 1; query's CPU ms | Company join | MB for a wake | p95; p99 |
|---|---|---|---|---|
| Before | 52; 38 | 38; 36 | 71 | 433; 631 |
| The [key of a large table's sections](section-parts.md#part-counts-by-cost), no section for a small tree, and [later hydration](hydration.md#databases-of-several-gigabytes) | 13; 40 | 28; 34 | 53 | 460; 475 |
| Copies that fill the link for at most 0.4 of a round. The feed join had sent five of its 13 MB | 13; 40 | 28; 34 | 38 | 359; 369 |
| The pages of a boot part are indexed on demand, instead of 2 million at each wake | 13; 20 | 28; 16 | 34 | 368; 465 |

In the last run, the two slowest wakes were among the first four after the caches were dropped. The company join still reads 20 MB of index sections whole, for its second and third hop.

## A herd on a throttled store

The budget for a [full link](full-link.md) sends 27 to 30 requests for a wake, and 0.3.0 sent 7. With a limit of 50 requests a second for each node, the
slowest of 54 wakes took 2,964 ms, against 478 in 0.3.0. Now three throttled replies in about 35 make a full link save requests for a minute,
which gave 1,073 ms in the first herd and 630 in the second. A herd that meets the limit is therefore still slower than in 0.3.0.
