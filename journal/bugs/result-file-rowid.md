# `--into` refused a column named `rowid`

**Found by:** a model testing jobs and past versions.

**Symptom:** `sql --all "SELECT rowid, * FROM t" --into FILE` failed with `cannot add rowid alias`.

**Cause:** the table gained its columns by `ALTER TABLE`, which refuses those names in the bundled SQLite.

**Fix:** it appends the column to the table's SQL, with `writable_schema`. Copying the table for each new column would take quadratic time.

**Cost:** none.

**Tests:** `test_result_file_takes_any_column_name`.
