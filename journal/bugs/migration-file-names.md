# File names selected or ordered the wrong migrations

**Found by:** a model testing migrations. Reports: `cutover/down_file_runs`, `cutover/duplicate_number_skipped`,
`reports/mixed_timestamp_migration_order`.

**Symptom:** A lone down file ran, a migration named `_undo` was skipped, and June ran before January.

**Cause:** A suffix counted only beside another file of its number, whatever that file's name was. Timestamps were
compared by parts.

**Fix:** A down file must match its up file. A lone `_down.sql`, and timestamps whose two orders differ, are refused
while pending. `test_directory_layout` had required that `9_scale_down.sql` runs, against the manual; it now has
`9_scale_down.up.sql`.

**Failed or rejected attempts:** Reordering timestamps would contradict the ids that are already applied.

**Cost:** Such a file needs a rename, which keeps its id.

**Tests:** `test_down_file_runs`, `test_duplicate_number_skipped`, `test_mixed_timestamp_migration_order` in
tests/regressions. Further cases are in tests/cli/test_migration_directory.py.

**Second report:** a model testing this fix found `name_ending_in_up_misread`. The first version took the `up` of
`add_follow_up` for a suffix, and paired any `_up` with any `_down`. Both readings of a name are now compared.

Two files with one number blocked their whole directory, even if both were applied, as in Wrangler's directories. They are now ambiguous
files, which stop only the databases for which one is pending (`test_applied_migrations_can_share_number`).
