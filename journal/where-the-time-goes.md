# Where the time of a cold first query goes

## The question for 200 nodes

Release 0.4.0 about halved the herd's p99 on one machine. On 200 nodes, the [third series](scale.md) took 485, 902 and 511 ms, against 448, 492
and 483 for 0.3.0, and a lost zone's tenants took 345 to 573. The calculated limit of a herd is about 245 ms. That series counted late replies,
but recorded neither their cause nor anybody's CPU time.

Two slow machines in a hundred set a fleet's p99, so one machine cannot answer this: **why are the last 1% of the wakes last?**

| Candidate | The records would show |
|---|---|
| A machine lacks CPU time, and duplicates amplify that. This is an inference from one machine | `slower machine` on a few hosts, with long run queues. `--max-copies=1` shortens the tail |
| The rig is slow, and not the product | `rig's lateness`, which disappears when gateways have their own cores |
| A shard or the coordinator stalls | `rig's lateness (shard)` on many hosts at once, or old counts |
| The hypervisor or the network stalls | Steal, or `client and forwarding` without a run queue |
| Hydration fills the link after a zone's loss | `waiting: shared link`, and bytes that need most of the window |
| The request budget withholds duplicates on wide schemas | `store's delay, without a duplicate` |

A gain from the gateways' own cores corrects the measurement. It is no gain of the product, so both layouts are to be reported.

## Method

[tools/scale](../tools/scale/README.md) has the steps, the cases and the meaning of each table. Runs alternate with 0.4.0, three times each. Each has
new nodes, caches and tenants, and half of the tenants have over 150 tables. Every answer is checked, and the fault test's clients check the promises during faults.

**The limit** is a simulation of the run's own arrivals. A wake is two rounds of three requests, each with three copies, and 400 kB in all. A copy starts after
40 to 150 ms, and bodies share 5,000 MB/s. Nothing else costs time. The size is fixed, so that a build which reads more does not raise its own limit.
It is a practical limit and no lower bound: more copies, fewer bytes or a wake of one round can beat it.

**A wake's time** is divided along its critical path. The node's slow-query record gives the rounds. The gateway, which has the node's clock, logs each copy.
A round is attributed to the reply that ended it.

| Option for the times of each copy | Verdict |
|---|---|
| Timestamps from the HTTP client, through the store and the scheduler | Not built. It changes four layers of the hot path, and 0.4.0 would lack it |
| A request log in the gateway | Chosen. It works with any build, and also has the rig's own waits |
| The fetches in the slow-query record | Added, at the level `debug` only. The gateway cannot see when a fetch was submitted, which the connection wait needs. No other figure uses them, so both builds are divided alike |

A wrong guess: the first analysis matched a round only with requests that were sent during it, which left 7% of a steady wake's time unexplained. That was
blamed on the log's timestamps. In fact those queries had used the download of their whole database, which starts during round 1. Now at most 0.4% stays unmatched.

What the records cannot separate:

- Disk time is known for a machine, as iowait, and not for a wake.
- A gateway that is late in reading a request looks like a node that is late in sending it. Their run queues tell them apart.
- CPU counters have a resolution of 100 ms, so a short wake gets its share of up to three samples.

A rehearsal on three emulated machines showed that the records work. With all processes on one CPU, the store's delay fell from 88% of a wake to 21%,
and the tail was attributed to `slower machine`. The sampler uses 0.6% of a node machine. The cost of the logs was not measured by itself.

**The fleet** had 100 virtual machines with 3 AMD EPYC cores, two nodes and a gateway each, and three load machines. Its network is tunnelled through the same cores,
and the machines' speeds differ twofold. Tenants have 5 MB to 2 GB. This is less than the full size in two ways: the store held only the tenants that the runs
woke, not 6 million, and none had 10 GB. Preload was stopped, so every wake is cold.

## The first table: 46126760, before any change for speed

One run with 40,000 active tenants and 15 shards. Times are in ms at the client. Herds omit their scans.

