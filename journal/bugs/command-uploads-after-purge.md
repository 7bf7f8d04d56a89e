# An interrupted command stored purged rows again

**Found by:** a model testing the operator's tools: `operator/command_uploads_after_purge`.

**Symptom:** a compaction that resumed after a purge left objects or hints until the next cleanup.

**Cause:** a purge waits only for nodes.

**Fix:** a command that has uploaded reads the manifest when it ends, and erases the prefix if the database is
purged.

**Cost:** one conditional GET for each such database that is still open.

**Tests:** `test_NAME` in `tests/regressions/` for each report.
