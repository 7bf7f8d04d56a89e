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
price doubles for each 200 requests above a budget of 18 a query, up to 32 times.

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

## Observing latency

The winners of hedged requests are biased low. Samples therefore come only from single requests, and
from small hedged ones, whose duplicates all run to their end. Two such copies also form a pair. If
pairs differ by less than 5% of the median, hedging stops, except for one small round in 16 that
keeps the estimate current. Before 16 samples exist, a round gets up to 16 duplicates.

A late hedge at the 95th percentile would waste 5% of requests on a bounded distribution, since the
copy cannot arrive first. It waits for half of the distance between the 75th and 95th percentiles
longer, and late hedges are limited to 5% of requests.
