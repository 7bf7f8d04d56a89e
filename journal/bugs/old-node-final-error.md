# A node of 0.3.0 gives errors that are not final, and ignores `?version=` (open)

**Found by** the fault test, which had 44 `key_saved_despite_failure` violations [during an upgrade](../manifest-fence.md#the-upgrade-under-load).

**Symptom.** A write with an idempotency key gets `SQLITE_CONSTRAINT` from a node of 0.3.0. Another attempt with that key and body then commits,
also on a current node. A query with `?version=` that enters through a node of 0.3.0 returns the current rows.

**Cause.** That release stores no [record of a failure](../request-ids.md#a-failure-is-final), and does not read the parameter.

**Why no fix is possible.** If the request enters through a node of 0.3.0 that owns the database, no current code runs. In an experiment with that release's
binary, every object of the store was byte for byte the same before the error and a second after it. So the later attempt, and the store that it finds, equal those
of a first attempt, which must commit. The old node can have exited by then, and a request can be delayed without limit, so no period of refusal is long enough.
The query is answered by the old node alone.

**Rejected by argument.** A current entry node can recognize an owner of 0.3.0. Neither of these options helps a client behind a load balancer, which
does not know which release gave it an error:

| Option | Cost |
|---|---|
| Refuse to forward a write with a key to that owner | It also refuses the writes that would succeed, which 0.3.0 saves at most once. It needs a [probe](key-forwarded-to-previous-release.md) of the receiver's release for each write |
| Replace the owner's error by `COMMIT_OUTCOME_UNKNOWN` | The client repeats a write that fails again, until that owner is upgraded |

Refusing to start beside a node of 0.3.0 would remove the rolling upgrade, and still leave the delayed attempts.

**Tests.** `test_final_error_of_old_node_ends_key` and `test_old_node_reads_selected_version` are expected failures. The fault test still starts its keyed clients
after an upgrade from 0.3.0.
