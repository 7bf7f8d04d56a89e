# The extension reported a store error in an R-tree scan as corruption

**Found by** a model checking a record of requests under faults. It is a regression from [failing every read of a failed
transaction](ignored-read-failure.md). A host with SQLite 3.54.1 shows it, and one with 3.40.1 does not.

**Symptom.** A transaction changes the schema and writes over 2 MB. A failed page read in an R-tree scan then returns
`SQLITE_CORRUPT_VTAB`. The transaction is rolled back, and the database is intact.

**Cause.** The error in `sqlite3_blob_reopen` rolls back and resets the schema. The R-tree calls `sqlite3_blob_open`, whose schema load the VFS
refused. That function returns `SQLITE_ERROR` for any table that it cannot find, and the R-tree maps this code to corruption.

**Fix.** In a failed transaction without a write lock, `ApplicationFile::Read` serves the schema load of `sqlite3_blob_open` from the
transaction's version. The R-tree's page is still refused, so the result is `SQLITE_IOERR`.

**Cost.** A stack walk for each refused read. That schema load can send store requests.

**Not covered.** If the transaction has renamed the R-tree, its name does not exist after the rollback, and the result is still
`SQLITE_CORRUPT_VTAB`. `test_local_file_equivalence.py` shows the same result on a local file. By the code, the same holds if a schema page is
unavailable too.

**Test.** `test_rtree_read_error_keeps_its_code`.
