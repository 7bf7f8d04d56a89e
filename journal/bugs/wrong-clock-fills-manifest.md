# One wrong clock filled a list of the manifest

**Found by:** a model testing the core: `core/slow_clock_stops_writes`, with the 36 GB that its node uploaded
in 7 minutes, and `core/fast_clock_blocks_idempotency_keys`.

**Symptom:** a database refused all writes, or all new idempotency keys.

**Cause:** a wrong clock postpones expiry, and both lists have a limit. The refused flush closed its queue,
which skipped the retry delay.

**Fix:** from 64 grace periods on, a rewrite extends the last one. Key times that are ahead of both clocks are
lowered. A refused rewrite backs off. `token_revocation_time` is deliberately not lowered: a clock that is
behind would revive tokens, and another `revoke` replaces it.

**Cost:** garbage stays while the clock is behind. After repeated refusals, a rewrite can wait a minute.

**Tests:** `test_NAME` in `tests/regressions/` for each report,
`ManifestTimesTest.KeysOfAClockThatWasAheadExpire`, `LifecycleTest.RefusedCompactionBacksOff`.
