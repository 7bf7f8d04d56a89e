# `/health` removed nodes in a shared fault, and kept an isolated minority

Found by models testing the cluster: `core/shared_write_outage_fails_health`, and the known issue of isolated nodes.

The rule of the majority below was [removed again](health-fails-on-all-nodes.md), with its random probes. So an isolated
minority passes `/health`, and the case `[two]` of its test is an expected failure.

**Symptom.** While the store refused all writes, each node that had tried one failed `/health`, so one idle node got
all reads. Two of five nodes that had lost the store and the other three kept passing.

**Cause.** A node without a lease passed unless a probed peer had a working one. An idle peer only reads its lease, so
it seemed to work. And one reply of a peer with the same fault proved that all nodes shared it.

**Fix.**

- A probe states how long its sender's renewal has failed. The peer counts as working only if it has written its own
  lease within that time, and otherwise starts a renewal. Starting the renewal without that condition would leave the
  peer "working" for up to 2.75 s, which is longer than the 1.75 s that the sender has left.
- A fault counts as shared only while a majority of the probed members replies, including the node itself. The usual seven
  probes prefer active members, which in a minority are its own. So each round adds seven random ones, and the node keeps
  each member's last result until the fault ends. One round's sample would be wrong too often: 4 or more of 7 fall into
  an isolated third with a probability of 17%.

An isolated majority still passes. It sees the same as the survivors of crashes in an outage of the store, and failing
there would remove the whole fleet. Half of the members is no majority, as in a cluster of two before.

**Open.** When the store accepts writes again, a node fails `/health` from the first peer's renewal until its own. In
one run with 12 nodes, none failed during the outage, and 5 did for up to about 0.6 s after it.

The random probes have no permanent test. A case with 9 isolated nodes of 20 passed twice. It failed in a third run,
with 16 test workers on 3 CPUs, in which the tests' TCP proxy exceeded the descriptor limit of `select`. It was removed
without a proof that the proxy was the only cause.

**Cost.** While a node's renewal fails, each peer that it probes writes its lease every 10 s. In a shared outage of
writes, idle nodes lose their leases too, and their reads need a manifest request. A node without a lease sends up to 14
probes a round instead of 7. An idle peer of 0.4.0 ignores the field, and still counts as working. No rule of leases has
changed, since a renewal was already allowed at any time.

**Tests.** `test_shared_write_outage_fails_no_health_check` and `test_node_that_alone_cannot_write_fails_health_check` in
`tests/regressions/nodes/test_monitoring_signals.py`, `test_isolated_minority_fails_health_check` in
`test_misdetected_node_faults.py`, and `StoreFaultMonitorTest`.
