# One tenant's columns failed `--into` for all later databases

**Found by:** a model testing the operator's tools, by reading the code.

**Symptom:** after one database returned 2,000 columns, every later database of `sql --all --into` failed.

**Cause:** the result file kept its first error, and had added columns up to the limit.

**Fix:** the limit is checked before any column is added, and its error goes only to the database whose row it is. A tenant that stays just
below the limit still fails later databases with other column names, each with its own error.

**Cost:** none.

**Tests:** `test_column_limit_fails_one_database`.
