# A truncated file with a WAL or hot journal was imported

**Found by:** a model testing import and export. Reports: `cutover/truncated_wal_file`,
`review/truncated_file_with_hot_journal`.

**Symptom:** The import succeeded, and queries then found a malformed database.

**Cause:** The size was checked on the recovered copy, which recovery had extended with zeros. SQLite's backup of a
file in use does the same.

**Fix:** `CheckCopyIsComplete` runs after both kinds of copy. Each page past the end of the source must equal a frame
of the WAL. Comparing contents needs no salts, which valid frames can lack, and is not fooled by frames of an earlier
WAL generation.

**Failed or rejected attempts:** None.

**Cost:** One more read of the WAL, if SQLite made the copy and the database has grown in it.

**Tests:** `test_truncated_file_with_hot_journal`, `test_truncated_wal_file` in tests/regressions.
`test_truncated_wal_file_in_use_is_refused` in tests/cli/test_import_source.py.
