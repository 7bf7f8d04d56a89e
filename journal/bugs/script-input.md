# A truncated or invalid script ran in part

**Found by:** a model testing the commands. Reports: `cutover/stdin_read_error`.

**Symptom:** After a read error, `DELETE FROM notes` ran without its `WHERE`. A no-break space after a number failed
only after earlier statements had committed.

**Cause:** A stream iterator reports an error as the end. Validation skipped unrecognized tokens.

**Fix:** A read error, and any unrecognized token, fails before anything runs.

**Failed or rejected attempts:** None.

**Cost:** A non-blocking pipe whose writer is late is refused.

**Tests:** `test_stdin_read_error` in tests/regressions. The U+00A0 case of `test_invalid_directory_applies_nothing`.
