# `PRAGMA journal_mode=WAL` does not reach an attached local file

**Found by:** a model testing applications on the extension.

**Symptom:** with a Coldpage `main`, the pragma without a schema replies `wal`, and the local file keeps its mode. A transaction that writes both is refused.

**Cause:** `PragmaFilter` answers the pragma, so SQLite applies it to no database.

**Open:** `SQLITE_FCNTL_PRAGMA` has the same arguments with and without `main.`, so forwarding it would also change files that
the application did not name. No fix was built.

**Test:** the expected failure `test_wal_mode_skips_attached_local_file`.
