# An import mixed a replaced file with its successor's WAL

**Found by:** a model testing the operator's tools. Report: `replaced_file_mixed_with_wal`.

**Symptom:** The application renamed another file over the one being imported, and committed to it. The import exited
with 0, and the database had tables of both files.

**Cause:** Pages came from an open descriptor, and the WAL from the path.

**Fix:** After every way of reading a file, the path must still name the same inode. Otherwise the read is repeated, and
after three attempts the import exits with 4.

**Failed attempts:** None.

**Cost:** One `open` and two `stat` calls for each file.

**Test:** `test_replaced_file_mixed_with_wal`.
