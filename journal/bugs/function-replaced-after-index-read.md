# A function that was replaced after an index read kept the index version

**Found by:** a model testing the extension: `function_replaced_after_index_read`.

**Symptom:** a host read an index on `round(a)`, registered its own `round`, and inserted a row. The CLI then missed that row.

**Cause:** the commit noticed the function, but kept the index version because no unverified index had been opened. The root page was still in SQLite's
cache, or in an attached database already verified for that transaction.

**Fix:** when the host's functions change, an index that the connection has opened counts as opened while unverified.

**Cost:** that connection's commits clear the version, also those to other tables.

**Test:** `test_function_replaced_after_index_read`.

A model testing this fix found that the VFS never reads the root page of an index that the connection has created, so a later replacement
still kept the version. The commit of a new index now records it as opened (`test_function_replaced_after_index_creation`).

## A lookup through a cached root page (open)

That model also found that such a lookup is not refused, and misses rows, as on a local file. `test_lookup_ignores_replaced_function[cached_root_page]` is expected to fail.

**Failed attempt:** SQLite reports no registration of a function. So each transaction of a connection that had opened a computed index listed the functions, and
discarded the page cache if they had changed. That passed the test. But over 3,000 lookups, one took 792 instead of 317 µs of CPU time, and with `lease=on`
300 instead of 6 µs. It also cannot notice a replacement inside a transaction, where a lookup of cached pages calls no VFS. It was not kept.

**Rejected by argument:** a retained statement expires at most replacements, but makes the host's `sqlite3_close` fail.

**Second attempt, undone:** 2d946eb accepted that cost. A model testing the extension then found these regressions of it:

| Symptom | Cause | Test |
|---|---|---|
| Two Python threads that share a connection with an authorizer deadlocked in cached reads | Each step prepared the list, whose authorizer call took the GIL under the connection's mutex | `test_cached_lookup_calls_no_authorizer` |
| After a profile callback had read the database, each read got `SQLITE_NOTADB` | The list ran that callback inside `xLock` | `test_profile_callback_runs_sql` |
| `data_version` changed without a commit, and reads took 70 to 130 times the CPU time | The discarded page cache, and the list | |

Those are worse than a lookup that behaves as on a local file.
