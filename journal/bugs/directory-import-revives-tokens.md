# A forced import of a directory revived revoked tokens

**Found by:** a model testing the operator's tools.

**Symptom:** after a lost manifest, `import DIRECTORY --force` made revoked tokens valid, and the owner kept returning the lost rows.

**Cause:** only the import of a single file called `PrepareRecovery`.

**Fix:** the import of a directory calls it for each file. [A later fix](forced-replacement-skipped-recovery.md) moved the recovery into
`ImportDatabase`.

**Cost:** one more manifest read for each forced file. In a store that has had nodes or a backup, an unused name looks like one that has
lost all objects. So it costs a tombstone and a request to each node, and its earlier tokens are revoked, as for a single file. Omit
`--force` for new names.

**Tests:** `test_directory_import_revokes_tokens_of_lost_database`.
