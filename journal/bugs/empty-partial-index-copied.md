# A copy from a table with an empty partial index kept the index version

**Found by:** a model that reviewed 775e5fc, which introduced it. Report: `copy_of_empty_partial_index`.

**Symptom.** A host with 3.54.1 ran `INSERT ... SELECT *` from a file of 3.40.1, whose index with `WHERE round(net, 2) <> paid` was empty.
Nodes then missed a row that satisfies this condition in 3.54.1, and `integrity_check` reported it.

**Cause.** The [commit's check](index-version-unproven.md) skipped each index whose root page the connection had not read.
With no entry to copy, SQLite does not read it.

**Fix.** The check covers every computed partial index. Any other index gets an entry for each copied row, so its root page is read.

**Cost.** A commit that has locked a second database reads the interior pages and first leaf of each such index and its table, even if neither
has changed. This was not measured again. If it has altered that table, it clears the version.

**Tests.** `test_copy_of_empty_partial_index_is_checked`, `test_unopened_partial_index_keeps_index_version`.

**Not a bug.** The same review suspected a copied row that differs from a deleted one only in an overflow page (`copy_changes_only_overflow_page`).
A copy inserts a cell, so SQLite writes its leaf, and every written page counts as changed, even with equal bytes. The check then reads
the whole row. `test_row_copied_to_overflow_page_is_checked` passes with and without the fix.
