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

**Open.** If a proxy or the network loses the `ROLLBACK` while the entry node runs, the nodes receive the same requests as from a transaction
that continues. Only the connection differs, which a load balancer also changes. Nodes of earlier releases neither send nor check the name.

**Tests.** `test_native_entry_node.py`, in which `test_native_writes_after_lost_rollback[proxy]` is an expected failure.

## A running entry node that the holder cannot reach

A model testing the fix found that a one-way partition expired these transactions, which 68d8f78 commits.

**Cause.** Every failed probe counted as the end of the process.

**Fix.** The name includes the lease's incarnation. After a failed probe, the holder adds an empty release request to that lease, and the stream continues
if the entry node removes it. Rejected by argument: counting only a refused connection, which loses writes after the failure of a whole host.

**Cost.** During the partition, each change of the entry node takes two lease writes and a poll. After a kill, `STREAM_EXPIRED` can wait over 2 s for the revocation.
An unreachable node that has ended its lease in a drain still counts as ended.

**Test.** `test_native_transaction_survives_unreachable_entry_node`.

## Open: the ROLLBACK reaches another node, which fails

The same model lost acknowledged writes behind the packaged HAProxy, also on 68d8f78. `balance roundrobin` sent the `ROLLBACK` to a node that was paused, or
killed with the request in flight. The node that had delivered the baton still ran, so the stream continued. No running node has seen that request.

These options were not built:

| Option | Risk |
|---|---|
| `balance source` with `hash-type consistent`, so that the node that delivered the baton also gets the `ROLLBACK` | All clients behind one address use one entry node. Other balancers keep the bug |
| Let HAProxy repeat a request that contains only `ROLLBACK` | It must buffer and match bodies, and a false match repeats a write |
| Close this client's transactions when any member fails | The next write can precede the detection, and every failure ends transactions on all nodes |
| Probe every member before each request | The cost grows with the fleet, and a pause that has ended is missed |

**Test.** `test_native_rollback_reaches_failed_node`, an expected failure.
