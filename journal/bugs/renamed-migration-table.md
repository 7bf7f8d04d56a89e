# A file ran twice beside a migration table with a custom name

**Found by:** a model that tested the fix for a [second migration tool](second-migration-tool.md). 0.4.0 has it too.

**Symptom:** with Drizzle's option `migrationsTable`, a file that its migrator had applied ran again.

**Cause:** only nine default table names were compared with the pending files.

**Fix:** the comparison covers each table that has Drizzle's columns, or a name that counts as another tool's before the first migration.
A file is also added to a renamed Drizzle table that lists a file of the same directory. A row in the table of another directory would
make the migrator skip that directory's earlier files.

**Cost:** each migration reads up to 10,000 rows of each such table, which can be the application's. A short number counts only in the
default tables for that reason.

**Tests:** `test_drizzle_and_coldpage_alternate`, `test_history_of_other_tool_is_compared`,
`test_drizzle_table_of_other_directory_stays_unchanged`.
