# The check and the repair of computed indexes omitted cases

Found by models that tested the operator's tools and the extension. Each report has the test `test_NAME`, in
`test_unchecked_indexes.py` with its variants.

| Report | Symptom and cause | Fix and cost |
|---|---|---|
| `exchanged_index_keys_unchecked` | A query returned another row, because the hash omitted which row has a key. `substr` with a text column as its length counted as stable. | The hash includes the rowid or primary key, and that `substr` is checked. |
| `recomputed_column_breaks_full_text` | An import changed a generated column from 2.68 to 2.67, but not its full-text index or its child rows. | Full-text tables are checked last, also if their content rounds numbers. A recomputation that adds orphans is undone, and import refuses the file. That costs two foreign key checks. |
| `copied_index_stays_cached`, `cursor_keeps_unchecked_index` | A host missed rows, because SQLite kept an unchecked root page after a copy, or after a failed `REINDEX` beside a cursor. | Both discard the page cache. So does each commit with computed indexes that has read another database. |
| `stale_index_blocks_migrations` | Every attempt failed, because a directory announced no write and got the read-only rebuild. | An attempt with the writer lock announces one. |
| `read_still_needs_index_commit` | A tenant with blocked writes could not read, and `CREATE TEMP TABLE` committed a rebuild in a backup. | A read whose repair fails rebuilds in temporary space, so each such request rebuilds twice. `CREATE TEMP` is no write. |

Models that read the code found the following. Each test failed before its fix.

| Test | Symptom and cause | Fix and cost |
|---|---|---|
| `test_first_write_recomputes_full_text_content` | A search found a recomputed row by its old value. Only import looked at full-text tables, afterwards, when it could not tell changed words from an incomplete index. | The recomputation itself rebuilds each full-text index whose text it changes, and tests completeness on the old values. That costs four scans of the content, and a second `UPDATE` if it changes. |
| `test_partial_full_text_index_keeps_stored_column`, `test_unknown_tokenizer_keeps_stored_column` | The same for an index of only some rows, or with the application's tokenizer, which no rebuild can restore. | The recomputation is undone if it changes an indexed row, and import refuses the file. |
| `test_import_checks_rounding_in_nested_view` | The search for a full-text table's sources stopped at the first view. | It follows every view. |
| `test_recomputed_column_detects_each_orphan` | Orphans were committed. An unrelated `foreign key mismatch` made both counts zero, a resolved orphan offset a new one, or the check used a parent index that was not yet rebuilt. | All indexes of a table are rebuilt first. Only tables with a key on a generated column are checked, an error undoes the change, and rows are compared. |
| `test_stale_column_outside_partial_index` | An `UPDATE` left a row out of a partial index, because only the rows in it were compared with their expressions. | That comparison reads the whole table. |
| `test_temporary_table_commits_no_rebuild[write]` | An `INSERT` into a temporary table committed a rebuild in a backup. | A change of a temporary table of the same request is no write, unless the request creates a trigger. |

Models that tested those fixes and the extension found the following.

| Report and test | Symptom and cause | Fix and cost |
|---|---|---|
| `text_index_rewrites_other_column`, `test_index_recomputes_no_other_column` | An unindexed column changed from 2.68 to 2.67, because the check compared every `STORED` column of the table. | It compares only those that the index reads. |
| `same_version_stored_column_stale`, `test_stored_value_of_same_version_is_kept` | Import changed `{"tags":[1]}` to `{"tags":"[1]"}`, because an inserted value has a JSON subtype that the saved row lacks. A `REAL` column never equalled an integer above 2^53. | The text of a JSON constructor is compared without quotes and backslashes, and a large real after a cast. An `UPDATE` of such a JSON row leaves a stale entry, as on a local file. JSONB constructors still count as another version's. |
| `contentless_index_of_recomputed_column`, `test_contentless_index_keeps_stored_column` | A deleted row still matched, because triggers had copied the old value into a contentless table. | The recomputation is undone if it changes a column that such a trigger names, and import refuses the file. That costs two scans. |
| `text_comparison_index_unchecked`, with the test of that name | A node missed a row of a partial index that compares a text column with a real in an untyped column. | Any column without text affinity counts as a number, so such an index is checked once. |
| `nested_content_rounding_unchecked` | The same cause as `test_import_checks_rounding_in_nested_view`. | |

A model testing the tolerance for JSON subtypes (1acc487) found `import_corrupts_stored_json_index`, which has a test of that name.
The `UPDATE` for a stale `round` column also changed a `STORED` JSON column of that row. Its index was no mismatch, and was not
rebuilt, so lookups missed the row and `DELETE` failed. Now each `STORED` column is hashed before and after the `UPDATE`, and every
index that reads a changed one is rebuilt. That costs two scans. Rejected by argument: rebuilding every index on a generated column,
which fails for one with the application's collation (`test_recomputation_skips_index_of_unchanged_column`).

600 random tables were imported or first written, exported, and compared with stock SQLite 3.54.1 by `integrity_check` and by value.
The only difference was a `UNIQUE` index that stock `REINDEX` also rejects. Without the fix, 9 more of a sample of 120 were corrupt.

A model testing the extension found that this tolerance omitted JSONB, and derived values such as `length(json_array(tags))`.
Import and a node's first write rewrote such values of their own SQLite, and `CREATE INDEX` was refused. JSONB is now compared
as its text. A value is also accepted if the expression gives it with the subtype on some of its columns. That costs up to 16 more
evaluations for a row that differs. [Other derived values](derived-stored-value-rewritten.md) needed a second fix. Tests:
`test_stored_value_of_json_subtype_is_kept`, `test_stored_json_of_other_version_is_recomputed`.

## Entries that a transaction has copied (open)

After `INSERT ... SELECT *` from a file of another SQLite version, a host's transaction misses rows of a computed index. Its commit
makes the index unchecked. Two local files give the same wrong answer, also after the commit.

A VFS cannot fix this. If the transaction has created the table, its pages are new and in SQLite's cache. In a trace of the `INSERT`
and the query on local files, the destination got no read, write, journal write or lock. What disables the copy is visible to the
application or belongs to it: a trigger, `PRAGMA count_changes`, a foreign key. `test_transaction_reads_copied_index` is an expected failure.
