# An interrupted migrate() terminated the application

**Found by:** a model testing the clients, with a store outage of 4 s during a forwarded `migrate()` of `@libsql/client`.

**Symptom:** The commit was saved, but Node.js exited with an unhandled rejection in spite of `catch`. So it did if a
statement or the commit outlasted `--query-timeout`.

**Cause:** After an interruption, every later statement of the request fails. The client has no handler for its first and last
steps, which set `PRAGMA foreign_keys`.

**Fix:** An interrupted `PRAGMA foreign_keys=on` reports success if it ends a request that starts with `PRAGMA foreign_keys=off`. The
interruption closes the stream, so no statement can rely on it. The first fix required a `close` in the same request, and so missed WebSockets.

A model testing that fix found `interrupted_pragma_is_acknowledged`: `@libsql/hrana-client` continues on a new stream over HTTP, so with
`--foreign-keys off` it then saved an orphan. Without a `close`, the step now succeeds only if new streams enforce foreign keys.

**Cost:** With `--foreign-keys off`, the rejection remains over a WebSocket.

**Open:** By the code, an interruption between the start of the request and its first step also fails that step. Six runs with store
delays of 0.3 to 1.1 s and a timeout of 1 s did not show it.

**Tests:** `test_interrupted_migrate_has_unhandled_rejection`, `test_commit_of_migrate_outlasts_query_timeout`, `test_interrupted_pragma_is_acknowledged`.
