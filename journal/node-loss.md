# The loss of many nodes

## Problem

On 200 nodes, the first queries of 20 failed nodes' tenants took 301 to 544 ms at p99 for 15 s ([scale.md](scale.md#20-nodes-fail)).
The targets are 300 ms for a tenth of the nodes, and 400 ms for a third, whose tenants' writes should take 2 s.

A cold wake takes about 220 ms at p99, so the rest is the timeout of a request to a silent node. That is 50 to 120 ms, or 240 ms from a node under
load, and it can happen twice. Each node found each failure by itself. A node of that fleet sends a given peer a request every 20 s, and a probe
every 100 s, so nearly every request of those 15 s was the one that found out.

A local cluster of six nodes hides this, since every pair talks several times a second. `coldpage-bench node-loss` therefore runs 45 nodes
with the wakes and requests that each has in the large fleet. Discovery then takes about 3 s, which is still a fourth of the real time.

## Decision

| Option | Verdict |
|---|---|
| The member directory | It takes a revocation, a listing and a poll: several seconds. |
| More probes | Discovery within 0.5 s needs 400 probes a second from each of 200 nodes, all the time. |
| Send each cold read to two nodes | Doubles the bytes of every wake, for a rare event. |
| A broadcast by the first node that notices | When a zone fails, nearly every node is the first for some member, and each sends 200 requests at once. |
| Suspicions in the replies that nodes already send | At 9 requests a second for each node, they spread in about a second, and not at all on a quiet fleet. |
| Gossip, with a probe by each receiver | Chosen. It costs nothing without a failure, and at most 160 small requests a second for each node with one. |

Only the last was built. A report causes only a probe, so a node with a broken network cannot make others suspect healthy members.

## Two rules that a lost zone broke

Both follow from reading the code. Slow discovery had hidden them.

- With over a quarter of the members suspected, a node assumed a congestion. It then revoked no owner by probes, and lengthened the timeouts of writes by a
  second. A congestion differs from a lost zone in that its suspects reply again. So a recovered member still counts as before, and the limit for
  silent ones is two fifths.
- A revocation needs four of seven random probers, and suspected members are among them, so that a minority cannot revoke a majority. With a third gone,
  17% of the samples have fewer than four live members, and such a round waits 2 s for the others. The sample now has exactly their share.

## Results

The command is in [test-rig.md](../tools/README.md#node-failures). The runs had four CPUs of a machine with a load average of 30 to 80, the `reference` profile without TLS,
and cold nodes. They are too few for a firm p99: a run has about 80 first queries of the failed nodes' tenants in the first 15 s, and 21 with five
failed nodes, so its p99 is its slowest one. Times are in ms. The three changes were not measured alone.

| Failure | Their first queries in 15 s: p90; slowest | Afterwards: slowest | Their writes: p99 | Other tenants' first queries: p99 |
|---|---|---|---|---|
| 15 paused, before the change | 292; 498 | 262 | 1,461 | 293 |
| 15 paused, two runs | 209; 338 and 221; 448 | 176 and 201 | 1,370 and 1,426 | 265 and 292 |
| 15 killed | 205; 272 | 252 | 1,713 | 314 |
| 15 cut off from the store | 208; 866 | 239 | 1,331 | 283 |
| 5 paused | 158; 182 | 189 | 1,326 | 236 |

The two runs with 15 paused nodes together have a p99 of 375 ms. Before the change, first queries took about twice their usual time for 2 s. Now only
those of the first 0.3 s do. No answer was wrong. A write whose node failed between its commit and its reply got `COMMIT_OUTCOME_UNKNOWN`.

A node that loses only the store still misses the target. It accepts wakes until it notices, and each such node costs a request 240 ms or
more. The wakes of the first 0.3 s took 412 to 866 ms. A node that is cut off from its peers alone was not measured.

The preload of inherited tenants needed no change. With 2 of 6 preloaded nodes paused, 4,900 tenants and 25 MB/s for each node, it ran for the rest of the trace.
The other tenants' slowest wake took 154 ms, against 140 ms before the failure. The inherited tenants took up to 328 ms in the first 3 s, and then at most 156 ms.

Two runs failed at their start, because the members of the previous run on the same store had been killed with their leases. The benchmark now stops its
remaining nodes with SIGTERM. The paused runs of 15 nodes after the change can have had such members too.

## One wait for each read

A wake on a node without the store waited 250 ms for the report of its stall, and in a third of the cases as long again on the next member.

- A read from a node without load now runs on that node after one timeout. That wakes the database on a node which will not keep it, but
  only for the requests that discover a failure.
- Six unanswered requests count as a silence after 1.1 times the p90 latency, so the third heartbeat, at 170 ms, reports it. Other requests
  wait for a second report, which is about when they left before.

The two were measured together. With 60 wakes in the second after 6 of 18 nodes lost the store, the slowest of each run took 591 and 732 ms before,
and 711, 347 and 336 ms after. The 711 is unexplained. An entry node that counts as busy still waits twice.

These are single runs of the command above, on five CPUs of a busy machine. Each value is a p99 in ms, which in the first two columns is the slowest request.

| Failure | Their first queries in 15 s | Afterwards | Their writes | Other tenants' first queries |
|---|---|---|---|---|
| 15 cut off from the store | 318 | 202 | 1,309 | 317 |
| 15 paused | 254 | 183 | 1,366 | 225 |
| 15 killed | 257 | 212 | 1,422 | 238 |
| 5 paused | 193 | 208 | 1,408 | 235 |

Three runs with TLS on six CPUs of an idle machine missed the targets, with and without the change, and often before the failure (p99 249 to 705 ms).
After the cut, their tenants' slowest first query took 513 to 1,445 ms without the change, and 1,121 to 1,786 ms with it, beside four other scenarios instead of three.
After a pause it took 306 and 490 ms without, and 359 to 758 ms with it. The probable cause is CPU time: each node keeps 256 connections to the store and renews them in waves, at about 7 ms
for the two ends of a handshake. Two of the runs failed because a node's first listing of `pending-deletions/` timed out. The scenarios now get 13 CPUs, on which they have not run yet.

## Short stalls of the whole store

The earlier report has a cost. Four nodes had 6 wakes a second, and eight times the store delayed the requests of 250 ms by another 230 ms.
The nodes suspected each other 5 times, against never before, and loaded 89 databases for 81 wakes. The slowest wake took 388 ms, against 390 ms.
With 150 ms there was one suspicion, and none on `realistic` or `correlated`. With 200 reads and 15 writes a second of a tenant whose owner paused for
0.2, 0.35 and 2 s, no answer was stale, and no row was counted twice.

Letting such a read leave without a suspicion ended the false ones, but not the second loads. It was dropped: in 13 bursts of wakes while 3 of 9 nodes lost the store,
30 wakes took over 300 ms with it, and 16 without. Every wake above 450 ms began in the first 110 ms of the fault. Its first round probably succeeded, so that the stall began a round later, with fewer than six requests.

## A node's start

The lease read, the listing of members and the deletion log had the timeouts of a running node, 4 to 5 s, and a failure ended the process. A listing that always took 2.5 s
never succeeded, because its first attempt counts as stalled after 2 s. At the start, the two listings now have the default timeout of 30 s, and each of the three steps is repeated for that long.
The other requests already had that timeout, or only cause a warning.
