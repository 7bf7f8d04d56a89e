# Nodes forwarded to a node of another store

Found by a model that tested the core: `core/peer_serves_another_store`.

**Symptom.** A node restarted with its id and port on a backup. Its former peers kept forwarding to it, so reads were stale
and acknowledged writes were missing from their store.

**Cause.** A peer's request named only the receiver's node id.

**Fix.** It also has `Coldpage-Store`, and the receiver refuses another value as it refuses another id. The value is a hash of
the object `store-id` and of the bucket and prefix. The id alone misses a copy made by another tool, the location alone
misses equal names at two providers, and nodes of one store can use different endpoints.

**Cost.** Two or three store requests when a node starts. All nodes must spell the bucket and prefix alike. Earlier builds neither
send nor check the field.

**Tests.** `test_peer_serves_another_store` in `tests/regressions/`; `tests/cluster/test_store_identity.py`.
