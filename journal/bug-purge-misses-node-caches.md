# A purge left rows on a node

**Found by:** models testing history, recovery and the known issues: `history/purge_ignores_terminated_node`,
`known/late_reply_survives_purge`, `recovery/purge_misses_rolled_back_node`.

**Symptom:** rows stayed in a cache directory although the purge succeeded, or promised their erasure.

**Cause:** a node that stops clears its URL, which made it look like a program. Reads outlived the closed
database. The previous release advanced the deletion sequence without knowing preload files.

**Fix:** an ended lease says that its holder was a node. Erasure cancels the database's reads in flight. This
release has its own sequence file, and until the store is finalized deletes its preload files when it stops.

**Cost:** one byte in the lease. A purge is unconfirmed for a day after a node has left. Until finalization,
each restart preloads again. A killed node that is rolled back keeps its preload files until it is upgraded,
and a stopped node of an earlier release is still not named.

**Tests:** `test_NAME` in `tests/regressions/` for each report.
