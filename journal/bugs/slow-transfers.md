# A slow transfer blocked a shutdown, or counted as no progress

Found by models that tested the limits, an application and streams: `limits/slow_dump_blocks_shutdown`,
`application/steady_download_truncated`, and a transaction that expired while its next request was being uploaded
(`slow_upload_expires_transaction`, `slow_websocket_upload_expires`).

| Symptom | Cause | Fix |
|---|---|---|
| A slowly read dump outlasted the query timeout and the drain timeout. | A row was sent without a check, and `HttpServer::Stop` shut down only the read side. | Each write of a dump checks the timeout. `Stop` shuts both sides down after 2 s. |
| A reply read at 100 kB/s was cut. | Linux reported the socket as writable only after a third of 4 MiB had drained. | `TCP_NOTSENT_LOWAT` of 128 KiB. |
| A transaction got `STREAM_EXPIRED` after an upload of 4 s. | Its idle time ran until the whole body was parsed. | While a body progresses, `StreamRenewer` restarts the idle timeout of its baton's stream, or of a WebSocket's streams. |
| After that fix, an upload of 10 bytes a second kept the writer lock. | Any byte restarted the timeout. | Only each further KiB does. |
| `slow_reply_expires_transaction`, `slow_websocket_reply_expires_transaction`: it expired while its 26 MB reply was read steadily. | Only uploads restarted the timeout. | So does an HTTP response, each time that it fills the socket again, a WebSocket's message, and each `fetch_cursor`. |
| `websocket_traffic_renews_idle_transaction`, from a model testing the clients: an idle transaction kept the writer lock while other streams used its socket. | Any write in progress, and any incoming message above 1 KiB, renewed all streams. | A message counts only once it has taken 200 ms to arrive, or 250 ms to be sent. An outgoing one renews only streams with a queued request or an unsent reply, unless backpressure has stopped the reading of requests. |
| `commit_behind_upload_backlog`, from a model testing that fix: a `COMMIT` behind 80 messages of 50 KB got `STREAM_EXPIRED`. | No single message took 200 ms. | Consecutive messages count together while one is incomplete for more than half of the time. |
| `commit_behind_tls_backlog`, from a model testing that fix: the same with TLS and small messages. | OpenSSL returns only whole records, so a message within one was never incomplete. | A partly received record counts as an incomplete message. |

**Cost.** Up to five requests a second to a stream's node during a slow upload, at the new endpoint `/internal/renew-stream/`.
While a slow transfer blocks a WebSocket's input, the node cannot tell which of its streams are idle, and renews all. A proxy that
forwards only whole messages hides a backlog from the node.

**Tests.** `test_slow_dump_blocks_shutdown` and `test_steady_download_truncated` in `tests/regressions/`;
`test_slow_upload.py` and `test_slow_websocket_upload.py` in `tests/cluster/`; `test_slow_upload_keeps_writer_lock`;
`test_slow_reply_expires_transaction`; `test_cursor_fetches_expire_transaction`; `test_slow_websocket_reply_expires_transaction`;
`test_websocket_idle_streams.py`; `test_commit_behind_tls_backlog`.
