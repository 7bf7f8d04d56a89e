# Migrations of another tool ran again

**Found by:** a model testing migrations. Reports: `cutover/other_tool_rerun`.

**Symptom:** Amounts were multiplied twice.

**Cause:** Nine exact table names were known.

**Fix:** Names are matched by patterns, without case and underscores.

**Failed or rejected attempts:** Requiring `--baseline` for every database with tables would break directories that
start after an import.

**Cost:** An application table with such a name needs one `--baseline`.

**Tests:** `test_other_tool_rerun` in tests/regressions.

A history in `user_version` remained unnoticed. A nonzero value now needs `--baseline` too, unless the database is empty, which
`--baseline` would skip (`test_user_version_requires_baseline`).
