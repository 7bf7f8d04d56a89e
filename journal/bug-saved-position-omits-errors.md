# A reply omitted that a statement had failed, or that a failed one had saved rows

Found by models that tested the core and checked recorded histories: `core/repeated_key_hides_failed_write`,
`history/version_1_error_saves_rows`.

**Symptom.** The repetition of an idempotency key reported its last write as saved, although an earlier one had violated a
constraint. `/v1/execute` answered an `INSERT OR FAIL` with a plain HTTP error, although it had saved a row.

**Cause.** A record held only the position of the last commit, and only a `sequence` added `saved` to an SQL error.

**Fix.** A record also counts the earlier statements that failed, which the reply has as `saved.error_count`. The error
of a statement that commits has `saved`. Stopping a pipeline at an SQL error was rejected: Hrana requires the later
requests to run.

**Cost.** The count is the upper half of the record's varint for the body hash. Earlier builds ignore it, and drop it when they
rewrite the manifest. The record of an `OR FAIL` statement precedes its error, so it does not count that one.

**Tests.** `test_repeated_key_hides_failed_write` and `test_version_1_error_saves_rows` in `tests/regressions/`.

**Still open, and expected to fail:** `test_repeated_key_hides_or_fail_error`.
