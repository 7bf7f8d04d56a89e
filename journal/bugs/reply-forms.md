# Replies that misled their clients

Found by models that tested the protocols.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| HTTP/1.0 clients got chunk sizes inside dumps and exports | Streamed replies ignored the version | The close ends the body. A truncated one ends with a reset. They get no `100 Continue` | `test_http_1_0_gets_chunked_reply`, `test_truncated_http_1_0_reply_is_reset` |
| Streams above a WebSocket's limit surfaced as `INVALID_ARGUMENT` | Clients do not wait for the reply to `open_stream` | After such a refusal, requests for unopened streams repeat it | `test_websocket_stream_limit_is_misreported` |

Neither has a cost.

## A failed allocation gave `COMMIT_OUTCOME_UNKNOWN` for a request that saved nothing

Found by a model that read the code. The handlers of exceptions could not tell whether anything was sent, so even a query got that code.

**Fix.** The large allocations now fail where the outcome is known, as `INTERNAL`: a row's encoding fails its statement, and a
manifest's encoding fails its commit. The endpoint's handler reports `INTERNAL` too, unless the request was executing with write access,
has committed, was forwarded as a write, was resent or has an idempotency key.

A first version trusted the request's record of queued commits after any exception. The test showed that this is wrong: destroying
an unfinished `INSERT ... RETURNING` commits it.

**Cost.** None. Other exceptions during the execution, or inside the store's client, stay unknown.

**Tests.** `test_failed_allocation_reports_outcome`, `test_failed_allocation_after_execution`, `test_failed_row_leaves_result_limit`.
