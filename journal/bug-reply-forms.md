# Replies that misled their clients

Found by models that tested the protocols.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| HTTP/1.0 clients got chunk sizes inside dumps and exports | Streamed replies ignored the version | The close ends the body. A truncated one ends with a reset. They get no `100 Continue` | `test_http_1_0_gets_chunked_reply`, `test_truncated_http_1_0_reply_is_reset` |
| Streams above a WebSocket's limit surfaced as `INVALID_ARGUMENT` | Clients do not wait for the reply to `open_stream` | After such a refusal, requests for unopened streams repeat it | `test_websocket_stream_limit_is_misreported` |

Neither has a cost.

A failed allocation can still give `COMMIT_OUTCOME_UNKNOWN` for a request that saved nothing. That was read,
not reproduced, and stays: the handler of the exception cannot tell whether this or an earlier copy has
committed, and every other code promises that none has.