| Case | Wakes | p50 | p90 | p99 | Last | Limit p50; p99 | p99 / limit |
|---|---|---|---|---|---|---|---|
| Steady | 2,250 | 182 | 239 | 286 | 371 | 173; 244 | 1.17 |
| Peak | 10,000 | 196 | 249 | 300 | 476 | 173; 244 | 1.23 |
| Herd | 1,388 | 256 | 350 | 510 | 642 | 190; 246 | 2.07 |
| A zone paused: its tenants | 351 | 206 | 260 | 430 | 472 | 174; 243 | 1.77 |
| A zone paused: the others | 727 | 208 | 259 | 357 | 592 | 174; 243 | 1.47 |
| A herd 1 s after that fault | 1,376 | 377 | 622 | 872 | 1,010 | 190; 246 | 3.54 |

| Phase | Steady wake: p50; p99 | Herd's wake: p50; p99 | Herd: ended on half of the machines | On 90% | On the last |
|---|---|---|---|---|---|
| Client and forwarding | 4.8; 16 | 19; 42 | 33 | 45 | 72 |
| Round 1 | 95; 142 | 115; 288 | 201 | 296 | 417 |
| Planning | 0.8; 10 | 1.9; 65 | 206 | 299 | 436 |
| Round 2 | 78; 156 | 109; 280 | 316 | 468 | 637 |
| After the last round | 0.6; 9 | 0.9; 16 | 317 | 472 | 642 |

| % of the critical path, up to p90 | Steady | Peak | Herd | Zone paused | Herd in that |
|---|---|---|---|---|---|
| Computing | 1.4 | 1.4 | 1.9 | 1.4 | 1.7 |
| Sending | 8.3 | 5.9 | 3.6 | 2.9 | 1.2 |
| Waiting for the store's delay | 85 | 87 | 73 | 89 | 47 |
| Waiting on the node's machine: to send, to receive, for a CPU | 2.0 | 1.9 | 5.7 | 2.5 | 18 |
| Waiting for a late rig | 0.5 | 0.7 | 7.7 | 1.2 | 25 |
| Client and forwarding | 3.3 | 3.3 | 8.2 | 3.0 | 6.4 |
| **% of the node machines' CPUs:** computing; sending; disk | 20; 1.9; 0.1 | 24; 2.3; 0.1 | 57; 3.2; 0.1 | 25; 2.2; 0.1 | 49; 2.7; 0 |
| Of that, the nodes; the gateway | 11; 6 | 12; 9 | 28; 23 | 12; 8 | 24; 18 |
| Steal: mean; highest | 2.8; 27 | 3.7; 25 | 3.8; 25 | 3.3; 27 | 3.1; 33 |
| **% of the store's link** | 93 | 93 | 35 | 66 | 23 |

The last two columns average over the paused machines too. The busiest live ones computed for 52% and 89% of the time.

| Why the slowest 1% were last | Steady | Peak | Herd | Zone paused | Herd in that |
|---|---|---|---|---|---|
| A slower machine | 0 | 49 | 8 | 9 | 13 |
| Waiting: the store's delay; of those, without a duplicate | 17; 5 | 36; 12 | 0 | 0 | 0 |
| Waiting: a late shard | 0 | 0 | 6 | 0 | 1 |
| Waiting: the client or forwarding | 0 | 1 | 0 | 0 | 0 |
| More work: rounds; bytes or CPU time | 5; 1 | 9; 5 | 0 | 0 | 0 |
| The fault | | | | 2 | 0 |

Of 487,797 requests, no answer was wrong. 33 writes got `COMMIT_OUTCOME_UNKNOWN` at the two pauses, so 681 later answers were not compared. The checker found no
violation in 35,666 operations.

Herds on new fleets without active tenants, one run a row:

| Build and setting | Wakes | p50 | p99 | Limit p99 | The slowest 1% |
|---|---|---|---|---|---|
| 46126760 | 1,500 | 264 | 804 | 246 | Five machines with 38 to 66% steal |
| 0.4.0 | 1,500 | 262 | 575 | 246 | Machines with steal, or with slow cores |
| `--max-copies=1`; `=2` | 1,500 | 314; 271 | 558; 665 | 246 | A late shard |
| 46126760 | 3,000 | 470 | 1,154 | 321 | A late shard |
| | 6,000 | 653 | 1,510 | 541 | A late shard |
| | 12,000 | 1,186 | 2,112 | 1,014 | More bytes. No wake was refused |
| Other machines with 5 cores; gateways on two of their own: 46126760 twice; 0.4.0 | 1,500 | 400, 401; 411 | 2,006, 1,771; 1,399 | 246 | Mostly a late shard |
| The same machines; nodes and gateways on three cores | 1,500 | 428 | 1,385 | 246 | A late shard |

