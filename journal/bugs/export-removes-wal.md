# A failed export removed the old file's WAL

**Found by:** a model testing import and export. Reports: `cutover/failed_export_removes_wal`.

**Symptom:** After a failed `rename`, the old file lacked its last commits.

**Cause:** The journals were unlinked before the rename.

**Fix:** They are renamed, and are unlinked after success or renamed back after a failure.

**Failed or rejected attempts:** Replacing the file first would let SQLite apply the old WAL to the new file after a
crash.

**Cost:** Three more renames. After a kill between them, the journals have names that start with `.coldpage-export-`.

**Tests:** `test_failed_export_removes_wal` in tests/regressions.
