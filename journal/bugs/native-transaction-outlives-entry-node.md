# A native client's transaction outlived its entry node

Found by a model testing the clients: `native_writes_after_entry_node_restart`. 68d8f78 has it too.

**Symptom.** The native `libsql` package was connected to node A, and node B held its transaction. A ended, so `COMMIT` and `ROLLBACK`
got connection errors, and `transaction()` threw. A restarted within the idle timeout. Later `run()` calls succeeded inside the abandoned
transaction, and were never saved. With one restart under load, 3 of 6 runs lost 1,018 to 1,177 acknowledged inserts.

**Cause.** The client keeps its baton after a connection error, and that baton stayed valid on B.

**Fix.** Such a baton is valid only while the process that delivered it runs. The entry node names its process in each forwarded request
of this client, and the holder records that name with the baton. If the next request names another process, the holder asks the earlier
one, and closes the stream unless that replies. A draining node keeps its port open until those batons can have expired, so a rolling
restart behind a load balancer fails no transaction.

**Rejected without a build.** A name inside the baton is unknown to earlier releases during an upgrade. Refusing batons that are older
than the receiving process fails transactions when a node joins. Comparing only incarnations of one node id misses a client that reaches
another node next.

**Cost.** All of it concerns only this client's transactions. A request that enters through another node than its predecessor takes one more round trip between
nodes. SIGTERM takes up to the idle timeout longer (10.5 s instead of 2 s), or the whole `--drain-timeout` if clients keep using the port. A
transaction gets `STREAM_EXPIRED` if its last entry node was killed, or is paused, even if no request was lost. A model testing the fix measured 10 to 13 s
from SIGTERM to the exit under this client's load.

**Results.** The load above lost nothing in 12 runs. Nine clients with pauses of up to 4 s had no error in a rolling restart of three nodes
behind a balancer that chose a random node for each request.

**Open.** Nodes of earlier releases neither send nor check the name.

**Tests.** `test_native_entry_node.py`.

## A running entry node that the holder cannot reach

A model testing the fix found that a one-way partition expired these transactions, which 68d8f78 commits.

**Cause.** Every failed probe counted as the end of the process.

**Fix.** The name includes the lease's incarnation. After a failed probe, the holder adds an empty release request to that lease, and the stream continues
if the entry node removes it. Rejected by argument: counting only a refused connection, which loses writes after the failure of a whole host.

**Cost.** During the partition, each change of the entry node takes two lease writes and a poll. After a kill, `STREAM_EXPIRED` can wait over 2 s for the revocation.
An unreachable node that has ended its lease in a drain still counts as ended.

**Test.** `test_native_transaction_survives_unreachable_entry_node`.

## The ROLLBACK reaches another node, which fails

The same model lost acknowledged writes behind the packaged HAProxy, also on 68d8f78. `balance roundrobin` sent the `ROLLBACK` to a node that was paused, or
killed with the request in flight. The node that had delivered the baton still ran, so the stream continued. No running node has seen that request.

**Fix.** HAProxy sees both uses of the baton. A stick table marks a baton's hash when a reply delivers it, and clears the mark at the next request. A request
of this client without the mark gets `Coldpage-Stale-Baton`, and the entry node ends its transaction. An unknown baton counts as stale, which also covers a
restart of HAProxy, a change to another instance, and a full table. Balancing stays round-robin.

**Results.** Eight clients ran for 60 s on three nodes, with 8 or 9 pauses and kills. Nodes that ignore the header lost 111 and 287 of about 3,600 acknowledged
inserts in two runs. With the fix, two runs lost none of 7,694, and a rolling restart caused no error.

**Cost.** A reload of HAProxy ends this client's open transactions. Several instances need affinity by client: of 2,002 requests in one transaction, 100 changed
the connection with `get()`, 123 with `all()`, and none with `run()`. An entry takes about 210 bytes, so a full table takes about 100 MiB. Nodes of earlier
releases ignore the header.

These options were not built:

| Option | Risk |
|---|---|
| `balance source` with `hash-type consistent`, so that the node that delivered the baton also gets the `ROLLBACK` | It misses a node that resumes, or that only HAProxy cannot reach. All clients behind one address use one entry node |
| Let HAProxy repeat a request that contains only `ROLLBACK` | It must buffer and match bodies, and a false match repeats a write |
| Close this client's transactions when any member fails | The next write can precede the detection, and every failure ends transactions on all nodes |
| Probe every member before each request | The cost grows with the fleet, and a pause that has ended is missed |

**Tests.** `test_native_rollback_reaches_failed_node`, `test_native_rollback_is_lost_behind_haproxy`, `test_native_rollback_is_lost_in_haproxy_restart`,
`test_haproxy_keeps_native_transactions`.

## A limit of the client: another proxy, or the network before it, loses the ROLLBACK

No server can detect this. In the client's `libsql/src/hrana/stream.rs`, `send_requests` and `open_cursor` return at a transport error or a status other
than 200, before they change the baton, the URLs or the autocommit state. A request has no sequence number, and `hyper.rs` sends only constant headers.

`test_native_requests_are_equal_after_lost_rollback` confirms that with 0.5.29. A proxy answers the `ROLLBACK` with status 502, and the node then receives the same
requests as from a transaction that never sent one. In a separate run, the client even kept its TCP connection. One program needs its next write inside the
transaction and the other needs it outside, so the only safe reply would refuse every transaction of several requests.

The [aborted baton](serverless-transaction-partly-saved.md) does not apply either. The same holds for a statement that a proxy refuses: the node sees a transaction without it.
`test_write_after_lost_rollback_is_saved` is an expected failure.

## A refusal renewed a stale baton

A model testing the HAProxy fix found `refusal_renews_stale_baton`. After a lost `ROLLBACK`, the `UNSUPPORTED` reply to a statement that was prepared before
`BEGIN` repeated the baton, so HAProxy accepted it again, and later writes were lost. A stale baton now gets `STREAM_EXPIRED` instead of that refusal, at no cost.

**Test.** `test_refusal_renews_stale_baton`.

## Open: a failback between two instances of HAProxy

The same model found `haproxy_failback`: the `ROLLBACK` is lost behind a standby instance, and the client's address returns to the first within the idle timeout.
That instance and the nodes then see the same requests as from a transaction that continues, so neither can refuse them. A `peers` section could share the
table, but only asynchronously and between reachable instances; it was not tried.

**Test.** `test_rollback_is_lost_in_standby_haproxy[failback]`, an expected failure.
