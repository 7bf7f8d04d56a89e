# A transaction stayed open after an HTTP error

Found by models that tested the clients and the core, and by one that reviewed the code:
`clients/expired_stream_stays_open`, `core/stream_expired_without_rollback`, `review/refused_request_keeps_stream`.

**Symptom.** A request of a transaction got `STREAM_EXPIRED` during a brief failure of the peer network, or status 400
for a malformed argument. The baton stayed valid. `COMMIT` then saved half of a transfer, and the native `libsql`
package ran later autocommit writes inside the old transaction, which was rolled back.

**Cause.** Only a request that reached its stream closed it.

**Fix.** The entry node closes the stream before it sends any HTTP error (`server/hrana/stream_closer`). It finds the
baton by a scan, so the body need not parse, and it also scans a body that is refused with 401, 413 or 503. If the
holder is unreachable, other members relay the request. If none confirms, the error waits until the holder's lease
is revoked or the idle timeout has passed. A node closes its transactions when it loses its lease, and checks a
stream's expiry when it takes it.

Rejected by argument: refusing the baton only on the entry node, since a load balancer sends the next request
elsewhere; and taking the database over, which does not end a transaction that has only a deferred `BEGIN`.

Models that tested the fix found bodies whose baton it missed (`late_body_keeps_stream`): one that arrived after its
head, and one with the baton last. Keeping a body's first and last KiB still missed those that were chunked, above
32 MiB or refused while they arrived. Now every received byte passes through `BatonScanner`, and an error waits, without
a thread, until the baton or the body's end has arrived. A 403 for another database's token, and a 404, close the stream too.

**Cost.** `STREAM_EXPIRED` for a transaction on a failed node takes as long as a write's failover, and 10 s if two
nodes reach only the store. A read transaction ends when its node's lease is revoked. The peer endpoint
`/internal/close-stream/` is new; a holder of an earlier build behaves as before.

A refused JSON object without a baton is read to its end. After 30 s, its connection closes without a reply.

**Not covered.** A request whose HTTP head or chunk framing cannot be parsed has no readable baton. A request
that is refused before its handler runs gets one attempt to reach the holder, since it may have no valid token.

**Tests.** `test_expired_stream_stays_open`, `test_stream_expired_without_rollback` and
`test_refused_request_keeps_stream` in `tests/regressions/`; `tests/cluster/test_stream_closing.py`;
`test_late_body_keeps_stream`, `test_refused_body_with_trailing_baton_keeps_stream` and `test_refused_chunked_body_keeps_stream`.
