# Store writes above 2 s stopped all commits

**Found by:** a model testing the core: `core/slow_store_stops_commits`.

**Symptom:** with 2.2 s for each PUT, commits had unknown outcomes and `/health` failed for as long as that
lasted.

**Cause:** lease writes had a fixed timeout, and a node that counted as cut off never raised that of its
commits.

**Fix:** both timeouts grow while the store still answers polls.

**Cost:** if only writes hang, a commit's attempt can outlast that fault by up to 16 s.

**Tests:** `test_NAME` in `tests/regressions/` for each report.
