# An aborted streamed reply looked complete

Found by models testing clients and limits: `clients/interrupted_pull_mixes_versions`, `limits/interrupted_pull_mixes_versions`,
`limits/interrupted_row_feed_looks_complete`, `clients/interrupted_export_looks_complete`.

**Symptom.** A node died during a streamed reply, and Node.js's `fetch` reported no error. A replica kept half of an
`UPDATE` for good, a feed reader lost rows, and an export was truncated.

**Cause.** Every chunked reply had `Connection: close`, for which that client takes any disconnect as the body's end.
The new test found a second client: Python's `HTTPResponse.readline` discards `IncompleteRead` at a chunk's boundary,
whatever the header says.

**Fix.** Both rules are in `HttpConnection::WriteChunkedResponseHead`, which every streamed endpoint uses. A chunked reply
never has that header, and its connection is then really kept, so that a pool does not reuse a closing socket. Until the
last chunk the socket has `SO_LINGER` 0, so the kernel resets it even after a SIGKILL. HTTP/1.0 replies already did that.

`Content-Length` would cover only exports. A proxy that adds the header itself brings the first defect back, which no
server can see; the reference says so.

**Cost.** A reset can discard bytes that the client has not read, which it would have to request again in any case. A
streamed reply saves the next request a new connection.

**Tests.** `tests/regressions/clients/test_aborted_replies.py`: both clients, every streamed endpoint, and a kill, a drain
and a query timeout.
