# A paused node of 0.3.0 wrote after the finalization

Found by a model testing the operator's tools: `operator/paused_old_node_writes_after_finalization`.

**Symptom.** The node took a new lease, and created databases that were not fenced. The feed lacked them, and `restore --all` omitted them.

**Cause.** The finalization took a revoked lease for an ended process, and a running 0.3.0 never reads `format` again.

**Fix.** The finalization refuses while the lease of an earlier release's node was neither ended by its holder, which clears its URL, nor replaced or retired. The lease's age
does not matter. The script passes through that refusal.

**Cost.** An operator must run `nodes retire` for each such node that crashed and was never restarted. A paused program with a lease stays outside the check, as one without a lease
is: its lease looks the same after an exit and after a revocation.

**Tests.** `test_finalization_waits_for_paused_old_node`, and `UpgradeTest.FinalizationIsRefusedUntilTheOldNodeStops`.
