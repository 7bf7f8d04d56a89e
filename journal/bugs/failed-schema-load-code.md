# A failed schema load was reported as `SQLITE_SCHEMA`

**Found by** a model that ran `make test` on two cores of a loaded machine, where `test_forked_child_recreates_deleted_database` failed once.

**Symptom.** In a host with SQLite 3.40.1, a connection's first `CREATE TABLE` on a deleted database got `SQLITE_SCHEMA` instead of
`SQLITE_CANTOPEN` if it ran over 1 s after the open. 68d8f78 returns the right code.

**Cause.** After a failed `CREATE`, SQLite checks the schema cookie. The extension answered with a placeholder page, whose purpose is to make
SQLite discard a loaded schema. That version then replaces the error code, even if it has loaded none.

**Fix.** The lock after a main database's failed schema load reports its own error. It has no cost.

**Failed attempt.** 124367d called `IsLoadingSchema` after every failed lock, also a busy one. A writer's busy timeout then never ended, which
`test_writer_blocks_other_process_until_it_is_killed` and two other tests showed in CI.

**Test.** `test_failed_schema_load_keeps_error_code`.
