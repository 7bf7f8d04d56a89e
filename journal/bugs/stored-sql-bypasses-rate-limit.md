# Requests without statements evaded the rate limit

Found by a model that tested the tenant limits: `frontend/stored_sql_bypasses_rate_limit`.

**Symptom.** 200 clients got 173 queries a second under a limit of 5. A client could also compute a baton that claims an
empty transaction, and was then never refused.

**Cause.** Only requests with statements counted. One with only `store_sql` opened a held stream, whose requests are
delayed instead of refused.

**Fix.** A request without statements counts if it opens or continues a held stream, or a past version. Only a node can
send that baton.

**Rejected.** Counting a lone `close`, or `get_autocommit` on a stream that no node holds, would halve the rate of clients
that send them separately. They cost about as much as their refusal.

**Cost.** A separate `store_sql` over HTTP uses one request of the rate.

**Tests.** `test_stored_sql_obeys_request_rate` and `test_client_cannot_claim_transaction_in_baton`.
