# One spelling of `PRAGMA page_count` read the whole database

**Found by** a model testing the fix of ignored-read-failure.md: `page_count_reads_whole_database`. 68d8f78
did not have it.

**Symptom.** In the extension, `PRAGMA "main".page_count` outside a transaction fetches every page, and
allocates the database's size. The count is right.

**Cause.** `sqlite3_serialize` replaces an unreadable page with zeros, and only the lock of its own statement
can fail. So the VFS reads the image in that lock, and recognizes the statement by its exact text.

**Fix.** The statement is the application's if the call stack shows that `sqlite3_step` was called from another shared
object. Both statements make the same VFS calls, so nothing else tells them apart.

In a host that links SQLite statically, it is the application's if the stack showed `sqlite3_prepare_v3` when the pragma was
prepared, as in better-sqlite3. `sqlite3_serialize` uses `sqlite3_prepare_v2`. Missing evidence still costs only time.

**Not fixed.** Such a host downloads the database if it uses another prepare function, or runs the statement a second
time, for which `sqlite3_step` prepares it again. From 3.55.0, `sqlite3_serialize` reports a failed read itself. A first version instead required
`sqlite3_serialize` on the stack. It passed the tests, and was discarded: a host that inlines or splits that function
would silently get zeros again. Any other spelling, such as `PRAGMA main.page_count`, is not affected.

**Tests.** `test_page_count_reads_whole_database`, `test_page_count_reads_database_in_static_host` and
`test_serialize_after_page_count_reports_failed_read`. `test_reused_page_count_reads_database_in_static_host` is expected to fail.
