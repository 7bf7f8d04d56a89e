# One unreadable manifest stopped a bulk command

**Found by:** a model testing cutover: `cutover/unreadable_manifest_stops_all`.

**Symptom:** `sql --all` and `export --all` processed no database.

**Cause:** the listing returned the first error of a manifest read.

**Fix:** it passes the name on, so that only that database fails. `list` prints the others and then fails.

**Cost:** none.

**Tests:** `test_NAME` in `tests/regressions/` for each report.
