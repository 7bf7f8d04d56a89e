# A pragma inside a migration file's transaction deleted child rows

**Found by:** a model testing the CLI.

**Symptom:** With `PRAGMA foreign_keys=OFF; BEGIN; PRAGMA foreign_keys=ON; ...; COMMIT`, a later `REPLACE` or `DELETE` of that file
cascaded. SQLite ignores the second pragma, and keeps the child rows.

**Cause:** The file's `BEGIN` and `COMMIT` are removed, so every pragma acted as it does outside a transaction.

**Fix:** If foreign keys are off at `BEGIN`, an `ON` before the `COMMIT` is removed too. The recorded hashes are of the unchanged file.

**Not changed:** an `OFF` inside the pair still applies until `ON`, since ignoring it would cascade where the shell, whose default is
off, keeps the rows.

**Later reports**, by a model testing the fixes: an `ON` inside a savepoint still cascaded. An `OFF` inside one counted as outside a
transaction, so the first fix removed a later `ON`. An `OFF` inside a pair outlasted its `COMMIT`, so a later `DELETE` left orphans.

**Second fix:** The scan follows the savepoint stack, and computes the pragma's value both for a node that runs the unchanged file and for
the migration. A write for which they differ makes the file ambiguous, so it is refused while pending, even if that write involves no
foreign key. Restoring `ON` instead would delete rows that earlier releases kept. Drizzle's files are exempt, since their pragmas have no effect.

**Cost:** A database that applies such a file now keeps rows that one migrated earlier has lost.

**Tests:** `test_pragma_inside_migration_transaction_cascades`, `test_ignored_pragma_without_semicolon_fails`,
`test_pragma_inside_migration_savepoint`, `test_pragma_outlasts_migration_transaction`, `test_pragma_of_drizzle_is_not_ambiguous`.

A model testing the second fix found that it refused a table rebuild followed by `CREATE INDEX`, `CREATE VIEW`, `CREATE TABLE` or `ANALYZE`.
The pragma cannot affect `CREATE`, `ANALYZE`, `REINDEX`, or a `DROP` of anything but a table, so those are now accepted.
**Test:** `test_pragma_is_ambiguous_only_for_dependent_write`.
