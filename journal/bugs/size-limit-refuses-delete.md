# A tenant at its size limit could not delete

**Found by:** models testing an application and its reports: `application/size_limit_refuses_delete`,
`reports/size_limit_refuses_delete`.

**Symptom:** deletes from a table with an FTS5 index got `LIMIT_EXCEEDED`.

**Cause:** a full-text index appends delete markers, and the limit refused all growth of the file.

**Fix:** `src/db/commit/size_limit.cc` lets the file reach twice the limit in a commit that frees pages, or payload bytes
outside full-text indexes. It compares the differing pages, so it needs no knowledge of statements or triggers, and
binds nodes, commands and the extension alike. Other commits cannot fill free pages above the limit.

**Cost:** the allowance. A commit that grows above the limit reads the interior pages and the replaced leaves. After a
limit is lowered, inserts no longer reuse free pages above it.

**Tests:** `test_size_limit_refuses_delete`, `test_delete_allowance_admits_no_insert`.

## A delete whose trigger copies rows

A model testing the fix found that it refused such a delete above a lowered limit, where 68d8f78 had used free pages. The
payload bytes are now compared for each tree, and a commit that shrinks one may fill free pages. As in 68d8f78, it cannot
grow the file.
**Test:** `test_delete_trigger_can_fill_free_pages`.

## Any delete admitted any insert

A model testing that change found `any_delete_bypasses_size_limit`: a transaction deleted a one-byte row, and inserted 15 MB
into free pages above a limit of 1 MiB. The net growth is now at most 16 times the removed bytes, plus one page.

**Cost:** a delete whose triggers add more is refused. Pages do not show whether a trigger wrote them, so explicit inserts get
the same allowance, and many such commits can still fill the free pages. **Test:** `test_any_delete_bypasses_size_limit`.

The allowance now needs a trigger on a table that has shrunk, or on a view. Without one, such commits stop at the limit. **Cost:** the
inserts of a temporary trigger get no allowance. **Test:** `test_repeated_deletes_fill_free_pages`.

## A delete whose foreign key updates child rows

A model testing the clients found `size_limit_refuses_set_null_delete`: with `ON DELETE SET NULL`, the trigger is on the child table, which
grows. `SET DEFAULT` can grow it without any trigger. The allowance now also applies if a changed table has such a key to one that has shrunk.
**Cost:** the open case below includes those tables. **Test:** `test_size_limit_refuses_set_null_delete`.

A model testing that change found `update_grows_above_size_limit`: in a table that references itself, an `UPDATE` that shortened an index
entry got the allowance. The parent's own tree must now shrink. **Test:** `test_update_grows_above_size_limit`.

## Which tables get the allowance

Models testing those fixes found three more cases, each with the test `test_NAME`.

| Report | Cause | Fix |
|---|---|---|
| `size_limit_refuses_self_referencing_delete` | Parent and child were one tree, which grew, so nothing counted as removed | Rows are counted by size. A tree with N fewer rows has removed the N largest that it lost |
| `update_of_table_with_trigger_exceeds_size_limit` | A shorter index entry counted as a removal from its table | Only the table's own tree counts |
| `repeated_deletes_fill_free_pages[trigger]` | Any trigger admitted the growth of any table | Only tables that triggers and foreign key actions reach from a shrunk one get the allowance |

**Cost:** above the limit, such a commit tokenizes the schema once for each level of triggers. Its other writes must fit in the removed
bytes, as without triggers. `test_indirect_writes_of_delete_use_free_pages` covers views, cascades and virtual tables.

**Open:** statements can still enlarge those same tables, until the free pages are full. A trigger can write the same rows as a statement, so no
comparison of pages separates them. **Test:** `test_inserts_into_trigger_target_fill_free_pages`, an expected failure.

## An updated row counted as the deleted one

A model reviewing that change found that a commit could delete a row of a few bytes, and enlarge another from 1 MB to 16 MB within the free pages, if a trigger of the
table writes that table. Sizes do not identify rows. Counting the smallest lost rows would refuse the delete of a large parent with small children.

**Fix:** a table has removed at most the bytes of the rows whose rowids are gone. **Cost:** one map entry for each changed leaf, and a second read of it.
**Test:** `test_updated_row_counts_as_removed`.

**Open:** an index or a `WITHOUT ROWID` table still counts its largest lost entries. **Test:** `test_updated_row_without_rowid_counts_as_removed`, an expected failure.

## The comparison read one leaf per round trip

A model testing that fix found that a commit did not end within 100 s, instead of 2.7 s. With `auto_vacuum`, it deleted rows and dropped a table, which moved the root of
300,000 uncached rows.

**Cause:** all leaves of a moved tree are compared. The fix read the new version first, and a transaction's pages are not read in batches. Before, the old version had filled the cache.

**Fix:** unchanged pages are read from the old version, in batches. Rowids are looked up only in changed leaves. **Cost:** none. **Test:** `test_size_check_reads_leaves_in_batches`.

## An ordinary table counted as a shadow table

A model testing the clients found that `docs_stat`, beside the FTS5 table `docs`, could take the file to twice the limit. The check exempted the suffixes of
both FTS4 and FTS5, and gave a trigger's allowance to every table whose name starts with that of a written virtual table. The layout, the join index, the planner, the
FTS5 guard and `explain` each had another rule.

**Fix:** `FindShadowTables` derives the names from the module and its arguments, such as `content=` and `columnsize=0`. For an unknown module it reports tables with the
prefix as unverified. Those serve only as hints for fetching, and get no allowance.

**Rejected:** `PRAGMA table_list`. It needs a connection with the module, and calls `docs_content` a shadow table even if that is the external content of `docs`.

**Cost:** a delete whose trigger adds rows to a loaded module's table gets no allowance. **Tests:** `test_size_limit_counts_table_with_shadow_name`,
`test_trigger_allowance_omits_table_with_shadow_prefix`, and `ShadowTableTest`, which compares the names with the tables that SQLite creates for 23 definitions.
