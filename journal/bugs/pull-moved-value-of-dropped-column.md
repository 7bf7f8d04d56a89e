# A pull moved the value of a dropped column into an added one

Found by a model that tested the fix of replicas (`pull_moves_value_of_dropped_column`). It is also in 0.4.0.

**Symptom.** After `DROP COLUMN password` of the last column and `ADD COLUMN biography`, a pull and a push saved an unpushed password as the biography.

**Cause.** Both schemas equal those of a rename, which the check allows. The table can be empty, so its rows do not tell the two apart.

**Fix.** Each schema statement raises the schema cookie by one. A new name that no old column follows counts as a rename only if the cookie has risen by exactly the number of new columns and objects.
In a table with another root page, no new name does. The errors now also name `transform`: an unpushed insert names the dropped column, so the push that they advised failed.

**Cost.** A rename of a last column beside a statement that leaves no new object, such as `DROP INDEX`, is refused too, as is a restore that undoes one. One pull with a read-only token resolves that.

**Tests.** `test_pull_moves_no_value_of_dropped_column`, and `test_pull_follows_rename_of_last_column`.
