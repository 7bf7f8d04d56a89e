# A query could set its own `rows_read`

- **Found by** a model testing the clients: `clients/negative_rows_read`.
- **Symptom:** `SELECT (SELECT count(*) FROM t) WHERE 0 UNION ALL SELECT ?` added its argument to the usage
  count, also a negative one.
- **Cause:** `FindTableCountCells` read the bytecode as if it had no jumps. `WHERE 0` jumps over a result
  row, so the client's value was in the cell that was taken for a table's count.
- **Fix:** a program with a jump that skips an instruction has no such cells. A value that no table's count
  can have is ignored, since SQLite can recompile a statement after the analysis.
- **Cost:** none.
- **Tests:** `test_negative_rows_read`, `test_result_counts_rows`.
