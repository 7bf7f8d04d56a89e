# Placement by load

## Problem

Placement knew only a hash, and an owner released a misplaced database only after 5 s without a request.
A stress test of 0.3.0 showed three results of that. They are in the first column.

| Case, on the `reference` profile | 0.3.0 | Now |
|---|---|---|
| 3 nodes grow to 6 under 300 requests a second. The new nodes' share of the commits after 45 s | 0% | 37%, and they are the placement of 37% of the tenants |
| Four CPU-bound tenants with one placement node, on four nodes with one CPU each: reads a second after 40 s | 62, against 263 on four nodes | 304, against 279 |
| One such tenant, 16 clients, the first 10 s | 69 | 126 |
| A node runs for 20 ms of every 220 ms. Its tenants' cached reads and writes at p50, after 30 s | 118 and 380 ms | 1 and 95 ms |

The second column is from four CPUs of a machine with a load average of 40 to 90. No request failed in the first and the last case.
The rows isolate the mechanisms: the first uses only the return to the placement node, the third only offloaded reads, and the last only slowness.

## Decisions

[placement.md](../src/cluster/README.md) has the rules. The rejected options were not built.

| Question | Options | Choice |
|---|---|---|
| Where a database's location is recorded | Weights in the hash; a table in the store; the manifest's owner | The owner, which routing already follows. Weights must agree on all nodes, move idle tenants away from their preload files, and cannot separate two hot tenants. |
| How ownership moves | One write that names the successor; the successor requests a release; the owner releases, and then tells the successor | The last. The first saves two round trips, but gives an epoch two writers, which the resolution of a 412 excludes. In the second, a late request can end a transaction, or revoke a slow owner. |
| Open transactions | The rule of a requested release, which ends an idle one after 2 s; wait for an idle instant; pause new ones | Pause, and give up after 1 s. A busy tenant has no idle instant, and balance is not worth an error. The pause starts only once the database has no idle stream that cannot move, or a temporary table would delay all writers at each attempt. |
| Who finds a node slow | Each peer, from its latencies; the node itself | The node. It must hand its databases over anyway, and all members then agree. Its timers show pauses, and the fastest of its probes shows its network. |
| `/health` of a slow node | Fails; passes | Passes. A load balancer may end the connections of a failed node, with their transactions. |
| The measure of load | CPU time; the share of busy admission slots | The larger. CPU time omits what a neighbor takes, and slots omit transfers and compactions. |
| Freshness of an offloaded read | The owner sends the version that its lease permits; a validated read | Validated. The former would save a store request, but is a new rule of lease reads. So only a read that would wait for 100 ms is offloaded. |

The Spin models are unchanged. `lease.pml` lets a holder release at any time, and `commit.pml` lets any writer take over an unowned
database. The reservation and the pause only decide who wins, and when.

## Oscillation

A handover for overload must lower the higher of the two utilizations by 0.15, and leave the successor at or below 0.7. A database returns if that
gains as much, or leaves its placement node at or below 0.5. Handovers for overload start at 0.8. The successor repeats the check, and counts the
databases that it has just accepted, since many overloaded nodes see the same idle one.

A saturated node understates its tenants' demand. Four tenants that could each fill a CPU measure 0.25, so the successor is saturated
after the move. That is still the best placement, and the database then stays, since no other node would do better.

`placement_policy_test.cc` runs the planners of up to 8 nodes on 200 random fleets with Zipf demand. Each settles within ten minutes, and no
database moves more than three times.

## A delay that all nodes share

The median was first taken over all reports of the last minute. A quiet node gets two reports a second, so in a large cluster most of them precede
a delay that began 5 s ago. When all nodes were paused for 150 ms of every 200 ms, none of 5 became slow, but 32 of 32 did. The limit of a quarter
did not help, since it uses the same reports. Now only the seven newest reports count, and none of the 32 becomes slow. A maximum age was
rejected, because timeouts can delay a node's probes, and it would then have no report at all.

## A read node that cannot fetch

The owner first accepted every reply with status 200, and waited while heartbeats arrived. With faults of one peer's object reads, a read that the
owner had cached got that peer's `CORRUPT_OBJECT` as a statement error, or no reply within 60 s. The read node now turns such an error into an HTTP
error, and stops a read that has made no step for 1 s. The slowest read then took 1.3 s, and none failed. A timeout of the whole read at the owner was
rejected, since it would repeat long reads that make progress.

## Repeated keys

Only a resent copy asked other members for its reply. A client that repeated its key across a handover got `PARTIALLY_SAVED` instead of its rows,
4 to 6 times in each run with two handovers of such databases. It now asks too, once its token has been checked.

## Routing cycles

Members learn at different times that a node is slow. If the slow node passed a peer's request to the next rank, that member could return it.
So a slow node skips itself only for its own clients, and every later hop still improves the rank.

## Left

- Writes of one database stay on one node, and so do its cheap reads, whose forwarding costs as much as their execution.
- An entry node does not remember an owner that is not the placement node, so such a database costs a second hop.
- A slow disk, a slow path to the store, and memory pressure are not part of the load.
- Zones do not affect the choice of a successor.
