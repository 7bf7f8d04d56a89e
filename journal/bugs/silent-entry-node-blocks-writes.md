# The queued transactions of a paused entry node blocked a healthy owner

**Found by:** a model testing the cluster. A node that only forwarded was paused with twelve `BEGIN IMMEDIATE` waiting on the owner. The database
accepted no write for 21 s.

**Cause:** the owner noticed a lost sender only by a closed socket. Each request got the writer lock, and kept it for the idle timeout of 2 s.
Deferred transactions likewise kept their permits in the transaction queue.

**Fix:** a request that can leave a lock held names its entry node in `Coldpage-Entry-Node`. Before the owner keeps its transaction, it checks
whether that node has failed: the request is older than 450 ms, the node is suspected, and a round of probes confirms that as for a revocation.
In a cluster of two, the direct probe suffices. The owner then rolls a write transaction back, and releases the permit of any other.

| Rejected | Why |
|---|---|
| Treat every request of such a node as disconnected | A node that resumes would deliver `CANCELLED` for statements that hold nothing |
| Watch the sender of the last hop | A paused relay would end a transaction whose entry node has sent another copy |
| The owner's suspicion alone | It also suspects a node behind one failed link, whose replies are relayed |

**Result:** the first write succeeded 4.0 s after the pause. Most of that is the suspicion, and the transactions that get the lock before it.

**Cost:** if a node can send but accepts no connection, its transactions get `STREAM_EXPIRED` after a request of over 450 ms. Requests from a node of
0.4.0 lack the field, and behave as before.

**Tests:** `test_paused_entry_node_blocks_no_write` and `test_paused_entry_node_delays_no_deferred_transaction`.
