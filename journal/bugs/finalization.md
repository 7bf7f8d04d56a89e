# A finalization missed a restarted node, or misreported its write

**Found by:** a model testing recovery: `recovery/finalize_beside_restarted_old_node`,
`recovery/finalize_saved_with_exit_4`.

**Symptom:** `upgrade --finalize` succeeded beside a running old node, or exited with 4 after it had
finalized.

**Cause:** the end of the listed incarnation counted as the end of the node, and a lost reply as a refusal.

**Fix:** the command lists the leases again until none is old, counts a damaged lease as old, and reports an
unanswered write as `COMMIT_OUTCOME_UNKNOWN`.

**Cost:** 1.5 s more after a killed old node. One that starts after the last listing is still not seen.

**Tests:** `test_NAME` in `tests/regressions/` for each report.
