# A growing file was locked during its upload

**Found by:** a model testing import and export. Reports: `cutover/growing_file_locked`.

**Symptom:** The application got `SQLITE_BUSY`.

**Cause:** The choice between a copy and a lock was made twice, with the sizes before and after the wait for memory.

**Fix:** It is made once. Growth past the reserved memory goes to `TMPDIR`.

**Failed or rejected attempts:** None.

**Cost:** None.

**Tests:** `test_growing_file_locked` in tests/regressions.
