# A client that varied its requests could end every node

Found by a model that tested the limits: in `limits/fts4_query_crash`, three queries that differed in `LIMIT` ended three
nodes. [crash-containment.md](../crash-containment.md) already named the other half: a request that makes the kernel
kill a node was never refused, and killed two nodes for each retry.

**Cause.** The quarantine identified a request by its SQL and arguments, and only a signal handler reported one.

**Fix.** Two records within 24 hours refuse a database's queries for an hour (`cluster/database_quarantine`). A fatal signal in a
request's own thread creates one. One crash refuses only its request, since corrupted memory can fail in another
tenant's thread.

A process cannot report a SIGKILL, so `server/monitoring/memory_growth_monitor` publishes the record in advance and
withdraws it if the node survives. It divides each growth of the resident memory among the running requests by their
threads' page faults. A record needs a node above 75% of its limit, and 30% from one database's requests.

| Rejected by argument | Reason |
|---|---|
| A fingerprint without literals | A comment or an alias changes it. |
| Counting the requests in flight at a kill | It once refused nine ordinary tenants. |
| The memory accounts | A request that exhausts a node does so with memory that they miss. |

**Cost.** A tenant whose SQL crashes two nodes loses all its queries for an hour, and any of its tokens can cause that.
Records are under `quarantine/databases/`, and the peer endpoint `/internal/database-crashes` is new. Earlier builds
ignore both.

**What remains.** Each database can end two nodes, and then one an hour. Not attributed: crashes in threads that
databases share, memory in other threads, and a kill below 75% of `--memory-limit` or within about 100 ms of reaching it.
`test_unattributed_crashes_quarantine_database` is the expected failure for shared threads. They run no SQL, so a crash there is a defect of
Coldpage or corrupted memory, and the database that the thread was serving says little about its cause. An admin operation now has a
`DatabaseScope`, since an import runs the file's SQL. Its crashes refuse the database's queries, but not further admin requests.

**Test.** `test_varied_requests_end_two_nodes` in `tests/cluster/test_crash_containment.py`. It emulates the kernel: an
injected function fills memory and then sends SIGKILL.

## Crashes in other threads

A crash in a database's commit queue, flush, compaction or decoding counted against no database. Those threads now carry its name
(`DatabaseScope`), which the items of `RunInParallel` inherit, and the signal handler reports it. Such a crash no longer counts against other
databases' requests.

The earlier test, `test_crashes_in_other_threads_quarantine_no_database`, sent SIGABRT from another process. That signal identifies no
database, so passing would have meant refusing whichever tenant was running. It was replaced by
`test_crashes_in_other_threads_quarantine_database`, which crashes a real thread, and `test_external_signals_quarantine_no_database`.

## Failures of the tests on a loaded machine

`test_kills_quarantine_nothing` ended three nodes in 2 of 8 runs beside 40 busy loops on 4 CPUs. The entry node had logged a timeout for
the second node: its sockets were still open when the entry node gave up. Only a closed connection counted as a kill, since counting
all timeouts would fail reads that meet two paused nodes. The injector now closes its sockets first. If the count still differs after a
logged timeout, the test reports an expected failure.

A real kill of a large process can be as slow, and its request then reached further nodes. Timeouts now count too, except after a reported stall of
the store. A node that was already paused does not acknowledge a later copy, so a request still passes two of those. One gets an error if a second node
fails while it runs there. The case `write` of `test_slow_kill_ends_over_two_nodes` failed before. Its read already passed.

`test_varied_requests_end_two_nodes[memory]` timed out once, and not in 24 such runs. It sent a fixed number of requests and ignored their
errors, so any temporary refusal left it waiting for a second kill. It now sends until two nodes have ended, and then once more through each node.
