# One tenant could fill the fleet's observed columns for good

**Found by:** a model testing cold reads. Reports: `reads/observed_columns_stay_full`.

**Symptom:** No other tenant's join index gained a column.

**Cause:** The full table refused new entries.

**Fix:** The SQL table with the most columns loses one. That rule is deterministic, so merges converge.

**Failed or rejected attempts:** Eviction by last use needs a field that released nodes would read as part of the
column. So 4,096 tables with one column each still exclude names that sort after them.

**Cost:** A scan of 4,096 entries for each new column of a full table.

**Tests:** `test_observed_columns_stay_full` in tests/regressions.
