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

`Content-Length` would cover only exports.

A model that tested the fix found `aborted_reply_looks_complete_behind_proxy`. Python's `ssl` reports a reset as the end of
the input, so each chunk's line end now goes out with the next chunk, and no abort falls between two. A follower's flush
sends it at once, because `urllib3` returns no chunk before it. That is between two versions, where a reply may end.

**Open.** HAProxy writes its own chunks and closes in order, and echoes a request's `Connection: close`. Both client
defects then return, and a node has no influence on those bytes. Two remedies were examined:

| Remedy | Result |
|---|---|
| `option nolinger` in the frontend, with HAProxy 2.6.12, a dump of 30 MB and Python's `urllib` | Both aborted replies failed, as they should. But both complete replies to a reader that slept 3 ms after every 10 lines failed too, after 27.3 MB: the reset discards what the client has not read. A fast reader was unaffected. `urllib` always sends `Connection: close`, so its slow programs would have no way forward. Not adopted. |
| An invalid line before a node's own abort | The loop would still end without an error, and a killed node writes nothing. Chunks end at arbitrary bytes, so the last line is usually invalid already. Not built. |

`test_dump_with_query_timeout_is_aborted[haproxy-readline]` is an expected failure.

**Cost.** A reset can discard bytes that the client has not read, which it would have to request again in any case. A
streamed reply saves the next request a new connection.

**Tests.** `tests/regressions/clients/test_aborted_replies.py`: both clients, every streamed endpoint, and a kill, a drain
and a query timeout.