Two further runs were lost, because the script that started them had fixed start times that were too early.

### What it showed

- **The inference was half right.** Starved machines do set a herd's p99, but the hypervisor starves them, and duplicates do not: one copy costs 50 ms at p50 and leaves the tail.
  The five worst machines had 0.7 to 1.1 cores of steal in the 10 s *before* the herd, and most others under 0.2. So a node can know that it is slow. Without the 26 machines
  above 0.1 cores, that run's p99 is 395 ms.
- **Healthy machines are near their CPU limit too.** A herd's wake costs a node about 21 ms and its gateway 18 ms, and a machine gets 15 on average.
- **The link is full in steady traffic**, not only after a zone's loss. The active tenants' hydration takes it, and a fetch had only two copies at the median.
- **One class had three or four rounds** in a tenth of its wakes: a join of five tables in the wide schema's smallest tenant.
- **Most of a herd's "client and forwarding" is the rig.** 500 simultaneous `GET /health` on new connections from one load machine take 35 to 61 ms at p50, in a Python client.
  The few wakes that entered at their own node had 23 to 26 ms, against 29 for the others.
- **15 shards do not carry a herd when one is starved.** One had 66 to 79% of its CPU time stolen. Its backlog holds the 96 workers of each gateway, which delays all keys.
  So the runs with the gateways on their own cores measured only that shard.

## The changes

Each has its own gain in its entry, measured on one machine. On the fleet they were timed only together.

| Finding | Change |
|---|---|
| Steal is predictable, and machines get uneven numbers of wakes | [A node declines a wake](declined-wakes.md) that its entry node would finish sooner |
| Duplicates on a machine without CPU time | [Fewer requests there](starved-machines.md) |
| A wake's CPU time, and handshakes during a herd | [A heap reserve, and postponed handshakes](herd-cpu.md) |
| Hydration fills the link | [A congestion window](hydration-window.md) |
| Late rounds without duplicates | [A larger budget, and up to six copies](wide-schema-copies.md) |
| Third rounds, and wide first rounds | [Three fixes of the planner](feed-join-parts.md) |

## The second table: 8d3afe7d, alternating with 0.4.0

New machines of the same size ran six fleets, 0.4.0 first. Both runs of a pair had the same trace, and 40,000 active tenants. **The rig differs from the first table:** it had 24 shards
instead of 15. Those and the coordinator were the 25 of 31 machines with the least steal in a test of 20 s. No node or load machine was selected. So compare the builds here, and not the two tables.

The hosts grew busier throughout. The node machines' mean steal at the peak was 7, 12 and 18% in the runs of 0.4.0, and 10, 15 and 18% in those of 8d3afe7d. In the first table it was 4%.

| Case | Target | 8d3afe7d: p50 | p90 | p99 | 0.4.0: p50 | p90 | p99 | Worst p99 / limit |
|---|---|---|---|---|---|---|---|---|
| Steady | 300 | 178, 185, 189 | 226, 241, 244 | 268, **328, 335** | 190, 201, 218 | 252, 269, 294 | 386, 482, 531 | 1.4 |
| Its wide tenants | 250 | | | **268, 333, 344** | | | 373, 438, 514 | |
| Its slowest class of 15 | 300 | | | **318, 511, 456** | | | 449, 803, 1,171 | |
| Peak | 300 | 179, 188, 191 | 230, 245, 247 | 291, **332, 323** | 205, 221, 231 | 260, 289, 314 | 371, 546, 614 | 1.4 |
| Its slowest class | 300 | | | **345, 383, 376** | | | 454, 748, 766 | |
| Herd | 300 | 244, 260, 257 | 332, 345, 322 | **543, 488, 425** | 269, 360, 368 | 488, 689, 664 | 1,206, 1,317, 1,231 | **2.2** |
| A zone paused: its tenants | 400 | 190, 197, 204 | 264, 262, 276 | **493, 485, 456** | 217, 238, 246 | 317, 393, 381 | 886, 915, 787 | 2.0 |
| The others | 300 | 189, 196, 205 | 249, 265, 291 | **331, 500, 530** | 214, 241, 243 | 285, 442, 395 | 580, 1,356, 849 | 2.2 |
| Its tenants' successful writes | 2,000 | | | 1,609, 1,691, 1,796 | | | 1,525, 4,229, 2,095 | |
| A herd 1 s after that fault | | 300 | 449 | 607 | 370 | 726 | 1,054 | 2.5 |
| Later reads | | 11, 18, 20 | 140, 163, 169 | 320, 397, 426 | 10, 17, 23 | 148, 187, 197 | 344, 801, 639 | |

