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
transaction gets `STREAM_EXPIRED` if its last entry node was killed, or does not answer for 2 s, even if no request was lost.

**Results.** The load above lost nothing in 12 runs. Nine clients with pauses of up to 4 s had no error in a rolling restart of three nodes
behind a balancer that chose a random node for each request.

**Open.** If a proxy or the network loses the `ROLLBACK` while the entry node runs, the nodes receive the same requests as from a transaction
that continues. Only the connection differs, which a load balancer also changes. Nodes of earlier releases neither send nor check the name.

**Tests.** `test_native_entry_node.py`, in which `test_native_writes_after_lost_rollback[proxy]` is an expected failure.
