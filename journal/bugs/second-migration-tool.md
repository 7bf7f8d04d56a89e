# A file that another tool had applied ran again

**Found by:** a model operating a multi-tenant backend.

**Symptom:** after one `--baseline`, a file that Drizzle's migrator had applied stayed pending, and `sql --migrations` applied it again.
The reverse order repeated it too.

**Cause:** another tool's table was checked only while Coldpage had recorded no migration.

**Fix:** before each migration, the tables of nine tools are searched for the pending files' names, SHA-256 hashes, timestamps and journal
times. A match is an error that names `--baseline`. A short number counts only if its row is dated after Coldpage's first record, since the
manual lets a new directory start at 1 beside an old history. Coldpage also adds a journal's file to an existing `__drizzle_migrations`.
Drizzle's table was compared with its source and tested with its migrator. The other tables' columns were not tested with their tools.

**Open:** a short number without a time, as golang-migrate's sequence or `user_version`, equals what an unrelated old history leaves.
`test_undated_short_number_runs_again` is an expected failure.

**Cost:** one query of the schema for each migration, and a scan of each such table.

**Tests:** `tests/regressions/migrations/test_second_migration_tool.py`.
