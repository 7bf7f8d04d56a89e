# A file ran twice beside a migration table with a custom name

**Found by:** a model that tested the fix for a [second migration tool](second-migration-tool.md). 0.4.0 has it too.

**Symptom:** with Drizzle's option `migrationsTable`, a file that its migrator had applied ran again.

**Cause:** only nine default table names were compared with the pending files.

**Fix:** the comparison covers each table that has Drizzle's columns, or a name that counts as another tool's before the first migration.

**Failed attempt:** each file was also added to a table with Drizzle's columns that had the hash of a file of the directory. A model that
tested the fix found two bugs that this had caused. No release has them, and Coldpage again writes only to `__drizzle_migrations`.

| Table | Symptom |
|---|---|
| An application's table of content hashes, with the hash of an empty baseline file | Each migration inserted a row into it, or failed on its constraints. |
| The renamed table of another directory with one identical file | Drizzle's migrator silently skipped that directory's pending file. |

**Open:** as in 0.4.0, a migrator with a renamed table repeats a file that Coldpage has applied. No row proves that a table belongs to the
directory. `test_drizzle_with_renamed_table_repeats_file` is an expected failure.

**Cost:** each migration reads up to 10,000 rows of each such table, which can be the application's. A short number counts only in the
default tables for that reason.

**Tests:** `test_drizzle_and_coldpage_alternate`, `test_history_of_other_tool_is_compared`,
`test_drizzle_table_of_other_directory_stays_unchanged`, `test_table_with_hash_of_applied_file_stays_unchanged`.
