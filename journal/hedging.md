# Hedging: where to spend duplicate requests

## Problem

A query waits for the slowest request of each of two rounds. With a first byte after 40 to 150 ms,
two unhedged rounds have a p99 of 300 ms or more. Duplicates cut that, but a wake may average only
20 requests, and on some stores duplicates gain nothing.

## Options from the prefetch simulation

10 ms of CPU, and the latency distribution known in advance.

| Copies in round 1 / round 2 | p99 ms | Requests |
|---|---|---|
| 1 / 1 | 310 | 6.6 |
| 2 / 1 | 298 | 9.2 |
| 3 / 1 | 286 | 11.7 |
| 3 / 3 in rounds of up to 16 requests | 269 | 17.9 |
| 3 / the fewest that meet 300 ms with 99% probability | 283 | 11.8 |

Fixed counts waste copies after a fast first round, and give none to the large rounds that need them.
A miss probability needs a fixed deadline, and gives up on a round that will probably miss it.

## Choice

Each round minimizes its expected time past a target, plus 2% of its expected time, plus a price for
each duplicate. Expected excess keeps rewarding copies when the target is out of reach. The target is
the sum of the observed 25th and 95th percentiles, so the code holds no latency of any store. The
price doubles for each 200 requests above a budget of 18 a query, up to 32 times (now 64; see
[Wide rounds](#wide-rounds)).

`hedging_policy_test.cc` runs 4,500 queries on virtual time, with 5 ms of CPU and 1 to 30 ranges:

| Profile | Policy | p50 ms | p99 ms | Requests |
|---|---|---|---|---|
| uniform | off | 229 | 300 | 7.8 |
| uniform | budget 14 | 194 | 262 | 14.2 |
| uniform | budget 18 | 171 | 245 | 18.0 |
| heavy tail | off | 234 | 1,029 | 7.8 |
| heavy tail | budget 18 | 176 | 254 | 18.1 |
| correlated | budget 18 | 195 | 291 | 8.0 |

The same mix over sockets against `coldpage-store`, 3,000 queries, 20 at a time, one run each on a
32-core machine with a load average of 22 to 37: p99 was 261 ms (`reference`), 268 ms (`heavy-tail`)
and 313 ms (`correlated`, 8.1 requests; all rounds read one key). Single requests took about 3 ms
longer than their configured delay, which explains part of the gap to virtual time. These figures are
for the first version, whose target used the 45th percentile. The gain of late hedges was not
measured alone.

## Tuning on real nodes

`coldpage-bench replay` on 4,000 reference wakes, 3 nodes, `--speed 3`, four variants at once on a
32-core machine that ran nothing else, three runs each. The mean of the slowest 3% is steadier than
p99. The first run of the first four variants came right after the machine started, and paid for
untouched memory (CPU p99 17 ms against 9 ms).

| Change | p99 ms | Slowest 3%, mean ms | Requests | kB read |
|---|---|---|---|---|
| None: 45th percentile, gaps to 128 KiB, 2 manifest copies | 270, 256, 259 | 271, 255, 260 | 17.2 | 745 |
| 25th percentile | 271, 259, 256 | 269, 256, 257 | 18.3 | 746 |
| Gaps to 256 KiB | 269, 259, 256 | 266, 256, 254 | 15.6 | 948 |
| 1 manifest copy | 264, 257, 256 | 266, 256, 258 | 16.2 | 744 |
| **25th percentile and gaps to 256 KiB** | 254, 253, 255 | 252, 250, 253 | 16.7 | 948 |
| The same, with requests of at most 512 KiB | 257, 256, 252 | 255, 254, 252 | 17.7 | 880 |
| 25th percentile, gaps to 384 KiB, 1 manifest copy | 254, 256, 252 | 252, 252, 251 | 15.0 | 1,068 |

No change gains anything alone that exceeds the noise. Wider gaps free requests that the earlier
target then spends, which gains about 4 ms. The last row is no faster, and with the 325 kB that a
first wake uploads it comes close to the budget of 1.5 MB. One manifest copy is free only while the
boot hint is current; after a crash, round 2 waits for the manifest, so two copies stay.

A first attempt on a machine shared with compilers gave p99s of 360 to 410 ms for every variant, and
was useless.

Two later changes were not measured alone. The budget went from 18 to 17, and back to 18 when wide
rounds lost their extra credit. A miss of an awake tenant is not hedged: one unhedged round is still
faster than a wake, and such rounds are most of a fleet's reads.

## Wide rounds

[cost-model.md](cost-model.md#duplicates) has a later change to their price.

The feed join on 2 GB reads 13 ranges (9.3 MB) in round 1, and 70 in round 2. A first set of changes
halved the merged gaps in rounds above 2 MiB, grew the connection pool during a wide round, credited
14 requests for each MiB of a round above 2 MiB, and decoded frames while waiting for others.
Together, on a loaded machine, they took its median from 297 to 285 ms, round 2 from 8.0 to 3.6 MB,
and the time after the last reply from 5.7 to 1.6 ms. The class still missed 300 ms.

With three copies, the slowest of n requests has the median 40 + 110 (1 - (1 - 2^(-1/n))^(1/3)) ms.
The floor below adds transfer time at 90 MB/s and the measured CPU time. The other columns are medians
of each request's times in 114 to 198 feed joins, with 2 GB tenants only, on 8 idle cores.

| ms | Floor | Before | Three copies, largest range first | And 3 transfer threads |
|---|---|---|---|---|
| Round 1 | 119 | 128 | 122 | 118 |
| Planning | 3 | 3.4 | 2.8 | 2.9 |
| Round 2 | 129 | 153 | 138 | 131 |
| After the last reply | 1 | 1.2 | 1.0 | 0.9 |
| Query | 252 | 284 | 263 | 255 |

Before, round 2 had one copy: the price grew with the width of a round, so the rounds that form the
tail were the first to lose their copies. The rest was the time to send 210 requests, which
[connection-pool.md](connection-pool.md#transfer-threads) covers.

The policy was tuned by replaying the recorded ranges of 3,000 reference wakes and of 500 wakes of
2 GB tenants through `HedgingPolicy`, with 100,000 draws of the latencies:

| Policy | Reference: requests, p99 ms | The same at budget 14 | 2 GB only |
|---|---|---|---|
| Full price, credit by bytes, budget 17 | 17.2, 253 | 15.3, 257 | 64, 313 |
| No budget | 17.6, 252 | | 101, 289 |
| Price capped at 6 requests and 32 times | 17.4, 253 | 15.1, 254 | 97, 289 |
| Price capped at 8 requests and 64 times | 17.2, 252 | 14.0, 259 | 39, 321 |
| **The same, and a budget that grows with the mean width** | 17.2, 252 | 14.0, 259 | 101, 289 |

The third row is the simplest, but its budget no longer binds. A credit for single queries fails the
same way, since ordinary queries spend it. The budget therefore grows only when the process's recent
queries average more than 10 distinct requests (the reference has 6.4), by 5 for each further one.
With 3 for each, the price stayed high and real nodes sent 91 requests instead of 107. A round sends
at most 448 requests with its copies: 243 ranges sent three times queued behind the limit of their
priority class, and took 212 ms against 159 with one copy.

Confirmed on another seed and a 32-core machine that ran six replays at once, three alternating runs.
The first run before and the third run after had a noisy host.

| Workload | p99 ms before | p99 ms after | Requests before, after |
|---|---|---|---|
| Reference, 3,000 wakes | 287, 259, 255 | 256, 256, 254 | 18.1, 18.3 |
| 600 MB only, 1,100 wakes | 323, 308, 307 | 275, 274, 278 | 29, 57 |
| 2 GB only, 1,100 wakes | 411, 328, 324 | 289, 291, 300 | 69, 107 |
| Its feed join | 434, 336, 328 | 301, 301, 304 | |
| `correlated` | 322, 305, 304 | 304, 304, 309 | 7.8, 7.8 |

### What remains

The reference p99 is within 4 ms of the 252 ms that three copies of every request give. None of these
was built; the figures are from the same replay.

| Change | p99 ms | Cost |
|---|---|---|
| Full gaps in all rounds | 251 | 0.1 MB a wake, and 8 MB for the 2 GB feed |
| Gaps of 384 KiB to 1 MiB | 251 to 252 | 0.2 to 0.45 MB a wake |
| For each round, the gap and size limit with the least expected time | 251 | 0.4 MB a wake |
| Ranges split at 600 kB | 253 | 0.4 requests |
| No transfer time at all | 248 | A bound |
| Round 1 as one request if it is under 1 MB | 248 | A bound: it needs one object for each statement and tenant |

Starting round 2 for each hop as its sections arrive was not tried. The last hop needs nearly all of
them, and it ends the query.

## Observing latency

The winners of hedged requests are biased low. Samples therefore come only from single requests, and
from small hedged ones, whose duplicates all run to their end. Two such copies also form a pair. If
pairs differ by less than 5% of the median, hedging stops, except for one small round in 16 that
keeps the estimate current. Before 16 samples exist, a round gets up to 16 duplicates.

A late hedge at the 95th percentile would waste 5% of requests on a bounded distribution, since the
copy cannot arrive first. It waits for half of the distance between the 75th and 95th percentiles
longer, and late hedges are limited to 5% of requests.

## Ablations

The simulation of `hedging_policy_test.cc`, with each rule removed alone: 30,000 queries of the usual mix,
6,000 wide ones (2, 10 and 70 ranges) and 20,000 narrow ones (1 to 8). Cells are p50 ms, p99 ms and
requests. All ranges have 64 KiB, and bandwidth is unlimited.

| Removed | Uniform | Wide | Narrow | Heavy tail | Decision |
|---|---|---|---|---|---|
| Nothing | 186, 247, 18.0 | 205, 277, 45 | 153, 240, 14.6 | 176, 251, 18.2 | |
| The target of the last round | 162, 248, 23.4 | 194, 262, 92 | 152, 237, 15.0 | 163, 249, 23.4 | Kept |
| The request budget | 164, 247, 21.2 | Same | Same | 163, 249, 22.7 | Kept |
| Its extension | Same | 221, 279, 37 | Same | Same | Kept |
| The convex cost | 185, 247, 18.0 | 206, 281, 44 | Same | 176, 256, 18.0 | Kept |
| The correlation test | Same; `correlated` takes 18.0 requests instead of 8.0 | | | | Kept |
| The target of round 1 | Same | Same | Same | Same | Deleted |
| The target of an only round | 181, 247, 18.0 | Same | Same | 177, 252, 18.1 | Deleted |
| The weight of the mean time | 186, 246, 18.0 | 207, 278, 44 | 173, 237, 12.6 | 176, 251, 18.1 | Deleted |
| The price of bytes | Same | 205, 276, 45 | 152, 239, 14.8 | 177, 251, 18.2 | Deleted |
| The split of the price at 8 requests | 185, 248, 18.0 | 201, 262, 81 | 153, 239, 14.7 | 175, 255, 18.0 | Deleted |
| The last three, for half of `CostModel::GetPrice` | 186, 247, 18.0 | 207, 264, 64 | 175, 238, 12.3 | 175, 254, 18.0 | **Chosen**, at 0.9 |

At half the price, the feed join on 2 GB sent 185 to 203 requests instead of 125. At 0.9, wide queries take
43 requests and 276 ms at p99, and at 1, 42 and 281.

Half the price gave up 20 ms of a narrow query's median for two requests. On real nodes over TLS (1,500 wakes,
2 nodes, no hydration, one run each, with the HTTP client also replaced between them), p50, p99 and
requests went from 167, 256 and 17.2 to 183, 255 and 16.3.

Late hedges change nothing in that table, because every round has copies. They matter where connections
are missing. Their delay came from the 95th percentile, which lies inside a tail of 4% in many windows. It
now comes from the 90th, and they may be 10% of requests. On a store of 15 to 60 ms with 4% up to 1 s, they
alone give a p99 of 220 ms on virtual time. Real nodes with all duplicates had 115 ms and 21.5 requests.

Not ablated: the limit on the copies of an awake tenant's misses, and the second copy of one small range
on a saturated node.

## The mean time again

Deleting the weight of the mean time was a mistake. The ablation's usual mix spends its whole request
budget, so it showed no loss. The reference workload does not, and its median without hydration rose from
165 to 184 ms. Its logged requests, replayed with 60,000 new draws of their delays:

| Weight | p50; p75; p99, ms | Requests | MB |
|---|---|---|---|
| 0 | 183; 204; 247 | 15.0 | 2.0 |
| 0.1 | 166; 194; 247 | 16.8 | 2.2 |
| **0.2** | 160; 187; 247 | 17.7 | 2.5 |
| 0.5 | 159; 184; 247 | 18.4 | 2.7 |

A constant weight takes requests from the tail once the budget binds: the unit test's mix went from a p99
of 247 to 252 ms. So the weight falls to zero over the first 200 requests above the budget, which gives 248.

## Duplicates on a saturated node

At 130 wakes a second on one core, a node sends almost no duplicates, and two unhedged rounds alone have a
p99 above 300 ms. Two changes were tried, on a virtual machine whose core was then 80% busy. Both only
lengthened the queue for the CPU, and were dropped.

| Variant | p99, ms | CPU a wake, ms |
|---|---|---|
| Unchanged | 372, 483 | 6.3, 6.5 |
| Ranges split at 1 MiB, up to eight | 631, 488 | 6.6, 6.7 |
| The same, and a second copy after a first round above the 80th percentile | 881, with refusals | 7.2 |
| The same, with three copies above the 90th | 675 | 6.6 |

Later, with jemalloc, the second copy alone was limited to rounds of under 2 ms of CPU time. It gave 360, 366
and 345 ms against 438, 385 and 346, which is within the noise, and was not kept.
