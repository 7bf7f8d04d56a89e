# The check of an entry node revokes a slow lease

**Found by:** a model that reviewed the [check](native-transaction-outlives-entry-node.md), as a lead. Another model reproduced it. It is open.

**Cause:** if a transaction's node cannot connect to the previous entry node, it adds a request to that node's lease. It revokes the lease unless the
request is removed within 2 s, which takes the entry node two store requests. The transactions of that node then end too.

Two nodes and the native `libsql` package, with three such checks in each run:

| Added latency of the store | Partition | Result |
|---|---|---|
| Both nodes, 0.4 or 0.9 s | One-way | No error |
| The entry node, 0.4 or 0.8 s | One-way | No error |
| The entry node, 1.2 s | One-way | `STREAM_EXPIRED` in 1 of 2 runs |
| The entry node, 1.5 s | One-way | `STREAM_EXPIRED` in 2 of 2 runs |
| The entry node, 1.2 or 1.5 s | None | No error |

**Not built:** a longer timeout, which would delay the error after every kill of an entry node; and a check without a revocation, which would still
end the checked transaction, and add a second kind of request to the lease protocol.

**Test:** `test_entry_node_check_revokes_slow_lease`, an expected failure. It passes without the native package's header.
