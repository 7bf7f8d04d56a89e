# A draining entry node counted as failed once its port had closed

**Found by:** a model testing faults. A forwarded `BEGIN IMMEDIATE` ended after its draining entry node had closed its port. The client got the successful
reply, and then `STREAM_EXPIRED` for its `COMMIT`. It is a regression of
[ending the transactions of a silent entry node](silent-entry-node-blocks-writes.md).

**Cause:** a refused probe counted as silence, although a draining node still delivers the replies of its open connections.

**Fix:** `OwnerLocator::IsMemberSilent` is false if the last direct probe ended with a connection error instead of a timeout. A killed node closes the
request's own connection, which already ends the transaction.

**Cost:** if the network reports a failed host as unreachable, or the node pauses after it has closed its port, each of its queued transactions holds
the writer lock for 2 s, as in 0.4.0. The fix covers all connection errors, since a proxy reports a closed port as a reset.

**Test:** `test_closed_port_of_draining_entry_node_ends_no_transaction`.
