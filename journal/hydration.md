# Hydration

## Problem

A page of the CRM application waited for 13 to 18 rounds, one for each miss of a later statement. A
prototype showed that fetching the whole database removes most of them.

## Design

| Choice | Reason |
|---|---|
| A reply is one cache entry, indexed in blocks of 64 KiB | No copy and no frame parsing on the transfer thread |
| Hydration delivers the body of an exact request that it overtakes | Waiting, decoding ahead and error handling stay in one place |
| A budget in rounds, earned by misses | It follows the cost model, and also limits refetching after an eviction |
| Small trees are found by object role | Walking the trees costs CPU time on every wake, and the order matters for 3% of wakes |
| The copy has self-describing stripes | A plain copy of the base object would lose its use at the first flush |
| The copy is replaced before eviction | Replacing it at each compaction would upload up to 14 MB each time |

The copy's limit of 32 MiB is a constant of its format, because round 1 knows no size. Copies up to
80 MB were not tried: they need 22 stripes.

## Measurements

`coldpage-bench replay --tls`, reference profile, with nodes, rig and client on one virtual machine with
8 cores. **Each row is one run**, and other parts of the read path changed between the groups of rows.
Every answer was correct. Times are in ms, and costs are for each wake.

| First query | p50; p75; p99 | Up to 30 MB: p50; p99 | Requests | MB | Node CPU |
|---|---|---|---|---|---|
| 4 nodes, 600 wakes at 25 a second: off | 165; 195; 259 | 159; 241 | 17.7 | 2.3 | 20 |
| The same with hydration, and no copy | 164; 193; 263 | 158; 237 | 23.6 | 14.0 | 56 |
| 2 nodes, 10 wakes a second: off, 500 wakes | 186; 206; 264 | 182; 233 | 16.2 | 2.1 | 24 |
| The same with hydration and the copy, 700 wakes | 139; 166; 253 | 130; 184 | 26.9 | 16.4 | 47 |
| With the copy, 4 nodes, 1,200 wakes at 25 a second | 147; 176; 255 | 136; 225 | 25.9 | 14.6 | 57 |
| With the copy and the pause, 6 nodes, 1,000 wakes | 155; 185; 275 | 145; 253 | 25.1 | 12.8 | 55 |

In the last run, 46% of the small wakes of the first 15 s were not hydrated, and none of the last 6 s,
whose p90 was 170. This machine faults in new memory at 190 to 700 MB/s. The likely cause is that
transfers look overdue until the caches have filled, which cancels them.

| Pages: p50; p90 | CRM 30 MB | CRM 300 MB | Requests | MB |
|---|---|---|---|---|
| Hydration without the copy, 2 nodes | 390; 613 | 688; 1,783 | 54 | 61 |
| With the copy and the pause, 3 nodes | 446; 1,319 | 1,076; 2,993 | 72 | 65 |

The second row is worse, and its cause was not isolated. Its additional requests suggest cancellations.

Six dependent statements took 196, 318 and 922 at the median on 30 MB, 200 MB and 2 GB, and at most 798,
885 and 1,207 (25 pages each). The pause then also stopped databases with later misses. It no longer does,
and this was not measured again.

A `sessions` visit at 5 wakes a second took 25.9 MB and 52 requests, 5 of them PUTs. Later reads that
needed a round were 3% of the later requests. At 25 wakes a second on 6 nodes the CPUs were saturated,
and those figures were 19.1 MB, 67 and 28%. Without hydration, at 5 wakes a second, they were 15.4 MB, 97
and 60%, and the median later request took 111 ms instead of 3.

Stored bytes are 0.84 to 0.86 times the file up to 30 MB, and 0.44 at 80 MB.

Learned frames still gain when the first query repeats: p50 92 and p99 153 with 18.7 requests, against
142, 255 and 25.5 with `--no-learning`.

## Herds on a shared link, with a timer for overdue transfers

60 wakes on 8 nodes that share 200 MB/s. The target was within 10% of `--no-hydration`.

| Spread | Off: p50; p90 | On: p50; p90 |
|---|---|---|
| 1 s, no copy and no pause | 226; 332 | 295; 416 |
| 5 s, no copy and no pause | 182; 219 | 201; 300 |
| 0 s | 438; 651 | 611; 749 |
| 1 s | 324; 479 | 360; 479, and 440; 560 |
| 1 s, other tenants | 242; 365 | 419; 752 |
| 5 s, other tenants | 202; 503 | 225; 446 |

A node's first wake cannot know of the herd. Its hydration uses the link until a transfer is overdue,
and the backlog then lasts as long as the herd. A wide hydration is overdue late, because its expected
time grows with its own concurrency. Each cancelled request also closes a connection. The pause, measured
together with the copy, lowered the bytes of the 5 s herd from 9.2 to 6.7 MB a wake.

The copy's requests therefore wait 4 ms, in which the node detects a simultaneous herd. The tables above
were measured without that delay. One run each, with a spread of 0 s:

| | p50; p90; maximum | Requests | New connections |
|---|---|---|---|
| Off | 347; 435; 469 | 10.8 | 3.6 |
| On, no delay | 462; 623; 706 | 14.4 | 6.9 |
| On, with the delay | 359; 450; 523 | 11.5 | 4.3 |

## Progress reports instead of the timer

A log of every request and load report showed why the timer failed. Congestion had lowered a node's
measured bandwidth to 70 MB/s, it still allowed 64 MiB in flight, and each transfer could take twice its
share. Stripes of 1.5 MB then ran for a second without being overdue.

A transfer now reports its progress whenever its socket is empty, and the optional bytes in flight are
limited to the bandwidth-delay product. Cancelled transfers count as bandwidth samples. These three were
not measured separately. Trace B contains a scan of 200 MB, which fills the link by itself.

| A transfer is overdue | Herd of 1 s: p50; p90 | Result |
|---|---|---|
| By the timer | B: 546; 909 | |
| 30 ms behind half the connection rate | B: 381; 703 | Rejected: on a simulated link of 300 MB/s or less, hydration cancels itself |
| 10 ms behind a third of it | B: 218; 363 | Rejected with it |
| 30 ms behind half its share of the node's rate | A: 266; 383 | One node never yielded |
| 15 ms behind 0.8 of its share | A: 224; 315 | Reports connections of 25 MB/s as load |
| **20 ms behind 0.8 of its share** | A: 221; 297 | Kept |

One run each, with 60 wakes on 8 nodes that share 200 MB/s:

| Spread, trace | Off: p50; p90 | Timer | Progress |
|---|---|---|---|
| 1 s, A | 211; 286 | | 221; 297 |
| 1 s, B | 328; 598, and 306; 554 | 546; 909 | 361; 731 |
| 1 s, C | 204; 337 | | 212; 352 |
| 5 s, A | 181; 224 | | 171; 235 |
| 5 s, B | 198; 328 | 191; 455 | 196; 411 |
| 5 s, C | 183; 226 | | 168; 247 |

A and C are within 10%, and B is not. At 25 wakes a second on 8 nodes (500 wakes), the first query's p99
was 279, 296 and 278 with the timer, and 270, 272 and 260 with progress reports. The two builds also
differ by some unrelated commits.

## Where a page's time goes

Wrong guess: that cancellations slow the pages down. In four logged runs on 2 nodes, one of them with
the timer, no node reported load. The medians of 446 and 1,076 on 3 nodes remain unexplained.

| CRM pages, 2 nodes | 30 MB: p50 | 300 MB: p50 | 300 MB: p90 |
|---|---|---|---|
| First 60 wakes, timer | 410, 440, 341 | 561, 725, 573 | 1,046, 1,207, 885 |
| First 60 wakes, progress reports | 573, 353, 394 | 695, 594, 614 | 1,197, 894, 827 |
| All 114 wakes, progress reports | 351 | 673 | 1,891 |

Without the limit of 64 MiB, 96 MB arrive in about 200 ms instead of 270, but the pages gain less than
the noise. The means of the last row:

| | Store waits | Statement CPU time | HTTP and client |
|---|---|---|---|
| 30 MB | 165 | 79 | 110 |
| 300 MB | 286 | 442 | 170 |

At 30 MB a page waits for round 1, and then for the takeover or a second manifest read. Two causes remain
at 300 MB. Hydrated frames are decompressed on the query's thread. And one or two pages in 17 wait about
300 ms more, because two earlier databases still pin half of the memory cache. Shorter pins were not tried.

Six dependent statements took 193, 340 and 929 at the median on 30 MB, 200 MB and 2 GB, and at most 359,
960 and 1,131 (22, 15 and 23 pages on 2 nodes).

## Databases of several gigabytes

A wake of a 2 GB database fetched one round's worth, about 30 MB or 4% of its frames, and six dependent statements still took six rounds. At 10 GB, first queries had a p99 of 565 ms,
and 426 without hydration. So the rule of the [hydration copy](hydration-copy.md) now applies to the wake too: below a tenth, nothing is fetched until a second transaction misses.

In the extension, the loads of the header and the schema counted as the first transaction. After `ANALYZE`, SQLite also loads `sqlite_stat1` in a transaction of its own, which read the manifest again and so took a
round. All three now read the version of the open, and hydration does not count them. In a new process, a lookup on a wide schema of 2 GB then downloads 10 MB of objects instead of 54 to 59, and reads the manifest twice instead
of three times. A virtual table still reads its settings in a transaction that counts.

## Scattered reads of hydrated frames

Every page of the CRM application at 300 MB counts one user's emails. That reads 1,800 to 3,000 scattered pages, in 1 ms if they are decoded, and too sparsely for the scan detector.
After 96 such first reads, the planner now lists the statement's pages for the workers. It ends when it needs over 150 steps for a page.

| Version | Median CPU time of the statement's thread, ms |
|---|---|
| Before | 48 |
| With the plan | 62. It decompressed each leaf itself, to evaluate the filters |
| **With a plan that takes table leaves for absent** | 30 |

Each is one run of 13 to 16 such statements, on 4 shared CPUs. Page times varied by more than the gain there.
