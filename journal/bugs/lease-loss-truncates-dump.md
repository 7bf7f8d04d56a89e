# A lease loss truncated a running dump

**Found by:** a model testing the operator's tools: `dump_survives_lease_loss`.

**Symptom:** a node was paused until a peer had revoked it. Its dump then ended without `COMMIT`, or once with status 404 before the first chunk.

**Cause:** a node ends every transaction after a lease loss, although a dump only reads its snapshot.

**Fix:** a dump's stream is exempt. That has no cost.

**Test:** `test_dump_survives_lease_loss`.
