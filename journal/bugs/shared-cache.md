# SQLite's shared cache joined different databases

Found by a model testing the extension: `extension/shared_cache_ignores_uri`, `extension/shared_cache_attach_race`.

**Symptom.** With `cache=shared`, a connection to a staging store deleted the rows of the production store, and
`version=` returned current rows. Threads that shared an attached database got `SQLITE_NOTADB`.

**Cause.** SQLite shares a cache by file name, without calling `xOpen`, so the second URI was never parsed. And our
`xLock` calls into the connection, where SQLite can release a contended shared B-tree's mutex.

**Fix.** No cache is shared. `xFullPathname` marks the name, and `xOpen` removes the mark from the pager's copy, so the
two never compare equal. Refusing `cache=shared` would miss `sqlite3_enable_shared_cache`. A unique suffix would show
in `PRAGMA database_list`.

**Cost.** Each connection has its own page cache, and `read_uncommitted` shows no other connection's changes.

**Tests.** The regression tests of those names, and `test_process_wide_shared_cache_keeps_uri_parameters`.
