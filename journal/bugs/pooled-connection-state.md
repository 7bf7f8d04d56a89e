# A pooled connection answered from an earlier stream's state

Found by models testing clients and history: `clients/stale_schema_after_lock_wait`,
`history/stale_schema_after_lock_wait`, `clients/pooled_fts5_state`.

**Schema.** After `BEGIN IMMEDIATE` had waited for a migration, an `INSERT` got "table has 2 columns but 3 values
were supplied". The schema was refreshed only at the start of a request, outside a transaction. It is now
refreshed before each prepare if the version's cookie has changed. The refresh is a prepare with an unknown name,
because a read would start a deferred transaction.

**FTS5.** A rolled-back `rank` option ordered a later stream's results, and an integrity check used an outdated
index structure. A connection that has written an FTS5 option is no longer pooled. Before an integrity check, each
FTS5 table opens a cursor, which discards that structure. Pooling no connection that has used FTS5 was rejected:
every search would parse the schema.

**Cost.** One lookup for each FTS5 table in an integrity check.

**Tests.** The regression tests of those names, and
`ConnectionStateTest.SchemaIsRefreshedWithoutStartingDeferredTransaction`.
