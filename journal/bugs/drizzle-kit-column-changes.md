# drizzle-kit's push did not change a column

Found by a model that reviewed the manual's caveats, and reproduced with drizzle-kit 0.31.11. No row was lost.

## The dialect `sqlite`

**Symptom.** With child rows, `DROP TABLE` was refused, and the copy `__new_NAME` remained.

**Cause.** Each statement has a stream of its own, so `PRAGMA foreign_keys=OFF` ends before `DROP TABLE`. SQLite would delete
the child rows, and skipping the actions would commit orphans.

**Fix.** Where such a drop would be refused, its transaction renames the copy to `NAME`, checks for orphans, and renames it
back. The child tables then reference the copy, and follow the client's rename. Every commit satisfies the foreign keys.

**Cost.** The rule depends on drizzle-kit's name for the copy. At first, a copy that an earlier push had left behind also let a lone
`DROP TABLE` succeed, and gave the children outdated parents. Now the copy must have the table's row count and each of its rows, in the
columns that both have. That reads both tables once more. Where the types differ, numbers are compared by value, because `push` rebuilds a table to change a type.

**Tests.** `test_drizzle_push_skips_column_change[sqlite]`, `tests/regressions/test_rebuild_on_separate_streams.py`.

## The dialect `turso` (open)

It sends libSQL's `ALTER COLUMN ... TO`. The node refuses that and names the remedy, and drizzle-kit prints the error, but exits
with 0: its `push` command catches every exception. Three ways to change that were tried with drizzle-kit 0.31.11:

| Attempt | Result |
|---|---|
| Another reply to that request, from a proxy: status 400, 401 or 500, malformed JSON, or no results | Exit code 0 for each. A failed `push` to a local file also exits with 0 |
| An error in an earlier request, which reads the schema | Exit code 1, with no message. But all six of those requests equal the dialect `sqlite`'s, in headers and body, and none shows the new schema. So it would refuse every valid `push` |
| Running the statement as libSQL does, tried in libsql 0.5.29 | It changes only the definition. A new default changed the values of rows that predate the column. After a new type or `NOT NULL`, `integrity_check` failed, and `IS NULL` missed a row that has `NULL` |

So no refusal changes the exit code, and libSQL's behavior would replace a printed error by wrong answers. A correct statement needs a table rebuild
with its foreign keys, views and triggers. That is new SQL, which SQLite refuses, and it was not built.

**Test.** `test_drizzle_push_skips_column_change[turso]`, an expected failure.

## A table that a view or another table's trigger names (open)

`push` exits with 1, and leaves `__new_NAME`. Its rename fails, because SQLite checks those objects while `NAME` is missing.
A local file gave the same error in all six cases that were run: a trigger, a view, and a view of the Drizzle schema, each with and
without child rows. It always lost `NAME`, and had the rows in the copy. So does a node without child rows; with them it keeps both tables.
The defect is drizzle-kit's, and nodes would have to accept a rename that SQLite refuses, although they promise its errors.
A trial in the `sqlite3` shell ran the rename under `legacy_alter_table`. It succeeded although a trigger named a dropped column, so
that later deletes failed, and it refused a table with a qualified column in a `CHECK`. So it was not built.

**Test.** `test_drizzle_push_skips_column_change[trigger]`, an expected failure.
