# An interrupted migrate() terminated the application

**Found by:** a model testing the clients, with a store outage of 4 s during a forwarded `migrate()` of `@libsql/client`.

**Symptom:** The commit was saved, but Node.js exited with an unhandled rejection in spite of `catch`. So it did if a
statement or the commit outlasted `--query-timeout`.

**Cause:** After an interruption, every later statement of the request fails. The client has no handler for its first and last
steps, which set `PRAGMA foreign_keys`.

**Fix:** An interrupted `PRAGMA foreign_keys=on` reports success directly before a `close`, where it has no effect. There is no cost.

**Undone:** A WebSocket request has no `close`, so cb93ece dropped that condition for a request that starts with `PRAGMA foreign_keys=off`. Random cancellations then gave 0
rejections instead of 356. But `@libsql/hrana-client` continues on a new stream over HTTP. Models testing the fix found that it then saved an orphan with
`--foreign-keys off` (`interrupted_pragma_is_acknowledged`), and after that was excluded, that it silently lost a temporary trigger (`interrupted_pragma_loses_stream_state`).
The executing node does not know the client's transport.

**Open:** The rejection remains over a WebSocket. By the code, an interruption between the start of the request and its first step also fails that step. Six runs with store
delays of 0.3 to 1.1 s and a timeout of 1 s did not show it.

**Tests:** `test_interrupted_migrate_has_unhandled_rejection`, `test_interrupted_pragma_is_acknowledged.py`, and `test_commit_of_migrate_outlasts_query_timeout`, whose case `ws` is an expected failure.

A node has three possible replies for an interrupted step. An error and a closed connection both reject the promise that has no handler, and
a success is the false one above. So only the client can fix it.
