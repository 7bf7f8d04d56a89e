# One tenant stalled all WebSockets of a node

Found by a model that tested the limits: `limits/websocket_loop_stall`, `limits/websocket_stored_sql_stall`.

**Symptom.** Another tenant's `SELECT 1` waited 8 to over 20 s.

**Cause.** The WebSocket thread's work was not linear in its input. Client-chosen ids collided in a hash table, and a batch of
22 kB was expanded to 32 MB of stored SQL, and then scanned and copied.

**Fix.** Such ids are keys of `std::map`, also in a stream's stored SQL. `InlinedRequest` only refers to the texts, and the
worker expands them after it has charged their size.

**Cost.** None measured.

**Tests.** `test_websocket_loop_stall` and `test_websocket_stored_sql_stall` in `tests/regressions/`.
