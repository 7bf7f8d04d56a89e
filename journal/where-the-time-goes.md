# Where the time of a cold first query goes

**This file has no result at full size yet.** It has the question, the method, and a rehearsal of the method on 6 nodes.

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

## Rehearsal: no result at full size

Three emulated machines had two nodes each, with a 33rd of the fleet's load and bandwidth. Tenants had at most 80 MB, and the first run had a quarter of the
active ones. All processes shared 4 CPUs with other work, at a load average of 60 to 130. Each row is one run, and a p99 is mostly its slowest wake. So the rows compare
neither builds nor layouts. The new build was that of 347a23be, which has no speed change.

| Build; gateways | Case | Wakes | p50 | p90 | p99 | Limit p99 | Cause of the slowest 1% |
|---|---|---|---|---|---|---|---|
| New; shared cores | Steady | 68 | 168 | 235 | 279 | 241 | The store's delay |
| | Peak | 300 | 182 | 240 | 308 | 242 | The store's delay |
| | Herd | 43 | 319 | 458 | 484 | 255 | Slower machine: the rig's event loop |
| | Doubled herd | 83 | 382 | 483 | 642 | 320 | Slower machine: the rig's TLS or reader |
| | A zone paused | 25 | 156 | 216 | 254 | 221 | The store's delay |
| | A herd during that | 42 | 344 | 485 | 498 | 255 | Slower machine: the rig's event loop |
| 0.4.0; shared cores | Herd | 39 | 295 | 371 | 392 | 255 | Slower machine: the rig's TLS or reader |
| | Doubled herd | 82 | 487 | 725 | 1,075 | 320 | The same |
| | A zone killed | 30 | 144 | 211 | 225 | 231 | The store's delay |
| New; own cores | Herd | 39 | 309 | 376 | 442 | 255 | Slower machine: waits on the node |
| | Doubled herd | 82 | 534 | 770 | 1,226 | 320 | Slower machine: the rig's TLS or reader |
| 0.4.0; own cores | Herd | 39 | 285 | 321 | 327 | 255 | The store's delay |
| | Doubled herd | 82 | 430 | 515 | 612 | 320 | Slower machine: the node reads the reply late |
| New; all on one CPU | Herd | 40 | 833 | 981 | 996 | 255 | Slower machine: waits on the node |

It shows that the records work:

- The last row starves the machines on purpose, and the records say so. The store's delay fell to 21% of the time, against 88% in the paused zone's wakes. The rig's lateness rose to 31%,
  and 360 replies were over 50 ms late in the event loop, none at a shard. A test pauses a shard and the coordinator, and the request log names both.
- Of 5,802 requests, no answer was wrong. One write got `COMMIT_OUTCOME_UNKNOWN` at the kill, so 10 later answers were not compared. The checker found no violation in 36,321 operations.
- The sampler used about 2% of one CPU on a node machine. The cost of the logs was not measured by itself.

Not rehearsed: separate machines and clocks, a partition, steal, and templates over 80 MB.
