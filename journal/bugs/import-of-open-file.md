# The C API's import of an open file failed or differed

**Found by** a model testing the fix of transfer-releases-host-locks.md: `import_of_open_file_differs`.
68d8f78 did not have it.

**Symptom.** `coldpage_import` failed for `/dev/fd/N` of an unlinked file. For any other file that the process
had open, the export had another change counter.

**Cause.** Such a file is copied with `sqlite3_backup`, which needs a path and restarts the counter.

**Fix.** A file without a name is imported directly. Otherwise the copy gets the source's header, read through
SQLite's own descriptor, so the host keeps its locks. A nonempty WAL can hold a newer header, so there the counter
still changes, as for any WAL database in use.

**Cost.** Importing an unlinked file releases the process's POSIX locks on it, as in 68d8f78.

**Test.** `test_import_of_open_file_differs`.
