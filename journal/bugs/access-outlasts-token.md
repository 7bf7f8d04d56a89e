# Work that had begun outlasted its token

Found by models testing keys, feeds, specifications and the request path, and reviewing the design.

**Symptom.** Rows were returned after `revoke`, a delete, a purge, or the removal of a signing key.

| Scripts | Cause | Fix |
|---|---|---|
| `keys/revoked_token_keeps_querying` | A transaction's requests were checked against a manifest of any age. | It is at most 2 s old. A running query checks each second too. |
| `review/feed_outlasts_revocation`, `specs/feed_outlives_removed_key` | A streamed reply checked at most the expiry. | `HttpExchange::StreamResponse` verifies the token again each second, and checks that the database is live. |
| `frontend/cursor_outlasts_revocation` | `fetch_cursor` had no check. | It has that of a streamed reply, and a purge discards the rows of cursors. |
| `frontend/revoked_token_drains_rate_limit` | The rate limit preceded the check. | A token that the node knows as revoked is not counted. |
| `feeds/past_version_stream_outlives_delete`, `feeds/past_version_connection_expires` | A connection kept the snapshot of its first transaction. | `PastVersionReader` finds the version's number and time in a recent manifest for each transaction. |

All but the last call [`CheckTokenValidity`](../request-scope.md). A streamed reply now has chunks of at most 64 KiB, and
at most 256 KiB unsent in its socket. Otherwise one large value, or a socket buffer of 4 MB, let a slow client read on
for many seconds between two checks.

`review/feed_outlasts_revocation` ends with `ConnectionResetError` while `revoke` still runs, because an
[aborted reply](aborted-reply-looks-complete.md) resets its connection and the script expects an orderly close.

**Cost.** On a node other than the owner, such work reads the manifest every 2 s, and fails if the store does not answer.
So does a connection on a past version, each second, and it rebuilds an unarchived version after each commit. It ends once
the version has expired, where it used to continue until the next cleanup.

**Tests.** `tests/regressions/clients/test_access_after_revocation.py`, `tests/cluster/test_request_scope.py`, and
`test_removed_key_ends_its_requests` in `tests/cluster/test_public_key_tokens.py`.
