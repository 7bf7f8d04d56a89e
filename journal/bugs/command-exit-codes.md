# Exit codes misstated what was saved

**Found by:** a model testing the commands. Reports: `cutover/migrations_exit_code`, `cutover/partial_script_no_line`,
`bulk_exit_code_hides_error`.

**Symptom:** Exit code 4 followed a saved migration or a permanent failure. Exit code 6 named no line.

**Cause:** The last status was returned as it was.

**Fix:** A temporary error after a saved migration gives 6. A bulk command returns its most severe failure. A script
records where each commit's statement ends.

**Failed or rejected attempts:** None.

**Cost:** 8 bytes for each commit of a script.

**Tests:** `test_migrations_exit_code`, `test_partial_script_no_line` in tests/regressions.
`test_permanent_failure_sets_exit_code`.
