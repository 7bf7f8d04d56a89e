# A shared fault failed `/health` on all nodes

Found by a model testing [the previous fix](health-misjudges-shared-fault.md), which caused both bugs:
`scale_down_fails_all_health_checks` and `idle_old_node_removes_all_new_nodes`.

**Symptom.** Half of the nodes stopped before or during an outage of the store. All others then failed `/health`, and
HAProxy refused reads that they could answer. During an upgrade, one idle node of 0.4.0 did the same to all new nodes.

**Cause.** A fault counted as shared only if a majority of the members replied, and no member can be removed during an
outage. And a probe made idle new nodes renew and lose their leases, while the old node ignored it and seemed to work.

**Fix.** The rule of the majority is removed. Omitting the members that announced their leave would not cover a kill, or
a machine that an autoscaler deletes. Its survivors see the same as an isolated minority: no store, and silent members. No
rule can separate the two, and removing the whole fleet is the worse error.

A peer that has renewed its lease within the probe's age now says so. While a node can read its lease but not write it,
only that reply proves that a peer does better. If its reads fail too, every serving peer counts, as before.

**Cost.** An isolated group passes `/health` again, as in 0.4.0. A node that alone cannot write passes while all peers that
it probes run 0.4.0.

**Open.** A node that reaches no other member fails `/health`, also if it is the last survivor, as in 0.4.0. The manual
promises that an isolated node fails, and the two see the same. When writes return, a node fails for up to 1.5 s, from the
first peer's renewal until its own. That peer passes meanwhile.

**Tests.** `test_scale_down_in_outage_fails_no_health_check` and `test_idle_old_node_fails_no_health_check` in
`tests/regressions/nodes/test_monitoring_signals.py`, and `StoreFaultMonitorTest`.
