# A second process with a node's id displaced that node

Found by a model that tested the core: `core/duplicate_node_id_displaces_node`.

**Symptom.** For about 10 s, batons of the running node were sent to the duplicate, and its transactions failed.

**Cause.** A process served and announced itself for its first 6 s without a lease, as a restarted node must.

**Fix.** A process that starts without the lease probes the holder's URL. If a node with its id replies, it neither serves nor
announces itself until it has the lease. A leave announcement counts only with the member's URL.

**Cost.** One lease read and one probe at a start after a crash.

**Test.** `test_duplicate_node_id_displaces_node` in `tests/regressions/`.
