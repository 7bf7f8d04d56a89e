# `UPDATE ... FROM ... LIMIT` evaluates a window function after the limit

**Found by:** a model testing applications on a node.

**Symptom:** `SET b = count(*) OVER ()` stored 2, where Debian's SQLite 3.40.1 stores 3.

**Cause:** the bundled 3.54.1 alone rejects the syntax, so this is no difference between versions. `src/sql/prepare.cc` moves the limit
into the `WHERE` clause, which precedes windows.

**Fix:** such a statement is refused, and the error names the alternative. The cost is that refusal, and one more prepare of each such `UPDATE`.
A first version searched the text for `OVER`. A model testing it found `limited_update_aggregate`: `sum(q.amount)` stored 35 and NULL instead of 30 and 5, as in both
earlier releases. SQLite now decides: the assigned values are prepared in a `WHERE` clause, where it rejects both kinds.

**Open:** to run it, the rewrite would have to move the `SET` expressions into the limited subquery. That was not attempted.

**Tests:** `test_limited_update_groups_aggregate_by_row`, `test_limited_update_refuses_window`, and the expected failure `test_update_evaluates_window_after_limit`.

A model testing that check found `limited_update_probe_gaps`. The probe omitted the `WHERE` clause, so `INDEXED BY` a partial index hid an aggregate; it now has the clause.
It still missed an aggregate that SQLite folds away in a condition, and one in `ORDER BY`.

The probe is now `SELECT <expressions of SET and ORDER BY> FROM <join> HAVING 0`, which SQLite accepts only if it classifies the query as an aggregate,
before any folding. A second one has the expressions in a window's definition, where window functions are an error. One probe for both failed:
after a window's definition, 3.54.1 no longer counted `(SELECT max(outer_column))` as an aggregate. The refusal is the parser's own syntax error, with a hint.
The test is `test_limited_update_matches_sqlite`.
