# Shares of running requests refused the wrong requests

Found by models that tested the limits: `known/request_limit_refuses_commit`, and 250 stalled requests with a
create token that made admin calls return 503.

**Symptom.** Writers that waited for a lock filled their database's share, so the holder's `COMMIT` got
`OVERLOADED`.

**Cause.** A request shared its limit with requests that depend on it, or that are less trusted.

**Fix.** The baton of a lock holder has a marker, so a node that only forwards recognizes it too. Past the
share, its request uses a separate budget. A forged marker gains only the tenant's share of that. Create
tokens have a share of their own.

**Cost.** Up to an eighth more handler threads. Earlier releases treat the baton as opaque.

**Tests.** `test_request_limit_refuses_commit`, `test_forwarding_node_refuses_commit`,
`test_create_token_blocks_admin_requests`.

## Memory shares

On a node of 256 MiB, six tenants that hold their shares with unfinished bodies got another tenant's 1 MB
result refused as `OVERLOADED`. Each share is a fraction of what is left, so any fraction only changes the
number of tenants that it takes.

**Fix.** Before `MemoryBudget` refuses a tenant, it takes memory from those that hold over twice as much as that one would. The
HTTP server frees their largest unfinished bodies and stalled responses. The caller can be inside an allocation of SQLite, so
it only frees the buffer, and a worker sends the error.

**Cost.** A slow client of such a tenant can lose a response, and with it the outcome of a write.

**Tests.** `test_memory_shares_starve_other_tenants`, `test_unread_responses_starve_other_tenants`.

**Open.** Running statements and WebSockets free their memory on their own threads, so the refused allocation would have to wait
for them. That was not built. `test_running_statements_starve_other_tenants` is an expected failure.
