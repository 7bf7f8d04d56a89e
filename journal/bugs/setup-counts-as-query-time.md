# Parsing the schema and waiting for the lock counted as query time

Found by a model testing [the previous fix](function-exceeds-query-time.md): `query_time_refuses_every_write`, which that
fix caused, and `lock_wait_counts_as_query_time`.

**Symptom.** With 3,000 tables and a limit of 5 ms, 30 of 30 one-row INSERTs got `LIMIT_EXCEEDED`. So did 9 of 10 that had
waited 17 s for the writer lock.

**Cause.** The limit applied to all CPU time of the request's thread. A refusal discards the SQLite connection, so each
repetition parsed the schema again. A waiting thread wakes periodically, for about 0.4 ms a second on a loaded machine.

**Fix.** The count starts once the session has begun the request, and pauses while it takes the writer lock. This replaces
the special case for index checks. SQLite parses the schema inside the first statement that needs it, so the session
parses it beforehand if the database has a limit. Exempting all preparation instead would let a statement with nested views
exceed the limit.

**Cost.** Under a limit, a new connection also reads the schema for a statement that needs none. Only `--query-timeout`
limits that work. A write reads the thread's CPU clock up to two more times. None of this was measured.

**Tests.** `test_schema_parsing_is_no_query_time` and `test_wait_for_writer_lock_is_no_query_time` in
`tests/regressions/nodes/test_limit_enforcement.py`.
