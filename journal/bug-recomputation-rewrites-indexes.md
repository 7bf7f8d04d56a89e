# The recomputation of a `STORED` column rewrote the application's indexes

Found by a model testing the operator's tools. Report: `ops/recomputation_assigns_primary_key`.

**Symptom.** Import corrupted an index on the application's own `lower(name)`. With an unknown function or collation in an index, it
refused the file, and the CLI refused writes to other tables.

**Cause.** The `UPDATE` assigned the first ordinary column. SQLite rewrites the indexes of that column, and all indexes for a primary key.

**Fix.** `ChooseAssignedColumn` prefers a column outside the key of the table's b-tree, then outside indexes with an expression, a condition or
the application's collation, and then outside all indexes.

**Cost.** One pragma for each index of a recomputed table, and two for the table.

**Undone.** febb570 also replaced each `CREATE INDEX` in `sqlite_schema` by one with `WHERE 0` during the `UPDATE`. Of 1,000 generated files with
stale values, most with the application's functions or collations, import had refused 734 and corrupted 69. It then refused 79 and corrupted 4.
It was removed with the `writable_schema` mechanism of [a failed attempt](bug-recomputation-quotes-nested-json.md), although none of that attempt's
regressions was attributed to it. On 200 such files:

| Build | Correct | Refused | Corrupted | Same error as the source |
|---|---|---|---|---|
| Before the fix | 27 | 158 | 13 | 2 |
| With the replaced definitions | 170 | 26 | 0 | 4 |
| With only the choice of a column | 54 | 138 | 6 | 2 |

**Rejected.** Removing constraints from the table's definition renumbers their indexes.

**Remaining.** If such indexes read every ordinary column outside the key, those of the first are rewritten (cases `function`, `collation`, `replaced`
and `only_key_columns`). An index that has both a replaced text function and a changed column is rebuilt with the built-in function
(`replaced_beside_total`). These cases are expected to fail.

**Test.** `test_recomputation_keeps_indexes`.
