# A renamed sqlite-vec table was unusable

Found by a model that tested users' reports, as what remained of `reports/vector_table_rename_crash`.

**Symptom.** `ALTER TABLE ... RENAME TO` succeeded, and queries of the table then failed.

**Cause.** sqlite-vec 0.1.9 has no `xRename`, so SQLite renames the table without its shadow tables.

**Fix.** Nodes and the CLI refuse the rename of a virtual table that has shadow tables, if its program has no `VRename`
instruction. A table that was renamed earlier has none under its new name, so it can get its old name back. The first version
took the shadow tables of `terms_source` for those of `terms`.

**Cost.** One more prepare for each `ALTER TABLE`. The extension leaves its host's SQL alone.

**Tests.** `test_renamed_vector_table_stays_usable`, `test_command_renames_only_tables_that_stay_usable`.
