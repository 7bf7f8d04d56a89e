# After a rollback, release a23bdae refuses a migration that is already applied

**Found by:** a model reading the code (cli/migration/migration.cc). It was then reproduced.

**Symptom:** `sql --all` applies SQL with a line break inside a string. Repeated with a23bdae, it exits with 1: "was
applied with other SQL". Nothing runs twice.

**Cause:** Since 68d8f78, the recorded hash of such SQL also covers the white space inside its strings.

**Status:** Open. Both releases compare the one recorded hash. Recording the old one would make 68d8f78 skip a migration
whose strings differ, without an error, which is worse than this refusal. Repeat the command with the newer release.
A run confirmed that: after a23bdae had recorded the old hash, 68d8f78 skipped the same id with another string, and exited with 0.
No other value helps: each hash that a23bdae accepts for a text without trailing white space, 68d8f78 also accepts for that text with
a space before the line break in its string. Both read the table before its copy in `sqlite_sequence`.

**Test:** `test_rollback_refuses_applied_migration` in tests/regressions, an expected failure.
