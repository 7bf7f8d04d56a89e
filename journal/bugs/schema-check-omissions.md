# Import gave no warning for two unusable objects

**Found by:** a model testing import and export. Reports: `cutover/schema_check_omissions`.

**Symptom:** Queries failed after an import without a warning.

**Cause:** The error of compiling a CHECK constraint was discarded, and FTS4 was never read.

**Fix:** Both are reported.

**Failed or rejected attempts:** None.

**Cost:** One lookup for each compressed FTS4 table.

**Tests:** `test_schema_check_omissions` in tests/regressions.
