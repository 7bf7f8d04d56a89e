# Commands lost their rows and continued

**Found by:** a model testing the commands. Reports: `cutover/output_error_continues`,
`cutover/returning_rows_dropped`, `cutover/full_log_disk_abort`.

**Symptom:** Rows were deleted but never printed. A full log disk caused SIGABRT.

**Cause:** Standard output was checked only at exit. A retry after an unknown outcome dropped the first attempt's
rows. `fmt::print` throws.

**Fix:** A script flushes and checks its output after each statement, and a statement with rows first waits for
earlier commits. `sql --all` starts no database after an output error. Rows that a retry cannot print give exit code
6. Writes to standard error ignore failures.

**Failed or rejected attempts:** Printing the first attempt's rows would be wrong if a concurrent run had saved the
migration instead.

**Cost:** A script that alternates commits and queries with rows takes one manifest write for each pair.

**Tests:** `test_full_log_disk_abort`, `test_output_error_continues`, `test_returning_rows_dropped` in
tests/regressions.

**Second report:** a model testing this fix found `returning_batches_lose_rows`. The first version exempted `RETURNING`
from the wait, so 100 batches were deleted unprinted. Only `INSERT` is exempt now: without that, 200 inserts took 204
manifest writes, and `test_script_shares_writes_and_keeps_each_version` failed.
