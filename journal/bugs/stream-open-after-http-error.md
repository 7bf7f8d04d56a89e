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
`/internal/close-stream/` is new.

A refused JSON object without a baton is read to its end. After 30 s, its connection closes without a reply.

**Tests.** `test_expired_stream_stays_open`, `test_stream_expired_without_rollback` and
`test_refused_request_keeps_stream` in `tests/regressions/`; `tests/cluster/test_stream_closing.py`;
`test_late_body_keeps_stream`, `test_refused_body_with_trailing_baton_keeps_stream` and `test_refused_chunked_body_keeps_stream`.

## Invalid HTTP messages, and refusals while the holder is unreachable

A model that reviewed the fix found both. An invalid head was answered before any body was read, and a request that was
refused before its handler ran got one attempt to reach the holder.

**Fix.** Every error now takes the same path. A head is parsed up to 128 KiB, so that the body of an oversized one keeps its
framing. After a parse error, the raw bytes are scanned until the baton, or until they pause for 1 s. A refusal repeats its
attempt to reach the holder until the idle timeout has passed. It waits without a thread and reads no lease, since it may have
no valid token.

**Cost.** The error of a malformed POST without a baton takes 1 to 2 s. A refusal for a transaction on a failed node takes about
12 s.

A model testing the clients also found `escaped_baton_survives_refusal`. The scanner now decodes JSON escapes, and continues after a
`"baton"` that can be nested. It tracks no strings, so that it still works after an unbalanced quotation mark. The test has that name.

**A limit, which the manual states.** A proxy's own error never reaches a node, and a baton that malformed framing splits or delays cannot be read.
In `test_request_without_readable_baton_ends_no_transaction`, its readable part, `node-0:acm`, is the same for all streams
of that database on that node. Rejected by argument: closing all of them, which lets any client end others' transactions; guessing
where the body continues, which handles only the guessed kinds of damage; and sending no reply, after which the baton is as valid.

**Tests.** `test_invalid_http_message_closes_stream`, `test_refusal_waits_for_stream_on_unreachable_node`.

## A holder that had not seen its revocation

Found by a model that checked recorded histories: `record/expired_stream_continues`. The entry node reported `STREAM_EXPIRED` once
the holder's lease was revoked. A paused or partitioned holder did not know that yet, and committed the stream's next request.

**Fix.** Unless its lease permits reads, the holder lets a request that commits, or that moves an empty transaction, wait for its next poll of the lease. It closes the stream if the
lease is lost, if it is isolated, or after 20 s. Rejected by argument: always waiting for the idle timeout on the entry node, which
would delay the error of every failover by 10 s.

The first version made every request of a transaction wait. A model testing it found that this made each statement take a poll on a store
with 500 ms of latency (`lease_wait_expires_queue_lease`), and ended forwarded transactions in a stall of 1 s
(`short_store_stall_ends_transaction`). Other statements now run at once. A stream records the node's count of lost leases, so a loss
during a request ends it too.

**Cost.** On a store that takes over 195 ms a request, a commit and the request after a lone `BEGIN` can wait for a poll, as below. If one of them is
forwarded while the holder alone cannot reach the store, it gets `STREAM_EXPIRED`.

**Tests.** `test_expired_stream_continues`, `test_statements_wait_for_no_lease_poll`.

## The wait for a poll failed queued transactions

A model that tested that fix on a store with 800 ms of latency saw more failed transactions than on 68d8f78.

**Cause.** Each commit waited about 0.9 s for a poll. Its lease in the transaction queue could expire meanwhile, and fewer
transactions fitted into the queue's 10 s.

**Fix.** The wait renews that lease. An entry node that cannot close a stream sends its error at least 500 ms after the request
arrived. So a transaction that has returned each baton within 450 ms has had no error, and waits for no poll.

Failed and total transactions in one run of 35 s, with three nodes and four databases. Each reads a row, updates it and commits.

| Clients of each database | 68d8f78 | Before | With the renewal | With both |
|---|---|---|---|---|
| 3, two requests a transaction | 0 of 96 | 71 of 144 | 0 of 64 | 0 of 96 |
| 8, four requests | 12 of 124 | 36 of 112 | 37 of 113 | 10 of 125 |
| 3, four requests, `IMMEDIATE` | 0 of 180 | 0 of 88 | 0 of 88 | 0 of 180 |
| 3, a mix of these | 0 of 101 | 25 of 96 | 0 of 68 | 1 of 100 |

**Cost.** The error of a transaction on a node that failed earlier takes 500 ms.

**Tests.** `test_lease_poll_keeps_transactions_queued` and `test_commit_without_idle_time_waits_for_no_lease_poll`.
`test_stream_continues_after_earlier_revocation` fails without the 500 ms.

## A holder of an earlier release

A model that tested upgrades once saw a `COMMIT` succeed after an HTTP error, and save nothing, beside a node of a23bdae. It repeats
whenever this release refuses a request whose stream is on that node.

**Cause.** The holder lacks `/internal/close-stream/`, and its 404 counted as a close.

**Fix.** The entry node then sends it a pipeline with a `close` request. An entry node of an earlier release still closes no
stream for a request that it refuses itself, which this release cannot change.

**Test.** `test_refused_request_keeps_stream_on_old_node`.

## An unreachable holder of an earlier release

A model testing that fix saved a transaction after a 400, with a holder of 68d8f78 or a23bdae that its peers could not reach.

**Cause.** Those releases keep transactions after a revocation, and close expired streams only every 200 ms. The entry node counted a
revocation, or exactly the idle timeout, as the transaction's end.

**Fix.** A revocation counts only if the lease has `had_url`, which earlier releases omit. The wait for the idle timeout has a margin of 1 s.

A model testing that change found that each request for such a transaction waited 11 s, even 20 s after a kill. A native client was blocked for 22 to 27 s.
cbacd68 therefore counted an ended lease with a refused connection as the end of the process, and let all waits for one ended lease share a deadline.
A model reviewing it saved a write after a 400 through each of these rules, on a node of a23bdae that served its client but could not replace its lease.
A stopped proxy also refuses connections, and a client can keep a second transaction active during the first one's wait.
Both rules are removed (`test_old_node_without_lease_keeps_stream`). An entry node only remembers the batons whose wait has ended, so a repeated one does not wait again.

**Cost.** If such a node is killed or paused, the first error of each transaction takes 11 s on each entry node, until a node with that id runs.
The cases `kill-1` and `pause-1` of `test_error_waits_for_idle_timeout_of_old_node` are expected failures. The same
applies to a node whose lease an earlier release has revoked, since that drops the field.

**Open.** A holder that is paused throughout the wait can run a `COMMIT` before it closes its expired streams, which 2 of 6 runs showed. No wait
of the entry node prevents that. The case `pause` is an expected failure.

**Test.** `test_unreachable_old_node_keeps_stream`.
