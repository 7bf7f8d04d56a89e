# `VACUUM INTO` wrote into an existing database

Seen by a model testing the extension: it changed the target's `user_version` or corrupted its schema.

**Cause.** SQLite refuses an output whose size is not zero, but asks without a lock, and the VFS then answered zero.

**Fix.** It answers with the last transaction's size. The write lock also refuses an output that another process has
filled since. From the same report, an empty `store=` selected the default store, and is now an error.

**Cost.** None. **Tests.** `test_vacuum_into_refuses_existing_database`, `test_bad_uri_names_cause`.