The p99 of first queries is lower in every pair, by a factor of 1.3 to 2.9. **Only the writes meet their target in all runs.** No wake of 8d3afe7d in these runs took a third round, scans aside; 0.4.0 had 27 to 41 a run.

Of 2,430,804 requests, no answer was wrong and no read failed. 49 writes of 8d3afe7d and 48 of 0.4.0 got `COMMIT_OUTCOME_UNKNOWN`, so 1,613 later answers were not compared. The checker found no violation in 94,653
operations. Beyond the paused nodes, 1, 2 and 0 leases expired under 8d3afe7d, and 0, 3 and 1 under 0.4.0. The only fault was a pause.

Each of those seven nodes ran on a machine with 31 to 63% steal in the 3 s before its lease ended. For the three machines whose peers' logs were
read, over ten peers had suspected the node. So the failure detector worked as designed on starved machines.

The details are of the first run of 8d3afe7d, which had the least steal:

| Phase | Steady wake: p50; p99 | Herd's wake: p50; p99 | Herd: ended on half of the machines | On 90% | On the last |
|---|---|---|---|---|---|
| Client and forwarding | 6.7; 33 | 17; 127 | 51 | 132 | 746 |
| Round 1 | 92; 139 | 106; 238 | 217 | 303 | 890 |
| Planning | 1.0; 11 | 1.6; 40 | 219 | 313 | 891 |
| Round 2 | 71; 151 | 104; 294 | 330 | 510 | 1,118 |
| After the last round | 0.7; 8 | 1.0; 23 | 332 | 511 | 1,119 |

| % of the critical path, up to p90 | Steady | Peak | Herd | Zone paused | Herd in that |
|---|---|---|---|---|---|
| Computing | 1.7 | 1.8 | 2.3 | 1.9 | 2.2 |
| Sending | 2.5 | 3.1 | 2.0 | 2.5 | 1.8 |
| Waiting for the store's delay | 89 | 87 | 77 | 86 | 62 |
| Waiting on the node's machine | 2.0 | 2.4 | 5.7 | 3.6 | 19 |
| Waiting for a late rig | 0.3 | 0.4 | 3.9 | 0.8 | 6.7 |
| Client and forwarding | 5.0 | 5.2 | 9.2 | 4.8 | 9.0 |
| **% of the node machines' CPUs:** computing; sending; disk | 19; 2.2; 0.2 | 23; 2.5; 0.1 | 47; 3.0; 0.1 | 23; 2.4; 0.1 | 40; 2.8; 0 |
| Of that, the nodes; the gateway | 10; 6 | 12; 8 | 24; 17 | 11; 7 | 20; 13 |
| Steal: mean; highest | 6.6; 43 | 9.7; 62 | 11; 67 | 9.8; 61 | 9.8; 71 |
| **% of the store's link** | 83 | 85 | 24 | 72 | 31 |

| Why the slowest 1% were last | Steady | Peak | Herd | Zone paused | Herd in that |
|---|---|---|---|---|---|
| A slower machine | 5 | 37 | 10 | 6 | 6 |
| Waiting: the store's delay; of those, without a duplicate | 16; 4 | 33; 7 | 0 | 1; 0 | 0 |
| Waiting: a late shard | 1 | 5 | 2 | 1 | 0 |
| Waiting: the client, forwarding or the node | 1 | 24 | 2 | 1 | 5 |
| More work | 0 | 1 | 0 | 0 | 0 |
| The fault | | | | 2 | 3 |

