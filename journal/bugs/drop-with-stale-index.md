# DROP TABLE used an unchecked index

**Found by:** a model testing the extension, as a lead without a script.

**Symptom:** with foreign keys on, a host with SQLite 3.40.1 dropped a parent table, and got `SQLITE_CORRUPT_INDEX` from an intact database.

**Cause:** every `DROP` skipped the check of computed indexes, as a statement that uses no entry. But that of a parent table first deletes its rows, and runs
the `ON DELETE` actions of its children. Both look for keys that another SQLite version had computed.

**Fix:** while foreign keys are on, the `DROP` of a table that follows `REFERENCES` in the schema is checked like a `DELETE`. Its error names `REINDEX`.

**Cost:** that statement scans the unverified indexes, and fails on a mismatched one even if its own rows have correct entries.
`PRAGMA foreign_keys=OFF` avoids both.

**Tests:** `test_cascading_drop_uses_stale_index`, `test_drop_without_delete_ignores_stale_index`.
