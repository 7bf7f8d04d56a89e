# Bulk commands hid a database whose manifest was lost

**Found by:** a model testing the operator's tools. Reports: `lost_database_omitted_silently`,
`cleanup_exit_code_hides_damage`.

**Symptom:** `export --all` exited with 0 and lacked that tenant. `gc --all` reported it, but exited with 4 if a later
database had a temporary error.

**Cause:** The list of databases treated a missing manifest as a tombstone. `gc` kept its last error.

**Fix:** Bulk commands visit such a name, and fail for it alone. A backup fails for it if it has no copy, and otherwise
keeps the copy. `gc` orders failures as the other commands do.

**Failed attempts:** None.

**Cost:** These commands fail until the database is recovered or purged.

**Tests:** `test_lost_database_omitted_silently`, `test_cleanup_exit_code_hides_damage`.
