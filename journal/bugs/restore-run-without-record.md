# The resumption and undo of `restore --all` discarded other commits

**Found by:** a model testing the operator's tools, and one operating a multi-tenant backend.

**Symptom:** each of these exited with 0.

- `--resume ID` rolled back databases that the first attempt had found unchanged, and that had valid commits since.
- `--resume` with a mistyped id restored finished databases again, and `--undo` with one did nothing.
- In an unfinalized store, the printed undo was a `restore --all --at` without the run's `--match`, at a time from an unchecked clock.

**Cause:** only a restored database recorded the run. Each attempt selected again, and nothing showed whether an id existed.

**Fix:** a run selects once, before its first restore, and selects only the databases whose manifests need one. A command stores its
options and those names in `jobs/restores/ID`, and prints the id afterwards. `--resume` takes the names from there, and refuses other
options. A job already stored its names, and now stores the exact selection, so a slow or paused one omits later changes too. An undo
still follows the manifests' records, and fails if neither they nor the store know the id. An unfinalized store prints a
`restore NAME VERSION` for each database, which depends on no clock.

**Rejected:** skipping each database whose version at the run's start is the target's. That compares the clocks of two processes, and could
omit a bad commit of the last second. Refusing `restore --all` before finalization would have removed it from the time of an upgrade.

**Cost:** one more manifest read for each candidate, 256 at a time, before the first restore. If the feed does not reach back, that is
every database, read by one process, and a manifest that the store does not return fails the run. The summary no longer counts unchanged
databases. A run of 0.4.0 can be undone, but not resumed.

**Tests:** `tests/regressions/jobs/test_restore_runs.py`.
