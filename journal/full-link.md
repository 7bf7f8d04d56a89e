# Hedging while the link is full

## Problem

A herd gives each of 200 nodes about eight wakes, and they share 25 MB/s for each node. `LoadMonitor` had one saturated state for
that, for busy CPUs and for a throttling store. It allowed one copy of each request and priced a request like 150 kB, so gaps were large.
Two unhedged rounds of 40 to 150 ms never meet 300 ms at p99. Meanwhile the first three wakes of each node, which arrive before
the surge is detected, sent three copies of everything, and TLS received all of them.

## Floor

In a herd of 30 wakes on 100 MB/s, the link carries 11 MB during the 110 ms in which the replies of a round arrive. Round 1 of the reference
schema has about 250 kB, or 7.5 MB. A cancelled copy costs up to 64 KiB, so two copies take about 12 MB and three about 17. With two copies
of six requests, a round ends after 114 ms at the median and 146 ms at p99. So the p99 of two rounds cannot be far below 280 ms.

## First design

[A later section](#connections-are-the-limit) changes its duplicates and its scans.

`LoadMonitor` names the bottleneck: the link, the CPUs or the store's request rate. The last two keep the earlier policy. For the link:

- Bytes keep their saturated price, and a request costs as much as about 16 KiB. Gaps and speculation follow from the cost model.
- The ordinary hedging policy chooses the copies, at a fifth of that price, for at most 64 KiB of each request. It therefore hedges
  round 1, and round 2 if it is late and not too large. Duplicates leave 32 connections to first copies.
- When one copy of a reply above 64 KiB starts, the others are cancelled. That costs their connections.
- A reply above 16 KiB gets at most two copies. A node without load sends its third copy 5 ms after the start of the query, if no surge has shown by then.
  Delaying only that copy, instead of all duplicates, leaves steady wakes nearly unchanged.
- Large fetches and speculation wait until two high latencies after the start of a surge, and then have a limit of bytes, but not of requests.
- A hydration that falls behind shows a full link. It is the only early sign of a herd that is spread over a second.
- Wakes start at once up to 60 ms of each CPU, instead of 20. Above 100 ms of running wakes, the CPUs count as the bottleneck.

## Measurements

`coldpage-bench herd --tls --node-arg=--threads=2 --idle-s 1.2` on 8 CPUs of a machine whose load average was 40 to 100. Each row is one run with 274 wakes
besides scans, so a p99 is the third slowest wake, and differences under 20 ms are noise.

| Reference schema, cold, at once | p50 | p95 | p99 |
|---|---|---|---|
| Before (110 wakes) | 257 | 413 | 546 |
| Prices, hedging, cancellation, deferred scans and pacing, with up to three copies | 213, 215 | 278, 288 | 319, 315 |
| And two copies of larger replies in round 1, at three times the price for bytes | 216 | 276 | 296 |
| **Chosen** | 225 | 286 | 300 |
| A request as 4 KiB, and duplicates at 0.4 of the price | 228 | 290 | 322 |
| Duplicates at 0.1 of the price, and 16 reserved connections | 217 | 285 | 330 |
| Replies up to 128 KiB are received instead of cancelled | 225 | 298 | 320 |

The parts of the second row were not measured separately.

| Spread over 1 s | p50 | p95 | p99 |
|---|---|---|---|
| A late hydration only cancels optional work | 204 | 314 | 412 |
| **It shows a full link** | 216 | 288 | 317 |

The slowest wakes that remain are joins with 20 to 120 ranges and about 1 MB in round 2, whose duplicates would cost more than they gain, and
statements with three rounds. In a spread herd they are wakes on a node that has seen no late transfer yet.

## Failures

- The saturated limit of 64 large requests made a join of 300 small ranges take four rounds, or 640 ms. So a full link limits only bytes.
- Keeping the link's state for 3 s instead of 1 s gained nothing at 2.5 wakes a second and 25 MB/s for each node: 305 against 291 ms.
- Cancelling a duplicate before its reply starts does not save its first 64 KiB on the simulated store. So the copy count must be right when it is sent.
- The sizes above which the join index stores a section separately, or in parts, were not varied.
- A wake that plans before the surge is detected can choose the speculation of an idle node, and then waits for those deferred fetches. On a preloaded node, that
  made 3 of 273 wakes of `suite` take 397 to 489 ms, all of them full-text searches. One cold run of six also had three searches with that much speculation,
  of 451 to 618 ms, and its cause was not found. Choosing large speculation only after the detection time was not built.

## Results

Single runs of the committed code against its parent, on the same busy machine. Cells are p99 ms without scans.

| Herd | Before | After |
|---|---|---|
| Reference schema, at once | 413 | 306 |
| Spread over 1 s | 429 | 296 |
| Spread over 5 s | 311 | 265 |
| Preloaded, at once | | 198 |
| `suite` | 480 | 348, 350, 376, 451 |
| `suite`, preloaded | | 317, 397 |
| `suite` with UUIDs, not tuned on | 435 | 380 |

A wake of the reference schema reads 344 kB instead of 640, in 15 requests instead of 8. One scan of 582 MB takes 7 to 8 s before and after, because the four nodes have 100 MB/s together.

## Together, against 0.3.0

Commit 00e04a3 has this policy, [format 4](format-4.md), the [idle connections](idle-connections.md), the [request budget](request-budget.md) and the
[CPU work](cold-path-cpu.md). It alternated with 0.3.0 on an idle machine, three runs each, over TLS and with new seeds. Each case had 6 CPUs, and the
herds followed 3 s of idle time, so they do not show the gain of the idle connections. No answer was wrong or refused.

| Case | 0.3.0 | 00e04a3 |
|---|---|---|
| Reference herd, p99 of 291 wakes, ms | 488, 484, 458 | 315, 325, 316 |
| Its slowest scan | 7,991, 7,948, 7,661 | 8,201, 7,583, 7,942 |
| `suite-uuid` herd, p99 of 298 wakes | 644, 650, 628 | 404, 379, 353 |
| Its kB for each wake | 1,240, 1,231, 1,299 | 487, 535, 496 |
| Steady wakes on 4 nodes, p99 | 232, 245, 255 | 257, 237, 249 |
| 130 wakes a second on one core, p99 | 313, 306, 308 | 325, 312, 320 |
| Its p50 | 210, 205, 204 | 227, 220, 225 |
| A CRM page at 30 MB, median | 236, 216, 215 | 214, 215, 234 |
| At 300 MB | 415, 390, 404 | 432, 433, 415 |

The reference herd still misses 300 ms. One busy core and the large pages became about 4 to 7% slower. The busy core was already slower with format 4 alone.

## Connections are the limit

A log of every store request showed that the design above had overshot. In the reference herd, the last reply of a round took 5 ms
to transfer in round 1, and 0.8 ms in round 2. The link was no longer full.

| Wakes above 280 ms, of 274 | Count | Cause |
|---|---|---|
| Reference schema | 14 | A first round of 129 to 154 ms, followed by a second one of 130 to 154 ms. Ten of those had no duplicate |
| `suite`, above 300 ms | 13 | Searches of three rounds |
| | 3 | As for the reference schema |
| | 1 | A search that took its prices before its node saw any load, and speculated 3.6 MB |

Two further causes showed later. A wake that waited 20 ms for a slot made the CPUs the bottleneck, which ended all duplicates for a
second. And with another seed, joins of 1 to 3 MiB waited with the scans, and took 460 ms both cold and preloaded.

A duplicate that is closed before its reply starts costs no bytes. The earlier finding that it costs 64 KiB was a defect of the client:
a GET without a range counted as empty, so it was kept until its headers arrived. What a duplicate does cost is a connection. A herd left
35 to 130 of a node's 256 ready.

`TrafficBudget` now has one row for each bottleneck, in place of separate rules in the dispatcher, the hedging policy and the priority classes.
The delayed third copy and the limit of two copies above 16 KiB are deleted.

Each row below is one run with 6 CPUs, on a machine whose load average was 30 to 90. Differences under 20 ms at p99 are noise.

| Change | Measure | Before | After |
|---|---|---|---|
| Duplicates at 0.04 of the price instead of 0.2, three copies of any size, and closed at once | Reference p50, p95, p99 | 219, 281, 311 | 204, 255, 291 |
| And up to six copies after round 1, with losers above 16 KiB closed | The same | 204, 255, 291 | 200, 249, 277 |
| Both | `suite` p50, p95, p99 | 222, 321, 381 | 207, 289, 351 |
| Planning again when the load has risen, a slot wait of 100 ms on a full link, and replacing closed connections | `suite` preloaded, p99 and maximum | 298, 477 | 255, 379 |
| A last batch of up to 3 MiB is interactive | Slowest wake but scans, second seed | 457 to 460 (idle machine) | 327 |
| Under load, the read-ahead window grows with the scan | The scan of 582 MB | 7.9 to 9.2 s | 7.0 and 7.1 s |

The 379 ms were speculation that was listed before the surge and submitted after it. It is now dropped, which was not measured alone.
The scan's floor on that link is 5.8 s. Closing losers from 16 KiB instead of 64 did not shorten the transfers, and needs more handshakes, so the limit stays.

### Results

Seed 5209, 406 wakes besides scans, and 2 s of idle time. The first column is c1a865bb, which lacks the six copies, the third copy of a
large reply and the rule for 3 MiB. The last column's wide schema has another seed and 273 wakes. No answer was wrong or refused.

| p99 ms | c1a865bb, idle machine | 5d886fca, busy machine |
|---|---|---|
| Reference herd | 300, 291, 300 | 285 |
| Spread over 1 s | 316, 368, 312 | 355 beside other tests on its CPUs; 271 of 266 wakes |
| Spread over 5 s | | 288 of 266 wakes |
| Preloaded | 217, 289, 193 | 203 of 266 wakes |
| `suite-uuid` | 350, 338, 327 | 323 |
| `suite-uuid`, preloaded | 218, 240, 245 | 174 |
| Steady wakes, another seed | | 243 |

The last column also has the term sections of full-text searches, which remove a round, so its wide rows do not show this change alone.

With c1a865bb on the busy machine, one run each:

| Case | p99 ms |
|---|---|
| The share of 4 nodes in 30,000 wakes a minute, for two minutes | 288 |
| Reference herd of tenants that each had up to 400 commits, at 412 kB a wake instead of 350 | 296 |
| Reference herd on `realistic`, after 3 s of idle time; bbfabad7 | 297; 329 |
| Steady wakes on `realistic`; bbfabad7 | 257; 235 |

### 1,500 wakes on 16 nodes

That herd is limited by the CPUs, and misses 450 ms. The variants of c1a865bb took turns on an idle machine with 32 cores. None was kept.

| Variant | All but scans, p99 ms | Lookups |
|---|---|---|
| Unchanged | 693, 624, 652 | 481, 476, 490 |
| Scans wait 300 ms longer | 613, 608, 641 | 422, 451, 515 |
| Wakes start at once up to 200 ms of each CPU, instead of 60 | 645, 625, 684 | 596, 561, 635 |
| Both, and requests at 0.4 of their price | 676, 601, 734 | 613, 533, 687 |

With its scans, a wake takes 14 ms of CPU time, so the herd needs 650 ms of all 32 CPUs, which the store and the clients share.

### Not built

- An adaptive limit of bytes. With transfers of 1 to 5 ms in a simultaneous herd, it has nothing to gain there. In a herd that is spread over a second,
  nodes that have seen no late transfer still hydrate and read large gaps, at 2 to 2.5 MB a wake. They need a signal from other nodes.
- The schema as one zstd frame, a cache of schemas by hash, and a split overlay. Round 1 of `suite` spends 0.5 to 1.5 ms on its last transfer.
- Larger gaps for the joins of 600 MB and 2 GB tenants. Their 100 ranges get no duplicates for lack of connections, and are most of the remaining tail.
