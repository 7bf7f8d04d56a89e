# A write with an idempotency key reached a node of the previous release

Found by a model that tested upgrades: `recovery/rollback_repeats_idempotent_write`.

**Symptom.** For a second after one node was rolled back, repeated keys committed twice through another node.

**Cause.** An announcement without a build left the predecessor's build in the membership, and an unknown build counted
as a current one.

**Fix.** Such an announcement sets the previous release's build. An announcement can be lost, so until the store is
finalized a node also probes the receiver on the connection that then carries the write.

**Cost.** One more round trip between nodes for a forwarded write with a key, until finalization.

**Test.** `test_rollback_repeats_idempotent_write` in `tests/regressions/`; `peer_transport_test.cc`.
