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

## A lookup through a cached root page

That model also found that such a lookup was not refused, and missed rows, as on a local file.

**Fix:** SQLite reports no registration of a function. So each transaction of a connection that has opened a computed index lists the functions, and
discards the page cache if they have changed. The list keeps the retry count of the busy handler, which a prepare resets.

**Cost:** over 3,000 lookups outside a transaction, one took 792 instead of 317 µs of CPU time in a prototype, and with `lease=on` 300 instead of 6 µs.
It was first discarded for that reason. Three alternating runs of the final code on a loaded machine gave 1,243 to 1,833 instead of 264 to 319 µs, and
with `lease=on` 647 to 911 instead of 4 to 5 µs. Other connections, nodes and the CLI pay nothing.

**Rejected by argument:** a retained statement expires at most replacements, but makes the host's `sqlite3_close` fail. Skipping the list for a
statement that was not compiled again would miss the later statements of its transaction.

**Tests:** `test_lookup_ignores_replaced_function`, `test_function_list_keeps_busy_timeout`.

**Remaining:** after a replacement inside a transaction, a lookup of cached pages calls no VFS until that transaction ends, so no VFS can refuse it.
The case `same_transaction` is expected to fail.
