# Overlapping updates exhausted their attempts

**Found by:** a model testing the fixes for processes and updates. Reports: `overlapping_updates_fail`.

**Symptom:** Of 16 concurrent updates of an unchanged file, several exited with 4 and reported another writer.

**Cause:** Each lost conditional write of the import record used one of five attempts.

**Fix:** Such conflicts have their own limit of 100, and their own message. Each means that another update has
progressed.

**Rejected alternatives:** Accepting the winner's record without a write would not fence a pass that read the file
between the two.

**Cost:** Concurrent updates of one database finish one at a time, and read the file again after each conflict.

**Tests:** `test_overlapping_updates_fail` in tests/regressions.
