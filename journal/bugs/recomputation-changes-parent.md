# A recomputation gave a child row another parent

Found by a model testing the operator's tools: `recomputation_changes_parent`. It is a regression; 68d8f78 refuses the file.

**Symptom.** A foreign key referenced a rounded, unique `STORED` column. Import changed one row's key to the old key of another row, whose child then joined the first.

**Cause.** The recomputation compared only the orphans before and after.

**Fix.** It also compares, in row order, the table's generated child keys and its referenced parent keys. A difference undoes it, and import
refuses the file with the remedy. There was no failed attempt.

**Cost.** Two more scans of such a table and its children. A recomputation is also refused if it would give an orphan a parent, or change a parent and its
child in one table equally.

**Test.** `test_child_keeps_parent`.

## Composite keys, `VIRTUAL` keys and later updates

Found by a model testing the fix: `recomputation_foreign_keys` and `update_after_undone_recomputation`. The test files have those names.

- Import refused a change in a row without a child, because each column of a composite key was matched separately. Whole keys are now matched, and a child key with a NULL is ignored.
- The rebuild of an index on a `VIRTUAL` parent key moved a child. Only the index has the old keys, so import now looks each child up there, and refuses the file if that
  row's key differs now. That costs two lookups for each child of a rebuilt index.

**Open.**

- A node still rebuilds that index in a database that a host wrote. A refusal there would fail all reads through a constraint's index, which cannot be dropped.
- After an undone recomputation, an `UPDATE` recomputes its rows, as in SQLite. `CheckStoredColumns` could only refuse the writes of all tables, and the remedy needs writes.
- A parent and its child in one table that change equally are still refused.

## Open: valid files that the check refuses

A model testing 7ff0190 found `parent_key_check_refuses_import`, whose test has expected failures. The join of children and parents needs the child's collations and functions. With old statistics or
another collation on the key, SQLite plans it as a scan, which reaches the CPU limit at 20,000 rows. A child key with the parent's expression is refused too. 68d8f78 imports
these files. The check stays, because a refusal loses nothing, and a child with another parent can be deleted with it. No fix was tried.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.

That release also checks `VIRTUAL` parent keys in a node's rebuild, since SQLite on a local file would not have deleted the child. Only that index is refused, and `REINDEX` ends the refusal.
The check skips indexes that are not unique, and uses `IN` instead of the second join, so the three slow schemas import in a second. A first version missed changed keys, because `IN` read the old
index despite `NOT INDEXED`; a `LIMIT` prevents that. A child with the application's collation is still refused.
