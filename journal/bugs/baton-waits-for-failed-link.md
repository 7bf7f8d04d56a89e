# Each statement of a transaction waited for a failed link

**Found by:** a model testing the cluster. With one link down among three nodes, each request with a baton took 2.3 s. Beside another writer, every
transaction through that node got `STREAM_EXPIRED`.

**Cause:** the route of a baton ignored suspicions. It always tried the direct link for 2 s, which is also the idle timeout of a contended transaction.

**Fix:** if the stream's node is suspected, the round of probes that verifies an owner selects the hop. Its result serves for 400 ms. Without a relay,
the request is sent directly with the long timeout, so a short pause or a drain still ends no stream.

The routes that writes record were not enough: an entry node that sends its writes to another member never verifies the owner, and learns no route.

**Protocol:** a relay gets `Coldpage-Owner` with the stream's node. A node of 0.4.0 relays a baton only in a resent copy, and otherwise replies with
a fixed error without running anything. The sender then resends, which costs a manifest write for each statement, as before. Marking every relayed
copy as resent would have cost that in all fleets.

**Cost:** up to 2.5 rounds of probes a second for a suspected node whose streams are in use, and up to 530 ms before a request to a paused node.

**Remaining:** a request that is sent before the suspicion still waits 2 s, so the transactions that are open when a link fails can expire.

**Tests:** `test_transaction_avoids_failed_link` and `test_transaction_passes_relay_of_0_4_0`.

## A deferred transaction began on the wrong node

The model that fixed this found the same mistake in a deferred transaction. If the entry node was next in rank, it ran the first read itself, and the
first write got `SQLITE_BUSY`. Before that read it already probed the owner for 240 ms, to see whether it drains, but only directly, and it ignored a
success. It now uses the round of probes and records its route, so the transaction begins on the owner. That covers a stall of the owner within
those 240 ms too.

A longer stall stays open (`test_read_beside_suspected_owner_refuses_write`). The read must succeed within 1 s of a pause, and nothing tells whether
its transaction will write. Waiting for the owner's revocation takes 1.3 s, or 3.5 s with two nodes.

**Cost:** a round of probes instead of one probe. **Test:** `test_deferred_transaction_begins_on_owner_behind_failed_link`.
