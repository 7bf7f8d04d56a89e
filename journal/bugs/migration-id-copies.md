# An UPDATE of sqlite_sequence blocked later migrations

**Found by:** a model testing the operator's tools. Reports: `sequence_reset_blocks_migrations`,
`cutover/migration_pragma_crash`.

**Symptom:** A migration counted as edited. With `PRAGMA empty_result_callbacks`, the command crashed.

**Cause:** The UPDATE changed the hashes in the copies of the ids. The pragma makes `sqlite3_exec` pass null values.

**Fix:** An UPDATE of that table first restores `_coldpage_migrations`, as a DELETE does, and copying repairs changed
copies. The callback ignores a call without values.

**Failed or rejected attempts:** None.

**Cost:** None.

**Tests:** `test_migration_pragma_crash` in tests/regressions. `test_sequence_reset_keeps_migration_ids`.
