# A token had effects before it was checked

Found by a model that tested the limits: `limits/revoked_token_effects`, `limits/read_only_token_commit`,
`limits/expired_token_slow_body`, `limits/create_token_issue_time`.

**Symptom.** A revoked token read a cached reply, caused manifest writes and held streams. A read-only token committed
another token's exclusive transaction. A body that ended after `exp` ran. A create token worked before its `iat`.

**Cause.** Each check was on one path: revocation where pages are read, write access where a lock is taken, expiry at
the head, and `iat` below `/db/`.

**Fix.** `CheckTokenIsNotRevoked` precedes each pipeline with the known manifest, and a cached reply, a fence or a stream without
statements with the current one. A resent copy still settles its outcome. `Session` checks write access at the commit,
`HttpExchange` checks expiry for each piece of a body, and `Node::RouteRequest` checks `iat` for every token.

**Cost.** On a node without the lease for it, such a request reads the manifest. An upload fails if its token expires first.

**WebSockets.** A `hello` starts the same check on another thread, and a revoked token closes the socket. Requests do not wait
for it, since they check the token themselves and a cold query would take one more round. A socket that holds 64 KiB repeats the
check at each ping. Each check of a database token costs a manifest read, except on the owner.

**Unfinished HTTP bodies** of a revoked token could hold their database's memory share. A body above 64 KiB now pauses for the
check every 2 s, and at once if its database holds over 1/32 of the request memory. Smaller and faster bodies pay no manifest
read. A dump discards its body. Tests: `test_revoked_token_holds_memory_share`, `test_revocation_ends_slow_body`.

**Tests.** `test_revoked_token_effects`, `test_read_only_token_commit`, `test_expired_token_slow_body` and
`test_create_token_issue_time` in `tests/regressions/`; `test_revoked_token_opens_websocket`.