About 2 to 6% of the steady wakes, 5 to 12% at the peak and 22 to 25% of a herd ran on another machine than their placement node's. The next request of such a tenant is a wake again.

### Larger herds

One run of 8d3afe7d, without active tenants. Nothing broke: no wake was refused and no answer was wrong. From 6,000 wakes on, the limit is the link.

| Wakes | p50 | p99 | Limit p99 | Requests for a wake | Slowest scan; in the first table |
|---|---|---|---|---|---|
| 3,000 | 424 | 786 | 321 | 26 | 2.9 s; 2.4 s |
| 6,000 | 648 | 1,212 | 541 | 17 | 5.3 s; 3.4 s |
| 12,000 | 1,098 | 1,878 | 1,014 | 11 | 7.9 s; 4.0 s |

The slowest scans first looked like a regression. The nodes' logs show other tenants and machines instead:

| Scans in the herd of 12,000 | Count | Median; slowest s | Median; highest CPU s | Median; most rounds |
|---|---|---|---|---|
| 57 MB, first table | 8 | 3.0; 3.3 | 0.47; 0.59 | 8; 10 |
| 57 MB, second | 11 | 2.8; 3.1 | 0.45; 0.59 | 9; 10 |
| 174 MB, first | 1 | 3.9 | 1.2 | 18 |
| 174 MB, second | 8 | 4.9; 7.8 | 1.6; 4.7 | 20; 57 |

The first run had only one large scan. The scan with 57 rounds needed three times the usual CPU time for the same bytes, which is what a machine with
high steal reports. Its rounds are overlapping windows of read-ahead, whose count grows with the scan's duration. One scan in the first run cannot exclude a smaller regression.

### Gateways on their own cores

100 other machines had 5 cores: three for the nodes, and two for the gateway. The store and the load machines were the same. Each run was one herd on a new fleet without active tenants, 0.4.0 first.
All 9,000 answers were correct. This is a better rig, and no gain of the product.

| Herd | 8d3afe7d | 0.4.0 |
|---|---|---|
| At the client: p50 | 282, 273, 299 | 326, 313, 376 |
| At the client: p99 | **401, 408, 484** | 897, 812, 1,074 |
| On the serving node: p50 | 209, 208, 210 | 242, 238, 271 |
| On the serving node: p99 | 288, 289, 313 | 815, 686, 976 |
| Client and forwarding: p50 | 72, 58, 74 | 71, 59, 87 |
| Node machines' mean steal, % | 14, 12, 18 | 14, 14, 16 |

The median at the client is worse than on shared cores, because client and forwarding took three to four times as long, for both builds. A load machine had 24 to 40% steal by then, and without active tenants the
clients have few open connections. Those two causes were not separated. Wakes that moved had the same median there as the others. That phase set 31 of the 42 slowest wakes of 8d3afe7d.

## What stands in the way

1. **Machines whose CPU time is stolen.** 27 to 58 of the 100 had under 5% steal. Wakes that both entered and ran on those had a p99 of 251, 262 and 251 ms when steady, and 256, 257 and 257 at the peak,
   where the limit is 243. That is a selection afterwards, and no result. A wake can leave a slow placement node, but not a slow entry node, nor once it has started.
2. **A herd needs more CPU time than the slack allows**, on those machines too: their p99 is 556, 472 and 389 ms, as they also take the declined wakes. About 15 wakes of 40 ms, half of it the
   gateway's, are 200 ms on three cores, and the slack is 54 ms. The [node's profile is flat](herd-cpu.md), except for SQLite's parse of a wide schema. Fewer distinct requests need a format change.
3. **The clients' own time in a herd**, 17 to 74 ms at p50 with forwarding, takes a third to all of that slack. The limit does not count it. With the gateways on their own cores it is the main cause: the nodes'
   own p99 is then 288 to 313 ms. The next series needs more load machines.
4. **Late shards.** All copies of a key are late together, so no duplicate helps.
