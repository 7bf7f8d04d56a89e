# Repeated passes made the last pass of a cutover fail

**Found by:** a model testing the cutover. Report: `cutover/repeated_update_refused`.

**Symptom:** After 128 passes within the reader grace period, each with over half of the pages changed, updates got
`LIMIT_EXCEEDED`.

**Cause:** Such a pass replaces the database. Each replacement adds a grace period to the manifest, and their number is limited.

**Fix:** From 64 grace periods on, an update commits the changed pages instead. The compactions that follow share their
grace periods, so room remains for restores and forced imports.

**Cost:** Those passes upload the pages twice.

**Test:** `test_repeated_update_refused` in tests/regressions.
