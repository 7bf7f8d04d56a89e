# Import refused a table whose first column has the application's collation

Found by a model testing the operator's tools: `collated_column_refuses_import`. It is a regression of febb570.

**Symptom.** `no such collation sequence` in a recomputation, although no index or constraint had that collation.

**Cause.** The empty indexes that replace the table's own during the `UPDATE` inherited the collation of the assigned column.

**Fix.** They use `COLLATE BINARY` (be90a6c), at no cost. A `WITHOUT ROWID` table with such a column is still refused, as by 68d8f78.

**Test.** `test_import_accepts_unindexed_collation`.
