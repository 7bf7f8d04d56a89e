# Nodes used the previous address of a restarted peer

Found by a model that tested the fixes for SIGTERM: `restart_at_new_address`.

**Symptom.** In a rolling restart that changed each node's address, transactions got `STREAM_EXPIRED` with "Connection refused".

**Cause.** A starting node took a peer's previous URL from the directory. Its announcement went there, so neither node learned
the other's address until a later listing.

**Fix.** After a failed announcement, and after a failed connection to a stream's node, a node reads that peer's lease and uses its URL.

**Cost.** One lease read for each such failure, and at most 32 for an announcement.

**Test.** `tests/cluster/test_restart_at_new_address.py`.
