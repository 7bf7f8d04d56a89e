# Pragmas counted as writes, and took effect without running

Models testing applications, clients and the core found these. A report's test is `test_NAME`; the others are in
`tests/cluster/test_pragmas.py`.

| Report | Symptom | Cause and fix |
|---|---|---|
| `application/read_only_pragma_ends_transaction`, `core/read_with_pragma_waits_for_failover` | `PRAGMA integrity_check` ended another client's idle transaction. A read with a pragma waited for a failover. | Every pragma counted as able to commit. `IsReadOnlyPragma` accepts those without an argument, except the three that write, and a list of others. A test runs each of SQLite's pragmas, and checks that an accepted one commits nothing. |
| A read-only token could not read `PRAGMA journal_mode` | `SQLITE_READONLY` | `sqlite3_stmt_readonly` is false for it. The same function now decides. |
| `clients/pragma_read_not_queued` | A transaction whose first read was a pragma, or a `describe` of a write, got `SQLITE_BUSY`. | Only queries took a lease. Inside a transaction, these do too. |
| `application/described_pragma_expires_stream` | A stream expired although it had run no pragma. | SQLite applies a setting when it prepares it. `describe` now prepares such a pragma on a scratch connection. |
| `pooled_statement_skips_foreign_keys` | Later streams committed orphans. | A `PRAGMA foreign_keys` that is prepared but not run changes the flag and expires no statement. Preparing any setting now clears the statement cache, and a refused text restores `foreign_keys`. |
| `pooled_empty_database_ignores_pragmas` | `page_size`, `auto_vacuum` and `encoding` were ignored on an empty database. | A rolled-back write fixes them on its connection. A connection that has written an empty database is not pooled. |

**Cost:** a transaction that starts with a pragma can delay writers by its lease, like one that starts with a
query. A database's second request opens a new connection.
