# `UPDATE ... FROM ... LIMIT` evaluates a window function after the limit

**Found by:** a model testing applications on a node.

**Symptom:** `SET b = count(*) OVER ()` stored 2, where Debian's SQLite 3.40.1 stores 3.

**Cause:** the bundled 3.54.1 alone rejects the syntax, so this is no difference between versions. `src/sql/prepare.cc` moves the limit
into the `WHERE` clause, which precedes windows.

**Open:** a fix has to move the `SET` expressions into the limited subquery. It was not attempted.

**Test:** the expected failure `test_update_evaluates_window_after_limit`.
