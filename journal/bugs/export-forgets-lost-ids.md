# A migration ran twice after an export and import

**Found by:** a model testing migrations. Reports: `known/export_forgets_lost_migration_ids`.

**Symptom:** Prices were multiplied twice.

**Cause:** The export cleared the header field that counts deleted migration ids.

**Fix:** The export keeps that field while it is set. The test that required zeros there now requires the field, and
zeros after the repair.

**Failed or rejected attempts:** Refusing the export would block the way back to files.

**Cost:** Such a file has 8 nonzero bytes in a part of the header that SQLite reserves and ignores.

**Tests:** `test_export_forgets_lost_migration_ids` in tests/regressions.
`test_loss_is_exported_and_ends_with_repair`.
