# Each copy of a request had its own timeouts

**Found by:** a model testing the cluster. A forwarded write waited for a busy writer lock, and its owner paused for 0.35 s. It got
`COMMIT_OUTCOME_UNKNOWN` after 75 s, instead of `SQLITE_BUSY` after 30 s. The fault test's write of 65 s may have had the same cause.

**Cause:** the resent copy waited for the first, then for the transaction queue and the writer lock, and then for the lock again in order to save its
empty record.

**Fix:** each copy carries the time since the request reached its entry node, in `Coldpage-Elapsed-Time`. The query timeout, the wait for an outage,
and one deadline for the transaction queue and the writer lock count from that arrival. A copy that starts late still gets 5 s. The time in the
request id was not used: requests that only lock have no id, a renewal changes it, and it depends on two clocks.

A deadline alone would only have made the unknown outcome earlier. So the empty record no longer waits for another transaction. It changes no page,
and shares that transaction's writer lock while it is queued. The lock of an import, a restore or a release is not shared, since they drain or replace the
queue. `request.pml` has no writer lock, so it already allows this order. A failed write with a key also no longer ends another client's idle transaction.

**Result:** `SQLITE_BUSY` after 30.1 s.

**Not built:** a limit on resends at the deadline. The entry node cannot tell a copy that waits from one that runs, so a write of two minutes would
get an unknown outcome at its second false suspicion, where it now succeeds. A chain of failing owners can therefore still add a takeover and a
commit timeout each, until the query timeout. No deadline shortens the wait for a commit, whose outcome would only become unknown.

**Cost:** a late copy gets `SQLITE_BUSY` sooner, and a statement that restarts on another node has only the rest of `--query-timeout`. A copy from or to a node
of 0.4.0 starts its own deadline.

**Tests:** `test_resent_write_keeps_its_deadline`, `test_query_timeout_includes_earlier_hops`, and two cases of `RequestRecordsTest`.
