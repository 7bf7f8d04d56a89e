# Congestion control for hydration

## Problem

On 200 nodes with 40,000 active tenants, steady wakes had a p99 of 286 ms, the peak 300, and a lost zone 376. The gateways' request logs of 20 nodes gave:

| Time | Hydration, MB/s a node | Other reads | A transfer over 0.5 MB, MB/s: p10; p50 | New connections a second |
|---|---|---|---|---|
| Steady wakes | 20 | 5 | 17; 26 | 2 |
| The peak | 18 | 6 | 14; 26 | 5 |
| Between the cases | 14 | 3 | 56; 89 | 3 |
| A lost zone, as a mean over live and paused nodes | 16 | 8 | 14; 45 | 10 |

A node's share is 25 MB/s, and a connection carries 90. So the link was full even without a fault: the active tenants need 1.1 TB, and
their download had not ended after five minutes. Three mechanisms turned that into latency.

- Nothing limited the demand. Each wake requested up to 64 ranges at once, and the bandwidth model learned the congested rate as the usual one.
- The only response was to cancel everything, and to run in the mode of a full link for a second: small gaps, few duplicates, and closed connections.
- Each cancelled request costs a TLS handshake. That is more CPU time than its bytes, and comes in a burst that makes further transfers late.

**Wrong guess: that the link alone explains the miss.** A simulation ran 133 real engines on virtual time, with a shared link and no CPU or connection limit. After a
zone's loss it had a p99 of 244 ms with hydration, and 247 without. Ten processes with TLS on 5 CPUs, and four times their share of the link, had 314 and 374 ms, against 243 without
hydration. They opened 4 to 5 connections for each wake instead of 0.1. So the signal must cover CPUs too, and bursts matter more than the volume.

## Design

`HydrationWindow` limits the bytes in flight, and adapts to the time of each transfer, which both bottlenecks lengthen.
[src/snapshot](../src/snapshot/README.md#queries-come-first) has its rules. One request at a time still moves 9 MB/s, so a small window loses little throughput.

Single runs of those ten processes, each of which inherits 100 active tenants beside its sessions. Times are in ms, for 471 first queries.

| Variant | p50; p99 | Later reads that miss: sessions; inherited | Connections a wake |
|---|---|---|---|
| Before, two runs | 172; 314 and 179; 374 | 26%; 25% and 33%; 37% | 4.1 and 4.9 |
| No hydration | 177; 243 | 82%; 86% | 0.1 |
| A window from 512 MiB that only cancellations lower, two runs | 148; 285 and 153; 316 | 14%; 18% and 17%; 21% | 1.0 and 1.2 |
| The same from 33 MiB | 146; 267 | 13%; 18% | 1.2 |
| A fixed window of 6 MiB | 163; 256 | 25%; 21% | 0.3 |
| A fixed window of 13 MiB | 146; 245 | 15%; 18% | 0.1 |
| **From 40 MiB, also lowered by slow transfers**, at a slowdown of 1.5 | 145; 260 | 14%; 17% | 0.7 |

A fixed window of 13 MiB would end the copy of every tenant above 30 MB, also on an idle node. And 200 such windows still fill the link.

The simulation, with 40 nodes at 25 MB/s each and 40 s of inherited tenants:

| Variant | p50 | Wakes that meet a node under load | Later reads that miss | Requests a wake |
|---|---|---|---|---|
| Before | 173 | 38% | 21%; 31% | 27.7 |
| No hydration | 162 | 0% | 96%; 96% | 23.4 |
| Slow means 1.5 times the time of the fastest transfers | 157 | 5% | 22%; 24% | 23.0 |
| Twice their time | 157 | 9% | 22%; 26% | 23.5 |
| **Twice the time at the 75th percentile of the rates** | 160 | 9% | 23%; 26% | 24.0 |

The last is the most tolerant. A real store's connections vary without any load, which the rig does not model, and a stricter rule could close the window for good there.
It was not measured on such a store.

## Results

The builds alternated over TLS, on 5 CPUs of a machine with a load average of 34 to 140. The traces were new, and mix `crm` and `suite-uuid` up to 600 MB. Every answer was
correct. The inherited tenants start cold at once, without a real fault. Ten nodes share a link and a gateway, so a burst hurts them more than it would a fleet. The first three rows, and the third
run of each later one, also have the change that keeps optional TLS work out of bursts, on both sides.

| Case | Measure | Before | With the window |
|---|---|---|---|
| 10 nodes inherit 100 active tenants each, at 37.5 MB/s a node | p50; p99 of 453 first queries, ms | 200, 199, 195; 292, 294, 279 | 181, 182, 189; 290, 267, 275 |
| | Inherited tenants' later reads that miss, % | 50, 51, 49 | 41, 38, 43 |
| | For each wake: requests; connections; CPU ms of nodes and gateway | 60; 5.1; 120 | 55; 1.9; 103 |
| The same without that change, two runs | p50; p99 | 195, 218; 388, 683 | 185, 191; **483**, 398 |
| The peak on 10 nodes, at 25 MB/s a node | p50; p99 of 595 | 176, 175, 172; 270, 275, 279 | 158, 160, 160; 256, 258, 254 |
| 25 wakes a second on 4 nodes | p50; p99 of 579 | 139, 137, 140; 251, 238, 238 | 140, 135, 138; 257, 238, 240 |
| Pages of 200 MB on 2 idle nodes | Median of 30 | 257, 266, 298 | **335, 336, 359** |

In the run with 483 ms, 21 of the 22 wakes above 300 ms began in the first 0.4 s, when every window was still open.

**The cost** is in the last row: a database with over 40 MiB of objects arrives in several rounds instead of one. The bill does not rise: requests fell by 8% among inherited tenants, and are equal elsewhere.

Hydration is 85% of the bytes of a steady wake, and half to two thirds of them in the scaled peak. In the simulation of 200 nodes, it gained the peak's first queries 9 ms at p50 and nothing at p99.

## Built, and not kept

| Variant | Result |
|---|---|
| A node lowers its window to 4 MiB when about 5% of the members are suspected, before any transfer is slow | With 5 of 15 nodes killed, p99 was 289 and 260 ms. Without the signal it was 279 and 278, so no gain showed in two runs |
| A long series of timely transfers raises the window to 96 MiB, and one slow transfer ends that | Pages took 331 and 301 ms, so it recovered little of their time on a busy machine |

## Open

- Sending all waiting requests of a database once one of its statements misses, on an uncongested node, should recover part of a page's time.
- `DiskCache` closes an evicted file under its mutex. Closing a deleted file of 448 MB, which is a 32nd of 14 GiB, took 28 to 66 ms.
- A copy that a wake reads reaches the disk only with a later transaction. An active tenant with long pauses loses it from memory first, and downloads it again.
