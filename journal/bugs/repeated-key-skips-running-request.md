# The repetition of a key got a definite error while the first request still ran

**Found by:** a model that checked recorded histories.

**Symptom:** a write waited on its paused owner. Its repetition got `PERMISSION_DENIED` from another node, and the write was then saved.

**Cause:** only the node that runs a request serializes its key. A node that suspects the owner runs the repetition itself, and
reached the owner only through the writer lock. An earlier failure replied at once.

**Attempt (aa10734):** a new stream's write with a key that commits nothing saves an empty record if another node is the known owner, as a
resent copy does. That routes it to the owner, where it waits, or takes the database over. Unless it reaches the owner or finds
the key's record, the outcome is unknown. A first version kept the definite error after a takeover, but the old owner routes its request again.

**Cost:** such an error waits for the owner or its revocation, as a successful write does. If the request that takes over never
reaches the writer lock, as with a syntax error, it needs one repetition.

**Undone:** a model testing it found `key_during_owner_change`. After SIGTERM of the owner, keyed reads on moved streams, pragmas and SQL errors got `COMMIT_OUTCOME_UNKNOWN` in
20 of 20 databases. That needs no fault, and the attempt left the cases below open.

**Fix:** the first request can also be on its way to the owner, as behind a paused entry node, where no node can see it. So a write
saves the record of its failure before it replies, and an identical retry needs a new key. [request-ids.md](../request-ids.md#a-failure-is-final) has the choices.

**Tests:** `test_repeated_key_skips_running_request.py`, `test_failed_key.py`, `test_key_during_owner_change.py`, and the simulator's `keyed_writer.cc`.
