# A refusal silently reset a connection's settings

Found by a model testing the per-tenant limits: `frontend/rate_limit_resets_connection_state` and
`frontend/query_time_limit_resets_connection_state`.

**Symptom.** After `PRAGMA foreign_keys = OFF`, a connection of `@tursodatabase/serverless` reached `--max-request-rate` or
`--max-query-time`. Its next `REPLACE` cascaded, and `last_insert_rowid()` was 0. If a saved commit had crossed the limit,
the application saw no error at all.

**Cause.** Clients start a new stream after a null baton, and this driver does so after any HTTP error too. A node sent
a null baton after every interruption, and kept the driver's baton across HTTP errors only inside a transaction.

**Fix.** A stream keeps its state, or its next request gets `STREAM_EXPIRED`:

- `StreamManager::ReleaseStream` returns a null baton only for `close`. After an interruption it discards the SQLite
  connection, and returns the stateless baton, or one that names no stream. An abandoned connection reports foreign keys
  as off, so the session keeps the value from its last statement.
- Each baton of the driver that has state has a marker. `ConvertErrorForServerlessClient` answers every HTTP error of
  such a request with status 200 and the same baton. That covers refusals that precede the parser, such as `OVERLOADED`.
- The driver ignores the failure of its own `get_autocommit`, so that request does not use up a `STREAM_EXPIRED`.
- The baton of a transaction states whether its stream has settings. If it has, the `ROLLBACK` of a lost transaction
  returns an expired baton instead of a null one.

**Cost.** One further call fails after a stream with other settings or temporary objects has ended. A load balancer sees
status 200 for those refusals. The node's metrics count the original status.

**What remains.** The driver also drops its baton when it gets no reply, or an error of a proxy. Its next request equals
that of a new connection, so no node can refuse it. The `ROLLBACK` of a lost transaction resets the change counters.

**Tests.** `tests/regressions/clients/test_stream_state_after_refusals.py`.
