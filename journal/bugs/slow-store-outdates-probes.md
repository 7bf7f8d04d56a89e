# On a slow store, no failure of a node was confirmed

**Found by:** a model testing the cluster. With store requests of 0.6, 1.5 and 2 s, writes resumed 13, 25 and 34 s after a kill.

**Cause:** the probes of an owner overlap the read of its lease, and their result justifies a revocation for 400 ms. A slower read always
outlasted it. The write then waited for the check through the lease, which takes seven further reads.

**Fix:** a result that is outdated after the read is replaced by a new round. Raising the 400 ms would revoke a node that has returned meanwhile.
The rules of leases are unchanged, since the models let a contender revoke at any time.

**Result:** 5.0, 10.0 and 11.9 s at those latencies, in one run each. That is 2.5 s of revocation delay and about five store requests.

**Cost:** one more round of probes for each verification on a slow store.

**Unchanged:** a cluster of two has no third member to confirm a failure, so it still needs the seven reads. A running holder needs three
requests to remove the request from its lease, so a much shorter check would revoke it.

**Test:** `test_failover_on_slow_store`.
