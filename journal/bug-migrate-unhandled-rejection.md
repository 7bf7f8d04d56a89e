# An interrupted migrate() terminated the application

**Found by:** a model testing the clients, with a store outage of 4 s during a forwarded `migrate()` of `@libsql/client`.

**Symptom:** The commit was saved, but Node.js exited with an unhandled rejection in spite of `catch`. So it did if a
statement or the commit outlasted `--query-timeout`.

**Cause:** After an interruption, every later statement of the request fails. The client has no handler for its first and last
steps, which set `PRAGMA foreign_keys`.

**Fix:** An interrupted `PRAGMA foreign_keys=on` reports success if it is the last statement before `close`. It has no effect there.

**Cost:** None.

**Open:** Over a WebSocket, `close_stream` is another request, so the node cannot know that no statement will rely on the pragma. By the
code, an interruption before the first step also fails that step.

**Tests:** `test_interrupted_migrate_has_unhandled_rejection`, and `test_commit_of_migrate_outlasts_query_timeout`, whose
case `ws` is an expected failure.
