# One spelling of `PRAGMA page_count` reads the whole database (open)

**Found by** a model testing the fix of bug-ignored-read-failure.md: `page_count_reads_whole_database`. 68d8f78
did not have it.

**Symptom.** In the extension, `PRAGMA "main".page_count` outside a transaction fetches every page, and
allocates the database's size. The count is right.

**Cause.** `sqlite3_serialize` replaces an unreadable page with zeros, and only the lock of its own statement
can fail. So the VFS reads the image in that lock, and recognizes the statement by its exact text.

**Options, from SQLite's source; none was built.**

| Option | Why not |
|---|---|
| Tell the two statements apart | Both use `sqlite3_prepare_v2` and `sqlite3_step`, and make the same VFS calls. |
| Decide at the first page read | Between the step and that read, SQLite only allocates the image, which it then always returns. |
| Look for `sqlite3_serialize` on the call stack | A host that inlines it would silently get zeros again. |
| Undo the fix | Zeros in a copy that reports success are worse. |

**Workaround.** Any other spelling, such as `PRAGMA main.page_count`.

**Test.** `test_page_count_reads_whole_database`, an expected failure.
