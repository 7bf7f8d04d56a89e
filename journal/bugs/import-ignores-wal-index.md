# An import of a live WAL file differed from the file

**Found by:** a model testing import and export. Reports: `cutover/wal_commits_omitted`,
`review/exclusive_wal_commits_omitted`, `cutover/wal_uncommitted_imported`.

**Symptom:** An import stored 1 of 22 rows, or a transaction that no reader saw, and exited with 0.

**Cause:** The unlocked copy took the last commit frame with a valid checksum. That is what recovery does, but open
connections follow the WAL index. SQLite before 3.50.2 leaves frames without checksums after a savepoint rollback, and
a killed writer leaves a commit frame that the index never gets.

**Fix:** While the index is in use, the copy reads its header, and is accepted only if the valid frames end a commit
exactly at its frame count, with the same salts. Otherwise SQLite copies the file. A file with an exclusive lock is
never read.

**Failed or rejected attempts:** Deleting the WAL reader was considered and not built. Opening the file with SQLite
can change the times of its `-shm` and `-wal` files, so each later pass would read an idle file again.

**Cost:** Two lock tests and a 96-byte read. A WAL file in `locking_mode=EXCLUSIVE` is refused until its connection
closes.

**Tests:** `test_exclusive_wal_commits_omitted`, `test_wal_commits_omitted`, `test_wal_uncommitted_imported` in
tests/regressions.
