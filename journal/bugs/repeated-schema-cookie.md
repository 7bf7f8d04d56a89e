# One schema cookie stood for two schemas

Found by models testing the extension and reviewing the causes: `extension/node_keeps_schema_after_reset`,
`review/command_lowers_schema_cookie`, `extension/stale_schema_after_recreation`.

**Symptom.** A node's pooled connection, or an application's, read and deleted the rows of another table.

**Cause.** SQLite and six of our caches keep a schema while the lineage and the cookie are equal. But
`reset_database` restarts the cookie, a pragma sets it, and `writable_schema` leaves it unchanged. And an empty
file has no header in which `CacheInvalidator` could offset it, so after a re-creation a statement that was
prepared with cookie 0 passed its check.

**Fix.** `SchemaCookieGuard` checks each commit. A lower cookie is refused, except in a reset. A reset, or a
changed schema with an equal cookie, stores the base's cookie plus one. The writing connection keeps its own
value through an offset. A connection that has seen a header reads an empty database as one emulated page,
whose cookie is offset like any other.

**Rejected.** Refusing every lower cookie breaks the reset. Returning `SQLITE_SCHEMA` once when the file has
become empty is not enough: `BEGIN IMMEDIATE` absorbs that error without checking the schema.

**Cost.** A commit compares page 1 with its base, and a connection reads each schema once more.
`PRAGMA schema_version` cannot lower the value. After a re-creation, an open connection's `PRAGMA page_count` is 1
instead of 0. Writers of earlier releases are not checked.

**Tests.** The regression tests of those names, and `ConnectionStateTest`.

## Cookie 0

A model testing the extension found `zero_cookie_keeps_old_schema`. After a forced import between two files with
`schema_version` 0, an open connection returned the rows of another table, because `CacheInvalidator` took that cookie for
"no schema was read". The same held from or to an empty database, and for every second import once the offset cookie had
wrapped from 2^32 - 1. Cookie 0 is now offset too, unless every page 1 that the connection has read had an empty
`sqlite_schema`. No attempt failed. Cost: as with any other cookie, `PRAGMA schema_version` of that connection is then too high.
A node's stream with state had the bug too. Tests: `test_zero_cookie_keeps_old_schema` and `test_zero_cookie_keeps_old_schema_on_node`.

The same model found `schema_version_rises_with_each_commit`. A commit that left a computed index unchecked also offset the
cookie, although only the page cache is outdated. It now invalidates only that. The test has the report's name.
