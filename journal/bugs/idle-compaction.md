# Idle compaction never ended, or kept replaced blobs

**Found by:** models testing reads and the core: `reads/idle_compaction_loop`,
`core/deleted_blobs_never_collected`, `reads/replaced_blobs_stay_stored`.

**Symptom:** every cleanup compacted an idle database again. Others stayed at 1.6 to 1.8 times a fresh import.

**Cause:** the trigger counted pages and the policy bytes, and both priced a dead page at the mean.

**Fix:** a compaction also limits dead pages, to less than the trigger, and measures the frames that are still
live. The trigger prices changed pages at their full size, from 256 KiB on.

**Cost:** a compressible database is compacted after fewer changes once it is idle.

**Tests:** `test_NAME` in `tests/regressions/` for each report.
