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
