# The embedded store acknowledged a commit after a failed fsync

**Found by:** a model testing the extension. Reports: `extension/acknowledged_without_sync`.

**Symptom:** A commit succeeded although no sync of its directory had.

**Cause:** The repeated write failed its condition before any sync, and the writer then found its own manifest.

**Fix:** A write that fails its condition syncs the directories before it says so.

**Failed or rejected attempts:** Renaming the old manifest back is unsafe, because readers can have seen the new one.

**Cost:** Directory syncs for each refused conditional write.

**Tests:** `test_acknowledged_without_sync` in tests/regressions.
