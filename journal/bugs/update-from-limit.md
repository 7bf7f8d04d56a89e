# `UPDATE ... FROM ... LIMIT` skipped rows

- **Found by** a model testing the clients: `clients/update_from_using_limit`.
- **Symptom:** with `USING`, `NATURAL` or `RIGHT JOIN` in the `FROM` list, the statement succeeded and
  left matching rows unchanged.
- **Cause:** the rewrite's subquery put the target table before that list. Joins associate to the left, so
  the target became the left operand.
- **Fix:** `FormatJoin` nests a list of several tables, as SQLite's parser does for `UPDATE`.
- **Rejected:** parentheses around every list. SQLite discards the alias in `t, (u AS x)`, and `x` then
  names the table of the outer statement, so the limit applies to each row.
- **Cost:** none.
- **Tests:** `test_update_from_using_limit`, `LimitedWriteTest.JoinsTargetWithWholeFromList`.
