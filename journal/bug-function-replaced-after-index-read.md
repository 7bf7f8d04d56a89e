# A function that was replaced after an index read kept the index version

**Found by:** a model testing the extension: `function_replaced_after_index_read`.

**Symptom:** a host read an index on `round(a)`, registered its own `round`, and inserted a row. The CLI then missed that row.

**Cause:** the commit noticed the function, but kept the index version because no unverified index had been opened. The root page was still in SQLite's
cache, or in an attached database already verified for that transaction.

**Fix:** when the host's functions change, an index that the connection has opened counts as opened while unverified.

**Cost:** that connection's commits clear the version, also those to other tables.

**Test:** `test_function_replaced_after_index_read`.

**Remaining:** a model testing this fix found that the VFS never reads the root page of an index that the connection has created, so a later replacement
still keeps the version (`test_function_replaced_after_index_creation[same_connection]`). A lookup through a cached root page is not refused either, and misses rows
(`test_lookup_ignores_replaced_function[cached_root_page]`). Both are expected to fail. No fix was tried.
