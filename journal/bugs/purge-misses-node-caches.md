# A purge left rows on a node

**Found by:** models testing history, recovery and the known issues: `history/purge_ignores_terminated_node`,
`known/late_reply_survives_purge`, `recovery/purge_misses_rolled_back_node`.

**Symptom:** rows stayed in a cache directory although the purge succeeded, or promised their erasure.

**Cause:** a node that stops clears its URL, which made it look like a program. Reads outlived the closed
database. The previous release advanced the deletion sequence without knowing preload files.

**Fix:** a lease says whether its holder is a node. An ended lease of an earlier release does not, so it counts as a node's unless
a command or the extension generated its id. Erasure cancels the database's reads in flight. This release has its own sequence file.

Preload files moved from `preload/` to the cache directory itself, with the extension `.coldpage-cache`. Every release deletes
the files with that extension that it does not know when it starts, so a rollback removes them however the node ended.
An upgrade moves the files of 0.2.0.

**Failed attempt:** a node deleted its preload files when it stopped, until the store was finalized. That missed a killed node,
and made each restart preload again.

**Cost:** one byte in the lease. A purge is unconfirmed for a day after a node has left, or a program of an earlier release with its own `node_id`
(`purge_waits_for_old_named_program`, found by a model testing the fix).
A rollback to 0.2.0 preloads again.

**Tests:** `test_NAME` in `tests/regressions/` for each report, `test_purge_misses_killed_rolled_back_node` and
`test_purge_names_stopped_node_of_previous_release`.
