# A backup run into a served store made restarted nodes refuse all tokens

**Found by:** a model that tested the fix of [revived tokens](recovery-revives-revoked-tokens.md), which caused it.

**Symptom:** a leftover scheduled run of the old source was refused, and each node that restarted later answered every token with `UNAUTHORIZED`.

**Cause:** a run reset `recovery-time` before it checked any database.

**Fix:** a run resets it at its start only if the destination has no lease object. Otherwise it does so at its end, unless it had
`--database`, has kept a copy that a node or command had used, or finds a running node. It revokes the leases of stopped nodes, so a killed drill
blocks nothing.

**Rejected:** resetting only in a forced run. The unforced runs after a drill that used no database would leave the drill's time.

**What remains:** while all nodes of a recovered store are stopped, a run whose shard has no used database resets the time. A recovery revokes only the
tokens from before a drill until a run without `--database` finds each used copy with its source's pages
(`test_recovery_after_runs_of_one_database_ends_earlier_tokens`). Such a run cannot tell a drill from a recovery.

**Regression,** found by a model: a copy that a node had only read blocked the reset while its database was idle. A used copy now blocks it only if
its `state_id` differs from the source's. So a stopped store whose nodes have only read counts as unused.

**Cost:** in a destination that has had a node, two listings of the leases in each run until the reset.

**Tests:** `test_backup_run_into_served_store_keeps_tokens`, `test_recovery_after_killed_drill_ends_earlier_tokens`.
