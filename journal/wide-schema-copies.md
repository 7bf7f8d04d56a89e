# Copies for steady wakes with over 150 tables

## Problem

Such wakes had a p99 of 267 to 318 ms, with a target of 250. The slow-query log of each fetch showed three causes:

- Round 1 of format 4 reads six objects. Three copies of them used the whole request budget of 18, and the surcharge then took the copies of the widest rounds.
- A ranked search started its second round 20 to 70 ms after its first had ended, and at 600 MB took a third. It read a page before its boot part had arrived, and so
  waited for all parts in flight. On an idle node, those include the bundle that hydration reads after the manifest.
- A late second round got at most three copies. Two rounds of three copies alone have a p99 of about 250 ms.

## Each change

Each run has 1,000 wakes of `suite-uuid`, from 5 MB to 2 GB, on 4 nodes with disk caches of 256 MiB. They shared 6 CPUs with the store and the client, at a load
average of 40 to 77. No answer was wrong. The first and last rows alternated. The others have only one run, so their differences of under 10 ms are not established.

| Change, added to those above | p50 | p99 | Slowest class | Requests | MB |
|---|---|---|---|---|---|
| 0.4.0 | 143 | 303, 286, 286 | 358 | 48.0 | 22.3 |
| A budget of 32 | 138 | 253 | 326 | 53.6 | 23.0 |
| A page waits only for the first part that arrives | 139 | 244 | 274 | 53.7 | 23.0 |
| One copy of that bundle | 137 | 236 | 263 | 50.5 | 21.1 |
| **Up to six copies of a late round** | 140 | 229, 228, 228 | 250 | 51.8 | 21.2 |

One copy of the bundle without the change before it left the slowest class at 366 ms. Exempting wide and late rounds from the budget had gained about as much as the
larger budget, but needs a second rule, and exceeds a budget that an operator has set.

The last row's weights come from 40,000 draws of the delays for the recorded requests of 1,000 wakes without hydration:

| Most copies of a later round; weight of the mean; quantile of the tail | p50 | p99 | Requests of a query |
|---|---|---|---|
| 3; 0.2; 0.55, as before | 180 | 253 | 25.2 |
| 4; 0.1; 0.55 | 177 | 244 | 26.5 |
| 6; 0.2; 0.55 | 170 | 236 | 29.4 |
| 6; 0.1; 0.55 | 175 | 238 | 27.8 |
| **6; 0.1; 0.4** | 174 | 234 | 28.5 |

## Costs

A request for each wake costs $79 a month at 4,500 wakes a minute. If all wakes are cold and wide, 3.8 more cost $300, and the peak's 4.9 would cost $390. The bill of
6 million tenants then rises from $0.00437 to at most $0.00444 each. The budget itself does not bound that bill: each commit also earns it, and the measured fleet
has about 15 commits for each wake. The limits for a throttling store are unchanged.

At 130 wakes a second on one core, two pairs of runs had a p99 of 310 and 480 ms against 325 and 462, with 7.7 requests in both builds. The only run of steady wakes of
the reference schema shared its CPUs with a herd, so it shows only their requests: 34.5, against 33 in earlier runs of 0.4.0.

## The peak is still missed

These are single runs of 700 wide wakes, at 2.5 a second for each node on a link of 100 MB/s, before hydration limited its bytes in flight.

| Variant | p50 | p95 | p99 | Requests |
|---|---|---|---|---|
| 0.4.0 | 206 | 276 | 306 | 36.0 |
| **The changes above** | 190 | 252 | 312 | 40.9 |
| And on a full link, the weight of the tail and a growing pool; not kept | 184 | 247 | 312 | 41.9 |
| And six copies of its wide first rounds; not kept | 190 | 246 | 297 | 42.1 |

The slowest wakes there were planned by a node without load, with second rounds of 0.7 to 5 MB, and then met a full link. On 200 nodes, half of the slowest 1% of steady
wakes had a second round with one copy, mostly joins of 50 to 160 ranges. A second copy would gain them a calculated 10 ms.
