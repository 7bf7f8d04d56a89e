# The hydration copy of large databases

## Problem

The cold p99 was 245 to 250 ms against a target of 235, and p75 was 165 to 169 against 160. Only
databases of up to 32 MiB had a copy for round 1, and that limit was a constant.

A log of every request of 800 wakes showed that CPU time is not the cause. Planning between the rounds
took 1 to 3 ms, the answer followed the last reply within 2 ms, and the hop to the owner took 1 ms. The
rest is two rounds of store latency, each of which waits for its slowest request. So only fewer rounds
could help, for the 24% of wakes above the limit.

Measurements are from `coldpage-bench replay --tls` on the reference workload, with nodes, rig and client
on a virtual machine with 8 cores.

## A model

The logged requests of those wakes were replayed with 60,000 new draws of their delays. The model has no
limit on bandwidth or connections. It gave 183; 204; 247 without hydration, where the run had 186; 205; 248.

| Whole copies up to | Hedging | p50; p75; p99, ms | Requests | Stored bytes, of the files |
|---|---|---|---|---|
| 30 MB | As before | 143; 167; 243 | 26.8 | 0.52 |
| 30 MB | No target, so nearly always three copies | 135; 158; 240 | 30.8 | 0.52 |
| 80 MB | As before | 139; 159; 237 | 25.2 | 0.59 |
| 80 MB | With [the mean time](hedging.md#the-mean-time-again) | 133; 153; 236 | 27.8 | 0.59 |
| 80 MB, in stripes of 1 MiB | The same | 131; 150; 236 | 30.8 | 0.59 |
| 80 MB, without the delay of 4 ms | The same | 131; 150; 236 | 27.7 | 0.59 |
| 200 MB | The same | 132; 151; 220 | 29.2 | 0.68 |

Duplicates gain 3 ms at p99. Whole copies of 200 MB exceed the limit of 0.65, so larger databases get a
partial copy. The rows from 80 MB also know each copy's stripe count, which saves 2.6 requests: a 5 MB
tenant had requested nine stripes and needed two.

## Design

| Choice | Instead of | Why |
|---|---|---|
| A copy has the bytes that one round is worth | A limit on the database | The wake's hydration has that budget anyway, and the copy is charged to it |
| The writer uses the cost model's priors | Its own measurements | An importer's link says nothing about a node's, and cleanup and all nodes must agree on the size. The reader uses its measurements and its load |
| No copy if it would hold under a tenth of the frames | A copy for every database | At 2 GB, the three small tables of the feed join alone exceed the budget (calculated), and an import would take about 0.5 s longer |
| The stripe count is a second entry of the size table | A new field | The previous release preserves it. It adds an estimated 7 MB to the fleet-wide state of 2 million tenants |
| Blocks stay in storage order | Most valuable first | A merged range would span many stripes, and wait for the slowest |
| A copy | Object names in the fleet-wide state, which would store nothing twice | They change with each compaction, and every node reads a changed shard again |

Only the chosen sides were built.

## Which blocks

| Ranking | Copies up to | p50; p75; p99 of 2,000 wakes on 8 nodes | 600 MB alone: p50; wakes above 235 ms, of 240 |
|---|---|---|---|
| An equal share of each tree, from its highest keys down | 400 MB | 133; 154; 243 | 202; 41, without a copy |
| **Expected reads for each block** | 800 MB | 135; 154; 233 | 163; 8 |

One run each, on seed 3. After the first row, nearly all slow wakes were of 600 MB and 2 GB, in rounds of
40 to 90 scattered ranges. An equal share would have held only a third of the table that those ranges
read. The second ranking divides a tree's reads by its size, and counts a table four times. The feed join on
600 MB fell from a mean of 237 to 171 ms, and a 600 MB wake downloads 45 MB instead of 30.

Delaying the rest of the hydration until a round of more than 16 ranges has ended gained nothing: 7 of 240.

## Cost

| File, MB | 5 | 12 | 30 | 80 | 200 | 600 | 2,000 | The mix |
|---|---|---|---|---|---|---|---|---|
| Stored bytes before, of the file | 0.84 | 0.85 | 0.86 | 0.44 | 0.45 | 0.43 | 0.45 | 0.518 |
| After | 0.84 | 0.85 | 0.86 | 0.85 | 0.62 | 0.49 | 0.45 | 0.637 |

An import reads the copy's bytes back and uploads them again. In one run on a busy machine, files of 80 to
600 MB took 0.8 to 1.8 s longer; so did 2 GB, by 3.4 s and without a copy, so that is mostly noise. The
calculated cost is 0.5 to 0.8 s.

## Result

Seed 5, which was not used for tuning. Three runs of each build, alternating. The later builds also have
other changes to hydration, the connection pool and the allocator. Times are in ms.

| Cold, 2,000 wakes on 6 nodes | 599f396 | 35b5d34 |
|---|---|---|
| p50 | 146, 144, 144 | 132, 133, 131 |
| p75 | 169, 169, 170 | 154, 153, 151 |
| p99 | 256, 250, 254 | 234, 231, 229 |
| p99 up to 30 MB | 182, 192, 203 | 192, 173, 173 |
| Requests | 27.7, 27.4, 27.4 | 27.8, 28.4, 28.4 |
| MB, both directions | 17.5, 17.3, 17.2 | 17.7, 18.3, 18.3 |
| Node CPU | 44, 37, 37 | 43, 38, 39 |

Small tenants exceed 175 ms when a slow transfer counts as load, and the next wakes skip their copies. In
one logged run on this shared machine, 4% of wakes read no copy.

| Other conditions | 599f396 | Later build | Its commit |
|---|---|---|---|
| `correlated`, 700 wakes on 4 nodes: p99 | 301, 298, 298 | 299, 281, 286 | 35b5d34 |
| `correlated` and preloaded, 600 wakes: p99 | 160, 165, 164 | 164, 163, 164 | 35b5d34 |
| `--no-hydration`, 600 wakes on 8 nodes: p50 | 187, 187, 185 | 167, 163, 166 | 35b5d34 |
| Its requests | 17.2, 17.3, 17.5 | 19.3, 19.4, 19.4 | 35b5d34 |
| Its node CPU | 27.5, 21.5, 21.8 | 25.9, 19.6, 19.9 | 35b5d34 |
| Preloaded 2 GB, 150 wakes on 3 nodes: p99 | 190, 173, 188 | 173, 183, 169 | de65f60 |
| 130 cold wakes a second on one core: p99 | 346, 333, 374 | 438, 385, 346 | de65f60 |
| Its requests | 5.8, 5.7, 5.6 | 6.2, 8.2, 6.9 | de65f60 |
| Its node CPU | 5.8, 5.8, 5.8 | 6.4, 5.9, 6.0 | de65f60 |

Without hydration, de65f60 had a p50 of 170, 166 and 166 with 19.6 to 19.9 requests, alternating with
a23bdae's 165, 167 and 167 with 17.9 to 18.3.

One core is 75 to 83% busy at 130 cold wakes a second, which leaves no time for the duplicates that 300 ms
needs. A preloaded wake costs it 5.8 ms, and 300 a second need 3.3: it answered all wakes at 180 a second
with a p99 of 593 ms, and 61% of them at 300.

Learned frames still gain when the first query repeats. One run of 400 wakes gave a p50 of 93, a p99 of 172
and 19 requests, against 136, 256 and 26 with `--no-learning`.

Three further cold runs of 760abd4 had a p75 of 156, 151 and 152, a p99 of 234, 229 and 232, and up to 30 MB
188, 175 and 174, with 27.2 to 27.9 requests.

Tenants of 2 GB have no copy, and gain nothing. 200 cold wakes of them on 3 nodes, alternating; the cause of
the differences was not isolated:

| | 599f396 | 760abd4 |
|---|---|---|
| p75 | 254, 253, 252 | 265, 261, 263 |
| p99 | 286, 297, 287 | 292, 293, 293 |
| Requests | 87, 90, 87 | 95, 99, 99 |
| MB downloaded | 32, 32, 31 | 38, 40, 39 |
| Node CPU | 71, 73, 80 | 86, 89, 98 |
