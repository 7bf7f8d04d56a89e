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
