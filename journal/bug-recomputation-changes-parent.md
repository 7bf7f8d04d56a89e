# A recomputation gave a child row another parent

Found by a model testing the operator's tools: `recomputation_changes_parent`. It is a regression; 68d8f78 refuses the file.

**Symptom.** A foreign key referenced a rounded, unique `STORED` column. Import changed one row's key to the old key of another row, whose child then joined the first.

**Cause.** The recomputation compared only the orphans before and after.

**Fix.** It also compares, in row order, the table's generated child keys and its referenced parent keys. A difference undoes it, and import
refuses the file with the remedy. There was no failed attempt.

**Cost.** Two more scans of such a table and its children. A recomputation is also refused if it would give an orphan a parent, or change a parent and its
child in one table equally. Each column of a composite key is compared separately, which can refuse a change in a row without a child.

**Test.** `test_child_keeps_parent`.
