# Two short pauses of one owner failed a forwarded write

**Found by:** a model testing faults. A write waited for the writer lock while its owner paused twice for 0.9 s. It got `COMMIT_OUTCOME_UNKNOWN`, and was
then saved. It is a regression of [counting timeouts as kills](varied-requests-crash-nodes.md).

**Cause:** the router counted timeouts, not nodes, and kept one after its node had replied again.

**Fix:** a timeout counts once for each node. That of a relayed copy counts for the owner. Before the router gives up, it omits the nodes that are no longer
suspected, or that another member reaches. A closed connection still always counts, since its node can have restarted.

Counting no timeout was rejected: a write that kills nodes slowly would again end more than two.

**Cost:** up to two rounds of probes before that error, or before the next copy.

**Remaining:** a request fails if two nodes pause while they run it, and both are still silent.

**Test:** `test_repeated_pauses_fail_no_write`.
