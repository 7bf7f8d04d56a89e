# A backup run into a served store made restarted nodes refuse all tokens

**Found by:** a model that tested the fix of [revived tokens](recovery-revives-revoked-tokens.md), which caused it.

**Symptom:** a leftover scheduled run of the old source was refused, and each node that restarted later answered every token with `UNAUTHORIZED`.

**Cause:** a run reset `recovery-time` before it checked any database.

**Fix:** a run resets it at its start only if the destination has no lease object. Otherwise it does so at its end, unless it had
`--database`, has kept a copy that a node or command had used, or finds a running node. It revokes the leases of stopped nodes, so a killed drill
blocks nothing.

**Rejected:** resetting only in a forced run. The unforced runs after a drill that used no database would leave the drill's time.

**What remains:** while all nodes of a recovered store are stopped, a run whose shard has no used database resets the time. While a backup keeps
a used copy after a drill, a recovery revokes only the tokens from before the drill.

**Cost:** in a destination that has had a node, two listings of the leases in each run until the reset.

**Tests:** `test_backup_run_into_served_store_keeps_tokens`, `test_recovery_after_killed_drill_ends_earlier_tokens`.
