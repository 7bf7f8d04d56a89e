# A pragma inside a migration file's transaction deleted child rows

**Found by:** a model testing the CLI.

**Symptom:** With `PRAGMA foreign_keys=OFF; BEGIN; PRAGMA foreign_keys=ON; ...; COMMIT`, a later `REPLACE` or `DELETE` of that file
cascaded. SQLite ignores the second pragma, and keeps the child rows.

**Cause:** The file's `BEGIN` and `COMMIT` are removed, so every pragma acted as it does outside a transaction.

**Fix:** If foreign keys are off at `BEGIN`, an `ON` before the `COMMIT` is removed too. The recorded hashes are of the unchanged file.

**Not changed:** an `OFF` inside the pair still applies until `ON`, since ignoring it would cascade where the shell, whose default is
off, keeps the rows. A `SAVEPOINT` outside such a pair does not count as `BEGIN`.

**Cost:** A database that applies such a file now keeps rows that one migrated earlier has lost.

**Tests:** `test_pragma_inside_migration_transaction_cascades`, `test_ignored_pragma_without_semicolon_fails`.
