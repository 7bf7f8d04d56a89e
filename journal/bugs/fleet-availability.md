# Availability of a fleet under faults (open)

Found by the fault test and the scale runs, and listed by a model that reviewed the journal. None loses data.

| Symptom | State |
|---|---|
| A stall of the peer network revokes a healthy node (fault 23) | Reproduced with five nodes and a stall of 1.5 s: `test_peer_stall_revokes_healthy_node`, an expected failure. To its peers, that node looks paused. A longer timeout broke the bound for a pause, as [fault-test.md](../fault-test.md) records, and asking through the store first would add 2 s to the failover after every pause |
| Under overlapping faults, one write starves for up to 65 s (faults 11 and 17) | Not run again. It took 79 overlapping faults, and has no short test |
| Until finalization, one node of format 1 stops every new node | Unchanged. It is the promised behavior, which `test_node_converts_nothing_beside_format_1` asserts; [upgrades.md](../upgrades.md) has the alternatives. Finalization ends it |
| A working set above the disk cache takes a round trip for each miss | Slow, with no failed request reported. Unchanged |
| An unfinished preload; expired leases at a start of 800 nodes; failed writes on 32 nodes | Not run again, since they need a fleet. [scale.md](../scale.md) has the earlier changes and probable causes |

## Why the peer stall stays

[failures.md](../../docs/reference/failures.md) promises a median of 1.3 s until writes resume after a pause, and 1.2 to 1.8 s after a partition. A
node that loses only its peers is among those partitions. For its first 1.5 s, it sends and receives exactly what a node in a stall of 1.5 s
does, in the store too. So whatever resumes writes in the partition by then also acts in the stall. No code was changed; these are the alternatives:

| Instead of revoking after 450 ms | Effect |
|---|---|
| Probe until the stall would have ended | Every failover is over a second later, and a longer stall still revokes |
| Request a release through the lease, as two nodes do | The node keeps its other transactions. A paused one is revoked only after the request's timeout: the 3.5 s of two nodes |
| Revoke, and let a running holder take the revocation back | The contender needs a second conditional write before every takeover. In a partition, each of the node's databases then needs a release request, as above |
