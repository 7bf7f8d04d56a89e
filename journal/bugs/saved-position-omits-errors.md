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
rewrite the manifest.

**Tests.** `test_repeated_key_hides_failed_write` and `test_version_1_error_saves_rows` in `tests/regressions/`.

## The statement that commits

An `OR FAIL` or `RAISE(FAIL)` commits inside `sqlite3_step`, so its record was written before its error was known. SQLite
logs a constraint error just before that commit. `ConstraintObserver` receives the log's code and raises the count, unless
the error is of a virtual table's own statement. An explicit transaction around each write was not built: it would add a
statement journal, and change `changes()` after a deferred violation.

**Cost.** SQLite formats a log message for each error on a node.

**Tests.** `tests/regressions/test_repeated_key_errors.py`.
