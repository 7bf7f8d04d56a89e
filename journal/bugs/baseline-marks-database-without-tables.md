# `--baseline` marked a database without tables

Found by a model testing the operator's tools: `baseline_marks_empty_database`. 68d8f78 has it after `ANALYZE`.

**Symptom.** After `sql --all "ANALYZE"` or another recorded script, `--baseline` marked a new, empty database. It then never got its tables,
and every command exited with 0.

**Cause.** The check for an empty database counted `_coldpage_migrations` and SQLite's own tables.

**Fix.** It ignores both. There was no failed attempt, and there is no cost.

**Test.** `test_baseline_skips_database_without_tables`.
