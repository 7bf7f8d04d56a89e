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

**Remaining.** A first write that recomputes a `STORED` column does not update its full-text index
(`test_first_write_recomputes_full_text_content`, expected to fail). By the code, the transaction that copies
entries uses them unchecked until its commit, and an `INSERT` into a temporary table still counts as a write.
