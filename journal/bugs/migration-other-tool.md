# Migrations of another tool ran again

**Found by:** a model testing migrations. Reports: `cutover/other_tool_rerun`.

**Symptom:** Amounts were multiplied twice.

**Cause:** Nine exact table names were known.

**Fix:** Names are matched by patterns, without case and underscores.

**Failed or rejected attempts:** Requiring `--baseline` for every database with tables would break directories that
start after an import. So a tool that keeps its state only in `user_version` is still not noticed.

**Cost:** An application table with such a name needs one `--baseline`.

**Tests:** `test_other_tool_rerun` in tests/regressions.
