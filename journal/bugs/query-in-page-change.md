# A query inside a page change made the host use freed memory

**Found by:** a model testing the extension: `schema_change_of_attached_file` and `copied_stored_value_is_checked`. Its test with a heap limit passed, and the
model that fixed this reproduced that case with a failing allocator.

To [keep the index version](index-version-unproven.md), 2cac44d queried each other locked database's `sqlite_schema` from the journal's first write.

| Symptom | Cause | Test |
|---|---|---|
| A valid `INSERT` failed, with heap bytes in its message | Another connection had changed an attached file's schema. The query freed that schema and the temporary one, which the running statement used. | `test_schema_change_of_attached_file_crashes_host` |
| SIGSEGV | A failed allocation in the query rolled the transaction back, which closed the journal during its write. | `test_failed_allocation_in_page_change_crashes_host` |
| A lookup missed a row | The source got its index after the query, so `INSERT ... SELECT *` copied an unchecked `STORED` value. | `test_copied_stored_value_is_checked` |

**Failed attempt:** omitting the query beside a second file, and counting `STORED` columns like indexes, left the SIGSEGV.

**Second attempt:** only a temporary or in-memory database whose `PRAGMA schema_version` was 0 was exempt. That program verifies no schema,
and needs no allocation or read in a locked database. But for a statement trace callback, SQLite allocates a copy of the pragma's text. If exactly that
allocation failed, the host still crashed (the second test's case `traced`).

**Fix:** the index guard runs nothing inside a page change. The commit [checks its changed pages](index-version-unproven.md) instead, at the cost that is recorded there.
