# Declined wakes

## Problem

In a herd of 1,500 on 200 nodes, a few machines set the p99. These are the wakes of two such herds, one of them on 0.4.0, by the load of
their machine: its wakes, divided by (1 − *s*)², where *s* is its share of steal in the 10 s **before** the herd. Times are in ms.

| Load | Under 12 | To 20 | To 34 | To 50 | To 70 | More |
|---|---|---|---|---|---|---|
| Wakes | 214 | 1,196 | 928 | 191 | 93 | 96 |
| p50 | 251 | 250 | 262-275 | 301 | 346 | 511 |
| p90 | 312 | 310-324 | 341-369 | 400 | 590 | 817 |

A machine's mean latency correlates with its number of wakes by 0.20. Dividing that by 1 − *s* gives 0.67, by its square 0.73, and by its cube 0.68.
With the square, 3 s of history give 0.69, and 15 s give 0.76. So the first guess, that the Poisson counts make the tail, was wrong: they explain about 20 ms.
The rule for [slow nodes](placement-by-load.md) did not apply to those machines.

## Decision

A cold wake takes two rounds, and the target leaves no time for a third. So the choice of the node must precede round 1.
[The rule](../src/cluster/README.md#declined-wakes) is that a placement node returns a wake that its entry node would finish sooner.

| Option | Verdict |
|---|---|
| Repeat a late wake on another node | Lateness shows after round 1, at 150 ms or more, so the copy ends after 340 ms. It adds work when the CPUs are full. |
| Repeat a read after a few round trips without an acknowledgement | Of 16,000 wakes in five cases on 200 nodes, 2 spent over 100 ms outside their serving node, both in the loss of a zone. The entry node cannot tell a cold tenant from a warm one, so each false timeout would be a new wake. |
| Steal makes a node slow | A node hears from a given peer every 20 to 100 s. It would also move the active databases, and abandon the preload files, for a delay that steady wakes hardly have. |
| The placement node offloads the wake to the second rank | The reply still crosses the slow machine, and a request that exhausts memory could end three nodes instead of two. |
| The placement node declines, and the entry node runs it | Chosen. It needs no state about peers, and involves no third machine. |

Only the last was built. Each comparison is between two nodes, so a load that all share moves little. A decline costs one round trip between them.

## Parameters

A calculation placed the herd on the recorded machines at random, applied the rule, and drew each latency from the recorded wakes with the same load. It
knows no other cause of a tail, and extrapolates to machines with much steal and few wakes.

| Exponent of 1 − *s*; least backlog, ms | p50; p90; p99 | Declined | Moved |
|---|---|---|---|
| No rule | 262; 376; 766 | | |
| 0; 35 | 262; 370; 757 | 16% | 9% |
| 1; 35 | 260; 345; 535 | 21% | 12% |
| 2; 25 | 259; 333; 501 | 31% | 16% |
| 2; 35 | 259; 334; 501 | 25% | 16% |
| 2; 50 | 259; 334; 492 | 19% | 14% |
| 3; 35 | 259; 334; 503 | 30% | 20% |

The mean cost first had a window of 16 wakes. One node's mean then ranged from 5.6 to 9 ms between herds, so it now has 64.

## Results

Four machines of one CPU each ran a node with `--threads 2` and a TLS gateway, with the `reference` profile, 100 MB/s and no preload. That is two thirds of
the fleet's CPU time for a wake. Half of the tenants have over 150 tables, and each has at most 200 MB. A run has 18 or 20 herds of 30, 2 s apart, and each tenant sends a
second, different query after 0.6 to 0.9 s. The builds alternated on a host with a load average of 25 to 80. Every answer was correct. First queries omit the scans.

| Case | Build | First query: p90 of each run | p99 of each run | Moved | Second query: p50; p90 | Requests a tenant |
|---|---|---|---|---|---|---|
| One machine is stopped for 6 ms of every 10, and reports that as steal | Before | 439, 520, 450 | 1,281, 770, 1,007 | | 207; 399 | 43.1 |
| | After | 473, 402, 392 | 856, 652, 747 | 18% | 219; 393 | 44.0 |
| One machine gets 14 of the 30 (without the steal factor, and from 35 ms) | Before | 524, 465, 460 | 832, 646, 745 | | 205; 348 | 43.1 |
| | After | 419, 337, 381 | 625, 450, 569 | 16% | 216; 336 | 44.1 |
| Random placement on equal machines | Before | 366, 360, 390 | 525, 566, 1,006 | | 193; 291 | 43.6 |
| | After | 331, 376, 406 | 468, 581, 880 | 3% | 201; 306 | 43.5 |
| The same with 12 herds of 60, at a load average of 80 to 125 | Before | 937, 1,020, 903 | 1,509, 1,544, 1,550 | | 322; 782 | 49.6 |
| | After | 992, 834, 698 | 1,406, 1,235, 1,189 | 5% | 296; 673 | 49.8 |

In the first two cases the clients used the other three machines. The cost falls on the moved tenants: their second query is a wake, and took 292 and 274 ms at p50.
Equal machines gain nothing beyond the noise, and an overload of all is not amplified.

Two short [fault tests](fault-test.md) on four nodes had no violation. One had 51 faults, on a build that declined every read of a closed database, 67 in all.
The other had 73 faults, and an upgrade from 0.4.0 with a rollback. The simulator has one database, so it never declines.

## Left

- A preloaded or open database is never declined, since another node would need a round more.
- A slow entry node still delays what it forwards, by about 20 ms at over 40% of steal.
- A client that enters at the placement node is never declined.
